package refresh

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

const (
	shardCount = 3
	// evenGap follows from the default refresh interval of 4 hours.
	evenGap = time.Hour
	// noExchange and keygen stand for shard numbers.
	noExchange, keygen = -1, shardCount
)

// newView returns an idle group with enough spare keys. Its shards were refreshed 120, 60 and 0 minutes before GroupTimeMS.
func newView() *View {
	view := &View{
		State: &groupstate.State{}, Settings: topology.NewSettings(), GroupTimeMS: (2 * evenGap).Milliseconds(), Live: seat.Full,
		FilterHolders: func(seats seat.Set, _ uint32) seat.Set { return seats },
	}
	view.Settings.ShardSize, view.Settings.SpareShards = 8, 1
	for i := range shardCount {
		view.State.Shards = append(view.State.Shards, &groupstate.Shard{
			Curve: curve.IDs[i%2], SlotCount: 8, Epoch: 1, RefreshedAtMS: int64(i) * evenGap.Milliseconds(),
		})
	}
	return view
}

func advanceTime(view *View, duration time.Duration) {
	view.Now, view.GroupTimeMS = view.Now+duration, view.GroupTimeMS+duration.Milliseconds()
}

func chooseShard(s *Scheduler, view *View) int {
	if subject, _, isDue := s.ChooseExchange(view); isDue {
		return int(subject.Shard)
	}
	return noExchange
}

func TestShardIsOverdueOnceItFallsBehindThePace(t *testing.T) {
	view := newView()
	advanceTime(view, 72*time.Minute) // The oldest shard is then 3 hours and 5% of the interval old.
	require.False(t, view.HasOverdueShard())
	advanceTime(view, time.Millisecond)
	require.True(t, view.HasOverdueShard())
}

func TestSchedulerChoosesByPriority(t *testing.T) {
	requestRefresh := func(_ *Scheduler, v *View) { v.State.Shards[2].Urgency = groupstate.UrgencyRequested }
	markRepaired := func(_ *Scheduler, v *View) { v.State.Shards[1].Urgency = groupstate.UrgencyRepaired }
	exhaustCurve := func(s *Scheduler, _ *View) { s.ExhaustedCurve = curve.Ed25519 }
	stopMember := func(_ *Scheduler, v *View) { v.Live = v.Live.Without(6) }
	proposeOldest := func(_ *Scheduler, v *View) { v.Unapplied = []groupstate.Subject{v.State.GetSubject(0)} }
	type changes []func(*Scheduler, *View)
	for name, test := range map[string]struct {
		elapsed  time.Duration
		changes  changes
		expected int
	}{
		"before the even gap":      {elapsed: evenGap - time.Second, expected: noExchange},
		"the oldest at the gap":    {elapsed: evenGap, expected: 0},
		"requested at once":        {changes: changes{requestRefresh}, expected: 2},
		"requested before oldest":  {elapsed: evenGap, changes: changes{requestRefresh}, expected: 2},
		"overdue before requested": {elapsed: evenGap + 13*time.Minute, changes: changes{requestRefresh}, expected: 0},
		"requested, but a live member has not rotated": {
			changes: changes{requestRefresh, func(_ *Scheduler, v *View) { v.State.Shards[2].RequestIndex = 1 }}, expected: noExchange,
		},
		"demanded":                      {changes: changes{func(s *Scheduler, _ *View) { s.ReceiveDemand(1, Demand{Shard: 1, Epoch: 1}, 0) }}, expected: 1},
		"demanded for another epoch":    {changes: changes{func(s *Scheduler, _ *View) { s.ReceiveDemand(1, Demand{Shard: 1, Epoch: 2}, 0) }}, expected: noExchange},
		"repaired at the backlog gap":   {elapsed: maxBacklogGap, changes: changes{markRepaired}, expected: 1},
		"repaired before that gap":      {elapsed: maxBacklogGap / 2, changes: changes{markRepaired}, expected: noExchange},
		"repaired during other repairs": {elapsed: time.Minute, changes: changes{markRepaired, func(_ *Scheduler, v *View) { v.IsRepairRunning = true }}, expected: noExchange},
		"a record is in flight":         {elapsed: evenGap, changes: changes{proposeOldest}, expected: noExchange},
		"an overdue one is in flight":   {elapsed: 2 * evenGap, changes: changes{proposeOldest}, expected: 1},
		"3 live holders":                {elapsed: evenGap, changes: changes{func(_ *Scheduler, v *View) { v.Live = seat.NewSet(0, 1, 2) }}, expected: noExchange},
		"no spare keys":                 {elapsed: evenGap, changes: changes{exhaustCurve}, expected: keygen},
		"no spare keys, 6 live members": {changes: changes{exhaustCurve, stopMember}, expected: noExchange},
	} {
		t.Run(name, func(t *testing.T) {
			s, view := NewScheduler(0, 0), newView()
			advanceTime(view, test.elapsed)
			for _, change := range test.changes {
				change(s, view)
			}
			require.Equal(t, test.expected, chooseShard(s, view))
		})
	}
}

func TestKeyGenerationAlternatesWithRefreshAndEndsAfterFailures(t *testing.T) {
	s, view := NewScheduler(0, 0), newView()
	s.ExhaustedCurve, view.State.Shards[1].Urgency = curve.Ed25519, groupstate.UrgencyRequested
	for _, expected := range []int{keygen, 1, keygen, 1} {
		require.Equal(t, expected, chooseShard(s, view))
	}
	for range maxKeygenFailureCount {
		require.True(t, s.CanGenerate(view.State, seat.Full))
		s.RecordFailure(view, groupstate.Subject{Shard: keygen}, 0)
	}
	require.False(t, s.CanGenerate(view.State, seat.Full))
}

func TestFullGroupOnlyRefreshes(t *testing.T) {
	s, view := NewScheduler(0, 0), newView()
	for len(view.State.Shards) < groupstate.MaxShardCount {
		view.State.Shards = append(view.State.Shards, new(*view.State.Shards[2]))
	}
	s.ExhaustedCurve, view.State.Shards[1].Urgency = curve.Ed25519, groupstate.UrgencyRequested
	require.False(t, s.CanGenerate(view.State, seat.Full))
	require.Equal(t, 1, chooseShard(s, view))
}

func TestFailuresExcludeSuspectsThatAQuorumCanSpare(t *testing.T) {
	for name, test := range map[string]struct {
		// failures holds the silent members of each attempt.
		failures  []seat.Set
		delay     time.Duration
		hasDemand bool
		expected  seat.Set
	}{
		"1 silent member":          {failures: []seat.Set{seat.NewSet(5)}, expected: seat.NewSet(5)},
		"the leader is silent":     {failures: []seat.Set{seat.NewSet(0)}},
		"5 silent members":         {failures: []seat.Set{seat.NewSet(1, 2, 3, 4, 5)}, expected: seat.NewSet(1, 2)},
		"after the exclusion time": {failures: []seat.Set{seat.NewSet(5)}, delay: ExclusionTime},
		"a request demands all":    {failures: []seat.Set{seat.NewSet(5)}, hasDemand: true},
		"wrong data once":          {failures: []seat.Set{0}},
		"wrong data twice":         {failures: []seat.Set{0, 0}, expected: seat.NewSet(3)},
		"wrong data 3 times":       {failures: []seat.Set{0, 0, 0}, expected: seat.NewSet(4)},
	} {
		t.Run(name, func(t *testing.T) {
			s, view := NewScheduler(0, 0), newView()
			advanceTime(view, evenGap)
			require.Zero(t, chooseShard(s, view))
			for _, silent := range test.failures {
				s.RecordFailure(view, view.State.GetSubject(0), silent)
			}
			if advanceTime(view, time.Second+test.delay); test.hasDemand {
				s.ReceiveDemand(1, Demand{Epoch: 1}, view.Now)
			}
			subject, invited, isDue := s.ChooseExchange(view)
			require.True(t, isDue)
			require.Zero(t, subject.Shard)
			require.Equal(t, test.expected, seat.Full&^invited)
		})
	}
}

func TestUnstableMembersAreInvitedOnlyWhileNoShardIsOverdue(t *testing.T) {
	s, view := NewScheduler(0, 0), newView()
	view.Unstable = seat.NewSet(5, 6)
	advanceTime(view, evenGap)
	_, invited, _ := s.ChooseExchange(view)
	require.Equal(t, seat.Full, invited)

	advanceTime(view, 13*time.Minute)
	s.ExhaustedCurve = curve.Ed25519
	subject, invited, _ := s.ChooseExchange(view)
	require.False(t, subject.IsKeygen())
	require.Equal(t, seat.Full&^view.Unstable, invited)
}

func TestShardInBackoffDoesNotBlockTheOthers(t *testing.T) {
	s, view := NewScheduler(0, 0), newView()
	require.Equal(t, noExchange, chooseShard(s, view))
	s.RecordFailure(view, view.State.GetSubject(0), 0)
	require.Equal(t, 1, chooseShard(s, view))
	require.Equal(t, noExchange, chooseShard(s, view))
}

func TestSpareKeysAreAtLeast5PercentOfTheKeysOfTheirCurve(t *testing.T) {
	view, scheduler := newView(), NewScheduler(0, time.Second)
	for range 500 {
		view.State.Shards = append(view.State.Shards, &groupstate.Shard{Curve: curve.Secp256k1, SlotCount: 8, IsClosed: true})
	}
	for range 100 {
		if subject, isNeeded := scheduler.chooseKeygen(view); isNeeded {
			view.State.Shards = append(view.State.Shards, &groupstate.Shard{Curve: subject.Curve, SlotCount: subject.SlotCount})
		}
	}
	require.Equal(t, []int{16, 200}, []int{view.State.CountFreeSlots(curve.Ed25519), view.State.CountFreeSlots(curve.Secp256k1)})
}
