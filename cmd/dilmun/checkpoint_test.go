package main

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/storage/kv"
	"github.com/dilmun-keyvault/dilmun/internal/storage/nodestore"
)

func TestLogThatStopsAfterACheckpointHasAVerifiableSnapshot(t *testing.T) {
	s, cluster := startLocalCluster(t, "--refresh-interval 64s")
	s.runCommand("key refresh %s", s.createKey("ed25519").KeyID)
	s.runCommand("fleet checkpoint")
	require.NoError(t, cluster.StopNodes(t.Context()))
	manifest, signed := s.loadTopology()
	checkpoint := signed.Groups[0].Checkpoint
	require.NotZero(t, checkpoint.Version)
	rows, err := kv.OpenBolt(s.getPath("cluster/nodes/0/data/log.db"))
	require.NoError(t, err)
	defer rows.Close()
	_, err = member.ReadCertifiedState(rows, nodestore.OpenChunks(s.getPath("cluster/nodes/0/data")), roster.Scope{ClusterID: signed.ClusterID}, 0, manifest.OperatorKey, &checkpoint)
	require.NoError(t, err)
}

// The survey is that of a command which starts between an upgrade from release 51e2c67 and the first tick.
func TestCheckpointWaitsForTheGroupKeyOfTheRoot(t *testing.T) {
	s, _ := startLocalCluster(t, "--refresh-interval 64s")
	s.runCommand("key refresh %s", s.createKey("ed25519").KeyID)
	session, err := (&application{Profile: s.getPath("cluster/profile.json")}).openSession(t.Context())
	require.NoError(t, err)
	defer session.Close()
	defer session.sdk.Close()
	require.Zero(t, session.Topology.Root.GroupKey)
	for node := range session.Survey.Receipts {
		session.Survey.Receipts[node].GroupKey = [32]byte{}
	}
	require.NoError(t, (&fleetCheckpointCommand{}).Run(t.Context(), session))
	require.NotZero(t, session.Topology.Root.GroupKey)
}

func TestFourSignedSnapshotsPermitACheckpoint(t *testing.T) {
	receipts := make([]client.TopologyReceipt, seat.Count)
	findLagging := func(version uint64) ([]int, error) {
		return findLaggingSnapshots(&topology.Topology{Groups: make([]topology.Group, 1)}, []roster.Roster{{Version: version}}, receipts)
	}
	for node, version := range []uint64{5, 5, 5, 4, 3} {
		receipts[node].SignedRosterVersion = &version
	}
	lagging, err := findLagging(4)
	require.NoError(t, err)
	require.Equal(t, []int{4}, lagging)
	_, err = findLagging(5)
	require.ErrorContains(t, err, "check nodes [3 4]")
}

// One member alone may have the roster. If it then lost its disk, the checkpoint would halt the log of the others.
func TestSilentMembersPermitNoCheckpoint(t *testing.T) {
	receipts := make([]client.TopologyReceipt, seat.Count)
	for node := 1; node < seat.Count; node++ {
		receipts[node].Err = io.EOF
	}
	receipts[0].SignedRosterVersion = new(uint64(5))
	oneGroup := &topology.Topology{Groups: make([]topology.Group, 1)}
	_, err := findLaggingSnapshots(oneGroup, []roster.Roster{{Version: 5}}, receipts)
	require.ErrorContains(t, err, "check nodes [1 2 3 4 5 6]")
	_, err = findLaggingSnapshots(oneGroup, []roster.Roster{{}}, receipts)
	require.NoError(t, err, "the group keeps its checkpoint")
}

// A member without a log answers, and like one of an earlier release reports no snapshot.
func TestUnprovenMembersPermitNoCheckpoint(t *testing.T) {
	receipts := make([]client.TopologyReceipt, seat.Count)
	receipts[0].SignedRosterVersion = new(uint64(5))
	oneGroup := &topology.Topology{Groups: make([]topology.Group, 1)}
	_, err := findLaggingSnapshots(oneGroup, []roster.Roster{{Version: 5}}, receipts)
	require.ErrorContains(t, err, "check nodes [1 2 3 4 5 6]")
	for node := 1; node < seat.Threshold; node++ {
		receipts[node].IsProven = true
	}
	_, err = findLaggingSnapshots(oneGroup, []roster.Roster{{Version: 5}}, receipts)
	require.NoError(t, err)
}
