package fleetstatus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/recovery"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// buildGroupStatus returns a group whose first members vote, whose next ones wait for the rest, and whose rest is silent.
func buildGroupStatus(votingCount, waitingCount int) *GroupStatus {
	g := &GroupStatus{Group: 1}
	survey := &recovery.ShareSurvey{BootIDs: [seat.Count]topology.BootID{1, 2, 3, 4, 5, 6, 7}, Holders: []seat.Set{seat.Full}}
	for index := range votingCount + waitingCount {
		g.Members[index] = &recovery.Status{Shares: survey, BootID: topology.BootID(index + 1), HasLog: true, HasShares: true, CertifiedIndex: 100, IsVoting: index < votingCount}
		if index >= votingCount {
			g.Members[index].Remedy.Kind, g.Members[index].Silent = recovery.RemedySilentPeers, seat.Full&^(1<<(votingCount+waitingCount)-1)
		}
	}
	return g
}

func TestClaimsOfThreeMembersRecoverNoGroupWithAQuorum(t *testing.T) {
	for _, reason := range []recovery.RemedyKind{recovery.RemedySilentPeers, recovery.RemedyMissingLogs, recovery.RemedyHaltedLog} {
		g := buildGroupStatus(seat.Threshold, 3)
		for _, status := range g.Members[seat.Threshold:] {
			status.Remedy.Kind, status.Silent = reason, seat.NewSet(0)
		}
		_, err := g.PlanRecovery(RecoveryOptions{})
		require.ErrorIs(t, err, ErrNotWaiting)
	}
}

func TestPlanNamesTheLargestSetWhoseMembersAnswerEachOther(t *testing.T) {
	g := buildGroupStatus(2, 4)
	g.Members[2].Silent = seat.NewSet(0, 1, 6)
	plan, err := g.PlanRecovery(RecoveryOptions{})
	require.NoError(t, err)
	require.Equal(t, topology.Recovery{BootIDs: [seat.Count]topology.BootID{1, 2, 0, 4, 5, 6}, Abandoned: seat.NewSet(2, 6), SharedIndex: 100}, plan.Order)
}

// A lower index only holds the erasure of more shards.
func TestOneMemberDoesNotRaiseTheSharedIndex(t *testing.T) {
	g := buildGroupStatus(3, 1)
	g.Members[3].CertifiedIndex = 1000
	plan, err := g.PlanRecovery(RecoveryOptions{})
	require.NoError(t, err)
	require.EqualValues(t, 100, plan.Order.SharedIndex)
}

func TestPlanAbandonsVotersWithALongerLogOfAnotherBranch(t *testing.T) {
	g, forked := buildGroupStatus(3, 2), seat.NewSet(5, 6)
	for _, status := range g.Members[:5] {
		if status.Unmerged, status.Unreachable = forked, 0; !status.IsVoting {
			status.Silent = forked
		}
	}
	for i := range forked.All() {
		g.Members[i] = &recovery.Status{HasLog: true, IsVoting: true, CertifiedIndex: 101, Unmerged: seat.Full &^ forked}
	}
	plan, err := g.PlanRecovery(RecoveryOptions{})
	require.NoError(t, err)
	require.Equal(t, forked, plan.Order.Abandoned)
}

func TestPlanIsRefusedWithItsCause(t *testing.T) {
	for expected, modify := range map[string]func(g *GroupStatus){
		"only nodes [7 8 9] of group 1 can continue":                   func(g *GroupStatus) { g.Members[3], g.Members[4].IsRefused = nil, true },
		"the disks of nodes [13] show a later state":                   func(g *GroupStatus) { g.Members[6] = &recovery.Status{HasLog: true, CertifiedIndex: 101} },
		"the disks of nodes [9] show a later state":                    func(g *GroupStatus) { g.Members[0].LaterShards = seat.NewSet(2) },
		"node 8 has not yet checked the shares of nodes [7 8 9 10 11]": func(g *GroupStatus) { g.Members[1].Shares = nil },
		"node 7 has not yet checked the shares of nodes [11]":          func(g *GroupStatus) { g.Members[4].BootID = 99 },
		"nodes [9 10] lack shares of shard 0": func(g *GroupStatus) {
			for judge, lacking := range []seat.Index{2, 3} {
				g.Members[judge].Shares = &recovery.ShareSurvey{BootIDs: g.Members[judge].Shares.BootIDs, Holders: []seat.Set{seat.Full.Without(lacking)}}
			}
		},
		"no member waits": func(g *GroupStatus) {
			for _, status := range g.Members[:5] {
				status.Remedy.Kind = recovery.RemedyNone
			}
		},
	} {
		g := buildGroupStatus(0, 5)
		modify(g)
		_, err := g.PlanRecovery(RecoveryOptions{})
		require.ErrorContains(t, err, expected)
	}
}

func TestVotersOnTwoSidesOfAPartitionAreNoQuorum(t *testing.T) {
	g, minority := buildGroupStatus(5, 1), seat.NewSet(0, 1, 6)
	for index, status := range g.Members[:6] {
		if status.Unreachable = minority; minority.Has(seat.Index(index)) {
			status.Unreachable = seat.Full &^ minority
		}
	}
	plan, err := g.PlanRecovery(RecoveryOptions{})
	require.NoError(t, err)
	require.Equal(t, minority, plan.Order.Abandoned)
}
