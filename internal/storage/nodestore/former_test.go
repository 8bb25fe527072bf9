package nodestore

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/storage/keystore"
	"github.com/dilmun-keyvault/dilmun/internal/storage/shardstore"
	"github.com/dilmun-keyvault/dilmun/internal/storage/vfs"
)

const archiveName = ArchivePrefix + "0a0b0c0d"

// replaceMachine archives the files, as `node install` does, and starts a successor.
func (n *testNode) replaceMachine() {
	n.killProcess()
	for _, name := range []string{"keystore", "data"} {
		path := n.renameAway(name)
		require.NoError(n, os.Mkdir(n.getPath(name), 0o700))
		require.NoError(n, os.Rename(path, filepath.Join(n.getPath(name), archiveName)))
	}
	_, err := keystore.Create(vfs.OS{}, n.config.KeystoreDirectory)
	require.NoError(n, err)
	n.startProcess()
}

func TestFormerKeystoreKeepsOnlyShardsThatTheGroupLacks(t *testing.T) {
	shares := &shardstore.Shard{Epoch: 1, Shares: []byte("shares")}
	for name, test := range map[string]struct {
		addFile func(*shardstore.Store) error
		isKept  bool
	}{
		"no other shard":            {addFile: func(*shardstore.Store) error { return nil }},
		"unfinished key generation": {addFile: func(s *shardstore.Store) error { return s.Save(1, &shardstore.Shard{OfferedKey: [32]byte{1}}) }},
		"shard of a lost log":       {addFile: func(s *shardstore.Store) error { return s.Save(1, shares) }, isKept: true},
		"archived shard":            {addFile: func(s *shardstore.Store) error { return s.ArchiveShares(1, shares) }, isKept: true},
	} {
		t.Run(name, func(t *testing.T) {
			n := newTestNode(t)
			require.NoError(t, test.addFile(n.Shards))
			heldKey, otherKeys := n.Keystore.GetSealingKeys(0)[0], n.Keystore.GetSealingKeys(1)
			n.replaceMachine()
			// The second count is that of a later replacement, after the group has generated another shard 1.
			for _, shardCount := range []int{1, 2} {
				n.EraseFormerKeystores(1, shardCount)
				require.False(t, containsKey(n.root, heldKey))
				require.Equal(t, test.isKept, hasKeystore(n.getPath("keystore/"+archiveName)))
				for _, key := range otherKeys {
					require.Equal(t, test.isKept, containsKey(n.root, key))
				}
			}
			require.FileExists(t, filepath.Join(n.config.DataDirectory, archiveName, LogName))
		})
	}
}

func TestFormerKeystoreKeepsAKeyWhoseFileIsElsewhere(t *testing.T) {
	n := newTestNode(t)
	n.replaceMachine()
	n.renameAway("data/" + archiveName)
	n.EraseFormerKeystores(1, 0)
	require.True(t, hasKeystore(n.getPath("keystore/"+archiveName)))
}

func TestFormerKeystoreInAnotherDirectoryIsErased(t *testing.T) {
	n := newTestNode(t)
	n.replaceMachine()
	archive := filepath.Join(t.TempDir(), archiveName)
	require.NoError(t, os.Rename(n.getPath("keystore/"+archiveName), archive))
	require.NoError(t, os.Mkdir(n.getPath("keystore/"+archiveName), 0o700))
	require.NoError(t, MarkErasable(n.config.KeystoreDirectory, archive))
	n.EraseFormerKeystores(1, 1)
	require.False(t, hasKeystore(archive))
}

func TestFormerKeystoreThatIsInUseStays(t *testing.T) {
	for _, createLink := range []func(string, string) error{os.Link, os.Symlink} {
		n := newTestNode(t)
		n.replaceMachine()
		n.killProcess()
		n.removePaths(keystorePath)
		require.NoError(t, createLink(filepath.Join(n.config.KeystoreDirectory, archiveName, keystore.FileName), n.getPath(keystorePath)))
		n.startProcess()
		n.EraseFormerKeystores(1, 1)
		n.restartProcess()
		require.Len(t, n.Keystore.GetSealingKeys(0), 1)
	}
}

func TestUnmarkedKeystoreStaysAfterSeveralReplacements(t *testing.T) {
	n := newTestNode(t)
	n.replaceMachine()
	archive := n.getPath("keystore/" + archiveName)
	n.EraseFormerKeystores(2, 1)
	require.True(t, hasKeystore(archive))
	require.NoError(t, MarkErasable(n.config.KeystoreDirectory, archive))
	n.EraseFormerKeystores(2, 1)
	require.False(t, hasKeystore(archive))
}
