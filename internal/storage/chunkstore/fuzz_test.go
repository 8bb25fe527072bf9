package chunkstore_test

import (
	"crypto/sha256"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/storage/chunkstore"
	"github.com/dilmun-keyvault/dilmun/internal/storage/vfs"
)

// FuzzReadDamagedFile replaces the content of a chunk and of a pointer file. A read returns the written data or ErrDamaged.
func FuzzReadDamagedFile(f *testing.F) {
	written := []byte("content")
	f.Add(written, uint64(2), uint64(3))
	f.Add(slices.Concat(written, new(sha256.Sum256(written))[:]), uint64(0), uint64(0))
	f.Fuzz(func(t *testing.T, content []byte, offset, maxSize uint64) {
		disk, ref := createDisk(t), chunkstore.ComputeRef(written)
		require.NoError(t, disk.MakeDirectory(directory))
		for _, name := range []string{ref.GetFileName(), pointerName} {
			require.NoError(t, vfs.ReplaceFile(disk, filepath.Join(directory, name), content))
		}
		store := chunkstore.New(disk, directory)
		requireWrittenData := func(data []byte, err error) {
			if err != nil {
				require.ErrorIs(t, err, chunkstore.ErrDamaged)
			} else {
				require.Equal(t, written, data)
			}
		}
		requireWrittenData(store.ReadChunk(ref))
		requireWrittenData(store.ReadPointer(pointerName))
		data, err := store.ReadRange(ref, offset, maxSize)
		require.NoError(t, err)
		require.LessOrEqual(t, uint64(len(data)), maxSize)
	})
}
