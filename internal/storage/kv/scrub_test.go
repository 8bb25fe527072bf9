package kv_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/storage/kv"
	"github.com/dilmun-keyvault/dilmun/internal/storage/vfs"
)

// rowCount rows take several steps of a scrub.
const rowCount = 3000

func makeRowKey(number int) []byte { return fmt.Appendf(nil, "row-%06d", number) }

func (p mirrorPaths) openWithRows(t *testing.T) *kv.Mirror {
	mirror, writes := p.openMirror(t), make([]kv.Write, rowCount)
	for number := range writes {
		writes[number] = kv.Write{Key: makeRowKey(number), Value: bytes.Repeat([]byte{'v'}, 900)}
	}
	require.NoError(t, mirror.Commit(writes))
	return mirror
}

// flipBit changes an open file in place, at the offset that findOffset returns for its content.
func flipBit(t *testing.T, path string, findOffset func(content []byte) int) {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(t, err)
	defer file.Close()
	offset := findOffset(content)
	_, err = file.WriteAt([]byte{content[offset] ^ 1}, int64(offset))
	require.NoError(t, err)
}

func findRow(content []byte, number int) int {
	return bytes.Index(content, append(makeRowKey(number), "vvvv"...))
}

func (p mirrorPaths) requireRestoration(t *testing.T, damagedIndex int) {
	mirror := p.openMirror(t)
	defer mirror.Close()
	require.Len(t, readAll(t, mirror), rowCount)
	require.FileExists(t, p[damagedIndex]+".corrupt")
	require.NoFileExists(t, p[1-damagedIndex]+".corrupt")
}

func TestScrubFindsDamageInEitherFile(t *testing.T) {
	const elementCountOffset = 10
	for name, findOffset := range map[string]func([]byte) int{
		"first value": func(content []byte) int { return findRow(content, 0) + 100 },
		"last key":    func(content []byte) int { return findRow(content, rowCount-1) + 1 },
		"element count": func(content []byte) int {
			return findRow(content, rowCount/2)/vfs.BlockSize*vfs.BlockSize + elementCountOffset
		},
	} {
		for index := range 2 {
			t.Run(fmt.Sprint(name, index), func(t *testing.T) {
				paths := newMirrorPaths(t)
				mirror := paths.openWithRows(t)
				flipBit(t, paths[index], findOffset)
				mirror.StartScrub(time.Millisecond)
				require.Eventually(t, func() bool { return mirror.Commit(nil) != nil }, time.Minute, time.Millisecond)
				require.NoError(t, mirror.Close())
				paths.requireRestoration(t, index)
			})
		}
	}
}

func TestScrubFindsNothingBesideCommits(t *testing.T) {
	mirror := newMirrorPaths(t).openWithRows(t)
	defer mirror.Close()
	mirror.StartScrub(time.Millisecond)
	for number := range 200 {
		require.NoError(t, mirror.Commit([]kv.Write{
			{Key: makeRowKey(10 * number), DeleteEnd: makeRowKey(10*number + 7)}, {Key: makeRowKey(rowCount + number), Value: make([]byte, 100*number)},
		}))
		require.NoError(t, mirror.Commit(nil))
	}
}

func TestMirrorReportsAnEntryThatOnlyTheFirstFileMisses(t *testing.T) {
	paths := newMirrorPaths(t)
	mirror := paths.openWithRows(t)
	flipBit(t, paths[0], func(content []byte) int { return findRow(content, 7) + 1 })
	_, err := mirror.Get(makeRowKey(7))
	require.Error(t, err)
	require.NoError(t, mirror.Close())
	paths.requireRestoration(t, 0)
}

func TestMirrorReadsNoEarlierCommitAfterDamageToTheNewestMetaPage(t *testing.T) {
	requireDetectionOfMetaPageDamage(t, func(mirror *kv.Mirror) error {
		_, err := mirror.Get(makeRowKey(0))
		return err
	})
}

func TestMirrorLosesNoCommitWithTheNewestMetaPageOfAnOpenFile(t *testing.T) {
	requireDetectionOfMetaPageDamage(t, func(mirror *kv.Mirror) error {
		return mirror.Commit([]kv.Write{{Key: makeRowKey(0), Value: []byte("next")}})
	})
}

func requireDetectionOfMetaPageDamage(t *testing.T, runOperation func(*kv.Mirror) error) {
	const transactionOffset = 64
	paths := newMirrorPaths(t)
	mirror := paths.openWithRows(t)
	flipBit(t, paths[0], func(content []byte) int {
		if binary.NativeEndian.Uint64(content[transactionOffset:]) > binary.NativeEndian.Uint64(content[vfs.BlockSize+transactionOffset:]) {
			return transactionOffset + 7
		}
		return vfs.BlockSize + transactionOffset + 7
	})
	require.ErrorIs(t, runOperation(mirror), kv.ErrCorrupt)
	require.NoError(t, mirror.Close())
	mirror = paths.openMirror(t)
	defer mirror.Close()
	require.Len(t, readAll(t, mirror), rowCount)
}
