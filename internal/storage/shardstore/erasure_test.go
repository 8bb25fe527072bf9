package shardstore

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/storage/keystore"
	"github.com/dilmun-keyvault/dilmun/internal/storage/vfs"
	"github.com/dilmun-keyvault/dilmun/internal/testing/memfs"
)

const (
	maxTestEpoch = 6
	// sealingKeyOffset is the position of the key in a keystore slot.
	sealingKeyOffset = 20
)

// listOffsets returns the offset of each occurrence of pattern in data.
func listOffsets(data []byte, pattern string) (offsets []int) {
	for offset := 0; ; offset++ {
		distance := bytes.Index(data[offset:], []byte(pattern))
		if distance < 0 {
			return offsets
		}
		offset += distance
		offsets = append(offsets, offset)
	}
}

// findEpochs returns the epochs of shard of which a secret is in data, either as
// plaintext or encrypted under one of keys. It does not use the store's decoder: it
// applies the GCM key stream without authentication, so it also reads partial files.
func findEpochs(t testing.TB, data []byte, keys []keystore.SealingKey, shard uint32) (epochs []uint64) {
	plaintexts := [][]byte{data}
	headerOffsets := listOffsets(data, headerMagic)
	for _, key := range keys {
		block, err := aes.NewCipher(key[:])
		require.NoError(t, err)
		for _, offset := range headerOffsets {
			sealed := data[min(offset+headerSize, len(data)):min(offset+2*vfs.BlockSize, len(data))]
			if len(sealed) > 12 {
				plaintext := make([]byte, len(sealed)-12)
				cipher.NewCTR(block, slices.Concat(sealed[:12], []byte{0, 0, 0, 2})).XORKeyStream(plaintext, sealed[12:])
				plaintexts = append(plaintexts, plaintext)
			}
		}
	}
	for epoch := uint64(1); epoch <= maxTestEpoch; epoch++ {
		content := makeShard(shard, epoch)
		secrets := [][]byte{content.UpdateKey[:], content.OfferedKey[:], content.Shares[:32], content.Shares[len(content.Shares)-32:]}
		if slices.ContainsFunc(plaintexts, func(plaintext []byte) bool {
			return slices.ContainsFunc(secrets, func(secret []byte) bool { return bytes.Contains(plaintext, secret) })
		}) {
			epochs = append(epochs, epoch)
		}
	}
	return epochs
}

// findEpochsInHistory searches every byte ever written with every key that the
// device holds after a power loss. A key counts as held if either half of it is
// anywhere in the keystore file, in a valid slot or not.
func findEpochsInHistory(t testing.TB, fileSystem *memfs.FS, shard uint32) []uint64 {
	device := fileSystem.Clone()
	device.CutPower()
	device.Restart()
	keystoreFile := readFile(t, device, keystoreDirectory+"/"+keystore.FileName)
	var history []byte
	var heldKeys []keystore.SealingKey
	for _, write := range fileSystem.GetWriteHistory() {
		history = append(history, bytes.TrimRight(write.Data, "\x00")...)
		if bytes.HasPrefix(write.Data, []byte("DLMK")) && len(write.Data) >= sealingKeyOffset+32 {
			key := keystore.SealingKey(write.Data[sealingKeyOffset:])
			if bytes.Contains(keystoreFile, key[:16]) || bytes.Contains(keystoreFile, key[16:]) {
				heldKeys = append(heldKeys, key)
			}
		}
	}
	return findEpochs(t, history, heldKeys, shard)
}

func TestAcknowledgedEpochLeavesNoEarlierShare(t *testing.T) {
	fileSystem, store := createMemoryStore(t)
	for epoch := uint64(2); epoch <= maxTestEpoch; epoch++ {
		require.NoError(t, store.Save(0, makeShard(0, epoch)))
		require.Equal(t, []uint64{epoch}, findEpochsInHistory(t, fileSystem, 0))
		require.Equal(t, []uint64{1}, findEpochsInHistory(t, fileSystem, 1))
	}
}

// retainingKeystore is a planted defect: it never erases a sealing key.
type retainingKeystore struct{ keystore.Keystore }

func (retainingKeystore) RetainSealingKey(uint32, keystore.SealingKey) error { return nil }

func TestHistorySearchFindsPlantedShares(t *testing.T) {
	fileSystem, store := createMemoryStore(t)
	require.NoError(t, vfs.ReplaceFile(fileSystem, "/data/planted", makeShard(1, 1).Shares))
	require.NoError(t, fileSystem.Remove("/data/planted"))
	require.NoError(t, store.Save(1, makeShard(1, 2)))
	require.Equal(t, []uint64{1, 2}, findEpochsInHistory(t, fileSystem, 1))

	store.keys = retainingKeystore{store.keys}
	require.NoError(t, store.Save(0, makeShard(0, 2)))
	require.Equal(t, []uint64{1, 2}, findEpochsInHistory(t, fileSystem, 0))
}
