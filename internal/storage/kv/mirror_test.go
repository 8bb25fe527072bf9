package kv_test

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/storage/kv"
	"github.com/dilmun-keyvault/dilmun/internal/storage/vfs"
)

var discardingLogger = slog.New(slog.DiscardHandler)

func checkValue(store kv.Store) (isExpected bool, err error) {
	value, err := store.Get(makeKey(1))
	return string(value) != "unexpected", err
}

type mirrorPaths [2]string

func newMirrorPaths(t testing.TB) mirrorPaths {
	directory := t.TempDir()
	return mirrorPaths{filepath.Join(directory, "log.db"), filepath.Join(directory, "shards", "log-copy.db")}
}

func (p mirrorPaths) openMirror(t testing.TB) *kv.Mirror {
	mirror, err := kv.OpenMirror(p[0], p[1], checkValue, discardingLogger)
	require.NoError(t, err)
	return mirror
}

// commitValue opens the mirror, sets one key to value, and returns both closed files.
func (p mirrorPaths) commitValue(t *testing.T, value string) (files [2][]byte) {
	mirror := p.openMirror(t)
	require.NoError(t, mirror.Commit([]kv.Write{{Key: makeKey(1), Value: []byte(value)}}))
	require.NoError(t, mirror.Close())
	for i, path := range p {
		var err error
		files[i], err = os.ReadFile(path)
		require.NoError(t, err)
	}
	return files
}

// requireValue also requires that each file alone has value after the mirror has been opened.
func (p mirrorPaths) requireValue(t *testing.T, value string) {
	for _, path := range p {
		mirror := p.openMirror(t)
		require.Equal(t, map[string]string{string(makeKey(1)): value}, readAll(t, mirror))
		require.NoError(t, mirror.Close())
		require.NoError(t, os.Remove(path))
	}
}

func TestMirrorRestoresEitherFileFromTheOther(t *testing.T) {
	for index := range 2 {
		for _, fault := range []string{"removed", "damaged", "one commit behind", "restored"} {
			paths := newMirrorPaths(t)
			contents := map[string][]byte{"damaged": make([]byte, 1<<16), "restored": paths.commitValue(t, "unexpected")[index]}
			contents["one commit behind"] = paths.commitValue(t, "second")[index]
			paths.commitValue(t, "last")
			require.NoError(t, os.Remove(paths[index]))
			if content := contents[fault]; content != nil {
				require.NoError(t, os.WriteFile(paths[index], content, 0o600))
			}
			paths.requireValue(t, "last")
			if suffix := map[string]string{"damaged": ".corrupt", "restored": ".replaced"}[fault]; suffix != "" {
				require.FileExists(t, paths[index]+suffix)
			}
		}
	}
}

func TestMirrorIgnoresTheCommitCountOfAnUnexpectedFile(t *testing.T) {
	earlierPaths := newMirrorPaths(t)
	earlierPaths.commitValue(t, "first")
	for index, content := range earlierPaths.commitValue(t, "unexpected") {
		paths := newMirrorPaths(t)
		paths.commitValue(t, "last")
		require.NoError(t, os.WriteFile(paths[index], content, 0o600))
		paths.requireValue(t, "last")
	}
}

func TestMirrorChangesNothingIfAFileIsUnreadable(t *testing.T) {
	paths := newMirrorPaths(t)
	require.NoError(t, os.MkdirAll(paths[1], 0o700))
	_, err := kv.OpenMirror(paths[0], paths[1], checkValue, discardingLogger)
	require.Error(t, err)
	require.NoFileExists(t, paths[0])
}

func TestMirrorMovesOnlyTheFileThatWasDamagedWhileOpen(t *testing.T) {
	for index := range 2 {
		paths := newMirrorPaths(t)
		mirror := paths.openMirror(t)
		require.NoError(t, mirror.Commit(oneWrite))
		require.NoError(t, os.WriteFile(paths[index], make([]byte, 2*vfs.BlockSize), 0o600))
		require.ErrorIs(t, mirror.Commit(oneWrite), kv.ErrCorrupt)
		require.ErrorIs(t, mirror.Commit(oneWrite), kv.ErrCommitFailed)
		require.NoError(t, mirror.Close())
		require.NoError(t, mirror.MoveCorruptFiles(discardingLogger))
		paths.requireValue(t, string(oneWrite[0].Value))
	}
}

func TestMirrorWithInvalidContentStartsEmpty(t *testing.T) {
	paths := newMirrorPaths(t)
	paths.commitValue(t, "invalid")
	mirror := paths.openMirror(t)
	require.NoError(t, mirror.Close())
	require.NoError(t, mirror.MoveCorruptFiles(discardingLogger))
	mirror = paths.openMirror(t)
	defer mirror.Close()
	require.Empty(t, readAll(t, mirror))
}

// A nonempty directory in place of the temporary file makes a copy fail, as a full disk does.
func TestMirrorUpdatesAFileThatIsOneCommitBehindWithoutACopy(t *testing.T) {
	for index := range 2 {
		paths := newMirrorPaths(t)
		mirror := paths.openMirror(t)
		require.NoError(t, mirror.Commit([]kv.Write{{Key: makeKey(1), Value: []byte("first")}, {Key: makeKey(2), Value: []byte("deleted")}}))
		previous, err := os.ReadFile(paths[index])
		require.NoError(t, err)
		require.NoError(t, mirror.Commit([]kv.Write{{Key: makeKey(1), Value: []byte("last")}, {Key: makeKey(2)}}))
		require.NoError(t, mirror.Close())
		require.NoError(t, os.WriteFile(paths[index], previous, 0o600))
		require.NoError(t, os.MkdirAll(filepath.Join(paths[index]+vfs.TemporarySuffix, "entry"), 0o700))
		require.NoError(t, paths.openMirror(t).Close())
		require.NoError(t, os.RemoveAll(paths[index]+vfs.TemporarySuffix))
		paths.requireValue(t, "last")
	}
}

// The first and the last key are each absent, equal, changed, added or deleted, so the keys of either file can end first.
func TestMirrorCommitsEveryDifferenceBetweenItsFiles(t *testing.T) {
	values := [][2][]byte{{nil, nil}, {{1}, {1}}, {{1}, {}}, {nil, {2}}, {{1}, nil}}
	paths := newMirrorPaths(t)
	mirror := paths.openMirror(t)
	for combination := range len(values) * len(values) {
		var before, after []kv.Write
		for i, pair := range [][2][]byte{values[combination%len(values)], values[1], values[combination/len(values)]} {
			before, after = append(before, kv.Write{Key: []byte{'k', byte(i)}, Value: pair[0]}), append(after, kv.Write{Key: []byte{'k', byte(i)}, Value: pair[1]})
		}
		require.NoError(t, mirror.Commit(before))
		previous, err := os.ReadFile(paths[0])
		require.NoError(t, err)
		require.NoError(t, mirror.Commit(after))
		require.NoError(t, mirror.Close())
		require.NoError(t, os.WriteFile(paths[0], previous, 0o600))
		mirror = paths.openMirror(t)
		for _, write := range after {
			value, err := mirror.Get(write.Key)
			require.NoError(t, err)
			require.Equal(t, write.Value, value, "combination %d", combination)
		}
	}
	require.NoError(t, mirror.Close())
}

// listCrashImages returns contents that a power loss within one commit can leave. bbolt syncs the data pages before it writes a meta page.
func listCrashImages(before, after []byte) (images [][]byte) {
	const metaSize, tornSize = 2 * vfs.BlockSize, 72
	tornData, tornMeta, withoutMeta := bytes.Clone(after), bytes.Clone(after), bytes.Clone(after)
	copy(tornData, before[:metaSize])
	copy(withoutMeta, before[:metaSize])
	for start := 0; start < len(after); start += vfs.BlockSize {
		end := start + vfs.BlockSize
		if end <= len(before) && bytes.Equal(before[start:end], after[start:end]) {
			continue
		}
		if start < metaSize {
			clear(tornMeta[start+tornSize : end])
		} else {
			clear(tornData[start+tornSize : end])
		}
	}
	return [][]byte{before, tornData, withoutMeta, tornMeta, after}
}

func TestMirrorSurvivesAPowerLossWithinACommit(t *testing.T) {
	source := newMirrorPaths(t)
	before, after := source.commitValue(t, "before"), source.commitValue(t, "after")
	for _, first := range listCrashImages(before[0], after[0]) {
		for _, second := range listCrashImages(before[1], after[1]) {
			paths, expected := newMirrorPaths(t), "before"
			require.NoError(t, os.MkdirAll(filepath.Dir(paths[1]), 0o700))
			for index, content := range [][]byte{first, second} {
				require.NoError(t, os.WriteFile(paths[index], content, 0o600))
				// An earlier power loss has interrupted a copy.
				require.NoError(t, os.WriteFile(paths[index]+vfs.TemporarySuffix, content[:vfs.BlockSize], 0o600))
				if bytes.Equal(content, after[index]) {
					expected = "after"
				}
			}
			paths.requireValue(t, expected)
		}
	}
}

// failReads gives EIO for the files at indexes, which OpenMirror checks in order.
func failReads(indexes ...int) func(kv.Store) (bool, error) {
	index := -1
	return func(store kv.Store) (bool, error) {
		if index++; slices.Contains(indexes, index) {
			return false, syscall.EIO
		}
		return checkValue(store)
	}
}

func TestMirrorRestoresAnUnreadableFileFromAnExpectedOne(t *testing.T) {
	for index := range 2 {
		paths := newMirrorPaths(t)
		paths.commitValue(t, "value")
		mirror, err := kv.OpenMirror(paths[0], paths[1], failReads(index), discardingLogger)
		require.NoError(t, err)
		require.NoError(t, mirror.Close())
		require.FileExists(t, paths[index]+".corrupt")
		paths.requireValue(t, "value")
	}
}

// The error may be transient, and the unreadable file the only one that matches the keystore.
func TestMirrorKeepsAnUnreadableFileWithoutAnExpectedOne(t *testing.T) {
	for value, indexes := range map[string][]int{"value": {0, 1}, "unexpected": {0}} {
		paths := newMirrorPaths(t)
		paths.commitValue(t, value)
		_, err := kv.OpenMirror(paths[0], paths[1], failReads(indexes...), discardingLogger)
		require.ErrorIs(t, err, syscall.EIO)
		require.NoFileExists(t, paths[0]+".corrupt")
		paths.requireValue(t, value)
	}
}
