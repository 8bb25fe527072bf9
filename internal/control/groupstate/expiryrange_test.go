package groupstate_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// moveClocks changes the clocks of the client and of all members, and logs one tick.
func (f *fixture) moveClocks(offset time.Duration) {
	f.advanceClocks(offset.Milliseconds())
	f.requireCommands(f.buildTick(quorum))
}

// tryChange reports whether the log applies a new request.
func (f *fixture) tryChange(operation auth.Operation) (command groupstate.Command, isApplied bool) {
	command = f.buildKeyRequest(operation)
	return command, len(f.State.ApplyEntry(groupstate.EncodeEntry(nil, []groupstate.Command{command}), [32]byte{}).KeyChanges) == 1
}

// The clocks are a year ahead for a week, with pauses before and during that time.
func TestCredentialChangesKeysAfterAllClocksAreCorrected(t *testing.T) {
	runOnFormats(t, func(t *testing.T, f *fixture, isLatest bool) {
		const offset = 365 * day
		for _, pause := range []time.Duration{400 * day, 500 * day, 600 * day, 700 * day, 3000 * day, offset, day, day, day, day, day, day, day} {
			f.moveClocks(pause)
			f.requireCommands(f.buildKeyRequest(auth.DisableKey))
		}
		f.runTicks(time.Hour, seat.Full)
		f.moveClocks(-offset)
		for range 8 {
			_, isApplied := f.tryChange(auth.EnableKey)
			require.Equal(t, isLatest, isApplied)
			f.moveClocks(day)
		}
		require.Equal(t, isLatest, f.getKey().State == keyring.KeyEnabled)
	})
}

func TestNoSequenceOfClockJumpsAppliesARequestTwice(t *testing.T) {
	for seed := range uint64(4) {
		f, random := newFixture(t, testScope), rand.New(rand.NewPCG(seed, 0))
		startMS := f.ClockMS
		var copies []groupstate.Command
		for range 60 {
			f.moveClocks(time.Duration(startMS-f.ClockMS)*time.Millisecond + time.Duration(random.IntN(12))*day + time.Duration(random.IntN(40))*time.Minute)
			if command, isApplied := f.tryChange(auth.DisableKey); isApplied {
				// The log never got this earlier attempt of the same request.
				earlier := *command.Request
				earlier.ExpiresAtMS -= auth.MaxLifetime.Milliseconds()
				earlier.Sign(testScope.ClusterID, "client", credentialKey)
				copies = append(copies, command, groupstate.Command{Request: &earlier})
			}
			for _, command := range copies {
				require.ErrorIs(t, f.State.CheckCommand(&command), groupstate.ErrAlreadyDecided, "seed %d", seed)
			}
		}
		require.Greater(t, len(copies), 10, "seed %d", seed)
	}
}
