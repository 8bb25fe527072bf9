package provision

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/dilmun-keyvault/dilmun/internal/storage/keystore"
	"github.com/dilmun-keyvault/dilmun/internal/storage/vfs"
)

// EraseNode destroys a stopped node's keystore, data directory and TLS key, so
// that InitNode makes new ones. The node's shares are then unrecoverable.
func (h Host) EraseNode(manifest *Manifest, number int, options InitOptions) error {
	if err := manifest.ValidateNode(number); err != nil {
		return err
	}
	if _, err := h.loadRequest(manifest, number); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := eraseKeystore(h.getKeystoreDirectory(number, options)); errors.Is(err, vfs.ErrLocked) {
		return fmt.Errorf("node %d is running; stop it first: %w", number, err)
	} else if err != nil {
		return err
	}
	// The data directory may be a mount point, so only its content is removed.
	entries, err := os.ReadDir(h.GetDataDirectory(number))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	names := []string{certificateName, tlsKeyName, requestName}
	for _, entry := range entries {
		names = append(names, filepath.Join(dataName, entry.Name()))
	}
	for _, name := range names {
		if err := os.RemoveAll(h.getNodePath(number, name)); err != nil {
			return err
		}
	}
	return nil
}

// eraseKeystore overwrites the keystore in place before it removes it, because
// free blocks would keep the sealing keys.
func eraseKeystore(directory string) error {
	path := filepath.Join(directory, keystore.FileName)
	file, err := vfs.OS{}.OpenFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	lock, err := vfs.OS{}.Lock(directory)
	if err != nil {
		return err
	}
	defer lock.Close()
	size, err := file.GetSize()
	if err != nil {
		return err
	}
	if _, err := file.WriteAt(make([]byte, size), 0); err != nil {
		return err
	}
	if err := file.Sync(); err != nil {
		return err
	}
	return os.Remove(path)
}
