package nodestore

import (
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/storage/keystore"
)

const (
	// copyIdleTime is the time without a change after which a copy that has each log counts as finished.
	copyIdleTime = 2 * time.Second
	// incompleteCopyIdleTime takes its place while a log is absent. That may never come, and the rescue copy has it.
	incompleteCopyIdleTime = time.Minute
)

// IsCopyFinished reports whether the files at the configured paths have stopped changing, by its earlier calls. now is an uptime.
// `cp` overwrites a file in place, so on a node that has resumed it would undo the changes that were acknowledged since.
func (f *Files) IsCopyFinished(now time.Duration) bool {
	if versions := f.listPathVersions(); !maps.Equal(versions, f.pathVersions) {
		f.pathVersions, f.pathsChangedAt = versions, now
	}
	for i, name := range logNames {
		if _, err := os.Stat(f.getDataPath(name)); err != nil && f.logs[i] != nil {
			return now-f.pathsChangedAt >= incompleteCopyIdleTime
		}
	}
	return now-f.pathsChangedAt >= copyIdleTime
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
