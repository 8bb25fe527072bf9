package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/operator/ordering"
	"github.com/dilmun-keyvault/dilmun/internal/operator/provision"
)

// newSurveyedSession returns a session without a client, whose nodes have all given receipt.
func newSurveyedSession(present *topology.Topology, receipt client.TopologyReceipt) *operatorSession {
	signed := &topology.Signed{Topology: present}
	survey := &ordering.Survey{Topology: signed, Receipts: slices.Repeat([]client.TopologyReceipt{receipt}, present.GetNodeCount())}
	return &operatorSession{Operator: &provision.Operator{Topology: signed, Survey: survey}}
}

func TestSubmitRefusesAnOrderWhosePreconditionHasEnded(t *testing.T) {
	base := &topology.Topology{Version: 1, Groups: make([]topology.Group, 2)}
	reviewOrder := func(order topology.Order) *topology.Review {
		return &topology.Review{Orders: []topology.Order{order}, Base: base, Draft: base}
	}
	recovered := base.Clone()
	recovered.Groups[0].Recovery.Serial = 1
	review := reviewOrder(topology.Order{Kind: topology.OrderResumeErasure, Serial: 1})
	require.NoError(t, newSurveyedSession(base, client.TopologyReceipt{}).repeatChecks(t.Context(), review))
	require.ErrorContains(t, newSurveyedSession(recovered, client.TopologyReceipt{}).repeatChecks(t.Context(), review), "another recovery order")

	declared := base.Clone()
	declared.GetMember(0).Lost = true
	review = reviewOrder(topology.Order{Kind: topology.OrderReplacement, Serial: 1, Replacement: topology.Replacement{Serial: 1, SkipsShareCheck: true}})
	require.NoError(t, newSurveyedSession(declared, client.TopologyReceipt{}).repeatChecks(t.Context(), review))
	require.ErrorContains(t, newSurveyedSession(base, client.TopologyReceipt{}).repeatChecks(t.Context(), review), "no longer declared lost")

	review = &topology.Review{Base: base, Draft: base.Clone(), DraftID: topology.ID{Version: 2}}
	review.Draft.Root.Group = 1
	silent := newSurveyedSession(base, client.TopologyReceipt{Err: os.ErrDeadlineExceeded})
	require.NoError(t, silent.repeatChecks(t.Context(), review))
	silent.Confirmation.NeedsRunningRoot = true
	require.ErrorContains(t, silent.repeatChecks(t.Context(), review), "name a group that has a quorum")
}

func TestSubmitRefusesAFourthLostMemberAndAShardThatHasReturned(t *testing.T) {
	f := startFleet(t)
	other := f.copyOperatorDirectory("other")
	f.killNodes(0, 1, 2, 3)
	other.proposeOrder("node declare-lost 3")
	f.runOrder("node declare-lost 0 1 2")
	other.requireFailure("would keep 3 members", "fleet submit %s", other.approveProposal("alice", "bob"))
	f.runOrder("node readmit 0 1 2")

	moveShardFiles := func(from, to string) {
		for node := range seat.Threshold {
			directory := filepath.Join(provision.Host{Directory: f.getPath(f.getHost(node))}.GetDataDirectory(node), "shards")
			require.NoError(t, os.Rename(filepath.Join(directory, from), filepath.Join(directory, to)))
		}
		f.restartNodes(0, 1, 2, 3)
	}
	moveShardFiles("shard-0001.sealed", "unmounted")
	for node := range seat.Threshold {
		f.waitForState(node, client.NodeRepairing)
	}
	f.proposeOrder("fleet declare-shards-lost --group 0")
	f.killNodes(0, 1, 2, 3)
	moveShardFiles("unmounted", "shard-0001.sealed")
	f.runCommand("fleet wait --all")
	f.requireFailure("lack the same shard", "fleet submit %s", f.approveProposal("alice", "bob"))

	t.Log("each form of a revocation prints the key")
	f.runOrder("credential add second --role sign --out second")
	formatKey := func(id string) string {
		publicKey := roster.GetPublicKey(f.loadKey(id + "/credential.key"))
		return fmt.Sprintf("--public-key %x", publicKey[:])
	}
	require.Contains(t, f.runCommand("credential revoke backend --operator-key alice.key"), formatKey("backend"))
	f.proposeOrder("credential revoke second")
	require.Contains(t, f.submitProposal("alice", "bob"), formatKey("second"))
}

// The commands are those of docs/operations.md#replace-the-ca.
func TestCAIsReplacedBesideAStoppedGroup(t *testing.T) {
	f := startHomeGroups(t)
	stopped := f.killGroup(1)
	f.requireFailure("no certificate of the new CA for nodes [7 8 9 10 11 12 13]", "fleet replace-ca")
	f.submitProposal("alice", "bob")
	f.startNodes(stopped)
	f.runCommand("fleet wait --all")
	f.requireFailure("lacked the certificates of nodes [7 8 9 10 11 12 13]", "fleet retire-ca")
	for machine := range seat.Count {
		f.installHost(machine)
	}
	// The nodes load their new certificates in the background.
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		_, err := f.tryCommand("fleet retire-ca")
		require.ErrorContains(collect, err, provision.ErrNeedsApproval.Error())
	}, waitTimeout, pollInterval)
	f.submitProposal("alice", "bob")
	f.runCommand("fleet wait --all")
}
