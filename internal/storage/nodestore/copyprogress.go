package nodestore

import (
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/storage/keystore"
)

// copyIdleTime is the time without a change after which a copy counts as finished.
const copyIdleTime = 2 * time.Second

// AwaitsLog reports whether the data directory lacks a log that is held, and has none of the held ones. A copy may then still bring it.
// That has no timeout: `cp` overwrites a file in place, so it would undo the changes that a node has acknowledged in a log of its own at that path.
func (f *Files) AwaitsLog() bool {
	for i, name := range logNames {
		if _, err := os.Stat(f.getDataPath(name)); err != nil && f.logs[i] != nil {
			return f.checkDataPaths() != nil
		}
	}
	return false
}

// IsCopyFinished reports whether the files at the configured paths have stopped changing, by its earlier calls. now is an uptime.
// A stalled copy counts as finished. It loses nothing once it has created each log, because Open replaces those, and the other files are rewritten from memory.
func (f *Files) IsCopyFinished(now time.Duration) bool {
	if versions := f.listPathVersions(); !maps.Equal(versions, f.pathVersions) {
		f.pathVersions, f.pathsChangedAt = versions, now
	}
	return now-f.pathsChangedAt >= copyIdleTime
}

// IsLogBeingOverwritten reports whether VerifyLogs has found an overwritten log, and the copy is not finished. That copy may
// reach the other log next, and bbolt ends the process if a file changes while it opens it. The shadow would end with it.
func (f *Files) IsLogBeingOverwritten(now time.Duration) bool {
	return slices.Contains(f.isOverwritten[:], true) && !f.IsCopyFinished(now)
}

// listPathVersions omits the rest of the data directory, in which the node keeps writing its audit log.
func (f *Files) listPathVersions() fileVersions {
	paths := []string{filepath.Join(f.config.KeystoreDirectory, keystore.FileName), f.getDataPath(LogName)}
	shardDirectory := f.getDataPath(ShardDirectoryName)
	// The function returns no error: opening the stores reports a directory that cannot be read.
	_ = fs.WalkDir(os.DirFS(shardDirectory), ".", func(name string, _ fs.DirEntry, _ error) error {
		paths = append(paths, filepath.Join(shardDirectory, name))
		return nil
	})
	versions := fileVersions{}
	for _, path := range paths {
		versions[path] = getFileVersion(path)
	}
	return versions
}
