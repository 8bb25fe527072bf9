package kv_test

import (
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/storage/kv"
	"github.com/dilmun-keyvault/dilmun/internal/storage/vfs"
	"github.com/dilmun-keyvault/dilmun/internal/testing/memfs"
	"github.com/dilmun-keyvault/dilmun/internal/testing/memkv"
)

type openFunction func(path string) (kv.Store, error)

func listImplementations() map[string]openFunction {
	fileSystem := memfs.New(1)
	return map[string]openFunction{
		"bolt":  kv.OpenBolt,
		"memkv": func(path string) (kv.Store, error) { return memkv.Open(fileSystem, path) },
	}
}

func makeKey(index int) []byte { return binary.BigEndian.AppendUint64([]byte("log/"), uint64(index)) }

func readAll(t testing.TB, store kv.Store) map[string]string {
	content := map[string]string{}
	require.NoError(t, store.Scan(nil, nil, func(key, value []byte) bool {
		content[string(key)] = string(value)
		return true
	}))
	return content
}

// drawWrite returns a random write and applies it to model.
func drawWrite(random *rand.Rand, model map[string]string) kv.Write {
	const keyCount = 3000
	index := random.IntN(keyCount)
	write := kv.Write{Key: makeKey(index)}
	switch choice := random.IntN(100); {
	case choice < 2:
		write.DeleteEnd = makeKey(max(0, index-5+random.IntN(keyCount>>random.IntN(10))))
		maps.DeleteFunc(model, func(key, _ string) bool { return key >= string(write.Key) && key < string(write.DeleteEnd) })
	case choice < 20:
		delete(model, string(write.Key))
	default:
		write.Value = make([]byte, random.IntN(1<<random.IntN(15)))
		for offset := 0; offset < len(write.Value); offset += 64 {
			write.Value[offset] = byte(random.Uint32())
		}
		model[string(write.Key)] = string(write.Value)
	}
	return write
}

// Each reopen also shows that OpenBolt accepts every tree that bbolt produces.
func TestStoresMatchMapModel(t *testing.T) {
	for name, openStore := range listImplementations() {
		t.Run(name, func(t *testing.T) {
			path, random, model := filepath.Join(t.TempDir(), "data", "log.db"), rand.New(rand.NewPCG(1, 2)), map[string]string{}
			for range 150 {
				store, err := openStore(path)
				require.NoError(t, err)
				require.True(t, maps.Equal(model, readAll(t, store)))
				var writes []kv.Write
				for range random.IntN(1 << random.IntN(10)) {
					writes = append(writes, drawWrite(random, model))
				}
				require.NoError(t, store.Commit(writes))
				for _, write := range writes {
					clear(write.Value)
					value, err := store.Get(write.Key)
					require.NoError(t, err)
					expected, exists := model[string(write.Key)]
					require.Equal(t, exists, value != nil)
					require.True(t, expected == string(value))
					clear(value)
				}

				start, end, limit := makeKey(random.IntN(3000)), makeKey(random.IntN(3000)), 1+random.IntN(20)
				var expectedKeys, actualKeys []string
				for _, key := range slices.Sorted(maps.Keys(model)) {
					if key >= string(start) && key < string(end) && len(expectedKeys) < limit {
						expectedKeys = append(expectedKeys, key)
					}
				}
				require.NoError(t, store.Scan(start, end, func(key, _ []byte) bool {
					actualKeys = append(actualKeys, string(key))
					return len(actualKeys) < limit
				}))
				require.Equal(t, expectedKeys, actualKeys)
				require.NoError(t, store.Close())
			}
		})
	}
}

func TestStoresRejectMisuse(t *testing.T) {
	for name, openStore := range listImplementations() {
		t.Run(name, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "log.db")
			store, err := openStore(path)
			require.NoError(t, err)
			_, err = openStore(path)
			require.ErrorIs(t, err, vfs.ErrLocked)
			valid := kv.Write{Key: []byte("a"), Value: []byte("1")}
			for _, invalid := range []kv.Write{
				{Value: []byte("1")},
				{Key: make([]byte, kv.MaxKeySize+1)},
				{Key: []byte("a"), Value: []byte("1"), DeleteEnd: []byte("b")},
			} {
				require.Error(t, store.Commit([]kv.Write{valid, invalid}))
			}
			require.Empty(t, readAll(t, store))
			require.NoError(t, store.Commit([]kv.Write{valid}))
			require.PanicsWithValue(t, "visit", func() {
				_ = store.Scan(nil, nil, func(_, _ []byte) bool { panic("visit") })
			})
			require.NoError(t, store.Close())
			require.Error(t, store.Commit([]kv.Write{valid}))
		})
	}
}

func TestMemoryCommitIsAtomicUnderEveryFault(t *testing.T) {
	const path = "/data/log.db"
	var acknowledgedCount int
	unacknowledgedCounts := map[int]bool{}
	memfs.New(1).ExploreFaults(8, func(cloned *memfs.FS) {
		acknowledgedCount = 0
		store, err := memkv.Open(cloned, path)
		if err != nil {
			return
		}
		for ; acknowledgedCount < 3; acknowledgedCount++ {
			writes := []kv.Write{{Key: makeKey(2 * acknowledgedCount), Value: []byte{1}}, {Key: makeKey(2*acknowledgedCount + 1), Value: []byte{1}}}
			if store.Commit(writes) != nil {
				require.ErrorIs(t, store.Commit(writes), kv.ErrCommitFailed)
				return
			}
		}
	}, func(cloned *memfs.FS, fault memfs.FaultCase) {
		store, err := memkv.Open(cloned, path)
		require.NoError(t, err, fault)
		unacknowledgedCounts[len(readAll(t, store))-2*acknowledgedCount] = true
	})
	require.Equal(t, map[int]bool{0: true, 2: true}, unacknowledgedCounts)
}

func TestMemoryStoreFollowsDirectoryRestore(t *testing.T) {
	fileSystem := memfs.New(1)
	reopenStore := func() kv.Store {
		fileSystem.Restart()
		store, err := memkv.Open(fileSystem, "/data/log.db")
		require.NoError(t, err)
		return store
	}
	require.NoError(t, reopenStore().Commit([]kv.Write{{Key: []byte("a"), Value: []byte("old")}}))
	snapshot := fileSystem.Clone()
	require.NoError(t, reopenStore().Commit([]kv.Write{{Key: []byte("a"), Value: []byte("new")}}))
	fileSystem.RestoreDirectory(snapshot, "/data")
	require.Equal(t, map[string]string{"a": "old"}, readAll(t, reopenStore()))
	fileSystem.RemoveDirectory("/data")
	require.Empty(t, readAll(t, reopenStore()))
}

// appendLogEntry commits entry index with 8 to 40 kB and a small state value.
// Every 50th commit also deletes all but the last 50 entries.
func appendLogEntry(t testing.TB, store kv.Store, random *rand.Rand, index int) {
	writes := []kv.Write{
		{Key: makeKey(index), Value: make([]byte, 8000+random.IntN(32000))},
		{Key: []byte("state"), Value: makeKey(index)},
	}
	if index%50 == 0 && index > 50 {
		writes = append(writes, kv.Write{Key: makeKey(0), DeleteEnd: makeKey(index - 50)})
	}
	require.NoError(t, store.Commit(writes))
}

func TestBoltFileSizeIsFlatUnderAppendAndRangeDelete(t *testing.T) {
	path, random := filepath.Join(t.TempDir(), "log.db"), rand.New(rand.NewPCG(1, 2))
	store, err := kv.OpenBolt(path)
	require.NoError(t, err)
	defer store.Close()
	for index := range 1000 { // 24 MB in total, of which about 2.4 MB are live.
		appendLogEntry(t, store, random, index)
	}
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.Less(t, info.Size(), int64(5<<20))
}

func BenchmarkAppendLogEntry(b *testing.B) {
	for name, openStore := range listImplementations() {
		b.Run(name, func(b *testing.B) {
			path, random := filepath.Join(b.TempDir(), "log.db"), rand.New(rand.NewPCG(1, 2))
			store, err := openStore(path)
			require.NoError(b, err)
			defer store.Close()
			for index := 0; b.Loop(); index++ {
				appendLogEntry(b, store, random, index)
			}
			if info, err := os.Stat(path); err == nil {
				b.ReportMetric(float64(info.Size())/1e6, "file-MB")
			}
		})
	}
}

// BenchmarkOpenBolt measures the verification of a 100 MB log, read from the device.
func BenchmarkOpenBolt(b *testing.B) {
	path := filepath.Join(b.TempDir(), "log.db")
	store, err := kv.OpenBolt(path)
	require.NoError(b, err)
	var writes []kv.Write
	for index := range 4000 {
		writes = append(writes, kv.Write{Key: makeKey(index), Value: make([]byte, 25_000)})
	}
	require.NoError(b, store.Commit(writes))
	require.NoError(b, store.Close())
	for b.Loop() {
		store, err := kv.OpenBolt(path)
		require.NoError(b, err)
		require.NoError(b, store.Close())
	}
}
