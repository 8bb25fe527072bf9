package provision

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
)

func TestResolutionKeepsTheKeyRecoveriesOfBothSides(t *testing.T) {
	operator, _ := createEnrolledCluster(t)
	next, discarded := operator.Topology.Clone(), operator.Topology.Clone()
	next.Groups[0].KeyRecoveries = []roster.KeyRecovery{{TimeMS: 1}, {TimeMS: 2}}
	discarded.Groups[0].KeyRecoveries = []roster.KeyRecovery{{TimeMS: 1}, {TimeMS: 3}}
	keepAppliedOrders(next, discarded)
	require.Equal(t, []roster.KeyRecovery{{TimeMS: 3}, {TimeMS: 1}, {TimeMS: 2}}, next.Groups[0].KeyRecoveries)
}

func TestResolutionRestoresNoLostCheckpoint(t *testing.T) {
	operator, _ := createEnrolledCluster(t)
	for _, versions := range [][2]uint64{{9, 2}, {2, 9}} {
		next, discarded, lost := operator.Topology.Clone(), operator.Topology.Clone(), operator.Topology.Groups[0].Checkpoint
		next.Groups[0].Checkpoint.Version, discarded.Groups[0].Checkpoint.Version, lost.Version = versions[0], versions[1], 9
		recoveries := []roster.KeyRecovery{{CheckpointDigest: lost.ComputeDigest()}}
		next.Groups[0].KeyRecoveries, discarded.Groups[0].KeyRecoveries = recoveries, recoveries
		keepAppliedOrders(next, discarded)
		require.EqualValues(t, 2, next.Groups[0].Checkpoint.Version)
		_, isFound := next.Groups[0].FindKeyRecoveryAfterCheckpoint()
		require.False(t, isFound)
	}
}

func TestResolutionKeepsARecoveryOrderThatMembersMayHaveUsed(t *testing.T) {
	operator, _ := createEnrolledCluster(t)
	for keptSerial, expectedSerial := range []uint64{1, 3} {
		next, discarded := operator.Topology.Clone(), operator.Topology.Clone()
		next.Groups[0].Recovery.Serial, discarded.Groups[0].Recovery.Serial, discarded.Groups[0].Recovery.Abandoned = uint64(keptSerial), 1, 1
		keepAppliedOrders(next, discarded)
		require.Equal(t, expectedSerial, next.Groups[0].Recovery.Serial)
		require.EqualValues(t, 1, next.Groups[0].Recovery.Abandoned)
	}
}
