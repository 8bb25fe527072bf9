package shardstore

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/storage/keystore"
	"github.com/dilmun-keyvault/dilmun/internal/storage/vfs"
	"github.com/dilmun-keyvault/dilmun/internal/testing/memfs"
)

const (
	dataDirectory     = "/data"
	keystoreDirectory = "/keystore"
	// testSlotCount makes a shard file span two blocks.
	testSlotCount = 160
)

var testIdentity = []byte("cluster/group 1/seat 2")

// makeShard returns the pseudorandom content of shard at epoch.
func makeShard(shard uint32, epoch uint64) *Shard {
	random := rand.NewChaCha8(sha256.Sum256(fmt.Append(nil, shard, epoch)))
	content := &Shard{Epoch: epoch, Shares: make([]byte, 32*testSlotCount)}
	for _, secret := range [][]byte{content.Shares, content.UpdateKey[:], content.OfferedKey[:]} {
		_, _ = random.Read(secret)
	}
	return content
}

// openStore opens the keystore and the data directory under root.
func openStore(fileSystem vfs.FS, root string) (*Store, error) {
	keys, err := keystore.Open(fileSystem, root+keystoreDirectory, keystore.Options{AllowCopyOnWrite: true})
	if err != nil {
		return nil, err
	}
	store, err := Open(fileSystem, root+dataDirectory, keys, testIdentity)
	if err != nil {
		_ = keys.Close()
	}
	return store, err
}

// createStore creates a keystore and shards 0 to shardCount-1 at epoch 1 under root.
func createStore(t testing.TB, fileSystem vfs.FS, root string, shardCount uint32) *Store {
	_, err := keystore.Create(fileSystem, root+keystoreDirectory)
	require.NoError(t, err)
	store, err := openStore(fileSystem, root)
	require.NoError(t, err)
	for shard := range shardCount {
		require.NoError(t, store.Save(shard, makeShard(shard, 1)))
	}
	return store
}

func createMemoryStore(t testing.TB) (*memfs.FS, *Store) {
	fileSystem := memfs.New(1)
	fileSystem.RecordWrites()
	return fileSystem, createStore(t, fileSystem, "", 2)
}

func reopenStore(t testing.TB, fileSystem *memfs.FS) *Store {
	fileSystem.Restart()
	store, err := openStore(fileSystem, "")
	require.NoError(t, err)
	return store
}

// listShards returns the shards that have a file, corrupt or not, in ascending order.
func listShards(t testing.TB, store *Store) (shards []uint32) {
	names, err := store.fileSystem.ListDirectory(store.directory)
	require.NoError(t, err)
	for _, name := range names {
		var shard uint32
		if _, err := fmt.Sscanf(name, fileNameFormat, &shard); err == nil && shard < keystore.MaxShardCount && name == GetFileName(shard) {
			shards = append(shards, shard)
		}
	}
	slices.Sort(shards)
	return shards
}

// loadEpoch verifies the content of shard and returns its epoch, or 0 if it has no file.
func loadEpoch(t testing.TB, store *Store, shard uint32) uint64 {
	content, err := store.Load(shard)
	if err != nil {
		require.ErrorIs(t, err, ErrNotFound)
		require.NotContains(t, listShards(t, store), shard)
		return 0
	}
	require.Equal(t, makeShard(shard, content.Epoch), content)
	require.Contains(t, listShards(t, store), shard)
	return content.Epoch
}

func readFile(t testing.TB, fileSystem vfs.FS, path string) []byte {
	data, err := vfs.ReadFile(fileSystem, path, 1<<26)
	require.NoError(t, err)
	return data
}

func TestSaveAndLoadOnOS(t *testing.T) {
	root := t.TempDir()
	store := createStore(t, vfs.OS{}, root, 2)
	const lastShard = keystore.MaxShardCount - 1
	require.NoError(t, store.Save(lastShard, makeShard(lastShard, 5)))
	require.NoError(t, store.Save(0, makeShard(0, 2)))
	require.Error(t, store.Save(lastShard+1, makeShard(0, 1)))
	require.Error(t, store.Save(0, &Shard{Shares: make([]byte, MaxSharesSize+1)}))
	require.NoError(t, store.keys.Close())
	for _, name := range []string{"log.db", "shard-7.sealed", "shard-0007.sealed.copy", "shard-5000.sealed"} {
		require.NoError(t, vfs.ReplaceFile(vfs.OS{}, filepath.Join(store.directory, name), []byte("unrelated")))
	}

	store, err := openStore(vfs.OS{}, root)
	require.NoError(t, err)
	defer store.keys.Close()
	require.Equal(t, []uint32{0, 1, lastShard}, listShards(t, store))
	for shard, epoch := range map[uint32]uint64{0: 2, 1: 1, 2: 0, lastShard: 5} {
		require.Equal(t, epoch, loadEpoch(t, store, shard))
	}
}

func TestEraseZeroesSecrets(t *testing.T) {
	content := makeShard(0, 1)
	content.Erase()
	require.Equal(t, &Shard{Epoch: 1, Shares: make([]byte, 32*testSlotCount)}, content)
}

func TestSaveOrdersItsWrites(t *testing.T) {
	fileSystem, store := createMemoryStore(t)
	var operations []string
	fileSystem.SetErrorInjector(func(operation memfs.Operation, path string) error {
		operations = append(operations, fmt.Sprint(operation, " ", path))
		return nil
	})
	require.NoError(t, store.Save(0, makeShard(0, 2)))
	require.Equal(t, []string{
		"write /keystore/keystore", "sync /keystore/keystore",
		"create /data/shard-0000.sealed.tmp", "write /data/shard-0000.sealed.tmp", "sync /data/shard-0000.sealed.tmp",
		"rename /data/shard-0000.sealed.tmp", "sync directory /data",
		"write /keystore/keystore", "sync /keystore/keystore",
	}, operations)
}

func TestDamageAffectsOnlyItsShard(t *testing.T) {
	original, store := createMemoryStore(t)
	outdatedFile := readFile(t, original, store.getPath(0))
	require.NoError(t, store.Save(0, makeShard(0, 2)))
	file := readFile(t, original, store.getPath(0))
	for name, damagedFile := range map[string][]byte{
		"empty":         {},
		"truncated":     file[:len(file)-1],
		"flipped bit":   append(bytes.Clone(file[:len(file)-1]), file[len(file)-1]^1),
		"oversized":     make([]byte, maxFileSize+1),
		"erased key":    outdatedFile,
		"another shard": readFile(t, original, store.getPath(1)),
	} {
		t.Run(name, func(t *testing.T) {
			fileSystem := original.Clone()
			require.NoError(t, vfs.ReplaceFile(fileSystem, store.getPath(0), damagedFile))
			store := reopenStore(t, fileSystem)
			require.Equal(t, []uint32{0, 1}, listShards(t, store))
			_, err := store.Load(0)
			require.ErrorIs(t, err, ErrCorrupt)
			require.EqualValues(t, 1, loadEpoch(t, store, 1))
			require.NoError(t, store.Save(0, makeShard(0, 3)))
			require.EqualValues(t, 3, loadEpoch(t, reopenStore(t, fileSystem), 0))
			require.Equal(t, []uint64{3}, findEpochsInHistory(t, fileSystem, 0))
		})
	}
}

func TestDamagedHeadersLoseNoShare(t *testing.T) {
	fileSystem, store := createMemoryStore(t)
	for _, path := range []string{store.getPath(0), filepath.Join(dataDirectory, identityFileName)} {
		file := readFile(t, fileSystem, path)
		file[digestOffset] ^= 1
		require.NoError(t, vfs.ReplaceFile(fileSystem, path, file))
	}
	require.EqualValues(t, 1, loadEpoch(t, reopenStore(t, fileSystem), 0))
}

func TestNewerFormatIsNotCorrupt(t *testing.T) {
	fileSystem, store := createMemoryStore(t)
	header := encodeHeader(formatVersion+1, sha256.Sum256(testIdentity))
	require.NoError(t, vfs.ReplaceFile(fileSystem, store.getPath(0), header))
	_, err := store.Load(0)
	require.ErrorContains(t, err, "format version is 2")
	require.NotErrorIs(t, err, ErrCorrupt)
	require.NoError(t, vfs.ReplaceFile(fileSystem, filepath.Join(dataDirectory, identityFileName), header))
	_, err = Open(fileSystem, dataDirectory, store.keys, testIdentity)
	require.ErrorContains(t, err, "format version is 2")
}

func TestOldDirectoryKeepsSharesThatOpen(t *testing.T) {
	fileSystem, store := createMemoryStore(t)
	backup := fileSystem.Clone()
	require.NoError(t, store.Save(0, makeShard(0, 2)))
	require.NoError(t, store.Save(2, makeShard(2, 1)))
	fileSystem.RestoreDirectory(backup, dataDirectory)
	store = reopenStore(t, fileSystem)
	_, err := store.Load(0)
	require.ErrorIs(t, err, ErrCorrupt)
	require.EqualValues(t, 1, loadEpoch(t, store, 1))
	require.Zero(t, loadEpoch(t, store, 2))
}

// A data volume that is not mounted appears as an empty directory. It can be
// mounted again, even with a Save that was interrupted.
func TestEmptyDirectoryErasesNoKey(t *testing.T) {
	original, _ := createMemoryStore(t)
	original.ExploreFaults(2, saveSecondEpoch, func(fileSystem *memfs.FS, fault memfs.FaultCase) {
		volume := fileSystem.Clone()
		fileSystem.RemoveDirectory(dataDirectory)
		require.Empty(t, listShards(t, reopenStore(t, fileSystem)), fault)
		fileSystem.RestoreDirectory(volume, dataDirectory)
		store := reopenStore(t, fileSystem)
		require.Contains(t, []uint64{1, 2}, loadEpoch(t, store, 0), fault)
		require.EqualValues(t, 1, loadEpoch(t, store, 1), fault)
	})
}

func TestAnotherIdentityIsRefusedWithoutChanges(t *testing.T) {
	for _, hasIdentityFile := range []bool{true, false} {
		fileSystem, store := createMemoryStore(t)
		fileSystem.ScheduleKill(5) // Leaves two sealing keys and a temporary file.
		require.ErrorIs(t, store.Save(0, makeShard(0, 2)), memfs.ErrKilled)
		fileSystem.Restart()
		if !hasIdentityFile {
			require.NoError(t, fileSystem.Remove(filepath.Join(dataDirectory, identityFileName)))
		}
		keys, err := keystore.Open(fileSystem, keystoreDirectory, keystore.Options{})
		require.NoError(t, err)
		fileSystem.SetErrorInjector(func(operation memfs.Operation, path string) error {
			if operation.IsMutation() && operation != memfs.MakeDirectory {
				t.Errorf("unexpected %s of %s", operation, path)
			}
			return nil
		})
		_, err = Open(fileSystem, dataDirectory, keys, []byte("cluster/group 1/seat 3"))
		require.ErrorIs(t, err, ErrIdentityMismatch)
		require.Len(t, keys.GetSealingKeys(0), 2)
		fileSystem.SetErrorInjector(nil)
		require.EqualValues(t, 2, loadEpoch(t, reopenStore(t, fileSystem), 0), "Open rolls a stored epoch forward")
	}
}

func TestFullDiskLosesNothing(t *testing.T) {
	fileSystem, store := createMemoryStore(t)
	require.NoError(t, store.Save(0, makeShard(0, 2)))
	fileSystem.SetFull(true)
	for shard := range uint32(3) {
		require.ErrorIs(t, store.Save(shard, makeShard(shard, 3)), syscall.ENOSPC)
	}
	store = reopenStore(t, fileSystem)
	for shard, epoch := range []uint64{2, 1, 0} {
		require.Equal(t, epoch, loadEpoch(t, store, uint32(shard)))
	}
	fileSystem.SetFull(false)
	require.NoError(t, store.Save(0, makeShard(0, 3)))
	require.Equal(t, []uint64{3}, findEpochsInHistory(t, fileSystem, 0))
}

// FuzzOpen patches and truncates the identity file, a shard file, or a copy of the
// shard file under its temporary name.
func FuzzOpen(f *testing.F) {
	original, store := createMemoryStore(f)
	identityPath := filepath.Join(dataDirectory, identityFileName)
	sourcePaths := []string{identityPath, store.getPath(0), store.getPath(0)}
	targetPaths := []string{identityPath, store.getPath(0), store.getPath(0) + vfs.TemporarySuffix}
	for pathIndex := range uint8(len(targetPaths)) {
		f.Add(pathIndex, uint16(4), []byte{1}, uint16(9999))
		f.Add(pathIndex, uint16(50), []byte{1}, uint16(headerSize+sealOverhead))
	}
	f.Fuzz(func(t *testing.T, pathIndex uint8, offset uint16, patch []byte, size uint16) {
		fileSystem := original.Clone()
		pathIndex %= uint8(len(targetPaths))
		file := readFile(t, fileSystem, sourcePaths[pathIndex])
		copy(file[int(offset)%len(file):], patch)
		require.NoError(t, vfs.ReplaceFile(fileSystem, targetPaths[pathIndex], file[:min(len(file), int(size))]))
		store, err := openStore(fileSystem, "")
		if err != nil {
			require.Regexp(t, "another node|format version", err.Error())
			return
		}
		if _, err := store.Load(0); err != nil && targetPaths[pathIndex] == store.getPath(0) {
			require.Regexp(t, "corrupt|format version", err.Error())
		} else {
			require.EqualValues(t, 1, loadEpoch(t, store, 0))
		}
		require.EqualValues(t, 1, loadEpoch(t, store, 1))
	})
}

func BenchmarkSave(b *testing.B) {
	for name, fileSystem := range map[string]vfs.FS{"os": vfs.OS{}, "memfs": memfs.New(1)} {
		b.Run(name, func(b *testing.B) {
			store := createStore(b, fileSystem, b.TempDir(), 1)
			defer store.keys.Close()
			content := &Shard{Shares: make([]byte, 32*1024)}
			for b.Loop() {
				require.NoError(b, store.Save(0, content))
			}
		})
	}
}

// BenchmarkOpenAndLoadAll measures start-up. The shard files are in the page cache.
func BenchmarkOpenAndLoadAll(b *testing.B) {
	for _, shardCount := range []uint32{90, keystore.MaxShardCount} {
		b.Run(fmt.Sprint("shards=", shardCount), func(b *testing.B) {
			root := b.TempDir()
			store := createStore(b, vfs.OS{}, root, 0)
			for shard := range shardCount {
				require.NoError(b, store.Save(shard, &Shard{Shares: make([]byte, 32*1024)}))
			}
			require.NoError(b, store.keys.Close())
			for b.Loop() {
				store, err := openStore(vfs.OS{}, root)
				require.NoError(b, err)
				require.Len(b, listShards(b, store), int(shardCount))
				for shard := range shardCount {
					_, err := store.Load(shard)
					require.NoError(b, err)
				}
				require.NoError(b, store.keys.Close())
			}
		})
	}
}
