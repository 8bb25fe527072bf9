package shardstore

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/storage/keystore"
	"github.com/dilmun-keyvault/dilmun/internal/storage/vfs"
	"github.com/dilmun-keyvault/dilmun/internal/testing/mounttest"
)

// xfsImageSize is the minimum of mkfs.xfs. The image is sparse.
const xfsImageSize = 300 << 20

func getKeystorePath(root string) string {
	return filepath.Join(root, keystoreDirectory, keystore.FileName)
}

// requireOpenResult opens the keystore with the default options. An empty expectedCause means success.
func requireOpenResult(t *testing.T, root, expectedCause string) {
	t.Helper()
	keys, err := keystore.Open(vfs.OS{}, root+keystoreDirectory, keystore.Options{})
	if expectedCause == "" {
		require.NoError(t, err)
		require.NoError(t, keys.Close())
		return
	}
	require.ErrorIs(t, err, vfs.ErrCopyOnWrite)
	require.ErrorContains(t, err, expectedCause)
}

func TestKeystoreIsRefusedExactlyWhereErasedEpochsRemain(t *testing.T) {
	createExt4 := func(options string, commands ...string) func(*testing.T) loopVolume {
		return func(t *testing.T) loopVolume {
			return createVolume(t, 2*imageSize, ext4MountOptions+options, append([]string{ext4FormatCommand}, commands...)...)
		}
	}
	for name, test := range map[string]struct {
		create        func(*testing.T) loopVolume
		expectedCause string
	}{
		"data=ordered":   {create: createExt4(",data=ordered")},
		"data=writeback": {create: createExt4(",data=writeback")},
		"data=journal":   {create: createExt4(",data=journal"), expectedCause: "data=journal"},
		"journal_data in the superblock": {
			create: createExt4("", "tune2fs -o journal_data"), expectedCause: "tune2fs -o journal_data",
		},
		"journal_data overridden by the mount": {create: createExt4(",data=ordered", "tune2fs -o journal_data")},
		"fast_commit and inline_data":          {create: createExt4("", ext4FormatCommand+" -F -I 1024 -O fast_commit,inline_data")},
		"ext3":                                 {create: createExt4("", "mkfs.ext3 -q -F -b 4096")},
		// ext4 ignores the attribute under delayed allocation.
		"inherited attribute j": {expectedCause: "chattr -j", create: func(t *testing.T) loopVolume {
			volume := createExt4(",nodelalloc")(t)
			runTool(t, "chattr +j %s", volume.root)
			return volume
		}},
		"XFS": {create: func(t *testing.T) loopVolume { return createVolume(t, xfsImageSize, "nodiscard", "mkfs.xfs -q") }},
		"Btrfs": {expectedCause: "type 0x9123683e", create: func(t *testing.T) loopVolume {
			return createVolume(t, 4*imageSize, "nodiscard", "mkfs.btrfs -q --mixed")
		}},
	} {
		t.Run(name, func(t *testing.T) {
			volume := test.create(t)
			require.NoError(t, volume.createStore(t).keys.Close())
			epochs := findEpochsInImage(t, volume.readImage(t))
			if test.expectedCause == "" {
				require.Equal(t, []uint64{3}, epochs)
			} else {
				require.Subset(t, epochs, []uint64{2, 3})
			}
			requireOpenResult(t, volume.root, test.expectedCause)
		})
	}
}

func TestOpenKeystoreWritesNoKeyUntilTheCauseIsRemoved(t *testing.T) {
	for expectedCause, test := range map[string]struct {
		create      func(*testing.T) loopVolume
		apply, undo string
	}{
		"chattr -j": {apply: "chattr +j %s", undo: "chattr -j %s", create: func(t *testing.T) loopVolume {
			return createVolume(t, imageSize, ext4MountOptions+",nodelalloc", ext4FormatCommand)
		}},
		"reflinked copy": {apply: "cp --reflink=always %s %[1]s.copy", undo: "rm %s.copy", create: func(t *testing.T) loopVolume {
			return createVolume(t, xfsImageSize, "nodiscard", "mkfs.xfs -q -m reflink=1")
		}},
	} {
		t.Run(expectedCause, func(t *testing.T) {
			volume := test.create(t)
			require.NoError(t, volume.createStore(t).keys.Close())
			keys, err := keystore.Open(vfs.OS{}, volume.root+keystoreDirectory, keystore.Options{})
			require.NoError(t, err)
			defer keys.Close()
			store, err := Open(vfs.OS{}, volume.root+dataDirectory, keys, testIdentity)
			require.NoError(t, err)

			runTool(t, test.apply, getKeystorePath(volume.root))
			require.ErrorIs(t, store.Save(0, makeShard(0, 4)), vfs.ErrCopyOnWrite)
			require.NoError(t, keys.Close())
			requireOpenResult(t, volume.root, expectedCause)

			runTool(t, test.undo, getKeystorePath(volume.root))
			// XFS frees the blocks of a deleted file in the background; a freeze completes that.
			runTool(t, "fsfreeze --freeze %s", volume.root)
			runTool(t, "fsfreeze --unfreeze %s", volume.root)
			requireOpenResult(t, volume.root, "")
			store, err = openStore(vfs.OS{}, volume.root)
			require.NoError(t, err)
			defer store.keys.Close()
			require.EqualValues(t, 3, loadEpoch(t, store, 0))
			require.NoError(t, store.Save(0, makeShard(0, 4)))
			require.Equal(t, []uint64{4}, findEpochsInImage(t, volume.readImage(t)))
		})
	}
}

// The first write copies the keystore to the upper layer, and the lower one keeps its keys.
func TestKeystoreOnAnOverlayIsRefused(t *testing.T) {
	volume := createExt4Volume(t)
	lower, upper, work, merged := filepath.Join(volume.root, "lower"), filepath.Join(volume.root, "upper"), filepath.Join(volume.root, "work"), t.TempDir()
	require.NoError(t, createStore(t, vfs.OS{}, lower, 1).keys.Close())
	require.NoError(t, os.Mkdir(upper, 0o700))
	require.NoError(t, os.Mkdir(work, 0o700))
	if err := mounttest.MountFileSystem(t, merged, "-t", "overlay", "-o", "lowerdir="+lower+",upperdir="+upper+",workdir="+work, "overlay"); err != nil {
		t.Skipf("this environment refuses an overlay mount: %v", err)
	}
	requireOpenResult(t, merged, "type 0x794c7630")

	store, err := openStore(vfs.OS{}, merged)
	require.NoError(t, err)
	defer store.keys.Close()
	require.NoError(t, store.Save(0, makeShard(0, 2)))
	require.Equal(t, []uint64{1, 2}, findEpochsInImage(t, volume.readImage(t)))
}
