package keystore

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/dilmun-keyvault/dilmun/internal/base/erase"
	"github.com/dilmun-keyvault/dilmun/internal/storage/vfs"
)

func (k *fileKeystore) WriteCopy(directory string, hasSealingKeys bool) (err error) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.file == nil {
		return fmt.Errorf("copy keystore in %s: %w", k.directory, fs.ErrClosed)
	}
	records := k.records
	if !hasSealingKeys {
		records = records[:firstShardRecord]
	}
	if erase.Call(func() { err = k.createFile(directory, records) }); err != nil {
		return fmt.Errorf("copy the keystore to %s: %w", directory, err)
	}
	return nil
}

func (k *fileKeystore) createFile(directory string, records []*record) error {
	if err := k.fileSystem.MakeDirectory(directory); err != nil {
		return err
	}
	lock, err := k.fileSystem.Lock(directory)
	if err != nil {
		return err
	}
	defer lock.Close()
	path := filepath.Join(directory, FileName)
	temporaryPath := path + vfs.TemporarySuffix
	if err := errors.Join(vfs.CheckAbsent(k.fileSystem, path), erasePath(k.fileSystem, temporaryPath)); err != nil {
		return err
	}
	file, err := k.fileSystem.CreateFile(temporaryPath)
	if err != nil {
		return err
	}
	if err = errors.Join(k.writeRecords(file, records), file.Close()); err == nil {
		err = k.fileSystem.Rename(temporaryPath, path)
	}
	if err != nil {
		return errors.Join(err, erasePath(k.fileSystem, temporaryPath))
	}
	return k.fileSystem.SyncDirectory(directory)
}

// writeRecords allocates every block first, so that the check covers those that receive the keys.
func (k *fileKeystore) writeRecords(file vfs.File, records []*record) error {
	if err := writeZeros(file, int64(len(records))*recordSize); err != nil {
		return err
	}
	if err := k.checkOverwrite(file); err != nil {
		return err
	}
	for recordIndex, current := range records {
		for slotIndex := range current {
			if err := k.writeBlock(file, recordIndex, slotIndex, &current[slotIndex]); err != nil {
				return err
			}
		}
	}
	return file.Sync()
}

// CheckDirectory creates directory, and returns an error unless Open without Options.AllowCopyOnWrite would accept a keystore there.
func CheckDirectory(directory string) error {
	fileSystem, path := vfs.OS{}, filepath.Join(directory, "probe")
	if err := fileSystem.MakeDirectory(directory); err != nil {
		return err
	}
	file, err := fileSystem.CreateFile(path)
	if err != nil {
		return err
	}
	return errors.Join(file.CheckOverwrite(), file.Close(), fileSystem.Remove(path))
}
