package provision

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

func TestBackupKeepsTheDisksOfAnAbandonedLog(t *testing.T) {
	operator, host := createEnrolledCluster(t)
	backup := openBackup(t, operator)
	request := orderReplacement(t, operator, host, false)
	require.NoError(t, operator.RecoverGroups(map[uint16]topology.Recovery{0: {Abandoned: 1 << 2}}, nil))
	require.True(t, operator.Manifest.Nodes[2].KeepsFormerDisks)
	followOperator(t, backup, operator)
	require.NoError(t, backup.RecordRequest(request))
	confirmReplacements(t, backup)
	_, err := host.InstallManifest(loadSavedManifest(t, backup))
	require.NoError(t, err)
	archives, err := filepath.Glob(filepath.Join(host.Directory, "nodes", "2", ArchivePrefix+"*"))
	require.NoError(t, err)
	require.NotEmpty(t, archives)
}

func TestBackupFromBeforeAnEarlierReplacementKeepsTheFormerMachine(t *testing.T) {
	operator, _ := createEnrolledCluster(t)
	backup := openBackup(t, operator)
	replaceWithNewMachine(t, operator, 3, roster.Roster{})
	confirmReplacements(t, operator)
	former, applied := *operator.Topology.GetMember(3), roster.Roster{Version: 1}
	applied.Serials[3] = 1
	request := replaceWithNewMachine(t, operator, 3, applied)
	for range 2 {
		followOperator(t, backup, operator)
	}
	require.NoError(t, backup.ReplaceNode(request, backup.Manifest.Nodes[3].Placement, false, false, applied))
	require.NotNil(t, loadSavedManifest(t, backup).Nodes[3].Replaced, "`node install` would erase the former machine")
	require.NoError(t, backup.WithdrawReplacement(3))
	require.Equal(t, former.PeerAddress, backup.Topology.GetMember(3).PeerAddress)
}
