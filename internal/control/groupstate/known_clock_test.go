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
