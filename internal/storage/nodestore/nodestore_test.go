package nodestore

import (
	"bytes"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/storage/keystore"
	"github.com/dilmun-keyvault/dilmun/internal/storage/kv"
	"github.com/dilmun-keyvault/dilmun/internal/storage/shardstore"
	"github.com/dilmun-keyvault/dilmun/internal/storage/vfs"
)

const (
	keystorePath = "keystore/" + keystore.FileName
	logPath      = "data/" + LogName
	logCopyPath  = "data/" + LogCopyName
	shardsPath   = "data/" + ShardDirectoryName
	shardPath    = shardsPath + "/shard-0000.sealed"
)

var counterRowKey = []byte("counter")

// testNode has its keystore and data directory in root. Its shard's epoch, its log's row and its keystore's counter advance together.
type testNode struct {
	*testing.T
	*Files
	root   string
	config Config
	store  *kv.Mirror
}

func newTestNode(t *testing.T) *testNode {
	n := &testNode{T: t, config: Config{
		RescueDirectory: filepath.Join(t.TempDir(), "rescue"), Identity: []byte("node"), Logger: slog.New(slog.DiscardHandler),
		KeystoreOptions: keystore.Options{AllowCopyOnWrite: true},
		MatchesKeystore: func(rows kv.Store, keys keystore.Keystore) (bool, error) {
			value, err := rows.Get(counterRowKey)
			return bytes.Equal(value, []byte{byte(keys.GetCounter())}), err
		},
	}}
	n.configureRoot(filepath.Join(t.TempDir(), "node"))
	_, err := keystore.Create(vfs.OS{}, n.config.KeystoreDirectory)
	require.NoError(t, err)
	n.startProcess()
	t.Cleanup(n.killProcess)
	n.advanceEpoch()
	return n
}

func (n *testNode) configureRoot(root string) {
	n.root, n.config.KeystoreDirectory, n.config.DataDirectory = root, filepath.Join(root, "keystore"), filepath.Join(root, "data")
}

func (n *testNode) startProcess() {
	var err error
	n.Files, err = Open(n.config)
	require.NoError(n, err)
	require.NoDirExists(n, n.copyDirectory)
	n.openStores()
}

func (n *testNode) openStores() {
	var err error
	n.store, err = n.OpenStores()
	require.NoError(n, err)
}

func (n *testNode) killProcess() {
	if n.Files != nil {
		_, _ = n.store.Close(), n.Close()
		n.Files = nil
	}
}

func (n *testNode) restartProcess() {
	n.killProcess()
	n.startProcess()
}

func (n *testNode) advanceEpoch() {
	epoch := n.Keystore.GetCounter() + 1
	require.NoError(n, n.Shards.Save(0, &shardstore.Shard{Epoch: epoch, Shares: []byte("shares")}))
	require.NoError(n, n.store.Commit([]kv.Write{{Key: counterRowKey, Value: []byte{byte(epoch)}}}))
	require.NoError(n, n.Keystore.SetCounter(epoch))
}

func (n *testNode) requireShares(epoch uint64) {
	shard, err := n.Shards.Load(0)
	require.NoError(n, err)
	require.Equal(n, &shardstore.Shard{Epoch: epoch, Shares: []byte("shares")}, shard)
	require.Equal(n, epoch, n.Keystore.GetCounter())
}

func (n *testNode) requireEpoch(epoch uint64) {
	n.requireShares(epoch)
	value, err := n.store.Get(counterRowKey)
	require.NoError(n, err)
	require.Equal(n, []byte{byte(epoch)}, value)
}

// rescueFiles is the step of a node without a proof. It must change nothing at the paths of missing files.
func (n *testNode) rescueFiles() {
	require.Error(n, n.CheckPaths())
	before := listFiles(n.root)
	require.NoError(n, n.WriteRescueCopy(n.RepairFiles()))
	require.Equal(n, before, listFiles(n.root))
}

func listFiles(directory string) (paths []string) {
	_ = filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
		if err == nil {
			paths = append(paths, path)
		}
		return nil
	})
	return paths
}

func (n *testNode) getPath(name string) string { return filepath.Join(n.root, name) }

func (n *testNode) removePaths(names ...string) {
	for _, name := range names {
		require.NoError(n, os.RemoveAll(n.getPath(name)))
	}
}

// renameAway also stands for an unmount.
func (n *testNode) renameAway(name string) (newPath string) {
	newPath = filepath.Join(n.TempDir(), "renamed")
	require.NoError(n, os.Rename(n.getPath(name), newPath))
	return newPath
}

func (n *testNode) copyRoot() (newRoot string) {
	newRoot = n.TempDir()
	require.NoError(n, os.CopyFS(newRoot, os.DirFS(n.root)))
	return newRoot
}

func (n *testNode) shredFile(path string) {
	require.NoError(n, os.WriteFile(path, bytes.Repeat([]byte{0xa5}, 64*vfs.BlockSize), 0o600))
	require.NoError(n, os.Truncate(path, 0))
	require.NoError(n, os.Remove(path))
}

// containsKey reports whether a file below directory has a sealing key.
func containsKey(directory string, key keystore.SealingKey) bool {
	for _, path := range listFiles(directory) {
		if content, _ := os.ReadFile(path); bytes.Contains(content, key[:]) {
			return true
		}
	}
	return false
}

func TestRestartRestoresMissingFiles(t *testing.T) {
	faults := map[string]func(n *testNode){
		"shredded keystore": func(n *testNode) { n.shredFile(n.getPath(keystorePath)) },
		"renamed keystore, shredded later": func(n *testNode) {
			path := n.renameAway(keystorePath)
			n.rescueFiles()
			n.shredFile(path)
		},
		"renamed data, removed in steps": func(n *testNode) {
			path := n.renameAway("data")
			for _, name := range []string{LogName, ShardDirectoryName} {
				require.NoError(n, os.RemoveAll(filepath.Join(path, name)))
				n.rescueFiles()
			}
		},
		"data removed despite hard links to its logs": func(n *testNode) {
			require.NoError(n, os.Link(n.getPath(logPath), n.getPath("first")))
			require.NoError(n, os.Link(n.getPath(logCopyPath), n.getPath("second")))
			n.removePaths("data")
		},
		"keystore removed after the data": func(n *testNode) {
			n.removePaths("data")
			n.rescueFiles()
			n.removePaths("keystore")
		},
		"data removed beside a renamed keystore that returns": func(n *testNode) {
			path := n.renameAway("keystore")
			n.removePaths("data")
			n.rescueFiles()
			require.NoError(n, os.Rename(path, n.getPath("keystore")))
		},
		"data copied back without shard files": func(n *testNode) {
			path := n.renameAway("data")
			require.NoError(n, os.CopyFS(n.getPath("data"), os.DirFS(path)))
			n.removePaths(shardPath)
			require.NoError(n, os.RemoveAll(path))
		},
		"logs and a shard file removed": func(n *testNode) { n.removePaths(logPath, logCopyPath, shardPath) },
		"logs removed and a shard file damaged": func(n *testNode) {
			n.removePaths(logPath, logCopyPath)
			require.NoError(n, os.WriteFile(n.getPath(shardPath), []byte("damage"), 0o600))
		},
		"one log shredded and the other removed": func(n *testNode) {
			n.shredFile(n.getPath(logPath))
			n.removePaths(logCopyPath)
		},
		"logs shredded after a copy": func(n *testNode) {
			newRoot := n.copyRoot()
			n.shredFile(n.getPath(logPath))
			n.shredFile(n.getPath(logCopyPath))
			n.configureRoot(newRoot)
		},
	}
	for _, name := range []string{".", "keystore", keystorePath, "data", shardsPath} {
		faults["removed "+name] = func(n *testNode) { n.removePaths(name) }
		faults["renamed "+name] = func(n *testNode) { n.renameAway(name) }
		faults["renamed and removed "+name] = func(n *testNode) { require.NoError(n, os.RemoveAll(n.renameAway(name))) }
		if name != keystorePath {
			faults["removed target of the link "+name] = func(n *testNode) {
				target := n.renameAway(name)
				require.NoError(n, os.Symlink(target, n.getPath(name)))
				require.NoError(n, n.CheckPaths())
				require.NoError(n, os.RemoveAll(filepath.Dir(target)))
			}
		}
	}
	for name, applyFault := range faults {
		t.Run(name, func(t *testing.T) {
			n := newTestNode(t)
			expectedKey, _ := n.Keystore.GetMemberKeys()
			applyFault(n)
			n.rescueFiles()
			n.restartProcess()
			n.requireEpoch(1)
			memberKey, _ := n.Keystore.GetMemberKeys()
			require.Equal(t, expectedKey, memberKey)
			require.Len(t, listFiles(n.config.RescueDirectory), 1)
		})
	}
}

func TestFilesThatReturnAreInPlaceAgain(t *testing.T) {
	for _, name := range []string{".", "keystore", keystorePath, "data", shardsPath} {
		n := newTestNode(t)
		path := n.renameAway(name)
		n.rescueFiles()
		require.False(t, n.HasFilesAtPaths(), name)
		require.NoError(t, os.Rename(path, n.getPath(name)))
		n.removePaths(shardPath)
		require.NoError(t, n.CheckPaths(), name)
		require.NoError(t, n.RepairFiles().GetError())
		require.NoError(t, n.EraseRescueCopy())
		n.restartProcess()
		n.requireEpoch(1)
	}
}

func TestOneLogFileRestoresTheOtherWithoutARescueCopy(t *testing.T) {
	for _, name := range []string{logPath, logCopyPath} {
		n := newTestNode(t)
		n.renameAway(name)
		n.removePaths(shardPath)
		require.NoError(t, n.CloseLog(n.store, n.store.Commit(nil)))
		require.NoError(t, n.CheckPaths())
		require.NoError(t, n.RepairFiles().GetError())
		n.openStores()
		n.requireEpoch(1)

		// The node now holds the new file.
		n.removePaths(map[string]string{logPath: shardsPath, logCopyPath: logPath}[name])
		require.Equal(t, name == logPath, n.CheckPaths() != nil)
	}
}

func TestCorruptLogsThatWereMovedAsideAreNotMissing(t *testing.T) {
	n := newTestNode(t)
	require.NoError(t, n.CloseLog(n.store, kv.ErrCorrupt))
	n.openStores()
	require.NoError(t, n.CloseLog(n.store, kv.ErrCorrupt))
	require.NoFileExists(t, n.getPath(logPath))
	require.NoError(t, n.CheckPaths())
}

func TestKeystoreThatIsDamagedWhileTheStoresAreClosedIsRepaired(t *testing.T) {
	n := newTestNode(t)
	n.removePaths("data")
	for range 2 {
		const firstShardOffset = 6 * vfs.BlockSize
		require.NoError(t, os.Truncate(n.getPath(keystorePath), firstShardOffset))
		n.rescueFiles()
	}
	require.ErrorIs(t, keystore.EraseFile(n.config.KeystoreDirectory), vfs.ErrLocked)
	n.restartProcess()
	n.requireEpoch(1)
}

// moveFiles is a move to another volume, with afterCopy between the copy and the removal. The next start uses the new volume.
func (n *testNode) moveFiles(afterCopy func()) (oldRoot string) {
	oldRoot, newRoot := n.root, n.copyRoot()
	afterCopy()
	n.removePaths(".")
	n.rescueFiles()
	n.configureRoot(newRoot)
	return oldRoot
}

func TestMoveLeavesNoEarlierShare(t *testing.T) {
	for name, afterCopy := range map[string]func(*testNode){"unchanged": func(*testNode) {}, "refreshed after the copy": (*testNode).advanceEpoch} {
		t.Run(name, func(t *testing.T) {
			n := newTestNode(t)
			removedFile, err := os.Open(n.getPath(keystorePath))
			require.NoError(t, err)
			defer removedFile.Close()
			keys := n.Keystore.GetSealingKeys(0)
			oldRoot := n.moveFiles(func() { afterCopy(n) })
			keys = append(keys, n.Keystore.GetSealingKeys(0)...)
			epoch := n.Keystore.GetCounter()
			require.True(t, containsKey(n.config.RescueDirectory, keys[1]))

			n.restartProcess()
			n.requireEpoch(epoch)
			n.advanceEpoch()
			var content bytes.Buffer
			_, err = content.ReadFrom(removedFile)
			require.NoError(t, err)
			require.NoDirExists(t, oldRoot)
			for _, key := range keys {
				require.False(t, containsKey(n.root, key) || containsKey(n.config.RescueDirectory, key) || bytes.Contains(content.Bytes(), key[:]))
			}
		})
	}
}

func TestRescueCopyHasASealingKeyThatChangedWithoutTheCounter(t *testing.T) {
	n := newTestNode(t)
	n.moveFiles(func() { require.NoError(t, n.Shards.Save(1, &shardstore.Shard{Epoch: 8})) })
	n.restartProcess()
	require.Equal(t, map[uint32]uint64{0: 1, 1: 8}, n.ListEpochs())
}

func TestLaterFilesAtThePathsWinOverTheRescueCopy(t *testing.T) {
	n := newTestNode(t)
	n.moveFiles(func() {})
	rescueDirectory := n.config.RescueDirectory
	n.config.RescueDirectory = t.TempDir()
	n.restartProcess()
	n.advanceEpoch()
	n.config.RescueDirectory = rescueDirectory
	n.restartProcess()
	n.requireEpoch(2)
}

func TestReducedCopyKeepsOnlyTheMemberKey(t *testing.T) {
	for _, isMoved := range []bool{true, false} {
		n := newTestNode(t)
		expectedKey, _ := n.Keystore.GetMemberKeys()
		sealingKey := n.Keystore.GetSealingKeys(0)[0]
		if oldRoot := n.moveFiles(func() {}); !isMoved {
			n.configureRoot(oldRoot)
		}
		require.NoError(t, n.ReduceRescueCopy(n.RepairFiles()))
		require.False(t, containsKey(n.config.RescueDirectory, sealingKey))
		n.restartProcess()
		memberKey, _ := n.Keystore.GetMemberKeys()
		require.Equal(t, expectedKey, memberKey)
		if isMoved {
			n.requireEpoch(1)
		} else {
			require.Empty(t, n.ListEpochs())
		}
	}
}

func TestReducedCopyIsCompletedWhenTheProofLapses(t *testing.T) {
	n := newTestNode(t)
	n.removePaths(".")
	n.rescueFiles()
	require.NoError(t, n.ReduceRescueCopy(n.RepairFiles()))
	n.rescueFiles()
	n.restartProcess()
	n.requireEpoch(1)
}

func TestFailedRescueCopyIsRepeated(t *testing.T) {
	n := newTestNode(t)
	n.removePaths(".")
	require.NoError(t, os.WriteFile(n.config.RescueDirectory, nil, 0o600))
	require.ErrorContains(t, n.WriteRescueCopy(n.RepairFiles()), "cannot write the rescue copy")
	require.NoError(t, os.Remove(n.config.RescueDirectory))
	n.rescueFiles()
	n.restartProcess()
	n.requireEpoch(1)
}

func TestFailedRestorationKeepsTheRescueCopy(t *testing.T) {
	for _, name := range []string{"keystore", shardsPath, logCopyPath + vfs.TemporarySuffix} {
		n := newTestNode(t)
		n.removePaths(".")
		n.rescueFiles()
		n.killProcess()
		// A directory that is not empty stands in the way of a file, and a file in that of a directory.
		obstacle := n.getPath(name)
		if filepath.Ext(name) != "" {
			obstacle = filepath.Join(obstacle, "file")
		}
		require.NoError(t, os.MkdirAll(filepath.Dir(obstacle), 0o700))
		require.NoError(t, os.WriteFile(obstacle, nil, 0o600))
		_, err := Open(n.config)
		require.Error(t, err, name)
		n.removePaths(name)
		n.startProcess()
		n.requireEpoch(1)
	}
}

func TestRescueCopyChangesNoFileOfAnotherNode(t *testing.T) {
	n, other := newTestNode(t), newTestNode(t)
	other.killProcess()
	other.removePaths("data")
	other.config.Identity = []byte("other")
	other.startProcess()
	other.advanceEpoch()
	other.killProcess()
	n.removePaths("data")
	require.NoError(t, os.Symlink(other.config.DataDirectory, n.config.DataDirectory))
	require.False(t, n.HasFilesAtPaths())
	n.rescueFiles()
	n.killProcess()
	_, err := Open(n.config)
	require.ErrorIs(t, err, shardstore.ErrIdentityMismatch)
	other.startProcess()
	other.requireEpoch(2)
	n.removePaths("data")
	n.startProcess()
	n.requireEpoch(1)
}

func TestSuccessorNeitherUsesNorErasesAFormerCopyAtItsStart(t *testing.T) {
	n := newTestNode(t)
	sealingKey := n.Keystore.GetSealingKeys(0)[0]
	n.removePaths(".")
	n.rescueFiles()
	n.killProcess()
	_, err := keystore.Create(vfs.OS{}, n.config.KeystoreDirectory)
	require.NoError(t, err)
	n.startProcess()
	require.Empty(t, n.ListEpochs())
	require.True(t, containsKey(n.config.RescueDirectory, sealingKey))
	n.EraseFormerKeystores(1, 1)
	require.Len(t, listFiles(n.config.RescueDirectory), 1)
	require.False(t, containsKey(n.config.RescueDirectory, sealingKey))
}

func TestFilesThatNoMemberHasReadAreRescued(t *testing.T) {
	n := newTestNode(t)
	require.NoError(t, n.Shards.ArchiveShares(5, &shardstore.Shard{Epoch: 1, Shares: []byte("archived")}))
	n.restartProcess()
	require.True(t, n.HasArchives())
	n.removePaths("data")
	n.rescueFiles()
	n.restartProcess()
	n.requireEpoch(1)
	require.True(t, n.HasArchives())
}

func TestRenamedKeystoreKeepsItsKeysWhenAnotherOpensAtItsPath(t *testing.T) {
	n := newTestNode(t)
	path := n.renameAway("keystore")
	_, err := keystore.Create(vfs.OS{}, n.config.KeystoreDirectory)
	require.NoError(t, err)
	require.True(t, n.HasFilesAtPaths())
	n.rescueFiles()
	n.restartProcess()
	require.Empty(t, n.ListEpochs())
	n.config.KeystoreDirectory = path
	n.restartProcess()
	n.requireEpoch(1)
}
