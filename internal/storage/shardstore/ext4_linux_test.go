package shardstore

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/dilmun-keyvault/dilmun/internal/storage/keystore"
	"github.com/dilmun-keyvault/dilmun/internal/storage/kv"
	"github.com/dilmun-keyvault/dilmun/internal/storage/vfs"
	"github.com/dilmun-keyvault/dilmun/internal/testing/mounttest"
)

const (
	imageSize         = 8 << 20
	ext4FormatCommand = "mkfs.ext4 -q -b 4096 -O has_journal -E lazy_itable_init=0,lazy_journal_init=0"
	// nodiscard keeps freed blocks. commit=600 avoids a journal commit during a copy.
	ext4MountOptions = "nodiscard,commit=600"
)

// loopVolume is a loop mount of an image file in the test's temporary directory.
// The image holds only what the file system has submitted to the device, so a copy of it is
// the state after a power loss.
type loopVolume struct{ imagePath, root string }

// runTool runs a command line whose arguments contain no space.
func runTool(t *testing.T, format string, arguments ...any) {
	t.Helper()
	words := strings.Fields(fmt.Sprintf(format, arguments...))
	if _, err := exec.LookPath(words[0]); err != nil {
		t.Skipf("%s is not on PATH; .ci/run lists the packages to install", words[0])
	}
	output, err := exec.Command(words[0], words[1:]...).CombinedOutput()
	if words[0] == "chattr" && bytes.Contains(output, []byte("Operation not permitted")) {
		t.Skipf("the attribute j requires CAP_SYS_RESOURCE: %s", output)
	}
	require.NoError(t, err, "%v: %s", words, output)
}

// createVolume runs each command on a new image and mounts it, or skips the test if it cannot mount.
func createVolume(t *testing.T, size int64, mountOptions string, commands ...string) loopVolume {
	if os.Geteuid() != 0 {
		t.Skip("mounting an image requires root")
	}
	volume := writeVolume(t, nil)
	require.NoError(t, os.Truncate(volume.imagePath, size))
	for _, command := range commands {
		runTool(t, "%s %s", command, volume.imagePath)
	}
	if err := volume.mountImage(t, mountOptions); err != nil {
		t.Skipf("this environment refuses a loop mount: %v", err)
	}
	return volume
}

func createExt4Volume(t *testing.T) loopVolume {
	return createVolume(t, imageSize, ext4MountOptions+",data=ordered", ext4FormatCommand)
}

func writeVolume(t *testing.T, image []byte) loopVolume {
	volume := loopVolume{imagePath: filepath.Join(t.TempDir(), "volume.img"), root: t.TempDir()}
	require.NoError(t, os.WriteFile(volume.imagePath, image, 0o600))
	return volume
}

func (v loopVolume) mountImage(t *testing.T, options string) error {
	return mounttest.MountFileSystem(t, v.root, "-o", "loop,"+options, v.imagePath)
}

// readImage returns the device's content. It repeats until two reads are equal,
// because a concurrent writeback would give a state that never existed.
func (v loopVolume) readImage(t *testing.T) []byte {
	for previous := []byte(nil); ; {
		image, err := os.ReadFile(v.imagePath)
		require.NoError(t, err)
		if bytes.Equal(image, previous) {
			return image
		}
		previous = image
	}
}

func (v loopVolume) syncFileSystem(t *testing.T) {
	directory, err := os.Open(v.root)
	require.NoError(t, err)
	defer directory.Close()
	require.NoError(t, unix.Syncfs(int(directory.Fd())))
}

// createStore stores epochs 1 to 3 of shard 0, and epoch 1 of shard 1.
func (v loopVolume) createStore(t *testing.T) *Store {
	store := createStore(t, vfs.OS{}, v.root, 2)
	t.Cleanup(func() { require.NoError(t, store.keys.Close()) })
	require.NoError(t, store.Save(0, makeShard(0, 2)))
	require.NoError(t, store.Save(0, makeShard(0, 3)))
	return store
}

// findEpochsInImage searches the whole device, including free blocks and the
// journal, with the key of every keystore slot that is anywhere on it.
func findEpochsInImage(t *testing.T, image []byte) []uint64 {
	var keys []keystore.SealingKey
	for _, offset := range listOffsets(image[:len(image)-sealingKeyOffset-32], "DLMK") {
		keys = append(keys, keystore.SealingKey(image[offset+sealingKeyOffset:]))
	}
	var nonZeroBlocks []byte
	for offset, zeroBlock := 0, make([]byte, vfs.BlockSize); offset < len(image); offset += vfs.BlockSize {
		if block := image[offset:][:vfs.BlockSize]; !bytes.Equal(block, zeroBlock) {
			nonZeroBlocks = append(nonZeroBlocks, block...)
		}
	}
	return findEpochs(t, nonZeroBlocks, keys, 0)
}

// observedFS calls afterStep after each mutation that Save makes.
type observedFS struct {
	vfs.OS
	afterStep func(name string)
}

type observedFile struct {
	vfs.File
	afterStep func(name string)
}

func (o observedFS) OpenFile(path string) (vfs.File, error) {
	file, err := o.OS.OpenFile(path)
	if err != nil {
		return nil, err
	}
	return observedFile{file, o.afterStep}, nil
}

func (o observedFS) CreateFile(path string) (vfs.File, error) {
	defer o.afterStep("create")
	file, err := o.OS.CreateFile(path)
	return observedFile{file, o.afterStep}, err
}

func (o observedFS) Rename(oldPath, newPath string) error {
	defer o.afterStep("rename")
	return o.OS.Rename(oldPath, newPath)
}

func (o observedFS) SyncDirectory(directory string) error {
	defer o.afterStep("directory sync")
	return o.OS.SyncDirectory(directory)
}

func (o observedFile) WriteAt(data []byte, offset int64) (int, error) {
	defer o.afterStep("write")
	return o.File.WriteAt(data, offset)
}

func (o observedFile) Sync() error {
	defer o.afterStep("fsync")
	return o.File.Sync()
}

func (o observedFile) SyncData() error {
	defer o.afterStep("fdatasync")
	return o.File.SyncData()
}

func TestExt4ImageHasNoEarlierShareAfterCrashAtEachStep(t *testing.T) {
	for _, isCacheWrittenBack := range []bool{false, true} {
		t.Run(fmt.Sprintf("writeback=%t", isCacheWrittenBack), func(t *testing.T) {
			volume := createExt4Volume(t)
			store := volume.createStore(t)
			earlierKeys := store.keys.GetSealingKeys(0)
			require.NoError(t, store.keys.Close())

			var stepNames []string
			var images [][]byte
			isSaving := false
			store, err := openStore(observedFS{afterStep: func(name string) {
				if !isSaving {
					return
				}
				if isCacheWrittenBack {
					volume.syncFileSystem(t)
				}
				stepNames, images = append(stepNames, name), append(images, volume.readImage(t))
			}}, volume.root)
			require.NoError(t, err)
			defer store.keys.Close()
			isSaving = true
			require.NoError(t, store.Save(0, makeShard(0, 4)))
			require.Len(t, images, 9)

			// At the acknowledgement the old ciphertext is in a free block, without its key.
			acknowledged := images[len(images)-1]
			require.Equal(t, []uint64{4}, findEpochsInImage(t, acknowledged))
			require.False(t, bytes.Contains(acknowledged, earlierKeys[0][:]))
			require.Equal(t, []uint64{3}, findEpochs(t, acknowledged, earlierKeys, 0))

			for step, image := range images {
				t.Run(fmt.Sprintf("%d after %s", step, stepNames[step]), func(t *testing.T) {
					const fileSyncStep = 4
					verifyCrashedImage(t, image, step >= fileSyncStep, earlierKeys[0])
				})
			}
		})
	}
}

// verifyCrashedImage mounts image, which replays its journal, recovers the store
// and searches the device before and after one more Save.
func verifyCrashedImage(t *testing.T, image []byte, isNewFileSynced bool, thirdEpochKey keystore.SealingKey) {
	volume := writeVolume(t, image)
	require.NoError(t, volume.mountImage(t, ext4MountOptions))
	store, err := openStore(vfs.OS{}, volume.root)
	require.NoError(t, err)
	defer store.keys.Close()
	require.EqualValues(t, 1, loadEpoch(t, store, 1))
	epoch := loadEpoch(t, store, 0)
	require.True(t, epoch == 4 || (epoch == 3 && !isNewFileSynced), "recovered epoch %d", epoch)
	image = volume.readImage(t)
	require.Equal(t, []uint64{epoch}, findEpochsInImage(t, image))
	require.Equal(t, epoch == 3, bytes.Contains(image, thirdEpochKey[:]))

	require.NoError(t, store.Save(0, makeShard(0, 5)))
	require.Equal(t, []uint64{5}, findEpochsInImage(t, volume.readImage(t)))
}

func TestExt4ImageSearchFindsPlantedShares(t *testing.T) {
	for name, getPlantedData := range map[string]func(t *testing.T, root string) []byte{
		"deleted plaintext share": func(*testing.T, string) []byte { return makeShard(0, 3).Shares[:32] },
		"deleted keystore copy": func(t *testing.T, root string) []byte {
			return readFile(t, vfs.OS{}, filepath.Join(root, keystoreDirectory, keystore.FileName))
		},
	} {
		t.Run(name, func(t *testing.T) {
			volume := createExt4Volume(t)
			store := volume.createStore(t)
			plantedPath := filepath.Join(volume.root, "planted")
			require.NoError(t, vfs.ReplaceFile(vfs.OS{}, plantedPath, getPlantedData(t, volume.root)))
			require.NoError(t, store.Save(0, makeShard(0, 4)))
			require.NoError(t, os.Remove(plantedPath))
			volume.syncFileSystem(t)
			require.Equal(t, []uint64{3, 4}, findEpochsInImage(t, volume.readImage(t)))
		})
	}
}

func TestFullExt4VolumeLosesNothing(t *testing.T) {
	volume := createExt4Volume(t)
	store := volume.createStore(t)
	logPath, fillerPath := filepath.Join(store.directory, "log.db"), filepath.Join(volume.root, "filler")
	logStore, err := kv.OpenBolt(logPath)
	require.NoError(t, err)
	require.NoError(t, logStore.Commit([]kv.Write{{Key: []byte("first"), Value: []byte("1")}}))
	filler, err := os.Create(fillerPath)
	require.NoError(t, err)
	for err == nil {
		if _, err = filler.Write(make([]byte, vfs.BlockSize)); errors.Is(err, syscall.ENOSPC) {
			volume.syncFileSystem(t) // Releases the reservations of delayed allocation.
			_, err = filler.Write(make([]byte, vfs.BlockSize))
		}
	}
	require.ErrorIs(t, err, syscall.ENOSPC)
	require.NoError(t, filler.Close())

	require.ErrorIs(t, store.Save(0, makeShard(0, 4)), syscall.ENOSPC)
	require.ErrorIs(t, logStore.Commit([]kv.Write{{Key: []byte("second"), Value: make([]byte, 40_000)}}), syscall.ENOSPC)
	require.NoError(t, errors.Join(store.keys.Close(), logStore.Close()))

	reopened, err := openStore(vfs.OS{}, volume.root)
	require.NoError(t, err)
	defer reopened.keys.Close()
	require.EqualValues(t, 3, loadEpoch(t, reopened, 0))
	logStore, err = kv.OpenBolt(logPath)
	require.NoError(t, err)
	defer logStore.Close()
	value, err := logStore.Get([]byte("first"))
	require.NoError(t, err)
	require.Equal(t, []byte("1"), value)

	require.NoError(t, os.Remove(fillerPath))
	volume.syncFileSystem(t)
	require.NoError(t, reopened.Save(0, makeShard(0, 4)))
	require.Equal(t, []uint64{4}, findEpochsInImage(t, volume.readImage(t)))
}

// The device fails one write because that block of its image is a hole in a full
// tmpfs. This checks the kernel behavior that memfs models and vfs.Reload handles.
func TestOpenIgnoresCachedDataOfFailedSyncOnExt4(t *testing.T) {
	source := createExt4Volume(t)
	_, err := keystore.Create(vfs.OS{}, source.root+keystoreDirectory)
	require.NoError(t, err)
	source.syncFileSystem(t)
	image := source.readImage(t)
	slotOffsets := listOffsets(image, "DLMK")
	require.Len(t, slotOffsets, 3)
	emptyCounterSlotOffset := int64(slotOffsets[2] + vfs.BlockSize)

	backingDirectory := t.TempDir()
	mounttest.MountTmpfs(t, backingDirectory, imageSize)
	volume := loopVolume{imagePath: filepath.Join(backingDirectory, "ext4.img"), root: t.TempDir()}
	require.NoError(t, os.WriteFile(volume.imagePath, image, 0o600))
	imageFile, err := os.OpenFile(volume.imagePath, os.O_RDWR, 0)
	require.NoError(t, err)
	defer imageFile.Close()
	require.NoError(t, unix.Fallocate(int(imageFile.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, emptyCounterSlotOffset, vfs.BlockSize))
	require.NoError(t, os.WriteFile(filepath.Join(backingDirectory, "filler"), make([]byte, vfs.BlockSize), 0o600))
	require.NoError(t, volume.mountImage(t, ext4MountOptions))

	directory := volume.root + keystoreDirectory
	keys, err := keystore.Open(vfs.OS{}, directory, keystore.Options{})
	require.NoError(t, err)
	require.Error(t, keys.SetCounter(1))
	require.NoError(t, keys.Close())
	t.Logf("slots in the page cache: %d", len(listOffsets(readFile(t, vfs.OS{}, filepath.Join(directory, keystore.FileName)), "DLMK")))
	require.Len(t, listOffsets(volume.readImage(t), "DLMK"), 3)

	keys, err = keystore.Open(vfs.OS{}, directory, keystore.Options{})
	require.NoError(t, err)
	defer keys.Close()
	require.Zero(t, keys.GetCounter())
}
