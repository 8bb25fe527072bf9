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

func TestEffectsListEachAppliedChangeOnce(t *testing.T) {
	f := newFixture(t, testScope)
	listChanges := func(commands ...format4.Command) []format4.KeyChange {
		return f.State.ApplyEntry(format4.EncodeEntry(nil, commands), [32]byte{}).KeyChanges
	}
	schedule := f.buildRequest(auth.Request{Operation: auth.ScheduleDeletion, KeyID: f.keyID, DeletionDelayMS: day.Milliseconds()})
	rejected := f.buildRequest(auth.Request{Operation: auth.EnableKey, KeyID: f.keyID})
	changes := listChanges(schedule, schedule, rejected)
	require.Equal(t, []format4.KeyChange{{Request: schedule.Request, Keys: []keyring.Key{f.getKey()}}}, changes)
	require.Empty(t, listChanges(schedule, rejected))

	changes = nil
	for range 48 {
		f.advanceClocks(time.Hour.Milliseconds())
		changes = append(changes, listChanges(f.buildTick(seat.Full))...)
	}
	require.Equal(t, keyring.KeyDeleted, f.getKey().State)
	require.Equal(t, []format4.KeyChange{{Keys: []keyring.Key{f.getKey()}}}, changes)
}

func TestRepeatedLabelWithAnotherRequestIDIsNoKeyChange(t *testing.T) {
	f := newFixture(t, testScope)
	countChanges := func(requestID, label string) int {
		effects := f.State.ApplyEntry(format4.EncodeEntry(nil, []format4.Command{f.buildNamedStep(requestID, label, 0)}), [32]byte{})
		require.Empty(t, effects.Errors)
		return len(effects.KeyChanges)
	}
	require.Equal(t, 1, countChanges("first", "user-1"))
	require.Zero(t, countChanges("second", "user-1"))
	require.Equal(t, 1, countChanges("third", ""))
	require.Equal(t, 1, countChanges("third", "user-2"), "the request labels an existing key")
}
