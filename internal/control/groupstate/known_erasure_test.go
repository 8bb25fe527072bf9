package groupstate_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

// The tick with the flag stands for a power cut of 4 members, which they cannot tell from a restore.
func TestFirstRefreshErasesAKeyThatWasCreatedAfterAPowerCut(t *testing.T) {
	f := newFixture(t, testScope)
	f.requireCommands(f.buildTick(seat.Full))
	f.requireCommands(f.buildForkTick())
	f.requireCommands(f.buildRequest(auth.Request{Operation: auth.CreateKey, Scheme: keyid.Ed25519, Count: 1}))
	f.requireCommands(f.buildDeletion(f.State.GetShardKeys(0).GetKey(1).ID))
	f.runTicks(2*day, seat.Full)
	require.Equal(t, keyring.KeyDeleted, f.State.GetShardKeys(0).GetKey(1).State)
	shard := f.State.Shards[0]
	testenv.ExpectFailure(t, "A power cut postpones the erasure of deleted keys", func(t require.TestingT) {
		require.Equal(t, []int{1}, shard.ListErasedSlots(shard.Epoch+1))
	})
}
