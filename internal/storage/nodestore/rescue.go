package nodestore

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"

	"github.com/dilmun-keyvault/dilmun/internal/base/erase"
	"github.com/dilmun-keyvault/dilmun/internal/storage/keystore"
	"github.com/dilmun-keyvault/dilmun/internal/storage/vfs"
)

// A rescue copy is a subdirectory of Config.RescueDirectory, named by a digest of its keystore's counter key.
// Each of its parts can be absent, and the last holds no share.
const (
	dataPartName      = "data"
	keystorePartName  = "keystore"
	memberKeyPartName = "member-key"
)

func (c Config) getCopyDirectory(keys keystore.Keystore) string {
	var digest [32]byte
	erase.Call(func() {
		counterKey := keys.GetCounterKey()
		digest = sha256.Sum256(append([]byte("dilmun/v1/rescue-copy"), counterKey[:]...))
	})
	return filepath.Join(c.RescueDirectory, fmt.Sprintf("%x", digest[:8]))
}

// Loss tells which files exist only in the process. A field is the cause, or nil.
type Loss struct{ Keystore, Data error }

// GetError returns nil if nothing is lost.
func (l Loss) GetError() error { return errors.Join(l.Keystore, l.Data) }

// RepairFiles rewrites from memory the keys, shard files and chunks that are damaged at their paths, and returns what it could not. The stores must be idle.
func (f *Files) RepairFiles() Loss {
	f.VerifyLogs()
	loss := Loss{Keystore: f.Keystore.RepairFile(), Data: f.checkDataPaths()}
	// One command may be removing both directories. Rewriting thousands of files would then delay the rescue copy, which has them too.
	if loss.GetError() != nil {
		return loss
	}
	if f.Shards != nil {
		loss.Data = f.Shards.RestoreLostFiles(f.CheckPaths)
	}
	if loss.Data == nil && f.chunkCopy != nil {
		loss.Data = f.chunkCopy.RestoreFiles(openCheckedChunks(f.config.DataDirectory, f.CheckPaths))
	}
	loss.Keystore = f.Keystore.CheckLinked()
	return loss
}

// WriteRescueCopy durably copies the data, and a lost keystore. A repetition adds what is missing, so the stores must stay idle until EraseRescueCopy.
func (f *Files) WriteRescueCopy(loss Loss) error {
	if loss.Keystore == nil {
		// The keystore can vanish during the copy, and then precedes the rest.
		err := f.writeParts(loss, f.Keystore.CheckLinked)
		if loss.Keystore = f.Keystore.CheckLinked(); loss.Keystore == nil {
			return err
		}
	}
	return f.writeParts(loss, func() error { return nil })
}

// writeParts writes no further chunk or log after an error of checkKeystore.
func (f *Files) writeParts(loss Loss, checkKeystore func() error) error {
	shardDirectory := filepath.Join(f.copyDirectory, dataPartName, ShardDirectoryName)
	// The data directory has the shard files that the keystore opens, and copying thousands of them can outlast the process.
	if loss.Keystore != nil && loss.Data == nil {
		_ = f.writeKeystore(keystorePartName) // The call below repeats a failed attempt, and reports it.
	}
	// A keystore replaces the one of an earlier copy of the files, so the shard files that it opens precede it.
	if f.Shards != nil {
		if err := f.writePart(ShardDirectoryName, func() error { return f.Shards.WriteFiles(shardDirectory) }); err != nil {
			return err
		}
	}
	var errs []error
	// The shares are safe from here on, which suffices while another member has the log.
	if loss.Keystore != nil {
		errs = append(errs, f.writeKeystore(keystorePartName))
	}
	if f.chunkCopy != nil {
		errs = append(errs, f.writePart(chunkDirectoryName, func() error {
			if err := (vfs.OS{}).MakeDirectory(shardDirectory); err != nil {
				return err
			}
			return f.chunkCopy.RestoreFiles(openCheckedChunks(filepath.Join(f.copyDirectory, dataPartName), checkKeystore))
		}))
	}
	for i, file := range f.logs {
		if err := checkKeystore(); err != nil {
			return err
		}
		if file != nil {
			errs = append(errs, f.writePart(logNames[i], func() error {
				return copyLog(filepath.Join(f.copyDirectory, dataPartName, logNames[i]), f.selectLogSource(i))
			}))
		}
	}
	return errors.Join(errs...)
}

// selectLogSource returns the held log, or the shadow if that log lacks the last commit. VerifyLogs omits a log that has left its path.
func (f *Files) selectLogSource(index int) *os.File {
	if f.shadow.HasFile() && (f.isOverwritten[index] || f.shadow.IsMissingFrom(f.logs[index])) {
		return f.shadow.GetFile()
	}
	return f.logs[index]
}

// fileVersions holds the size and the modification time by path.
type fileVersions map[string][2]int64

func getFileVersion(path string) [2]int64 {
	info, err := os.Stat(path)
	if err != nil {
		return [2]int64{-1}
	}
	return [2]int64{info.Size(), info.ModTime().UnixNano()}
}

func (v fileVersions) hasChanged() bool {
	for path, version := range v {
		if getFileVersion(path) != version {
			return true
		}
	}
	return false
}

// writePart calls write unless the part is complete and unchanged. Whatever removed the node's files can remove the copy too.
func (f *Files) writePart(name string, write func() error) error {
	if versions, isComplete := f.rescuedParts[name]; isComplete && !versions.hasChanged() {
		return nil
	}
	delete(f.rescuedParts, name)
	if err := write(); err != nil {
		return fmt.Errorf("cannot write the rescue copy: %w", err)
	}
	versions := fileVersions{}
	err := filepath.WalkDir(f.copyDirectory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			versions[path] = getFileVersion(path)
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("cannot list the rescue copy: %w", err)
	}
	for _, others := range f.rescuedParts {
		maps.DeleteFunc(versions, func(path string, _ [2]int64) bool { _, isOther := others[path]; return isOther })
	}
	f.rescuedParts[name] = versions
	return nil
}

func (f *Files) writeKeystore(partName string) error {
	directory := filepath.Join(f.copyDirectory, partName)
	err := f.writePart(partName, func() error {
		// An attempt can fail after its renaming.
		if err := keystore.EraseFile(directory); err != nil {
			return err
		}
		if err := f.keystoreVolume.writeFile(f.copyDirectory); err != nil {
			return err
		}
		return f.Keystore.WriteCopy(directory, partName == keystorePartName)
	})
	if err != nil {
		return err
	}
	return f.Keystore.EraseRemovedFile()
}

func copyLog(path string, source *os.File) error {
	fileSystem := vfs.OS{}
	if err := fileSystem.Remove(path); err != nil {
		return err
	}
	return vfs.CopyOpenFile(fileSystem, path, vfs.WrapFile(source))
}

// ReduceRescueCopy erases the copy's shares and logs. Of a lost keystore it keeps the member key, without which the node would need a replacement.
func (f *Files) ReduceRescueCopy(loss Loss) error {
	if loss.Keystore == nil {
		return f.EraseRescueCopy()
	}
	if err := f.writeKeystore(memberKeyPartName); err != nil {
		return err
	}
	f.rescuedParts = map[string]fileVersions{memberKeyPartName: f.rescuedParts[memberKeyPartName]}
	return eraseParts(f.copyDirectory, keystorePartName, dataPartName)
}

// EraseRedundantCopy follows RepairFiles at paths that lead to the held files again. It returns nil if the stores may open.
// While that repair fails, the rescue copy may have the only durable copy of a file, so it stays.
func (f *Files) EraseRedundantCopy(loss Loss) error {
	if _, err := os.Stat(f.copyDirectory); !errors.Is(err, fs.ErrNotExist) && loss.GetError() != nil {
		return loss.GetError()
	}
	return errors.Join(loss.Keystore, f.EraseRescueCopy())
}

// EraseRescueCopy durably erases the copy, if there is one.
func (f *Files) EraseRescueCopy() error {
	clear(f.rescuedParts)
	return eraseCopy(f.copyDirectory)
}

func eraseCopy(directory string) error {
	if _, err := os.Stat(directory); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err := eraseParts(directory, keystorePartName, memberKeyPartName, dataPartName); err != nil {
		return err
	}
	if err := os.RemoveAll(directory); err != nil {
		return err
	}
	return vfs.OS{}.SyncDirectory(filepath.Dir(directory))
}

func eraseParts(copyDirectory string, partNames ...string) error {
	for _, name := range partNames {
		directory := filepath.Join(copyDirectory, name)
		err := keystore.EraseFile(directory)
		if err == nil {
			err = os.RemoveAll(directory)
		}
		if err != nil {
			return fmt.Errorf("cannot erase the rescue copy: %w", err)
		}
	}
	return nil
}

func (c Config) listCopies() (directories []string, err error) {
	entries, err := os.ReadDir(c.RescueDirectory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("cannot look for a rescue copy: %w", err)
	}
	for _, entry := range entries {
		if entry.IsDir() {
			directories = append(directories, filepath.Join(c.RescueDirectory, entry.Name()))
		}
	}
	return directories, nil
}
