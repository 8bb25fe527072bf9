package keystore

import (
	"os"
	"path/filepath"
	"strings"

	"github.com/dilmun-keyvault/dilmun/internal/storage/vfs"
)

// ArchivePrefix starts the names of the subdirectories that keep the keystore of a seat's former machine.
const ArchivePrefix = "abandoned-"

const erasableMarkerName = "erase-when-current"

// MarkErasable records that the keystore in archiveDirectory is needed only until its successor holds every share.
// markerDirectory has the same name, and is in the successor's keystore directory. If they differ, the marker holds the former's path.
func MarkErasable(archiveDirectory, markerDirectory string) (err error) {
	var content string
	if archiveDirectory != markerDirectory {
		if content, err = filepath.Abs(archiveDirectory); err != nil {
			return err
		}
	}
	return vfs.ReplaceFile(vfs.OS{}, filepath.Join(markerDirectory, erasableMarkerName), []byte(content))
}

// ListErasableArchives returns the directories that have a keystore, and a marker of MarkErasable below directory.
// It omits one whose keystore is linked to that of directory, as it may be after the reversal of a replacement.
func ListErasableArchives(directory string) (archiveDirectories []string, err error) {
	own, err := os.Stat(filepath.Join(directory, FileName))
	if err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		path := filepath.Join(directory, entry.Name())
		marker, err := os.ReadFile(filepath.Join(path, erasableMarkerName))
		if err != nil || !entry.IsDir() || !strings.HasPrefix(entry.Name(), ArchivePrefix) {
			continue
		}
		if filepath.Base(string(marker)) == entry.Name() {
			path = string(marker)
		}
		if archived, err := os.Lstat(filepath.Join(path, FileName)); err == nil && archived.Mode().IsRegular() && !os.SameFile(own, archived) {
			archiveDirectories = append(archiveDirectories, path)
		}
	}
	return archiveDirectories, err
}
