package supervision

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

const target seat.Index = 6

func TestMemberCountsAsOmittedAfterRepeatedOmissions(t *testing.T) {
	type refresh struct {
		shard     uint32
		isOmitted bool
	}
	for name, test := range map[string]struct {
		refreshes []refresh
		isLagging bool
		expected  seat.Set
	}{
		"2 in a row":             {refreshes: []refresh{{0, true}, {1, true}}},
		"3 in a row":             {refreshes: []refresh{{0, true}, {1, true}, {2, true}}, expected: seat.NewSet(target)},
		"3 with an interruption": {refreshes: []refresh{{0, true}, {1, true}, {3, false}, {2, true}}},
		"2 of one shard":         {refreshes: []refresh{{0, true}, {1, false}, {0, true}, {1, false}}, expected: seat.NewSet(target)},
		"2 that are repeated":    {refreshes: []refresh{{0, true}, {0, true}, {0, false}}},
		"the member lags":        {refreshes: []refresh{{0, true}, {0, true}, {0, true}}, isLagging: true},
	} {
		t.Run(name, func(t *testing.T) {
			var s Supervisor
			getSeats := func(lacksTarget bool) seat.Set {
				return seat.Full.Filter(func(i seat.Index) bool { return i != target || !lacksTarget })
			}
			for _, r := range test.refreshes {
				plan := &groupstate.Plan{Subject: groupstate.Subject{Shard: r.shard}, Participants: getSeats(r.isOmitted)}
				s.ObserveRefresh(&groupstate.State{Shards: []*groupstate.Shard{{}}}, plan, seat.Full, getSeats(test.isLagging), 0)
			}
			require.Equal(t, test.expected, s.GetOmittedSeats(time.Second))
		})
	}
}

func TestThirdTickWithoutAReportIsAnOmission(t *testing.T) {
	var s Supervisor
	state := &groupstate.State{Seats: [seat.Count]groupstate.Seat{target: {BehindIndex: 1}}}
	for _, expected := range []seat.Set{0, 0, seat.NewSet(target)} {
		s.ObserveTick(state, seat.Full)
		require.Equal(t, expected, s.GetOmittedSeats(0))
	}
}

func TestFollowerReplacesAFailingLeaderOncePerInterval(t *testing.T) {
	for name, test := range map[string]struct {
		conditions      Conditions
		step            time.Duration
		expectedSeconds []int
	}{
		"nothing is due":        {Conditions{IsFollower: true}, time.Second, nil},
		"overdue shard":         {Conditions{IsFollower: true, ExpectsRefresh: true}, time.Second, []int{11, 31}},
		"missing rotation":      {Conditions{IsFollower: true, DueRotations: seat.NewSet(target)}, time.Second, []int{11, 31}},
		"this member leads":     {Conditions{ExpectsRefresh: true}, time.Second, nil},
		"this member is paused": {Conditions{IsFollower: true, ExpectsRefresh: true, DueRotations: seat.Full}, 2 * time.Second, nil},
	} {
		t.Run(name, func(t *testing.T) {
			var s Supervisor
			var seconds []int
			for now := time.Duration(0); now < 40*time.Second; now += test.step {
				if s.ShouldReplaceLeader(test.conditions, now) {
					seconds = append(seconds, int(now.Seconds()))
				}
			}
			require.Equal(t, test.expectedSeconds, seconds)
		})
	}
}

// A leader can make every member lag at the moment of a record, by sending another entry with it.
func TestOmissionCountsAlthoughNoMemberWasCurrent(t *testing.T) {
	var s Supervisor
	state, plan := &groupstate.State{Shards: []*groupstate.Shard{{}}}, &groupstate.Plan{Participants: seat.Full.Without(target)}
	s.ObserveRefresh(state, plan, seat.Full, 0, 0)
	require.Empty(t, s.GetDueOmissions(repeatDelay))
	require.Equal(t, map[uint32]seat.Set{0: seat.NewSet(target)}, s.GetDueOmissions(repeatDelay+1))

	s.ObserveRefresh(state, plan, seat.Full, 0, repeatTimeout)
	require.True(t, s.ShouldReplaceLeader(Conditions{Current: seat.Full, IsFollower: true}, repeatTimeout+1), "a second omission does not restart the timeout")
}
