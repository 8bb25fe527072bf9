package kv_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/storage/kv"
	"github.com/dilmun-keyvault/dilmun/internal/testing/mounttest"
)

// Another program fills the volume while the store commits nothing.
func TestShadowOfAnIdleStoreYieldsItsSpace(t *testing.T) {
	directory, shadow := t.TempDir(), &kv.Shadow{}
	// The volume has 4 MiB more than a shadow leaves free.
	mounttest.MountTmpfs(t, directory, 516<<20)
	store := openShadowedMirror(t, directory, shadow)
	require.NoError(t, store.Commit(nil))
	require.True(t, shadow.HasFile())
	require.NoError(t, os.WriteFile(filepath.Join(directory, "filler"), make([]byte, 5<<20), 0o600))
	require.NoError(t, store.Commit(nil))
	require.False(t, shadow.HasFile())
}

func TestShadowMovesToItsSpareDirectory(t *testing.T) {
	directory, shadow := t.TempDir(), &kv.Shadow{SpareDirectory: t.TempDir()}
	mounttest.MountTmpfs(t, directory, 516<<20)
	mounttest.MountTmpfs(t, shadow.SpareDirectory, 1<<30)
	store := openShadowedMirror(t, directory, shadow)
	require.NoError(t, store.Commit([]kv.Write{{Key: []byte("key"), Value: make([]byte, 4<<20)}}))
	require.NoError(t, store.Commit([]kv.Write{{Key: []byte("key"), Value: []byte("last")}}))
	require.True(t, shadow.HasFile())
	require.Equal(t, shadow.SpareDirectory, filepath.Dir(shadow.GetFile().Name()))
	require.False(t, shadow.IsMissingFrom(shadow.GetFile()))
}
