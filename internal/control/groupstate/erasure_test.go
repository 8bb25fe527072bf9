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
	"github.com/dilmun-keyvault/dilmun/internal/testing/sharingtest"
)

// requireRefreshErases refreshes a shard without 3 members, and verifies the shares of all 7.
func (f *fixture) requireRefreshErases(number uint32, expectedSlots ...int) {
	f.t.Helper()
	f.CommitRecord(f.RequireRecord(f.State.GetSubject(number), quorum))
	shard := f.State.Shards[number]
	require.NoError(f.t, sharingtest.VerifyShares(shard.Curve, f.GetShares(number), shard.PublicKeys, expectedSlots...))
}

func (f *fixture) buildDeletion(id keyid.ID) groupstate.Command {
	return f.buildRequest(auth.Request{Operation: auth.ScheduleDeletion, KeyID: id, DeletionDelayMS: day.Milliseconds()})
}

func TestRefreshErasesDeletedKeysUntilTheShardIsEmpty(t *testing.T) {
	for _, scheme := range []keyid.Scheme{keyid.Ed25519, keyid.BIP340} {
		f := newFixture(t, testScope)
		number, count := uint32(0), uint32(exchangetest.SlotCount-1)
		if scheme == keyid.BIP340 {
			f.AddShard(curve.Secp256k1)
			number, count = 1, exchangetest.SlotCount
		}
		f.requireCommands(f.buildRequest(auth.Request{Operation: auth.CreateKey, Scheme: scheme, Count: count}))
		var erasedSlots []int
		for slot := range exchangetest.SlotCount {
			f.requireCommands(f.buildDeletion(f.State.GetShardKeys(number).GetKey(slot).ID))
			f.requireRefreshErases(number, erasedSlots...)
			earlierRecord := f.RequireRecord(f.State.GetSubject(number), quorum)
			f.runTicks(2*day, seat.Full)
			require.Error(t, f.State.CheckRecord(earlierRecord), "a record that keeps the deleted key")
			f.State = f.cloneState(t)
			erasedSlots = append(erasedSlots, slot)
			f.requireRefreshErases(number, erasedSlots...)
		}
		f.requireRefreshErases(number, erasedSlots...)
	}
}
