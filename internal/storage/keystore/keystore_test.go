package keystore

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"hash/crc32"
	"io/fs"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/storage/vfs"
	"github.com/dilmun-keyvault/dilmun/internal/testing/memfs"
)

const (
	testDirectory = "/keystore"
	testPath      = testDirectory + "/" + FileName
)

func createKeystore(t testing.TB) (*memfs.FS, Keystore) {
	fileSystem := memfs.New(1)
	_, err := Create(fileSystem, testDirectory)
	require.NoError(t, err)
	return fileSystem, reopenKeystore(t, fileSystem)
}

func reopenKeystore(t testing.TB, fileSystem *memfs.FS) Keystore {
	fileSystem.Restart()
	store, err := Open(fileSystem, testDirectory, Options{})
	require.NoError(t, err)
	return store
}

func readContent(t testing.TB, fileSystem *memfs.FS) []byte {
	content, err := vfs.ReadFile(fileSystem, testPath, maxRecordCount*recordSize)
	require.NoError(t, err)
	return content
}

// containsKeyPart reports whether content has any aligned 8 bytes of key.
func containsKeyPart(content, key []byte) bool {
	for offset := 0; offset < 32; offset += 8 {
		if bytes.Contains(content, key[offset:offset+8]) {
			return true
		}
	}
	return false
}

func makeMemberKey(label byte) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{label}, ed25519.SeedSize))
}

func addSealingKey(t testing.TB, store Keystore, shard uint32) SealingKey {
	key, err := store.AddSealingKey(shard)
	require.NoError(t, err)
	return key
}

func TestValuesSurviveReopenOnOS(t *testing.T) {
	directory, options := filepath.Join(t.TempDir(), "keystore"), Options{AllowCopyOnWrite: true}
	_, err := Open(vfs.OS{}, directory, options)
	require.ErrorIs(t, err, fs.ErrNotExist)
	publicKey, err := Create(vfs.OS{}, directory)
	require.NoError(t, err)
	_, err = Create(vfs.OS{}, directory)
	require.ErrorIs(t, err, fs.ErrExist)
	store, err := Open(vfs.OS{}, directory, options)
	require.NoError(t, err)
	_, err = Open(vfs.OS{}, directory, options)
	require.ErrorIs(t, err, vfs.ErrLocked)

	current, pending := store.GetMemberKeys()
	require.Equal(t, publicKey, current.Public())
	require.Nil(t, pending)
	require.Zero(t, store.GetCounter())
	counterKey := store.GetCounterKey()
	require.NotZero(t, counterKey)
	require.Error(t, store.SetMemberKeys(nil, nil))
	require.NoError(t, store.SetMemberKeys(current, makeMemberKey(1)))
	require.NoError(t, store.SetCounter(7))
	require.NoError(t, store.SetCounter(3))
	lastKey := addSealingKey(t, store, MaxShardCount-1)
	_, err = store.AddSealingKey(MaxShardCount)
	require.ErrorContains(t, err, "limit of 4096 shards")
	require.Error(t, store.RetainSealingKey(MaxShardCount-1, SealingKey{}))
	require.NoError(t, store.Close())
	require.ErrorIs(t, store.SetCounter(8), fs.ErrClosed)

	store, err = Open(vfs.OS{}, directory, options)
	require.NoError(t, err)
	reopenedCurrent, pending := store.GetMemberKeys()
	require.Equal(t, current, reopenedCurrent)
	require.Equal(t, makeMemberKey(1), pending)
	require.EqualValues(t, 3, store.GetCounter())
	require.Equal(t, counterKey, store.GetCounterKey())
	require.Equal(t, []SealingKey{lastKey}, store.GetSealingKeys(MaxShardCount-1))
	require.Empty(t, store.GetSealingKeys(0))
	require.NoError(t, store.Close())
}

func TestOpenRefusesCopyOnWrite(t *testing.T) {
	fileSystem, store := createKeystore(t)
	require.NoError(t, store.Close())
	fileSystem.SetCopyOnWrite(true)
	_, err := Open(fileSystem, testDirectory, Options{})
	require.ErrorIs(t, err, vfs.ErrCopyOnWrite)
	_, err = Open(fileSystem, testDirectory, Options{AllowCopyOnWrite: true})
	require.NoError(t, err)
}

func TestCreateIsAtomic(t *testing.T) {
	memfs.New(1).ExploreFaults(10, func(cloned *memfs.FS) {
		_, _ = Create(cloned, testDirectory)
	}, func(cloned *memfs.FS, fault memfs.FaultCase) {
		if _, err := Create(cloned, testDirectory); err != nil {
			require.ErrorIs(t, err, fs.ErrExist, fault)
		}
		expected, _ := reopenKeystore(t, cloned).GetMemberKeys()
		cloned.CutPower()
		store := reopenKeystore(t, cloned)
		actual, _ := store.GetMemberKeys()
		require.Equal(t, expected, actual, fault)
	})
}

// Regression test: sealing keys once shared a block with the counter, so one
// power loss during a counter write could tear them on 4 members at once.
func TestCounterWriteSharesNoBlockWithKeys(t *testing.T) {
	fileSystem, store := createKeystore(t)
	memberKey, _ := store.GetMemberKeys()
	var keys []SealingKey
	for shard := range uint32(8) {
		keys = append(keys, addSealingKey(t, store, shard))
	}
	fileSystem.RecordWrites()
	syncCount := fileSystem.GetOperationCount(memfs.Sync)
	require.NoError(t, store.SetCounter(1))
	require.NoError(t, store.SetCounter(2))
	require.Equal(t, syncCount+2, fileSystem.GetOperationCount(memfs.Sync))
	writes := fileSystem.GetWriteHistory()
	require.Len(t, writes, 2)
	require.NotEqual(t, writes[0].Offset, writes[1].Offset)

	for _, write := range writes {
		require.Len(t, write.Data, vfs.BlockSize)
		require.Zero(t, write.Offset%vfs.BlockSize)
		cloned := fileSystem.Clone()
		content := readContent(t, cloned)
		copy(content[write.Offset:], bytes.Repeat([]byte{0xa5}, vfs.BlockSize))
		require.NoError(t, vfs.ReplaceFile(cloned, testPath, content))
		reopened := reopenKeystore(t, cloned)
		require.Contains(t, []uint64{1, 2}, reopened.GetCounter())
		require.Equal(t, store.GetCounterKey(), reopened.GetCounterKey())
		actual, _ := reopened.GetMemberKeys()
		require.Equal(t, memberKey, actual)
		for shard, key := range keys {
			require.Equal(t, []SealingKey{key}, reopened.GetSealingKeys(uint32(shard)))
		}
	}
}

func TestErasedKeysAreInNeitherSlot(t *testing.T) {
	fileSystem, store := createKeystore(t)
	previousSealingKey := addSealingKey(t, store, 0)
	for round := range byte(4) {
		previousMemberKey, _ := store.GetMemberKeys()
		require.True(t, containsKeyPart(readContent(t, fileSystem), previousMemberKey))
		require.True(t, containsKeyPart(readContent(t, fileSystem), previousSealingKey[:]))
		require.NoError(t, store.SetMemberKeys(makeMemberKey(round+1), nil))
		key := addSealingKey(t, store, 0)
		require.NoError(t, store.RetainSealingKey(0, key))

		device := fileSystem.Clone()
		device.CutPower()
		device.Restart()
		require.False(t, containsKeyPart(readContent(t, device), previousMemberKey))
		require.False(t, containsKeyPart(readContent(t, device), previousSealingKey[:]))
		previousSealingKey = key
	}
}

// Version v is the counter value v and the member keys v and v+1.
func TestUpdatesSurviveEveryFault(t *testing.T) {
	fileSystem, store := createKeystore(t)
	var memberKeys []ed25519.PrivateKey
	for label := range byte(5) {
		memberKeys = append(memberKeys, makeMemberKey(label+1))
	}
	require.NoError(t, store.SetMemberKeys(memberKeys[0], memberKeys[1]))
	sealingKey := addSealingKey(t, store, 0)

	var acknowledgedVersion uint64
	runCount := fileSystem.ExploreFaults(12, func(cloned *memfs.FS) {
		acknowledgedVersion = 0
		store, err := Open(cloned, testDirectory, Options{})
		for version := uint64(1); err == nil && version <= 3; version++ {
			if err = store.SetCounter(version); err == nil {
				err = store.SetMemberKeys(memberKeys[version], memberKeys[version+1])
			}
			if err == nil {
				acknowledgedVersion = version
			}
		}
	}, func(cloned *memfs.FS, fault memfs.FaultCase) {
		// A second power loss interrupts the recovery on most seeds.
		if step := int(fault.Seed % 6); step < 5 {
			cloned.SchedulePowerLoss(step)
			_, _ = Open(cloned, testDirectory, Options{})
		}
		store := reopenKeystore(t, cloned)
		counter := store.GetCounter()
		current, pending := store.GetMemberKeys()
		keyVersion := uint64(current[0] - 1)
		require.Contains(t, []uint64{acknowledgedVersion, acknowledgedVersion + 1}, counter, fault)
		require.Contains(t, []uint64{acknowledgedVersion, counter}, keyVersion, fault)
		require.Equal(t, memberKeys[keyVersion+1], pending, fault)

		// What Open returned is durable, and the device has no other member key.
		cloned.CutPower()
		cloned.Restart()
		content := readContent(t, cloned)
		for version, key := range memberKeys {
			require.Equal(t, key.Equal(current) || key.Equal(pending), containsKeyPart(content, key), "key %d, %s", version, fault)
		}
		store = reopenKeystore(t, cloned)
		require.Equal(t, counter, store.GetCounter(), fault)
		require.Equal(t, []SealingKey{sealingKey}, store.GetSealingKeys(0), fault)
	})
	require.Greater(t, runCount, 500)
}

func TestRetryAfterFailedUpdateIsDurable(t *testing.T) {
	for step := range 4 {
		for seed := range uint64(10) {
			fileSystem, store := createKeystore(t)
			firstKey, _ := store.GetMemberKeys()
			fileSystem.SetSeed(seed)
			fileSystem.ScheduleError(step, syscall.EIO)
			require.ErrorIs(t, store.SetMemberKeys(makeMemberKey(1), nil), syscall.EIO)
			require.NoError(t, store.SetMemberKeys(makeMemberKey(2), nil))
			fileSystem.CutPower()
			fileSystem.Restart()
			require.False(t, containsKeyPart(readContent(t, fileSystem), firstKey))
			require.False(t, containsKeyPart(readContent(t, fileSystem), makeMemberKey(1)))
			current, _ := reopenKeystore(t, fileSystem).GetMemberKeys()
			require.Equal(t, makeMemberKey(2), current)
		}
	}
}

func TestOpenClassifiesDamage(t *testing.T) {
	fileSystem, store := createKeystore(t)
	addSealingKey(t, store, 0)
	secondKey := addSealingKey(t, store, 1)
	openModified := func(recordIndex int, modify func(block []byte)) (Keystore, error) {
		cloned := fileSystem.Clone()
		content := readContent(t, cloned)
		modify(content[getSlotOffset(recordIndex, 0):])
		require.NoError(t, vfs.ReplaceFile(cloned, testPath, content))
		return Open(cloned, testDirectory, Options{})
	}
	flipBit := func(block []byte) { block[payloadOffset] ^= 1 }
	for recordIndex := range firstShardRecord {
		_, err := openModified(recordIndex, flipBit)
		require.ErrorIs(t, err, ErrCorrupt)
	}
	damaged, err := openModified(firstShardRecord, flipBit)
	require.NoError(t, err)
	require.Empty(t, damaged.GetSealingKeys(0))
	require.Equal(t, []SealingKey{secondKey}, damaged.GetSealingKeys(1))

	_, err = openModified(firstShardRecord, func(block []byte) {
		block[7] = formatVersion + 1
		updateChecksum(block)
	})
	require.ErrorContains(t, err, "format version is 3")
}

func updateChecksum(block []byte) {
	binary.BigEndian.PutUint32(block[checksumOffset:], crc32.Checksum(block[:checksumOffset], castagnoliTable))
}

// FuzzOpen patches one block of a valid file, optionally with a correct checksum,
// and truncates the file.
func FuzzOpen(f *testing.F) {
	fileSystem, store := createKeystore(f)
	addSealingKey(f, store, 0)
	addSealingKey(f, store, 0)
	f.Add(uint8(0), uint8(0), []byte{}, false, uint16(0))
	f.Add(uint8(2), uint8(12), bytes.Repeat([]byte{0xff}, 7), true, uint16(0))
	f.Add(uint8(6), uint8(8), []byte{1}, true, uint16(9000))
	f.Fuzz(func(t *testing.T, blockIndex, offset uint8, patch []byte, hasValidChecksum bool, truncatedCount uint16) {
		cloned := fileSystem.Clone()
		content := readContent(t, cloned)
		block := content[int(blockIndex)*vfs.BlockSize%len(content):]
		copy(block[offset:], patch)
		if hasValidChecksum {
			updateChecksum(block)
		}
		require.NoError(t, vfs.ReplaceFile(cloned, testPath, content[:max(0, len(content)-int(truncatedCount))]))
		store, err := Open(cloned, testDirectory, Options{})
		if err != nil {
			require.Regexp(t, "keystore is corrupt|format version", err.Error())
			return
		}
		require.NoError(t, store.SetCounter(9))
		require.NoError(t, store.SetMemberKeys(makeMemberKey(1), nil))
		key := addSealingKey(t, store, 0)
		require.NoError(t, store.RetainSealingKey(0, key))
		store = reopenKeystore(t, cloned)
		require.EqualValues(t, 9, store.GetCounter())
		current, _ := store.GetMemberKeys()
		require.Equal(t, makeMemberKey(1), current)
		require.Equal(t, []SealingKey{key}, store.GetSealingKeys(0))
	})
}

func BenchmarkSetCounter(b *testing.B) {
	for name, fileSystem := range map[string]vfs.FS{"os": vfs.OS{}, "memfs": memfs.New(1)} {
		b.Run(name, func(b *testing.B) {
			directory := b.TempDir()
			_, err := Create(fileSystem, directory)
			require.NoError(b, err)
			store, err := Open(fileSystem, directory, Options{AllowCopyOnWrite: true})
			require.NoError(b, err)
			defer store.Close()
			for b.Loop() {
				require.NoError(b, store.SetCounter(store.GetCounter()+1))
			}
		})
	}
}
