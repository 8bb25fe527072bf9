package shardstore

import (
	"crypto/hmac"
	"crypto/sha256"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/storage/keystore"
)

// The key is derived as docs/storage.md describes.
func TestArchivesOutliveTheSealingKeyAndEachOther(t *testing.T) {
	fileSystem, store := createMemoryStore(t)
	first, second := makeShard(0, 1), makeShard(1, 1)
	for _, content := range []*Shard{first, first, second} {
		require.NoError(t, store.ArchiveShares(0, content))
	}
	require.NoError(t, store.Save(0, &Shard{}))
	fileSystem.CutPower()
	store = reopenStore(t, fileSystem)
	counterKey := store.keys.GetCounterKey()
	mac := hmac.New(sha256.New, counterKey[:])
	mac.Write([]byte("archive-key"))
	key := keystore.SealingKey(mac.Sum(nil))
	names, err := fileSystem.ListDirectory(dataDirectory)
	require.NoError(t, err)
	var archived []*Shard
	for _, name := range names {
		if strings.HasPrefix(name, "archive-0000-1-") {
			archived = append(archived, unsealShard(&key, store.header, 0, readFile(t, fileSystem, filepath.Join(dataDirectory, name))))
		}
	}
	require.ElementsMatch(t, []*Shard{{Epoch: 1, Shares: first.Shares}, {Epoch: 1, Shares: second.Shares}}, archived)
}
