package grouplog

import (
	"bytes"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/storage/kv"
	"github.com/dilmun-keyvault/dilmun/internal/testing/codectest"
	"github.com/dilmun-keyvault/dilmun/internal/testing/memfs"
)

// appendCertified appends count entries of dataSize bytes, each with an unsigned certificate.
func appendCertified(t testing.TB, store *Store, count, dataSize int) {
	for range count {
		index := store.GetLastIndex() + 1
		store.putEntry(index, Entry{Term: 1, Data: bytes.Repeat([]byte{byte(index)}, dataSize)})
		store.PutRow(tableCertificates, index, codec.Marshal(roster.Certificate{Position: roster.Position{Index: index}}))
		store.header.Commit, store.header.Certified = index, index
	}
	store.SetIntact(true)
	require.NoError(t, store.Sync())
}

func TestStoreDetectsRollbackOfEitherSide(t *testing.T) {
	disk, counter := memfs.New(1), &memoryCounter{}
	store := openStore(t, disk, counter)
	require.True(t, store.IsUnused())
	appendCertified(t, store, 1, 1)
	oldDisk, oldCounter := disk.Clone(), *counter
	appendCertified(t, store, 1, 1)
	require.False(t, openStore(t, oldDisk, new(*counter)).IsIntact())
	require.False(t, openStore(t, memfs.New(1), new(*counter)).IsIntact())
	appendCertified(t, store, 1, 1)
	require.False(t, openStore(t, disk.Clone(), &oldCounter).IsIntact())
	require.True(t, openStore(t, disk, counter).IsIntact())

	require.NoError(t, openStore(t, oldDisk, counter).Sync())
	require.False(t, openStore(t, oldDisk, counter).IsIntact())
}

func TestMismatchedStartLeavesTheMatchingPairIntact(t *testing.T) {
	disk, counter := memfs.New(1), &memoryCounter{}
	store := openStore(t, disk, counter)
	appendCertified(t, store, 1, 1)
	oldDisk, oldCounter := disk.Clone(), *counter
	appendCertified(t, store, 1, 1)
	appendCertified(t, store, 1, 1)
	tag, _ := store.GetTags()
	for _, mismatched := range []*Store{openStore(t, memfs.New(1), counter), openStore(t, oldDisk, counter), openStore(t, disk, &oldCounter)} {
		for range 3 {
			mismatched.PutRow(TableLocal, 0, []byte{1})
			require.NoError(t, mismatched.Sync())
			require.False(t, mismatched.IsIntact())
			require.False(t, mismatched.IsUnused())
		}
	}
	store = openStore(t, disk, counter)
	require.True(t, store.IsIntact())
	reopenedTag, _ := store.GetTags()
	require.Equal(t, tag, reopenedTag)

	// A store that is being rebuilt takes the keystore over.
	rebuilt := openStore(t, memfs.New(1), counter)
	rebuilt.SetIntact(false)
	require.NoError(t, rebuilt.Sync())
	require.False(t, openStore(t, disk, counter).IsIntact())
}

func TestRepeatedCrashBeforeTheCounterWriteIsNoRollback(t *testing.T) {
	disk, counter := memfs.New(1), &memoryCounter{}
	appendCertified(t, openStore(t, disk, counter), 1, 1)
	counter.err = syscall.EIO
	for range 3 {
		store := openStore(t, disk, counter)
		require.True(t, store.IsIntact())
		store.PutRow(TableLocal, 0, []byte{1})
		require.ErrorIs(t, store.Sync(), syscall.EIO)
		require.ErrorIs(t, store.Sync(), syscall.EIO)
	}
}

func TestStoreOfAnotherNodeIsRefused(t *testing.T) {
	disk, counter := memfs.New(1), &memoryCounter{}
	appendCertified(t, openStore(t, disk, counter), 1, 1)
	_, err := OpenStore(openRows(t, disk), counter, [32]byte{2})
	require.ErrorIs(t, err, ErrIdentityMismatch)
}

func TestPagesRebuildACompactedLogBackwards(t *testing.T) {
	source := openStore(t, memfs.New(1), &memoryCounter{})
	appendCertified(t, source, 40, pageSize/8)
	source.CompactEntries(10)
	require.NoError(t, source.Sync())
	require.Nil(t, source.ReadPageAfter(9))
	require.Nil(t, source.ReadPageAfter(40))
	require.True(t, source.ReadPageAfter(10).IsFull())

	disk, counter := memfs.New(1), &memoryCounter{}
	store := openStore(t, disk, counter)
	appendCertified(t, store, 50, 1)
	store.ResetLog(source.GetAnchor(40))
	require.Error(t, store.PrependPage(source.ReadPageThrough(39)))
	for store.GetBaseIndex() > source.GetBaseIndex() {
		require.NoError(t, store.PrependPage(source.ReadPageThrough(store.GetBaseIndex())))
	}
	require.NoError(t, store.Sync())
	store = openStore(t, disk, counter)
	require.Equal(t, source.readEntries(10, 40), store.readEntries(10, 40))
	require.Equal(t, source.GetRetainedBytes(), store.GetRetainedBytes())
	require.EqualValues(t, 40, store.GetLastIndex())
}

// buildStoredRows returns a disk with a compacted log, and its rows.
func buildStoredRows(t testing.TB) (*memfs.FS, *Store, []kv.Write) {
	disk := memfs.New(1)
	store := openStore(t, disk, &memoryCounter{})
	appendCertified(t, store, 4, 3)
	store.CompactEntries(1)
	store.PutRosterLink(&roster.Link{Roster: roster.Roster{Version: 1}})
	require.NoError(t, store.Sync())
	var rows []kv.Write
	require.NoError(t, store.rows.Scan(nil, nil, func(key, value []byte) bool {
		rows = append(rows, kv.Write{Key: slices.Clone(key), Value: slices.Clone(value)})
		return true
	}))
	return disk, store, rows
}

// requireNoAlteredEntry replaces one row. The store must then fail, or return no altered entry.
func requireNoAlteredEntry(t *testing.T, disk *memfs.FS, original *Store, row kv.Write) (isDetected bool) {
	rows := openRows(t, disk.Clone())
	require.NoError(t, rows.Commit([]kv.Write{row}))
	store, err := OpenStore(rows, &memoryCounter{value: original.GetCounter()}, [32]byte{1})
	if err != nil {
		return true
	}
	store.ListRosterLinks(0, 10)
	store.ReadPageThrough(store.GetCertifiedIndex())
	page := store.ReadPageAfter(store.GetBaseIndex())
	if page != nil && !store.HasFailed() {
		require.Equal(t, original.readEntries(page.Start.Index, page.Start.Index+uint64(len(page.Entries))).Entries, page.Entries)
	}
	return store.HasFailed()
}

func TestEveryMutatedRowFailsOrKeepsTheEntries(t *testing.T) {
	disk, original, rows := buildStoredRows(t)
	for _, row := range rows {
		if Table(row.Key[0]) == tableData {
			require.True(t, requireNoAlteredEntry(t, disk, original, kv.Write{Key: row.Key}))
			require.True(t, requireNoAlteredEntry(t, disk, original, kv.Write{Key: row.Key, Value: []byte("altered")}))
			continue
		}
		requireNoAlteredEntry(t, disk, original, kv.Write{Key: row.Key})
		for _, mutation := range codectest.ListMutations(row.Value) {
			requireNoAlteredEntry(t, disk, original, kv.Write{Key: row.Key, Value: mutation.Data})
		}
	}
}

func FuzzOpenStore(f *testing.F) {
	disk, original, rows := buildStoredRows(f)
	for _, row := range rows {
		f.Add(row.Key, row.Value)
	}
	f.Fuzz(func(t *testing.T, key, value []byte) {
		if len(key) > 0 && len(key) <= 16 && len(value) > 0 {
			requireNoAlteredEntry(t, disk, original, kv.Write{Key: key, Value: value})
		}
	})
}
