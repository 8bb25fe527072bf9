package format4_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/migration/format4"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// countedTickTime is the most that one tick counts for: the period and the permitted lateness.
const countedTickTime = 33 * time.Second

// runDelayCases runs test with a pending deletion and with a pending recovery. One hour of their delay of a day is left.
func runDelayCases(t *testing.T, test func(t *testing.T, f *fixture)) {
	for name, buildCommand := range map[string]func(*fixture) format4.Command{
		"deletion": func(f *fixture) format4.Command { return f.buildOwnerRequest(auth.ScheduleDeletion, nil, "phone") },
		"recovery": func(f *fixture) format4.Command { return f.buildRecoveryRequest("replacement") },
	} {
		t.Run(name, func(t *testing.T) {
			f := newRecoveryFixture(t)
			f.requireCommands(buildCommand(f))
			f.runTicks(0, seat.Full)
			f.runTicks(f.getRemainingDelay()-time.Hour, seat.Full)
			f.State = f.cloneState(t)
			require.Equal(t, time.Hour, f.getRemainingDelay())
			test(t, f)
		})
	}
}

// getRemainingDelay returns 0 if no deletion or recovery is pending.
func (f *fixture) getRemainingDelay() time.Duration {
	switch key := f.getKey(); {
	case key.Recovery != nil:
		return time.Duration(key.Recovery.RecoverAtMS-f.ClockMS) * time.Millisecond
	case key.State == keyring.KeyPendingDeletion:
		return time.Duration(key.DeleteAtMS-f.ClockMS) * time.Millisecond
	}
	return 0
}

// applyTickAfter applies one tick after a time without any.
func (f *fixture) applyTickAfter(duration time.Duration) {
	f.ClockMS += duration.Milliseconds()
	f.requireCommands(f.buildTick(quorum))
}

func TestOutageUsesUpNoDelay(t *testing.T) {
	runDelayCases(t, func(t *testing.T, f *fixture) {
		published := f.State.GetShardKeys(0)
		before := published.GetKey(0)
		f.applyTickAfter(3 * day)
		require.Equal(t, time.Hour-countedTickTime, f.getRemainingDelay())
		require.Equal(t, before, published.GetKey(0), "a published view changed")

		for remaining := f.getRemainingDelay(); remaining > 0; remaining -= 30 * time.Second {
			require.Equal(t, remaining, f.getRemainingDelay(), "a punctual tick moved the deadline")
			f.applyTickAfter(30 * time.Second)
		}
		require.Zero(t, f.getRemainingDelay())
		require.Empty(t, f.State.DeletionDelays)
	})
}

func TestDelayEndsIfEveryTickIsLate(t *testing.T) {
	runDelayCases(t, func(t *testing.T, f *fixture) {
		for range time.Hour / countedTickTime {
			f.applyTickAfter(time.Minute)
		}
		require.Positive(t, f.getRemainingDelay())
		f.applyTickAfter(time.Minute)
		require.Zero(t, f.getRemainingDelay())
	})
}

func TestClocksThatJumpAndReturnLeaveAtMostTheWholeDelay(t *testing.T) {
	for _, jump := range []time.Duration{365 * day, -365 * day} {
		runDelayCases(t, func(t *testing.T, f *fixture) {
			f.applyTickAfter(jump)
			f.applyTickAfter(-jump)
			require.GreaterOrEqual(t, f.getRemainingDelay(), time.Hour)
			require.LessOrEqual(t, f.getRemainingDelay(), day+auth.MaxLifetime)
		})
	}
}

func TestAdoptionRestartsEachDelay(t *testing.T) {
	runDelayCases(t, func(t *testing.T, f *fixture) {
		f.runTicks(time.Hour-time.Second, seat.Full)
		require.False(t, f.State.HasDueDelay(f.ClockMS))
		require.True(t, f.State.HasDueDelay(f.ClockMS+1000))
		adopted := topology.StateID{Index: f.State.Index, Digest: strings.Repeat("1", 64)}
		f.requireCommands(f.buildTopology(func(group *topology.Group) { group.Members[0].Adoption.State = adopted }))
		f.applyTickAfter(10 * time.Second)
		require.Equal(t, day, f.getRemainingDelay())
		f.runTicks(day+2*time.Hour, seat.Full)
		require.Zero(t, f.getRemainingDelay())
	})
}

func TestOutageCountsInFormat3AndNotAfterIt(t *testing.T) {
	f := newFixture(t, testScope)
	f.State.Format = 3
	applyFormat3 := func(command format4.Command) {
		require.Empty(t, f.State.ApplyEntry(codec.Marshal(format4.Entry{Format: 3, Commands: []format4.Command{command}}), [32]byte{}).Errors)
	}
	applyFormat3(f.buildKeyRequest(auth.ScheduleDeletion))
	applyFormat3(f.buildTick(seat.Full))
	applyFormat3(f.buildTick(seat.Full))
	f.ClockMS += (f.getRemainingDelay() - time.Hour).Milliseconds()
	applyFormat3(f.buildTick(seat.Full))
	require.Equal(t, time.Hour, f.getRemainingDelay())
	require.Empty(t, f.State.DeletionDelays)

	f.applyTickAfter(3 * day)
	require.Equal(t, time.Hour-countedTickTime, f.getRemainingDelay())
}
