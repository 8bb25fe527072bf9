package main

import (
	"encoding/json"
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/node"
	"github.com/dilmun-keyvault/dilmun/internal/operator/fleetstatus"
	"github.com/dilmun-keyvault/dilmun/internal/operator/provision"
)

// startSplitFleet gives 3 members a handover, and 4 a rival order from the directory of other.
func startSplitFleet(t *testing.T) (f *testFleet, other shell, handedOver, rival *topology.Signed) {
	return startFleetWithRival(t, seat.Threshold)
}

// startFleetWithRival gives the first rivalCount members the rival order, and the others the handover.
func startFleetWithRival(t *testing.T, rivalCount int) (f *testFleet, other shell, handedOver, rival *topology.Signed) {
	f = planFleet(t)
	f.enrollGroup()
	require.NoError(t, os.CopyFS(f.getPath("copy"), os.DirFS(f.getPath("operator"))))
	var installations []provision.Installation
	for number := range seat.Count {
		installations = append(installations, f.killNode(number))
	}
	other = f.useProfile("copy/profile.json")
	f.proposeOrder("fleet set-operators %s", f.createOperators("alice", "bob", "dave"))
	f.requireFailure("The order is saved", "fleet submit %s", f.approveProposal("alice", "bob"))
	other.proposeOrder("fleet configure --spare-shards 3")
	other.requireFailure("The order is saved", "fleet submit %s", other.approveProposal("alice", "bob"))
	_, handedOver = f.loadTopology()
	_, rival = other.loadTopology()
	for number, installation := range installations {
		config, err := node.LoadConfig(installation.ConfigPath)
		require.NoError(t, err)
		document := handedOver.Document
		if number < rivalCount {
			document = rival.Document
		}
		require.NoError(t, os.WriteFile(config.TopologyFile, document, 0o600))
	}
	f.startNodes(installations)
	f.waitUntilMinorityLags()
	f.runCommand("fleet wait")
	return f, other, handedOver, rival
}

// waitUntilMinorityLags waits until 4 members continue the log. The other 3 cannot verify it, and are current only until its next entry.
func (f *testFleet) waitUntilMinorityLags() {
	require.EventuallyWithT(f.t, func(collect *assert.CollectT) {
		stdout, err := f.tryCommand("status --json")
		require.NoError(collect, err)
		var report fleetstatus.Report
		require.NoError(collect, json.Unmarshal([]byte(stdout), &report))
		stateCounts := map[client.NodeState]int{}
		for _, node := range report.Nodes {
			stateCounts[node.State]++
		}
		require.Equal(collect, map[client.NodeState]int{client.NodeCurrent: seat.Threshold, client.NodeCatchingUp: seat.Count - seat.Threshold}, stateCounts)
	}, waitTimeout, pollInterval)
}

func TestOrderBesideARivalNeedsNoFormerOperators(t *testing.T) {
	f, _, _, _ := startSplitFleet(t)
	f.proposeOrder("fleet configure --spare-shards 5")
	f.requireFailure("The order is saved", "fleet submit %s", f.approveProposal("alice", "dave"))
	f.runOrder("fleet push")
}

func TestOrderUnitesMembersWithAHandoverAndWithItsRival(t *testing.T) {
	f, other, handedOver, rival := startSplitFleet(t)
	f.proposeOrder("fleet push")
	require.Contains(t, f.submitProposal("alice", "bob"), "7 of 7 nodes accepted")
	other.runCommand("fleet push")
	_, united := other.loadTopology()
	require.Equal(t, handedOver.Operators, united.Operators)
	require.Equal(t, rival.Settings, united.Settings)
}
