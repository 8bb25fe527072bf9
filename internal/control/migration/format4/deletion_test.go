package format4_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/migration/format4"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// A leader applies a request 8 days after its expiry, before a tick that it collected in time.
func TestDeletionThatIsAppliedLateIsPendingForItsWholeDelay(t *testing.T) {
	f := newFixture(t, testScope)
	deletion, outdatedTick := f.buildKeyRequest(auth.ScheduleDeletion), f.buildTick(seat.Full)
	f.ClockMS += (8 * day).Milliseconds()
	f.requireCommands(deletion)
	f.requireCommands(outdatedTick)
	f.State = f.cloneState(t)
	f.requireCommands(f.buildTick(seat.Full))
	require.Equal(t, f.ClockMS+day.Milliseconds(), f.getKey().DeleteAtMS)
	f.runTicks(day-20*time.Millisecond, seat.Full)
	require.Equal(t, keyring.KeyPendingDeletion, f.getKey().State)
	f.runTicks(20*time.Millisecond, seat.Full)
	require.Equal(t, keyring.KeyDeleted, f.getKey().State)
	require.Empty(t, f.State.RecentDeletions)
}

func TestTimelyTicksMoveNoDeletion(t *testing.T) {
	f := newFixture(t, testScope)
	deletion := f.buildKeyRequest(auth.ScheduleDeletion)
	f.requireCommands(deletion)
	f.runTicks(10*time.Minute, seat.Full)
	require.Equal(t, deletion.Request.ExpiresAtMS+day.Milliseconds(), f.getKey().DeleteAtMS)

	f.requireCommands(f.buildKeyRequest(auth.CancelDeletion), f.buildKeyRequest(auth.ScheduleDeletion), f.buildKeyRequest(auth.CancelDeletion))
	f.runTicks(2*day, seat.Full)
	require.Equal(t, keyring.KeyDisabled, f.getKey().State)
	require.Zero(t, f.getKey().DeleteAtMS)
}

// applyCorruptTick applies a tick in which 3 of the reporters give clockMS.
func (f *fixture) applyCorruptTick(reporters seat.Set, clockMS int64) {
	tick := f.buildTick(reporters)
	for i := range seat.Index(3) {
		tick.Tick[i] = f.buildReport(i, clockMS)
	}
	f.requireCommands(tick)
}

func TestThreeCorruptClocksShortenNoDelay(t *testing.T) {
	for name, buildCommand := range map[string]func(*fixture) format4.Command{
		"deletion": func(f *fixture) format4.Command { return f.buildOwnerRequest(auth.ScheduleDeletion, nil, "phone") },
		"recovery": func(f *fixture) format4.Command { return f.buildRecoveryRequest("replacement") },
	} {
		for reporters := quorum; reporters.GetSize() < seat.Count; reporters = reporters.With(seat.Index(reporters.GetSize())) {
			// The corrupt clocks stop while the request is withheld, and then run ahead.
			for _, withheldTime := range []time.Duration{0, time.Minute, 2 * day} {
				f := newRecoveryFixture(t)
				command, stoppedMS := buildCommand(f), f.ClockMS
				isPending := func() bool { return f.getKey().State == keyring.KeyPendingDeletion || f.getKey().Recovery != nil }
				f.ClockMS += withheldTime.Milliseconds()
				f.requireCommands(command)
				endMS := f.ClockMS + day.Milliseconds()
				for range 3 {
					f.applyCorruptTick(reporters, stoppedMS)
				}
				f.advanceClocks(endMS - 1 - f.ClockMS)
				for _, offset := range []time.Duration{0, 2 * time.Minute, 9 * day, 18 * day, 27 * day} {
					f.applyCorruptTick(reporters, f.ClockMS+offset.Milliseconds())
					require.True(t, isPending(), "%s, reporters %v, withheld for %v, clock offset %v", name, reporters, withheldTime, offset)
				}
				f.runTicks(day+time.Hour, seat.Full)
				require.False(t, isPending(), "%s: the corrupt clocks have a lasting effect", name)
			}
		}
	}
}

func TestOneCorruptClockAmongFourPostponesNoDeletionForGood(t *testing.T) {
	f := newFixture(t, testScope)
	f.requireCommands(f.buildKeyRequest(auth.ScheduleDeletion))
	tick := f.buildTick(quorum)
	tick.Tick[0] = f.buildReport(0, f.ClockMS+(365*day).Milliseconds())
	f.requireCommands(tick)
	f.runTicks(day+3*time.Hour, quorum)
	require.Equal(t, keyring.KeyDeleted, f.getKey().State)
}
