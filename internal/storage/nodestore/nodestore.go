// Package nodestore opens the files of one node, and holds their content until the process ends:
// the keystore's keys and the shard files in memory, a descriptor of each log file, and a kv.Shadow of the log.
//
// A process cannot tell a removal from a move, so it writes nothing to a path that no longer
// names its files. rescue.go writes what is held to the rescue directory instead, and restore.go
// merges that copy into the configured paths at the next Open.
package nodestore

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/storage/keystore"
	"github.com/dilmun-keyvault/dilmun/internal/storage/kv"
	"github.com/dilmun-keyvault/dilmun/internal/storage/shardstore"
	"github.com/dilmun-keyvault/dilmun/internal/storage/vfs"
)

// The entries of the data directory.
const (
	LogName            = "log.db"
	ShardDirectoryName = "shards"
	// LogCopyName is in the shard directory, because the shards are unusable without a log that has their epochs.
	LogCopyName = ShardDirectoryName + "/log-copy.db"
)

// logScrubInterval is the duration of one pass over both log files.
const logScrubInterval = time.Minute

var logNames = [...]string{LogName, LogCopyName}

// ErrKeystore is returned by Open if the keystore at its path does not open, and no rescue copy replaces it.
var ErrKeystore = errors.New("cannot open the keystore")

// Config holds the parameters of Open.
type Config struct {
	KeystoreDirectory, DataDirectory string
	// RescueDirectory belongs to this node alone.
	RescueDirectory string
	// Identity is that of shardstore.Open.
	Identity        []byte
	KeystoreOptions keystore.Options
	// MatchesKeystore reports whether a log belongs to the keystore's write counter.
	MatchesKeystore func(kv.Store, keystore.Keystore) (bool, error)
	Logger          *slog.Logger
}

// Files is the content of a node's files. One goroutine uses it.
type Files struct {
	// Keystore is open until Close.
	Keystore keystore.Keystore
	// Shards is the last shard store that has opened, or nil.
	Shards *shardstore.Store

	config Config
	// logs has the order of logNames. An element is nil if there was no such file.
	logs [len(logNames)]*os.File
	// isOverwritten has the order of logNames. It is the result of the last VerifyLogs.
	isOverwritten [len(logNames)]bool
	shadow        kv.Shadow
	// copyDirectory is the rescue copy of Keystore, whether or not it exists.
	copyDirectory string
	// keystoreVolume is the volume on which Keystore was opened.
	keystoreVolume keystoreVolume
	// rescuedParts holds, for each complete part of copyDirectory, the files that it has added.
	rescuedParts map[string]fileVersions
	// pathVersions is what IsCopyFinished last found at the configured paths, and has found since the uptime pathsChangedAt.
	pathVersions   fileVersions
	pathsChangedAt time.Duration
	// chunkCopy may be nil.
	chunkCopy ChunkCopy
	// contentError is the text of the last kv.ErrCorrupt, if both log files have passed their verification after it.
	contentError string
}

// Open opens the keystore, and merges its rescue copy into the configured paths. On success that copy is erased.
func Open(config Config) (*Files, error) {
	keys, err := config.openOrRestoreKeystore()
	if err != nil {
		return nil, err
	}
	f := &Files{Keystore: keys, config: config, copyDirectory: config.getCopyDirectory(keys), rescuedParts: map[string]fileVersions{}}
	if f.keystoreVolume, err = findKeystoreVolume(config.KeystoreDirectory); err != nil {
		return nil, errors.Join(err, f.Close())
	}
	if err := f.restoreData(); err != nil {
		return nil, errors.Join(fmt.Errorf("cannot restore the rescue copy %s: %w", f.copyDirectory, err), f.Close())
	}
	return f, nil
}

func (c Config) openKeystore(directory string) (keystore.Keystore, error) {
	return keystore.Open(vfs.OS{}, directory, c.KeystoreOptions)
}

func (f *Files) getDataPath(name string) string { return filepath.Join(f.config.DataDirectory, name) }

func (f *Files) matchesKeystore(rows kv.Store) (bool, error) {
	return f.config.MatchesKeystore(rows, f.Keystore)
}

func (f *Files) openShards() (*shardstore.Store, error) {
	shards, err := shardstore.Open(vfs.OS{}, f.getDataPath(ShardDirectoryName), f.Keystore, f.config.Identity)
	if err != nil {
		return nil, fmt.Errorf("cannot open the shard store: %w", err)
	}
	return shards, nil
}

// OpenStores sets Shards and returns the log store. It creates missing files, so after its first call CheckPaths must precede it.
func (f *Files) OpenStores() (*kv.Mirror, error) {
	// The identity check comes first, so that another node's log store stays untouched.
	shards, err := f.openShards()
	if err != nil {
		return nil, err
	}
	err = shards.RetainFiles(f.Shards)
	if f.Shards = shards; err != nil {
		return nil, err
	}
	defer f.holdLogs()
	store, err := kv.OpenMirror(f.getDataPath(LogName), f.getDataPath(LogCopyName), f.matchesKeystore, f.config.Logger)
	if err == nil {
		f.shadow.SpareDirectory = f.config.RescueDirectory
		if err = store.AttachShadow(&f.shadow, f.config.Logger); err != nil {
			err = errors.Join(err, store.Close())
		}
	} else if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		f.shadow.Close()
	}
	if err != nil {
		return nil, fmt.Errorf("cannot open the log store: %w", err)
	}
	store.StartScrub(logScrubInterval)
	return store, nil
}

// CloseLog closes a result of OpenStores. The next call of that verifies each file, and restores a damaged one from the other.
// So CloseLog discards files only for a kv.ErrCorrupt that has occurred twice in a row although both were intact: it is in their content.
func (f *Files) CloseLog(store *kv.Mirror, cause error) error {
	err, previousError := store.Close(), f.contentError
	if f.contentError = ""; !errors.Is(cause, kv.ErrCorrupt) || f.checkDataPaths() != nil || !store.AreFilesIntact() {
		return err
	}
	if cause.Error() != previousError {
		f.contentError = cause.Error()
	} else {
		err = errors.Join(err, store.MoveCorruptFiles(f.config.Logger.With("error", cause)))
		f.holdLogs()
		f.shadow.Close()
	}
	return err
}

// holdLogs follows the calls in which package kv creates or renames files.
func (f *Files) holdLogs() {
	for i, name := range logNames {
		// Write access fails for a directory, which no rescue copy could read.
		file, err := os.OpenFile(f.getDataPath(name), os.O_RDWR, 0)
		if err == nil || f.logs[i] != nil && kv.IsDiscardedFile(f.logs[i]) {
			f.replaceLog(i, file)
		}
	}
}

func (f *Files) replaceLog(index int, file *os.File) {
	_ = f.logs[index].Close() // Nothing was written to it, or it is nil.
	f.logs[index], f.isOverwritten[index] = file, false
}

// VerifyLogs reads each held log that is at its path. One without the last commit then counts as missing, and the shadow stands in for it. The stores must be idle.
func (f *Files) VerifyLogs() {
	for i, file := range f.logs {
		if file != nil && vfs.WrapFile(file).CheckLinked() == nil {
			f.isOverwritten[i] = f.shadow.IsMissingFrom(file)
		}
	}
}

// CanRestoreLogs reports whether the log would outlast a copy over both its files.
func (f *Files) CanRestoreLogs() bool { return f.shadow.HasFile() }

// CheckPaths returns an error unless the configured paths still lead to the files that are held.
func (f *Files) CheckPaths() error { return cmp.Or(f.Keystore.CheckLinked(), f.checkDataPaths()) }

// checkDataPaths needs the shard directory and one log, which restores the other.
func (f *Files) checkDataPaths() error {
	var errs []error
	for i, file := range f.logs {
		if file == nil {
			continue
		}
		err := vfs.WrapFile(file).CheckLinked()
		if err == nil && f.isOverwritten[i] {
			err = &fs.PathError{Op: "check", Path: file.Name(), Err: kv.ErrOverwritten}
		}
		if err == nil && (logNames[i] == LogCopyName || f.hasShardDirectory()) {
			return nil
		} else if err == nil {
			err = &fs.PathError{Op: "check", Path: f.getDataPath(ShardDirectoryName), Err: vfs.ErrUnlinked}
		}
		errs = append(errs, err)
	}
	if len(errs) == 0 {
		return nil
	}
	return errs[len(errs)-1]
}

func (f *Files) hasShardDirectory() bool {
	return shardstore.HasIdentity(vfs.OS{}, f.getDataPath(ShardDirectoryName), f.config.Identity)
}

// HasFilesAtPaths reports whether a keystore and a shard directory of this node are at the configured paths, be they the held ones or others.
func (f *Files) HasFilesAtPaths() bool {
	return hasKeystore(f.config.KeystoreDirectory) && (f.checkDataPaths() == nil || f.hasShardDirectory())
}

func hasKeystore(directory string) bool {
	_, err := os.Stat(filepath.Join(directory, keystore.FileName))
	return err == nil
}

// ListEpochs returns the epoch of each shard that is held.
func (f *Files) ListEpochs() map[uint32]uint64 {
	if f.Shards == nil {
		return nil
	}
	return f.Shards.ListEpochs()
}

// HasArchives reports whether the shares of a shard that no log has are held.
func (f *Files) HasArchives() bool { return f.Shards != nil && f.Shards.HasArchives() }

// ReleaseData drops the shard files, the chunks and the logs, so that OpenStores starts from what is at their paths.
func (f *Files) ReleaseData() {
	f.Shards, f.chunkCopy = nil, nil
	f.shadow.Close()
	for i := range f.logs {
		f.replaceLog(i, nil)
	}
}

// Close zeroes the keys in memory, and closes the descriptors. Files without a name are then lost, unless they are in the rescue copy.
func (f *Files) Close() error {
	f.ReleaseData()
	return f.Keystore.Close()
}
