package nodestore

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/dilmun-keyvault/dilmun/internal/storage/vfs"
)

// A keystore on an unmounted volume is absent like a removed one. A restoration below the mount
// point would outdate it, and leave live keys that the next mount hides from every erasure.

// volumeFileName is the keystoreVolume in a rescue copy. Earlier releases wrote none.
const volumeFileName = "keystore-volume.json"

var errUnmounted = errors.New("the keystore's volume is not mounted")

// keystoreVolume has absolute paths.
type keystoreVolume struct {
	Directory  string `json:"directory"`
	MountPoint string `json:"mount_point"`
}

func findKeystoreVolume(directory string) (volume keystoreVolume, err error) {
	if volume.Directory, err = filepath.Abs(directory); err == nil {
		volume.MountPoint, err = vfs.FindMountPoint(directory)
	}
	return volume, err
}

func (v keystoreVolume) writeFile(copyDirectory string) error {
	content, err := json.Marshal(v)
	if err = errors.Join(err, vfs.OS{}.MakeDirectory(copyDirectory)); err != nil {
		return err
	}
	return vfs.ReplaceFile(vfs.OS{}, filepath.Join(copyDirectory, volumeFileName), content)
}

// checkKeystoreVolume returns errUnmounted if the rescued keystore was in keystoreDirectory too, and that has fallen back to the volume above its mount point.
// It accepts any volume at that mount point, because the former one may have failed for good.
func checkKeystoreVolume(copyDirectory, keystoreDirectory string) error {
	path := filepath.Join(copyDirectory, volumeFileName)
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	var former keystoreVolume
	if err == nil {
		err = json.Unmarshal(content, &former)
	}
	if err != nil {
		return fmt.Errorf("read %s: %w", path, err)
	}
	present, err := findKeystoreVolume(keystoreDirectory)
	if err != nil || present.Directory != former.Directory {
		return err
	}
	if relative, err := filepath.Rel(present.MountPoint, former.MountPoint); err == nil && relative != "." && filepath.IsLocal(relative) {
		return fmt.Errorf("%w at %s; mount it, or a new one if it is lost, or set keystore_directory to another directory", errUnmounted, former.MountPoint)
	}
	return nil
}
