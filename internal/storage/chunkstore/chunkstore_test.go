package chunkstore_test

import (
	"bytes"
	"io/fs"
	"path/filepath"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/storage/chunkstore"
	"github.com/dilmun-keyvault/dilmun/internal/storage/vfs"
	"github.com/dilmun-keyvault/dilmun/internal/testing/memfs"
)

const (
	directory   = "/shards/chunks"
	pointerName = "pointer"
)

func createDisk(t *testing.T) *memfs.FS {
	disk := memfs.New(1)
	require.NoError(t, disk.MakeDirectory(filepath.Dir(directory)))
	return disk
}

// buildTree returns a tree with one chunk of 2 blocks for each byte of fills. The root's content is fills.
func buildTree(fills string) *chunkstore.Tree {
	tree := &chunkstore.Tree{Root: chunkstore.WrapBytes([]byte(fills))}
	for _, fill := range []byte(fills) {
		tree.Children = append(tree.Children, chunkstore.WrapBytes(bytes.Repeat([]byte{fill}, 2*vfs.BlockSize)))
	}
	return tree
}

// replaceTree writes a tree, points to it, and deletes all other chunks.
func replaceTree(store *chunkstore.Store, fills string) error {
	tree, live := buildTree(fills), map[[32]byte]bool{}
	for chunk := range tree.All() {
		live[chunk.GetRef().Hash] = true
		if err := store.WriteChunk(chunk); err != nil {
			return err
		}
	}
	if err := store.WritePointer(pointerName, []byte(fills)); err != nil {
		return err
	}
	listing, err := store.ListFiles()
	if err != nil {
		return err
	}
	return store.RemoveGarbage(listing, func(hash [32]byte) bool { return live[hash] })
}

// requireWholeTree returns the fills of the tree that the pointer names.
func requireWholeTree(t *testing.T, disk *memfs.FS, description any) string {
	store := chunkstore.New(disk, directory)
	fills, err := store.ReadPointer(pointerName)
	require.NoError(t, err, description)
	for chunk := range buildTree(string(fills)).All() {
		require.NoError(t, store.VerifyChunk(chunk.GetRef()), description)
	}
	return string(fills)
}

func TestPointerNamesAWholeTreeAfterEveryFault(t *testing.T) {
	disk := createDisk(t)
	require.NoError(t, replaceTree(chunkstore.New(disk, directory), "abc"))
	var isAcknowledged bool
	runCount := disk.ExploreFaults(3, func(disk *memfs.FS) {
		isAcknowledged = replaceTree(chunkstore.New(disk, directory), "bde") == nil
	}, func(disk *memfs.FS, fault memfs.FaultCase) {
		powerCut := disk.Clone()
		powerCut.CutPower()
		powerCut.Restart()
		require.True(t, requireWholeTree(t, powerCut, fault) == "bde" || !isAcknowledged, fault)

		require.NoError(t, replaceTree(chunkstore.New(disk, directory), "df"), fault)
		names, err := disk.ListDirectory(directory)
		require.NoError(t, err)
		require.Len(t, names, 4, fault)
		disk.CutPower()
		disk.Restart()
		require.Equal(t, "df", requireWholeTree(t, disk, fault))
	})
	require.Greater(t, runCount, 100)
}

func TestIntactChunkIsEncodedAndWrittenOnce(t *testing.T) {
	disk, encodingCount := createDisk(t), 0
	store := chunkstore.New(disk, directory)
	tree := &chunkstore.Tree{Root: chunkstore.NewChunk(func() []byte {
		encodingCount++
		return []byte("root")
	})}
	require.NoError(t, store.WriteTree(tree))
	require.NoError(t, store.WriteTree(tree))
	require.NoError(t, store.WriteChunk(chunkstore.WrapBytes([]byte("root"))))
	require.Equal(t, 1, encodingCount)
	require.Equal(t, 1, disk.GetOperationCount(memfs.Rename))
}

func TestScrubRewritesADamagedChunk(t *testing.T) {
	chunk := buildTree("a").Children[0]
	path, content := filepath.Join(directory, chunk.GetRef().GetFileName()), chunk.Encode()
	for name, damage := range map[string]func(*memfs.FS) error{
		"removed":           func(disk *memfs.FS) error { return disk.Remove(path) },
		"truncated":         func(disk *memfs.FS) error { return vfs.ReplaceFile(disk, path, content[1:]) },
		"extended":          func(disk *memfs.FS) error { return vfs.ReplaceFile(disk, path, append(bytes.Clone(content), 0)) },
		"zeros under cache": func(disk *memfs.FS) error { return disk.ZeroDurableBlocks(path) },
		"removed directory": func(disk *memfs.FS) error { disk.RemoveDirectory(directory); return nil },
	} {
		t.Run(name, func(t *testing.T) {
			disk := createDisk(t)
			store := chunkstore.New(disk, directory)
			require.NoError(t, store.WriteTree(&chunkstore.Tree{Root: chunk}))
			require.NoError(t, damage(disk))
			require.ErrorIs(t, chunkstore.New(disk.Clone(), directory).VerifyChunk(chunk.GetRef()), chunkstore.ErrDamaged)
			for _, expected := range []bool{true, false} {
				isRewritten, err := store.ScrubChunk(chunk)
				require.NoError(t, err)
				require.Equal(t, expected, isRewritten)
			}
		})
	}
}

func TestWriteRefusesAChunkThatHasChangedInMemory(t *testing.T) {
	chunk := chunkstore.NewDecodedChunk(chunkstore.ComputeRef([]byte("before")), func() []byte { return []byte("after") })
	require.ErrorContains(t, chunkstore.New(createDisk(t), directory).WriteChunk(chunk), "changed in memory")
}

func TestWriteCreatesNoParentDirectory(t *testing.T) {
	require.ErrorIs(t, chunkstore.New(memfs.New(1), directory).WriteTree(buildTree("a")), fs.ErrNotExist)
}

func TestReadRangeStaysWithinTheChunk(t *testing.T) {
	store, chunk := chunkstore.New(createDisk(t), directory), chunkstore.WrapBytes([]byte("abcde"))
	require.NoError(t, store.WriteChunk(chunk))
	ref := chunk.GetRef()
	for _, test := range []struct {
		ref      chunkstore.Ref
		offset   uint64
		expected string
	}{{ref, 0, "abc"}, {ref, 3, "de"}, {ref, 5, ""}, {ref, 1 << 63, ""}, {chunkstore.Ref{Hash: ref.Hash, Size: 1 << 40}, 0, ""}, {chunkstore.Ref{Size: 5}, 0, ""}} {
		data, err := store.ReadRange(test.ref, test.offset, 3)
		require.NoError(t, err)
		require.Equal(t, test.expected, string(data))
	}
}

func TestDamagedPointerIsRefused(t *testing.T) {
	disk := createDisk(t)
	store := chunkstore.New(disk, directory)
	require.NoError(t, replaceTree(store, "a"))
	for _, size := range []int{0, 33} {
		require.NoError(t, vfs.ReplaceFile(disk, filepath.Join(directory, pointerName), make([]byte, size)))
		_, err := store.ReadPointer(pointerName)
		require.ErrorIs(t, err, chunkstore.ErrDamaged)
	}
}

// pairingFS creates a file only beside another creation.
type pairingFS struct {
	vfs.FS
	pairs chan struct{}
}

func (p pairingFS) CreateFile(path string) (vfs.File, error) {
	select {
	case p.pairs <- struct{}{}:
	case <-p.pairs:
	}
	return p.FS.CreateFile(path)
}

// In sequence, the first write would deadlock the bubble.
func TestChunksAreWrittenConcurrentlyAndEachOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, chunks := createDisk(t), buildTree("abab").Children
		require.NoError(t, disk.MakeDirectory(directory))
		require.NoError(t, chunkstore.New(pairingFS{disk, make(chan struct{})}, directory).WriteChunks(chunks))
		require.Equal(t, 2, disk.GetOperationCount(memfs.Create))
		for _, chunk := range chunks {
			require.NoError(t, chunkstore.New(disk, directory).VerifyChunk(chunk.GetRef()))
		}
	})
}
