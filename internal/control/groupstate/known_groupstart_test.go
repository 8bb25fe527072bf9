package groupstate_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

func TestOrderSkipsAnUnstartedGroupAfterARecoveryOrder(t *testing.T) {
	for name, addOrder := range map[string]func(f *fixture){
		"recovery of group 0":                func(f *fixture) { f.topology.Groups[0].Recovery.Serial = 1 },
		"lost member in the unstarted group": func(f *fixture) { f.topology.GetMember(seat.Count).Lost = true },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, testScope)
			isGroupSkipped := func() bool {
				receipt := topology.Receipt{IsLogged: true, GroupStarts: f.State.GetGroupStarts()}
				return f.topology.IsUnstarted(1, slices.Repeat([]topology.Receipt{receipt}, seat.Threshold))
			}
			f.requireCommands(f.buildTopology(func(*topology.Group) { f.topology.Groups[1].RecordsStart = true }))
			require.True(t, isGroupSkipped())
			f.requireCommands(f.buildTopology(func(*topology.Group) { addOrder(f) }))
			f.requireCommands(f.buildTopology(func(*topology.Group) {}))
			testenv.ExpectFailure(t, "An unstarted group fails some orders", func(t require.TestingT) { require.True(t, isGroupSkipped()) })
		})
	}
}
