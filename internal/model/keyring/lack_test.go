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
