package keyring

import (
	"bytes"
	"runtime"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
)

const slotCount = 2

func buildShares(epoch uint64) []byte { return bytes.Repeat([]byte{byte(epoch)}, slotCount*ShareSize) }

// newServingRing has two shards at epoch 1, and returns their keys.
func newServingRing() (*Ring, []Key) {
	ring := New()
	for shard := range uint32(2) {
		ring.SetKeys(&ShardKeys{
			Shard: shard, Curve: curve.Ed25519, PublicKeys: make([]byte, slotCount*curve.Ed25519.GetPointSize()),
			Slots: Slots{}.Append(Slot{Scheme: keyid.Ed25519}, 2),
		})
		ring.InstallShares(shard, 1, buildShares(1))
	}
	ring.SetServing(true)
	return ring, ring.ListKeys(0, 0, 10)
}

func describeShare(t *testing.T, ring *Ring, key Key) Share {
	share, err := ring.DescribeShare(key.ID)
	require.NoError(t, err)
	return share
}

func TestLookupsNameTheReasonForARefusal(t *testing.T) {
	ring, keys := newServingRing()
	require.Len(t, keys, 2*slotCount)
	require.Equal(t, keys[1:3], ring.ListKeys(0, 1, 2))
	_, err := ring.FindKey(keys[0].ID)
	require.NoError(t, err)
	for _, change := range []func(*keyid.ID){func(id *keyid.ID) { id.Slot = slotCount }, func(id *keyid.ID) { id.Binding[0] ^= 1 }} {
		id := keys[0].ID
		change(&id)
		_, err := ring.FindKey(id)
		require.ErrorIs(t, err, ErrUnassigned)
	}
	ring.DropShares(0)
	_, err = ring.DescribeShare(keys[0].ID)
	require.ErrorIs(t, err, ErrNoShare)
	ring.SetServing(false)
	_, err = ring.DescribeShare(keys[2].ID)
	require.ErrorIs(t, err, ErrNotServing)
}

func TestReplacedAndDroppedSharesAreZeroed(t *testing.T) {
	ring, _ := newServingRing()
	replaced, dropped := ring.shares[0].values, ring.shares[1].values
	ring.InstallShares(0, 2, buildShares(2))
	ring.DropShares(1)
	require.Equal(t, buildShares(0), replaced)
	require.Equal(t, buildShares(0), dropped)
}

func TestReplacedShareIsNotUsed(t *testing.T) {
	ring, keys := newServingRing()
	replaced, other := describeShare(t, ring, keys[0]), describeShare(t, ring, keys[2])
	ring.InstallShares(0, 2, buildShares(2))
	require.False(t, ring.UseShare(keys[0].ID, replaced, func(*[ShareSize]byte) { t.Fatal("the operation ran") }))
	require.True(t, ring.UseShare(keys[2].ID, other, func(*[ShareSize]byte) {}))
}

// A generation is in a share's range if its secrets may be used with that share.
func TestNoGenerationServesTwoEpochsOfAShard(t *testing.T) {
	ring, keys := newServingRing()
	for name, prepare := range map[string]func(){
		"not prepared":               func() {},
		"prepared":                   func() { ring.PrepareShard(0) },
		"prepared for another shard": func() { ring.PrepareShard(1) },
		"prepared, then overtaken":   func() { ring.PrepareShard(0); ring.InstallShares(1, 2, buildShares(2)) },
	} {
		prepare()
		before, other := describeShare(t, ring, keys[0]), describeShare(t, ring, keys[2])
		ring.InstallShares(0, before.Epoch+1, buildShares(before.Epoch+1))
		after := describeShare(t, ring, keys[0])
		require.Greater(t, after.MinGeneration, before.ActiveGeneration, name)
		require.Equal(t, after.MinGeneration, after.ActiveGeneration, name)
		require.Equal(t, other.MinGeneration, describeShare(t, ring, keys[2]).MinGeneration, name)
	}
}

func TestReadersSeeOneEpochAtATime(t *testing.T) {
	ring, keys := newServingRing()
	const lastEpoch = 200
	var writer sync.WaitGroup
	writer.Go(func() {
		for epoch := uint64(2); epoch <= lastEpoch; epoch++ {
			ring.InstallShares(0, epoch, buildShares(epoch))
		}
	})
	defer writer.Wait()
	for {
		share := describeShare(t, ring, keys[1])
		isUsed := ring.UseShare(keys[1].ID, share, func(value *[ShareSize]byte) { require.Equal(t, buildShares(share.Epoch)[:ShareSize], value[:]) })
		if share.Epoch == lastEpoch {
			require.True(t, isUsed)
			return
		}
		runtime.Gosched()
	}
}

func TestOnlyTheCurrentKeyAuthorizesAPeer(t *testing.T) {
	ring := New()
	ring.SetPeerKeys([7]roster.Key{{1}, {2}})
	require.True(t, ring.IsPeerAuthorized(0, []roster.Key{{9}, {1}}))
	require.False(t, ring.IsPeerAuthorized(0, []roster.Key{{2}}))
	require.False(t, ring.IsPeerAuthorized(2, []roster.Key{{}}))
}
