package nodestore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/storage/shardstore"
)

func TestFormerKeystoreKeepsALostShardUntilItIsHeld(t *testing.T) {
	n := newTestNode(t)
	require.NoError(t, n.Shards.Save(1, &shardstore.Shard{Epoch: 1, Shares: []byte("shares")}))
	heldKey, lostKey := n.Keystore.GetSealingKeys(0)[0], n.Keystore.GetSealingKeys(1)[0]
	n.replaceMachine()
	for range 2 {
		n.EraseFormerKeystores(1, 2, 1)
		require.False(t, containsKey(n.root, heldKey))
		require.True(t, containsKey(n.root, lostKey))
	}
	n.EraseFormerKeystores(1, 2)
	require.False(t, containsKey(n.root, lostKey))
	require.False(t, hasKeystore(n.getPath("keystore/"+archiveName)))
}

func TestFormerKeystoreWithoutALostShardIsErased(t *testing.T) {
	n := newTestNode(t)
	n.replaceMachine()
	n.EraseFormerKeystores(1, 2, 1)
	require.False(t, hasKeystore(n.getPath("keystore/"+archiveName)))
}
