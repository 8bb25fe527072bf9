package main

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/operator/provision"
)

func TestWithdrawalForALostGroupKeepsAnotherDirectorysDeclaration(t *testing.T) {
	const lostNode, withdrawal = 2*seat.Count - 1, "node replace 7 8 9 10 11 12 13 --withdraw"
	f := startHomeGroups(t)
	key := runJSON[keyResult](f.backend, "key create --scheme ed25519 --group 1")[0]
	lost := f.killNode(lostNode)
	f.copyOperatorDirectory("other").runOrder("node declare-lost %d", lostNode)
	var former []provision.Installation
	for node := seat.Count; node < lostNode; node++ {
		former = append(former, f.killNode(node))
	}
	var hosts []string
	for node := seat.Count; node <= lostNode; node++ {
		f.initHost(node, fmt.Sprintf("--replace %d --out replacements/%[1]d", node))
		hosts = append(hosts, f.getHost(node))
	}
	f.runOrder("node replace --lost-group --requests replacements --host %s", strings.Join(hosts, ","))
	f.proposeOrder(withdrawal)
	approvals := f.approveProposal("alice", "bob")
	f.startNodes(append(former, lost))
	// A proposal shows the declaration once the former machines answer.
	probe := f.copyOperatorDirectory("probe")
	require.Eventually(t, func() bool {
		_, _ = probe.tryCommand(withdrawal) // It ends with a proposal.
		review, err := provision.LoadProposal(f.getPath("probe/proposal.json"))
		return err == nil && review.Orders[seat.Count-1].Lost
	}, waitTimeout, pollInterval)
	f.requireFailure("node 13 is declared lost", "fleet submit %s", approvals)

	f.runOrder(withdrawal)
	_, signed := f.loadTopology()
	require.Equal(t, seat.Set(0).With(seat.Count-1), seat.Full.Filter(func(i seat.Index) bool { return signed.Groups[1].Members[i].Lost }))
	f.updateBackendTopology()
	f.backend.signAndVerify(key, key.PublicKey, "")
}

func TestWithdrawalForASilentGroupReadmitsNoMachine(t *testing.T) {
	const withdrawal = "node replace 7 8 9 10 11 12 13 --withdraw"
	f := startHomeGroups(t)
	f.replaceLostGroup()
	f.proposeOrder(withdrawal)
	f.requireFailure("may be declared lost", "fleet submit %s", f.approveProposal("alice", "bob"))

	f.proposeOrder(withdrawal + " --force")
	review, err := provision.LoadProposal(f.getPath("operator/proposal.json"))
	require.NoError(t, err)
	require.Len(t, review.Orders, seat.Count)
	for _, order := range review.Orders {
		require.True(t, order.Replacement.IsWithdrawn && order.Lost)
	}
}
