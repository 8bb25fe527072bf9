package nodestore

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// The directory may have an archive, so the keystore stays. The held shards are redundant whatever it has.
func TestUnreadableShardDirectoryKeepsNoKeyOfAHeldShard(t *testing.T) {
	n := newTestNode(t)
	heldKey := n.Keystore.GetSealingKeys(0)[0]
	n.replaceMachine()
	shardDirectory := filepath.Join("data", archiveName, ShardDirectoryName)
	n.renameAway(shardDirectory)
	// A symbolic link to itself fails each read, also for the user root.
	require.NoError(t, os.Symlink(ShardDirectoryName, n.getPath(shardDirectory)))
	n.EraseFormerKeystores(1, 1)
	require.False(t, containsKey(n.root, heldKey))
	require.True(t, hasKeystore(n.getPath("keystore/"+archiveName)))
}
