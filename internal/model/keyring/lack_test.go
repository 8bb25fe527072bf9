package keyring

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Clients would otherwise avoid each member for 2 s after a key generation, and ask a distant region.
func TestNewShardWithoutKeysIsNoLackOfShares(t *testing.T) {
	r := New()
	r.SetServing(true)
	r.SetKeys(&ShardKeys{})
	require.False(t, r.LacksShares())
	r.SetKeys(&ShardKeys{Slots: NewSlots(Slot{})})
	require.True(t, r.LacksShares())
	r.InstallShares(0, 0, make([]byte, ShareSize))
	require.False(t, r.LacksShares())
}

// Clients would otherwise rank every member as failing for good, and no longer tell it from one that is restarting.
func TestShardThatIsDeclaredLostIsNoLackOfShares(t *testing.T) {
	r := New()
	r.SetServing(true)
	r.SetKeys(&ShardKeys{Shard: 0, Slots: NewSlots(Slot{}), IsLost: true})
	require.False(t, r.LacksShares())

	r.SetKeys(&ShardKeys{Shard: 1, Slots: NewSlots(Slot{})})
	r.SetKeys(&ShardKeys{Shard: 2, IsLost: true})
	require.True(t, r.LacksShares(), "shard 1 is missing beside an empty lost shard")
	r.InstallShares(0, 0, make([]byte, ShareSize))
	require.True(t, r.LacksShares(), "the shares of a lost shard replace no others")
	r.InstallShares(1, 0, make([]byte, ShareSize))
	require.False(t, r.LacksShares())

	r.DropShares(0)
	r.SetKeys(&ShardKeys{Shard: 0, Epoch: 1, Slots: NewSlots(Slot{})})
	require.True(t, r.LacksShares(), "a refresh has ended the loss of shard 0")
}
