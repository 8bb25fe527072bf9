package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/operator/provision"
)

// The replaced machine still runs at the seat's address, and the manifest lacks both requests, as a restored one does.
func TestRestoredDirectoryRecordsNoReplacedMachineThatStillRuns(t *testing.T) {
	s, cluster := startLocalCluster(t, "")
	sdk, err := cluster.OpenClient(t.Context(), client.Options{})
	require.NoError(t, err)
	defer sdk.Close()
	operator, err := provision.OpenOperator(s.getPath("cluster"))
	require.NoError(t, err)
	defer operator.Close()
	former := operator.Manifest.Nodes[6]
	successor, err := cluster.StageReplacement(operator.Manifest, 6)
	require.NoError(t, err)
	require.NoError(t, operator.ReplaceNode(successor, former.Placement, false, false, roster.Roster{}))
	_, err = sdk.PushNodeTopology(t.Context(), 6, operator.Topology.Document)
	require.NoError(t, err)
	s.waitForState(6, client.NodeFrozen)
	operator.Manifest.Nodes[6] = provision.ManifestNode{Placement: former.Placement}
	isRecorded := isUnrecordedMachine(t.Context(), &operatorSession{Operator: operator, sdk: sdk}, former.Request)
	require.False(t, isRecorded)
}
