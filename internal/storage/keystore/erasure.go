package keystore

import (
	"errors"
	"io/fs"
	"path/filepath"

	"github.com/dilmun-keyvault/dilmun/internal/storage/vfs"
)

// EraseFile overwrites the closed keystore in directory, and an incomplete copy, before it removes them,
// because free blocks would keep the sealing keys.
func EraseFile(directory string) error {
	fileSystem, path := vfs.OS{}, filepath.Join(directory, FileName)
	lock, err := fileSystem.Lock(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer lock.Close()
	temporaryPath := path + vfs.TemporarySuffix
	if err := erasePath(fileSystem, temporaryPath); err != nil {
		return err
	}
	// A crash could otherwise leave a keystore that opens, but lacks some keys.
	if err := fileSystem.Rename(path, temporaryPath); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return errors.Join(fileSystem.SyncDirectory(directory), erasePath(fileSystem, temporaryPath))
}

func (k *fileKeystore) EraseSealingKeys(shard uint32) error {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	recordIndex := firstShardRecord + int(shard)
	if recordIndex >= len(k.records) {
		return nil
	}
	return errors.Join(k.eraseSlot(recordIndex, 0), k.eraseSlot(recordIndex, 1))
}

func (k *fileKeystore) EraseRemovedFile() error {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.file == nil || k.isFileErased || !errors.Is(k.file.CheckLinked(), vfs.ErrRemoved) {
		return nil
	}
	err := zeroFile(k.file)
	k.isFileErased = err == nil
	return err
}

func erasePath(fileSystem vfs.FS, path string) error {
	file, err := fileSystem.OpenFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if err := errors.Join(zeroFile(file), file.Close()); err != nil {
		return err
	}
	return fileSystem.Remove(path)
}

func zeroFile(file vfs.File) error {
	size, err := file.GetSize()
	if err != nil {
		return err
	}
	return writeZeros(file, size)
}

func writeZeros(file vfs.File, size int64) error {
	_, err := file.WriteAt(make([]byte, size), 0)
	return errors.Join(err, file.SyncData())
}
