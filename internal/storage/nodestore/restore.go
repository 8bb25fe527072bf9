package nodestore

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/dilmun-keyvault/dilmun/internal/storage/keystore"
	"github.com/dilmun-keyvault/dilmun/internal/storage/kv"
	"github.com/dilmun-keyvault/dilmun/internal/storage/shardstore"
	"github.com/dilmun-keyvault/dilmun/internal/storage/vfs"
)

// Every step of a restoration can be repeated, and the copy is erased last. So a crash loses nothing.

func isKeystoreLost(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, keystore.ErrCorrupt)
}

// openOrRestoreKeystore returns the keystore at its path. A rescued one first replaces a lost one, or a copy that may predate it.
func (c Config) openOrRestoreKeystore() (keystore.Keystore, error) {
	keys, openErr := c.openKeystore(c.KeystoreDirectory)
	var rescued keystore.Keystore
	var err error
	if openErr == nil {
		rescued, err = c.openLaterKeystore(keys)
	} else if isKeystoreLost(openErr) {
		rescued, err = c.openOnlyKeystore()
	}
	switch {
	case errors.Is(err, errUnmounted):
		return nil, fmt.Errorf("%w in %s: %w", ErrKeystore, c.KeystoreDirectory, err)
	case err == nil && rescued == nil && openErr != nil:
		return nil, fmt.Errorf("%w in %s: %w", ErrKeystore, c.KeystoreDirectory, openErr)
	case err == nil && rescued == nil:
		return keys, nil
	case openErr == nil:
		err = errors.Join(err, keys.Close())
	}
	if rescued != nil {
		err = errors.Join(err, c.replaceKeystore(rescued), rescued.Close())
	}
	if err != nil {
		return nil, fmt.Errorf("cannot restore the keystore from %s: %w", c.RescueDirectory, err)
	}
	return c.openKeystore(c.KeystoreDirectory)
}

// openPart returns nil if the part is absent or corrupt. It refuses one with an unreadable key, which the restoration would lose.
func (c Config) openPart(copyDirectory, partName string) (keystore.Keystore, error) {
	keys, err := c.openKeystore(filepath.Join(copyDirectory, partName))
	if isKeystoreLost(err) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	if err := keys.CheckReadable(); err != nil {
		return nil, errors.Join(err, keys.Close())
	}
	return keys, nil
}

// openLaterKeystore returns the rescue copy of present, or nil if there is none or present was written after it. It merges a reduced copy into present.
func (c Config) openLaterKeystore(present keystore.Keystore) (keystore.Keystore, error) {
	// The keys and the counter of present decide which rescued files are outdated, and get erased.
	if _, err := os.Stat(filepath.Join(c.getCopyDirectory(present), dataPartName)); err == nil {
		if err := present.CheckReadable(); err != nil {
			return nil, err
		}
	}
	rescued, err := c.openLaterPart(present, keystorePartName)
	if rescued != nil || err != nil {
		return rescued, err
	}
	return nil, c.mergeMemberKey(present)
}

func (c Config) openLaterPart(present keystore.Keystore, partName string) (keystore.Keystore, error) {
	rescued, err := c.openPart(c.getCopyDirectory(present), partName)
	// A key can change without a change of the counter, so the rescue copy wins a tie.
	if rescued != nil && rescued.GetCounter() < present.GetCounter() {
		return nil, rescued.Close()
	}
	return rescued, err
}

// mergeMemberKey gives present the member keys and the counter of a later reduced copy. Repair replaces each shard whose sealing key is outdated.
func (c Config) mergeMemberKey(present keystore.Keystore) error {
	rescued, err := c.openLaterPart(present, memberKeyPartName)
	if rescued == nil {
		return err
	}
	current, pending := rescued.GetMemberKeys()
	defer clear(current)
	defer clear(pending)
	if err = present.SetMemberKeys(current, pending); err == nil {
		err = present.SetCounter(rescued.GetCounter())
	}
	return errors.Join(err, rescued.Close())
}

// openOnlyKeystore returns the keystore of the only rescue copy that has one, or nil.
func (c Config) openOnlyKeystore() (keystore.Keystore, error) {
	directories, err := c.listCopies()
	directories = slices.DeleteFunc(directories, func(directory string) bool {
		return !hasKeystore(filepath.Join(directory, keystorePartName)) && !hasKeystore(filepath.Join(directory, memberKeyPartName))
	})
	if len(directories) == 0 {
		return nil, err
	} else if len(directories) > 1 {
		return nil, fmt.Errorf("%s are from different machines of this seat; move all but the latest away", strings.Join(directories, " and "))
	}
	if err := checkKeystoreVolume(directories[0], c.KeystoreDirectory); err != nil {
		return nil, err
	}
	if keys, err := c.openPart(directories[0], keystorePartName); keys != nil || err != nil {
		return keys, err
	}
	return c.openPart(directories[0], memberKeyPartName)
}

func (c Config) replaceKeystore(rescued keystore.Keystore) error {
	c.Logger.Warn("restoring the keystore from the rescue copy; shred any other copy of it", "directory", c.KeystoreDirectory)
	if err := errors.Join(vfs.OS{}.MakeLinkedDirectory(c.KeystoreDirectory), keystore.EraseFile(c.KeystoreDirectory)); err != nil {
		return err
	}
	return rescued.WriteCopy(c.KeystoreDirectory, true)
}

// restoreData merges the copy's data part into the data directory, and erases the copy.
func (f *Files) restoreData() error {
	source := filepath.Join(f.copyDirectory, dataPartName)
	if _, err := os.Stat(source); errors.Is(err, fs.ErrNotExist) {
		return f.EraseRescueCopy()
	}
	f.config.Logger.Warn("restoring files from the rescue copy; those in any other directory become outdated", "directory", f.config.DataDirectory)
	if err := (vfs.OS{}).MakeLinkedDirectory(f.getDataPath(ShardDirectoryName)); err != nil {
		return err
	}
	shards, err := f.openShards()
	if err != nil {
		return err
	}
	err = fs.WalkDir(os.DirFS(source), ".", func(name string, entry fs.DirEntry, err error) error {
		sourcePath, path := filepath.Join(source, name), f.getDataPath(name)
		switch shard, isShardFile := shardstore.ParseFileName(filepath.Base(name)); {
		case err != nil:
			return err
		case entry.IsDir():
			return vfs.OS{}.MakeLinkedDirectory(path)
		case isShardFile:
			return shards.ImportFile(shard, sourcePath)
		case slices.Contains(logNames[:], name):
			return kv.RestoreFile(path, sourcePath, f.matchesKeystore, f.config.Logger)
		case strings.HasSuffix(name, vfs.TemporarySuffix) || strings.HasPrefix(name, LogName) || strings.HasPrefix(name, LogCopyName):
			return nil // The file is incomplete, or a damaged log.
		}
		content, err := os.ReadFile(sourcePath)
		if err != nil {
			return err
		}
		return vfs.ReplaceFile(vfs.OS{}, path, content)
	})
	if err != nil {
		return err
	}
	return f.EraseRescueCopy()
}
