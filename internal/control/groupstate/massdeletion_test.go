package groupstate_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/testing/exchangetest"
)

// newMassDeletionFixture has a pending deletion in each slot of shard 1.
func newMassDeletionFixture(t *testing.T) *fixture {
	f := newFixture(t, testScope)
	f.AddShard(curve.Secp256k1)
	f.requireCommands(f.buildRequest(auth.Request{Operation: auth.CreateKey, Scheme: keyid.BIP340, Count: exchangetest.SlotCount}))
	for index := range exchangetest.SlotCount {
		f.requireCommands(f.buildDeletion(f.State.GetShardKeys(1).GetKey(index).ID))
	}
	return f
}

// Decoding a record allocates.
func TestSearchForDueDeletionsDecodesNoUnchangedShard(t *testing.T) {
	f := newMassDeletionFixture(t)
	require.Zero(t, testing.AllocsPerRun(2, func() { f.State.HasDueDelay(f.ClockMS) }))
	require.True(t, f.State.HasDueDelay(f.ClockMS+2*day.Milliseconds()))
}

func TestTickCopiesAShardOnceForAllItsDeletions(t *testing.T) {
	f := newMassDeletionFixture(t)
	f.runTicks(0, seat.Full)
	f.advanceClocks(2 * day.Milliseconds())
	effects := f.State.ApplyEntry(groupstate.EncodeEntry(nil, []groupstate.Command{f.buildTick(seat.Full)}), [32]byte{})
	require.Len(t, effects.KeyChanges, exchangetest.SlotCount)
	require.Equal(t, []uint32{1}, effects.ChangedShards)
}
