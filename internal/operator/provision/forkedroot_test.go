package provision

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLostBranchNamesTheOrdersThatThePresentTopologyLacks(t *testing.T) {
	kept, _ := createEnrolledCluster(t)
	require.NoError(t, appendCredential("leaked", 1)(kept))
	ancestor, lost := kept.Topology, openBackup(t, kept)
	require.NoError(t, lost.RevokeCredential("leaked"))
	require.NoError(t, setSpareShards(3)(lost))
	require.NoError(t, appendCredential("lost", 2)(lost))
	require.NoError(t, appendCredential("kept", 3)(kept))
	require.Equal(t, []string{"leaked"}, lost.Topology.ListRevokedCredentials(kept.Topology.Topology))
	require.Equal(t, []string{"spare_shards", `credential "lost"`}, lost.Topology.ListLostChanges(kept.Topology))

	// An ancestor has nothing to report, whatever has followed it.
	revoking := lost.Topology
	require.NoError(t, appendCredential("restored", 1)(lost))
	require.NoError(t, setSpareShards(4)(lost))
	require.NoError(t, lost.RevokeCredential("lost"))
	require.Empty(t, append(ancestor.ListRevokedCredentials(lost.Topology.Topology), revoking.ListRevokedCredentials(lost.Topology.Topology)...))
	require.Empty(t, append(ancestor.ListLostChanges(lost.Topology), revoking.ListLostChanges(lost.Topology)...))
}
