package provision

import (
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/operator/ordering"
)

// followWaitingGroup connects the directory to one group whose members hold one document, and have logged another.
func followWaitingGroup(t *testing.T, operator *Operator, held, logged *topology.Signed) {
	receipts := slices.Repeat([]client.TopologyReceipt{{Receipt: describeMember(0, held, logged)}}, seat.Count)
	survey, err := ordering.NewSurvey(operator.Topology, receipts, []*topology.Signed{held})
	require.NoError(t, err)
	require.NoError(t, operator.FollowSurvey(survey))
}

func TestReplacementRefusesTheRequestOfAFormerMachine(t *testing.T) {
	operator, _ := createEnrolledCluster(t)
	former := operator.Manifest.Nodes[3].Request
	successor := replaceWithNewMachine(t, operator, 3, roster.Roster{Version: 1})
	confirmReplacements(t, operator)
	members := roster.Roster{Version: 2}
	members.Serials[3] = 1
	_, err := operator.AdvanceCheckpoints([]roster.Roster{members})
	require.NoError(t, err)
	require.ErrorContains(t, operator.ReplaceNode(former, operator.Manifest.Nodes[3].Placement, false, false, members), "is of a former machine")
	require.True(t, operator.Manifest.IsEnrolled(successor))
}

func TestPlannedGroupBlocksNoNewTLSKey(t *testing.T) {
	operator, host := createEnrolledCluster(t)
	require.NoError(t, operator.AddNodes(func(manifest *Manifest) ([]Placement, error) {
		return manifest.ComputePlacements(listHosts("other", 1), DefaultPort)
	}))
	require.NoError(t, os.Remove(loadNodeConfig(t, host, 0).TLS.KeyFile))
	request, err := host.InitNode(operator.Manifest, 0, InitOptions{})
	require.NoError(t, err)
	require.NoError(t, operator.EnrollNodes([]Request{request}))
	manifest := loadSavedManifest(t, operator)
	_, err = host.InstallManifest(manifest)
	require.NoError(t, err)
	require.Len(t, manifest.Nodes, 2*seat.Count)
	require.Equal(t, seat.Count, operator.GetEnrolledCount())
}

func TestFirstVersionNamesAWaitingReplacementOfAnEarlierRelease(t *testing.T) {
	operator, _ := createEnrolledCluster(t)
	logged := signAsRelease(t, operator, operator.Topology, changeSettings)
	held := signAsRelease(t, operator, logged, func(next *topology.Topology) {
		next.GetMember(3).Replacement = topology.Replacement{Serial: 1, MemberKey: roster.Key{1}}
	})
	require.NoError(t, operator.adoptTopology(held))
	followWaitingGroup(t, operator, held, logged)
	err := operator.PublishOrders()
	require.ErrorContains(t, err, "`dilmun node replace 3 --withdraw`")
	require.NotErrorIs(t, err, ordering.ErrRootUnavailable)
}

func TestHandoverDropsNoWithdrawalOrRecovery(t *testing.T) {
	for name, giveOrder := range map[string]func(*Operator) error{
		"withdrawal": func(operator *Operator) error {
			replaceWithNewMachine(t, operator, 3, roster.Roster{})
			return operator.WithdrawReplacement(3)
		},
		"recovery": func(operator *Operator) error {
			return operator.RecoverGroups(map[uint16]topology.Recovery{0: {SharedIndex: 1}}, nil)
		},
	} {
		operator, _ := createEnrolledCluster(t)
		logged := operator.Topology
		require.NoError(t, giveOrder(operator), name)
		followWaitingGroup(t, operator, operator.Topology, logged)
		require.ErrorContains(t, operator.SetOperators(topology.OperatorSet{}), "group 0 has not logged this order", name)
		followGroups(t, operator, operator.Topology)
		require.NoError(t, operator.CheckUnloggedOrders(), name)
	}
}
