package format4_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

func TestReportEndsAVacancyAndKeepsTheCompactionIndex(t *testing.T) {
	f := newFixture(t, testScope)
	f.requireCommands(f.buildTopology(func(group *topology.Group) {
		group.Members[6].Replacement = topology.Replacement{Serial: 1, MemberKey: f.State.Roster.Keys[6]}
	}))
	f.requireCommands(f.buildTick(seat.Full.Without(6)))
	compactionIndex, tick := f.State.GetCompactionIndex(), f.buildTick(seat.Full)
	require.Positive(t, compactionIndex)
	require.True(t, f.State.Seats[6].IsVacant)
	tick.Tick[6].HasMissingShards = true
	tick.Tick[6].Signature = f.Members[6].SignAsMember(tick.Tick[6].ComputeDigest(f.State.Scope))
	f.requireCommands(tick)
	require.False(t, f.State.Seats[6].IsVacant)
	require.GreaterOrEqual(t, f.State.GetCompactionIndex(), compactionIndex)
}
