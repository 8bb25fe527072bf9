package groupstate_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

// The clocks of the client and of all members are 1 day ahead for 1 hour.
func TestCredentialChangesKeysAfterAllClocksAreCorrected(t *testing.T) {
	f := newFixture(t, testScope)
	id := f.State.GetShardKeys(0).GetKey(0).ID
	f.advanceClocks(day.Milliseconds())
	f.requireCommands(f.buildRequest(auth.Request{Operation: auth.DisableKey, KeyID: id}))
	f.runTicks(time.Hour, seat.Full)
	f.advanceClocks(-day.Milliseconds())
	f.runTicks(time.Hour, seat.Full)
	enabling := f.buildRequest(auth.Request{Operation: auth.EnableKey, KeyID: id})
	f.State.ApplyEntry(groupstate.EncodeEntry(nil, []groupstate.Command{enabling}), [32]byte{})
	state := f.requireKey(id).State
	testenv.ExpectFailure(t, "Clocks that were far ahead block a credential's changes", func(t require.TestingT) { require.Equal(t, keyring.KeyEnabled, state) })
}

// After the outage, a corrupt leader logs ticks without a pause. In each, 3 corrupt clocks advance by one tick period.
func TestCorruptClocksCountNoOutageTowardADelay(t *testing.T) {
	const outage, tickPeriod = 5 * time.Minute, 30 * time.Second
	runDelayCases(t, func(t *testing.T, f *fixture) {
		corruptClockMS := f.ClockMS
		f.ClockMS += outage.Milliseconds()
		for range outage / tickPeriod {
			corruptClockMS += tickPeriod.Milliseconds()
			tick := f.buildTick(seat.NewSet(3))
			for i := range seat.NewSet(0, 1, 2).All() {
				tick.Tick = append(tick.Tick, f.buildReport(i, corruptClockMS))
			}
			f.requireCommands(tick)
		}
		f.requireCommands(f.buildTick(seat.NewSet(3, 4, 5, 6)))
		remaining := f.getRemainingDelay()
		testenv.ExpectFailure(t, "Corrupt clocks shorten a delay", func(t require.TestingT) {
			require.GreaterOrEqual(t, remaining, time.Hour-countedTickTime)
		})
	})
}
