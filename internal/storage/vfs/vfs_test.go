package vfs_test

import (
	"io"
	"io/fs"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/storage/vfs"
	"github.com/dilmun-keyvault/dilmun/internal/testing/memfs"
)

func TestImplementationsAgree(t *testing.T) {
	for name, fileSystem := range map[string]vfs.FS{"os": vfs.OS{}, "memfs": memfs.New(1)} {
		t.Run(name, func(t *testing.T) {
			directory := filepath.Join(t.TempDir(), "parent", "child")
			path := filepath.Join(directory, "file")
			_, err := fileSystem.CreateFile(path)
			require.ErrorIs(t, err, fs.ErrNotExist)
			require.NoError(t, fileSystem.MakeDirectory(directory))
			_, err = fileSystem.OpenFile(path)
			require.ErrorIs(t, err, fs.ErrNotExist)
			require.NoError(t, fileSystem.Remove(path))

			require.NoError(t, vfs.CheckAbsent(fileSystem, path))
			require.NoError(t, vfs.ReplaceFile(fileSystem, path, []byte("first version")))
			require.ErrorIs(t, vfs.CheckAbsent(fileSystem, path), fs.ErrExist)
			require.NoError(t, vfs.ReplaceFile(fileSystem, path, []byte("second")))
			names, err := fileSystem.ListDirectory(directory)
			require.NoError(t, err)
			require.Equal(t, []string{"file"}, names)
			_, err = vfs.ReadFile(fileSystem, path, 5)
			require.ErrorIs(t, err, vfs.ErrTooLarge)

			file, err := fileSystem.OpenFile(path)
			require.NoError(t, err)
			const tailOffset = 3*vfs.BlockSize - 2
			_, err = file.WriteAt([]byte("tail"), tailOffset)
			require.NoError(t, err)
			require.NoError(t, vfs.Reload(file))
			expected := make([]byte, tailOffset+4)
			copy(expected, "second")
			copy(expected[tailOffset:], "tail")
			buffer := make([]byte, len(expected)+1)
			count, err := file.ReadAt(buffer, 0)
			require.ErrorIs(t, err, io.EOF)
			require.Equal(t, expected, buffer[:count])
			require.NoError(t, file.Close())

			lock, err := fileSystem.Lock(directory)
			require.NoError(t, err)
			_, err = fileSystem.Lock(directory)
			require.ErrorIs(t, err, vfs.ErrLocked)
			require.NoError(t, lock.Close())
			lock, err = fileSystem.Lock(directory)
			require.NoError(t, err)
			require.NoError(t, lock.Close())
		})
	}
}

func BenchmarkReplaceShardFiles(b *testing.B) {
	files := map[string][]byte{}
	for shard := range 4096 {
		files[strconv.Itoa(shard)] = make([]byte, 33<<10)
	}
	b.Run("in sequence", func(b *testing.B) {
		for b.Loop() {
			directory := b.TempDir()
			for name, data := range files {
				require.NoError(b, vfs.ReplaceFile(vfs.OS{}, filepath.Join(directory, name), data))
			}
		}
	})
	b.Run("together", func(b *testing.B) {
		for b.Loop() {
			require.NoError(b, vfs.ReplaceFiles(vfs.OS{}, b.TempDir(), files))
		}
	})
}
