package nodestore

import (
	"crypto/ed25519"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReducedCopyUpdatesTheMemberKeyOfAMovedKeystore(t *testing.T) {
	n := newTestNode(t)
	expectedKey := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	n.moveFiles(func() {
		require.NoError(t, n.Keystore.SetMemberKeys(expectedKey, nil))
		require.NoError(t, n.Keystore.SetCounter(2))
	})
	require.NoError(t, n.ReduceRescueCopy(n.RepairFiles()))
	n.restartProcess()
	memberKey, _ := n.Keystore.GetMemberKeys()
	require.Equal(t, expectedKey, memberKey)
	require.EqualValues(t, 2, n.Keystore.GetCounter())
	require.Equal(t, map[uint32]uint64{0: 1}, n.ListEpochs())
}
