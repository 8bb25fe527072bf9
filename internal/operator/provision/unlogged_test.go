package provision

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/operator/ordering"
)

// followHolders connects the directory to a group without a quorum, whose first members have stored documents. The others do not answer.
func followHolders(t *testing.T, operator *Operator, documents ...*topology.Signed) *ordering.Survey {
	receipts := slices.Repeat([]client.TopologyReceipt{{Err: os.ErrDeadlineExceeded}}, seat.Count)
	for index, held := range documents {
		receipts[index] = client.TopologyReceipt{Receipt: topology.Receipt{ID: held.ID, OrderStatus: topology.OrderStatus{ApprovedID: held.ApprovedID, Term: held.Root.Term}}}
	}
	survey, err := ordering.NewSurvey(operator.Topology, receipts, documents)
	require.NoError(t, err)
	require.NoError(t, operator.FollowSurvey(survey))
	return survey
}

func TestBackupContinuesAfterMembersWithoutAQuorumHaveRefusedItsTerms(t *testing.T) {
	for name, holderCounts := range map[string]struct{ present, outdated int }{
		"7 and 0": {7, 0}, "1 and 0": {1, 0}, "4 and 3": {4, 3}, "3 and 3": {3, 3}, "1 and 3": {1, 3},
	} {
		t.Run(name, func(t *testing.T) {
			operator, _ := createEnrolledCluster(t)
			require.NoError(t, operator.authorizeCredential(topology.Credential{ID: "stolen", PublicKey: roster.Key{1}}))
			backup := openBackup(t, operator)
			followGroups(t, operator, operator.Topology)
			require.NoError(t, operator.RevokeCredential("stolen"))
			require.NoError(t, operator.UpdateSettings(topology.Settings{SpareShards: 3}))
			for range 4 {
				require.NoError(t, backup.MoveRoot(0))
			}
			present, outdated := operator.Topology, backup.Topology
			_, err := present.Merge(outdated)
			require.ErrorIs(t, err, topology.ErrConflict)

			holders := slices.Concat(slices.Repeat([]*topology.Signed{present}, holderCounts.present), slices.Repeat([]*topology.Signed{outdated}, holderCounts.outdated))
			isDiscarded := followHolders(t, backup, holders...).IsOwnDiscarded
			require.Equal(t, holderCounts.present > holderCounts.outdated, isDiscarded)
			require.NoError(t, backup.MoveRoot(0))
			requireAcceptedBy(t, backup.Topology, holders...)
			require.Nil(t, backup.Topology.FindCredential("stolen"))
			require.Equal(t, present.Settings, backup.Topology.Settings)
		})
	}
}

func TestFleetWithoutAGroupKeyTakesOneSuccessorPerVersion(t *testing.T) {
	operator, _ := createEnrolledCluster(t)
	logged, other := operator.Topology, openBackup(t, operator)
	receipt := describeMember(0, logged, logged)
	receipt.LacksGroupKeyShare = true
	for index, directory := range []*Operator{operator, other} {
		survey, err := ordering.NewSurvey(logged, slices.Repeat([]client.TopologyReceipt{{Receipt: receipt}}, seat.Count), nil)
		require.NoError(t, err)
		require.NoError(t, directory.FollowSurvey(survey))
		directory.Certify = func(*topology.Signed) (*topology.Signed, error) { return nil, ordering.ErrRootUnavailable }
		require.NoError(t, directory.UpdateSettings(topology.Settings{SpareShards: 3 + index}))
		requireAcceptedBy(t, directory.Topology, logged)
	}
	require.NoError(t, other.UpdateSettings(topology.Settings{SpareShards: 5}))
	_, err := operator.Topology.Merge(other.Topology)
	require.ErrorIs(t, err, topology.ErrConflict)
}

func TestHostReplacesAnInstalledTermThatTheNodesHaveRefused(t *testing.T) {
	operator, host := createEnrolledCluster(t)
	config := loadNodeConfig(t, host, 6)
	config.TopologyFile = filepath.Join(host.GetNodeDirectory(6), topologyName)
	require.NoError(t, host.saveConfig(config, ""))
	backup, first := openBackup(t, operator), loadSavedManifest(t, operator)
	require.NoError(t, operator.UpdateSettings(topology.Settings{SpareShards: 3}))
	for range 4 {
		require.NoError(t, backup.MoveRoot(0))
	}
	_, err := host.InstallManifest(loadSavedManifest(t, backup))
	require.NoError(t, err)
	_, err = host.InstallManifest(first)
	require.ErrorContains(t, err, "version 5 is installed")

	_, err = host.InstallManifest(loadSavedManifest(t, operator))
	require.NoError(t, err)
	for _, number := range []int{0, 6} {
		require.JSONEq(t, string(operator.Topology.Document), readFileText(t, loadNodeConfig(t, host, number).TopologyFile))
	}
}
