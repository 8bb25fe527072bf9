package kv_test

import (
	"encoding/binary"
	"fmt"
	"log/slog"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/storage/kv"
	"github.com/dilmun-keyvault/dilmun/internal/testing/mounttest"
)

func openShadowedMirror(t testing.TB, directory string, shadow *kv.Shadow) *kv.Mirror {
	logger := slog.New(slog.DiscardHandler)
	store, err := kv.OpenMirror(filepath.Join(directory, "first"), filepath.Join(directory, "second"), func(kv.Store) (bool, error) { return true, nil }, logger)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	if shadow != nil {
		require.NoError(t, store.AttachShadow(shadow, logger))
		t.Cleanup(shadow.Close)
	}
	return store
}

func TestShadowYieldsItsSpace(t *testing.T) {
	directory, shadow := t.TempDir(), &kv.Shadow{}
	// The volume has 4 MiB more than a shadow leaves free.
	mounttest.MountTmpfs(t, directory, 516<<20)
	store := openShadowedMirror(t, directory, shadow)
	require.True(t, shadow.HasFile())
	require.NoError(t, store.Commit([]kv.Write{{Key: []byte("key"), Value: make([]byte, 4<<20)}}))
	require.False(t, shadow.HasFile())
	require.NoError(t, store.Commit([]kv.Write{{Key: []byte("key")}}))
}

func BenchmarkCommitWithShadow(b *testing.B) {
	for _, shadow := range []*kv.Shadow{nil, {}} {
		b.Run(fmt.Sprint(shadow != nil), func(b *testing.B) {
			store := openShadowedMirror(b, b.TempDir(), shadow)
			for index := uint64(0); b.Loop(); index++ {
				require.NoError(b, store.Commit([]kv.Write{{Key: binary.BigEndian.AppendUint64(nil, index), Value: make([]byte, 1024)}}))
			}
		})
	}
}

func BenchmarkAttachShadowTo256MiB(b *testing.B) {
	store := openShadowedMirror(b, b.TempDir(), nil)
	for index := range 256 {
		require.NoError(b, store.Commit([]kv.Write{{Key: []byte{1, byte(index)}, Value: make([]byte, 1<<20)}}))
	}
	for b.Loop() {
		shadow := &kv.Shadow{}
		require.NoError(b, store.AttachShadow(shadow, slog.New(slog.DiscardHandler)))
		require.True(b, shadow.HasFile())
		shadow.Close()
	}
}
