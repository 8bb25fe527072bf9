package node

import (
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/storage/keystore"
	"github.com/dilmun-keyvault/dilmun/internal/storage/kv"
	"github.com/dilmun-keyvault/dilmun/internal/storage/shardstore"
	"github.com/dilmun-keyvault/dilmun/internal/storage/vfs"
	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

func TestDataDirectoryThatIsRenamedAndThenRemovedIsWrittenBack(t *testing.T) {
	config := &Config{KeystoreDirectory: t.TempDir(), DataDirectory: t.TempDir()}
	files, path := newRetainedFiles(config), filepath.Join(config.DataDirectory, logStoreName)
	defer files.closeFiles()
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	files.reopenFiles()

	require.NoError(t, os.Rename(config.DataDirectory, config.DataDirectory+".renamed"))
	require.NoError(t, files.restoreRemovedFiles())
	require.NoError(t, os.RemoveAll(config.DataDirectory+".renamed"))
	require.NoError(t, files.restoreRemovedFiles())
	require.FileExists(t, path)
}

// storedFiles are the open stores of a node without peers, with one shard and one row in its log.
type storedFiles struct {
	*storedMember
	root, logPath, copyPath string
}

var storedRow = kv.Write{Key: []byte("key"), Value: []byte("value")}

func openStoredFiles(t *testing.T, root string) storedFiles {
	config := Config{KeystoreDirectory: filepath.Join(root, "keystore"), DataDirectory: filepath.Join(root, "data"), AllowCopyOnWrite: true}
	n := &node{config: config, logger: slog.New(slog.DiscardHandler), ring: keyring.New(), retainedFiles: newRetainedFiles(&config)}
	n.driver = newDriver(0, n.openRetainingPlane, n.logger)
	n.topology.Store(&topology.Signed{Topology: &topology.Topology{ClusterID: "cluster"}})
	shardDirectory := filepath.Join(config.DataDirectory, shardDirectoryName)
	f := storedFiles{&storedMember{node: n}, root, filepath.Join(config.DataDirectory, logStoreName), filepath.Join(shardDirectory, logCopyName)}
	var err error
	f.keystore, err = n.openKeystore()
	require.NoError(t, err)
	n.shards, err = shardstore.Open(vfs.OS{}, shardDirectory, f.keystore, computeShardIdentity("cluster", 0))
	require.NoError(t, err)
	f.store, err = kv.OpenMirror(f.logPath, f.copyPath, func(kv.Store) (bool, error) { return true, nil }, n.logger)
	require.NoError(t, err)
	n.retainedFiles.reopenFiles()
	t.Cleanup(f.stopNode)
	return f
}

func createStoredFiles(t *testing.T) storedFiles {
	root := filepath.Join(t.TempDir(), "node")
	_, err := keystore.Create(vfs.OS{}, filepath.Join(root, "keystore"))
	require.NoError(t, err)
	f := openStoredFiles(t, root)
	require.NoError(t, f.node.shards.Save(0, &shardstore.Shard{Epoch: 7, Shares: []byte("shares")}))
	require.NoError(t, f.store.Commit([]kv.Write{storedRow}))
	return f
}

func (f storedFiles) closeStores(cause error) { retainingPlane{f.storedMember, f.node}.Shutdown(cause) }

func (f storedFiles) stopNode() {
	f.node.releaseKeystore()
	f.node.closeMovedKeystore()
	f.node.retainedFiles.closeFiles()
}

// restartNode requires that the node waits after its write-back, and that its reopened stores have the shard.
func (f storedFiles) restartNode(t *testing.T) storedFiles {
	_, err := f.node.openRetainingPlane()
	require.ErrorIs(t, err, errNeedsRestart)
	f.stopNode()
	f = openStoredFiles(t, f.root)
	t.Cleanup(func() { f.closeStores(nil) })
	shard, err := f.node.shards.Load(0)
	require.NoError(t, err)
	require.Equal(t, "shares", string(shard.Shares))
	return f
}

func (f storedFiles) requireStoredRow(t require.TestingT) {
	value, err := f.store.Get(storedRow.Key)
	require.NoError(t, err)
	require.Equal(t, storedRow.Value, value)
}

func TestRenamedFilesKeepTheirSharesAndLogAfterTheirRemoval(t *testing.T) {
	for _, name := range []string{".", "data", "data/shards"} {
		t.Run(name, func(t *testing.T) {
			f := createStoredFiles(t)
			oldPath, newPath := filepath.Join(f.root, name), filepath.Join(t.TempDir(), "renamed")
			require.NoError(t, os.Rename(oldPath, newPath))
			f.closeStores(vfs.ErrUnlinked)
			for range 2 {
				_, err := f.node.openRetainingPlane()
				require.ErrorIs(t, err, errDataMoved)
				require.NoDirExists(t, oldPath)
			}
			require.NoError(t, os.RemoveAll(newPath))
			f.restartNode(t).requireStoredRow(t)
		})
	}
}

func TestRemovalOfARenamedDirectoryMayTakeSeveralAttempts(t *testing.T) {
	for _, firstName := range []string{logStoreName, shardDirectoryName} {
		f := createStoredFiles(t)
		newPath := filepath.Join(t.TempDir(), "renamed")
		require.NoError(t, os.Rename(f.node.config.DataDirectory, newPath))
		f.closeStores(vfs.ErrUnlinked)
		for _, name := range []string{firstName, ""} {
			require.NoError(t, os.RemoveAll(filepath.Join(newPath, name)))
			_, err := f.node.openRetainingPlane()
			require.ErrorContains(t, err, "4 current peers")
		}
		for _, path := range []string{f.logPath, f.copyPath, filepath.Join(filepath.Dir(f.copyPath), shardstore.GetFileName(0))} {
			require.FileExists(t, path)
		}
	}
}

func TestNodeDoesNotWaitForOneRenamedLogOrAReturnedDirectory(t *testing.T) {
	for name, isRenamedBack := range map[string]bool{"data/log.db": false, "data/shards/log-copy.db": false, "data": true} {
		f := createStoredFiles(t)
		path := filepath.Join(f.root, name)
		require.NoError(t, os.Rename(path, path+".renamed"))
		f.closeStores(vfs.ErrUnlinked)
		if isRenamedBack {
			require.NoError(t, os.Rename(path+".renamed", path))
		}
		require.NoError(t, f.node.retainedFiles.restoreRemovedFiles())
		require.False(t, f.node.isDataMoved(), name)
	}
}

func TestCorruptLogsAreNeitherAwaitedNorWrittenBack(t *testing.T) {
	f := createStoredFiles(t)
	f.closeStores(kv.ErrCorrupt)
	require.False(t, f.node.isDataMoved())
	for _, path := range []string{f.logPath, f.copyPath} {
		require.NoError(t, os.Remove(path+".corrupt"))
		require.NoError(t, f.node.retainedFiles.restoreRemovedFiles())
		require.NoFileExists(t, path)
	}
}

func TestRemovedDirectoryIsWrittenBackDespiteHardLinksToItsLogs(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux tells a removed hard link from a renamed one")
	}
	for _, cause := range []error{vfs.ErrUnlinked, nil} {
		f := createStoredFiles(t)
		for _, path := range []string{f.logPath, f.copyPath} {
			require.NoError(t, os.Link(path, filepath.Join(f.root, filepath.Base(path))))
		}
		require.NoError(t, os.RemoveAll(f.node.config.DataDirectory))
		if f.closeStores(cause); cause == nil {
			require.FileExists(t, filepath.Join(filepath.Dir(f.copyPath), shardstore.GetFileName(0)))
		}
		f.restartNode(t).requireStoredRow(t)
	}
}

func TestShardFileIsRestoredOnlyBesideAnOriginalLog(t *testing.T) {
	for _, name := range []string{"data", "data/log.db", "data/shards/log-copy.db", "replaced"} {
		t.Run(name, func(t *testing.T) {
			f, isReplaced := createStoredFiles(t), name == "replaced"
			path := filepath.Join(f.root, name)
			if isReplaced {
				path = f.node.config.DataDirectory
			}
			require.NoError(t, os.Rename(path, path+".renamed"))
			f.closeStores(vfs.ErrUnlinked)
			if isReplaced {
				require.NoError(t, os.CopyFS(path, os.DirFS(path+".renamed")))
			} else if name == "data" {
				require.NoError(t, os.Rename(path+".renamed", path))
			}
			shardPath := filepath.Join(filepath.Dir(f.copyPath), shardstore.GetFileName(0))
			require.NoError(t, os.Remove(shardPath))

			f.node.releaseKeystore()
			require.NoError(t, f.node.retainedFiles.restoreRemovedFiles())
			f.node.reclaimMovedShards()
			require.NoError(t, f.node.restoreShardFiles())
			if isReplaced {
				require.NoFileExists(t, shardPath)
			} else {
				require.FileExists(t, shardPath)
			}
		})
	}
}

func TestRemovedTargetOfASymlinkIsWrittenBack(t *testing.T) {
	for _, name := range []string{".", "keystore", "data", "data/shards"} {
		t.Run(name, func(t *testing.T) {
			f := createStoredFiles(t)
			path, volume := filepath.Join(f.root, name), t.TempDir()
			target := filepath.Join(volume, "target")
			require.NoError(t, os.Rename(path, target))
			require.NoError(t, os.Symlink(target, path))
			require.NoError(t, os.RemoveAll(volume))
			require.Error(t, vfs.OS{}.MakeDirectory(path))
			f.closeStores(vfs.ErrRemoved)
			f.restartNode(t).requireStoredRow(t)
			require.DirExists(t, target)
		})
	}
}

func TestStopWritesBackTheShardsOfARemovedSymlinkTarget(t *testing.T) {
	f := createStoredFiles(t)
	target := filepath.Join(t.TempDir(), "target")
	require.NoError(t, os.Rename(f.node.config.DataDirectory, target))
	require.NoError(t, os.Symlink(target, f.node.config.DataDirectory))
	require.NoError(t, os.RemoveAll(target))
	f.closeStores(nil)
	require.FileExists(t, filepath.Join(target, shardDirectoryName, shardstore.GetFileName(0)))
	f.restartNode(t).requireStoredRow(t)
}

func TestStopWritesBackAShardBesideARenamedLog(t *testing.T) {
	f := createStoredFiles(t)
	shardPath := filepath.Join(filepath.Dir(f.copyPath), shardstore.GetFileName(0))
	require.NoError(t, os.Remove(shardPath))
	require.NoError(t, os.Rename(f.logPath, f.logPath+".renamed"))
	f.closeStores(nil)
	require.FileExists(t, shardPath)
}

func TestRemovedShardsAreWrittenBackBesideARenamedKeystore(t *testing.T) {
	f := createStoredFiles(t)
	directory := f.node.config.KeystoreDirectory
	require.NoError(t, os.Rename(directory, directory+".renamed"))
	f.closeStores(vfs.ErrUnlinked)
	require.NoError(t, os.RemoveAll(f.node.config.DataDirectory))
	for range 2 {
		_, err := f.node.openRetainingPlane()
		require.ErrorIs(t, err, errNeedsRestart)
	}
	f.stopNode()
	require.NoError(t, os.Rename(directory+".renamed", directory))
	f = openStoredFiles(t, f.root)
	defer f.closeStores(nil)
	_, err := f.node.shards.Load(0)
	require.NoError(t, err)
	f.requireStoredRow(t)
}

func TestLogSurvivesTheShreddingOfBothFiles(t *testing.T) {
	f := createStoredFiles(t)
	require.NoError(t, os.Rename(f.node.config.DataDirectory, f.node.config.DataDirectory+".renamed"))
	f.closeStores(vfs.ErrUnlinked)
	for _, r := range f.node.retainedFiles[logStoreIndex:] {
		_, err := r.file.WriteAt(make([]byte, r.info.Size()), 0)
		require.NoError(t, err)
	}
	require.NoError(t, os.RemoveAll(f.node.config.DataDirectory+".renamed"))
	testenv.ExpectFailure(t, "A running node does not rewrite two overwritten logs", f.restartNode(t).requireStoredRow)
}
