package audit

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
)

// ownerFileName is the file with the name of the node that the directory belongs to.
const ownerFileName = ".owner"

var ownerPattern = regexp.MustCompile(`^node-\d+$`)

// selectDirectory returns a directory that no other node writes to. Two nodes would overwrite each other's cursor and lines.
func selectDirectory(directory string, node int) string {
	name, path := fmt.Sprint("node-", node), filepath.Join(directory, ownerFileName)
	if owner, err := os.ReadFile(path); err == nil && !ownerPattern.Match(owner) {
		_ = os.Remove(path) // It was truncated or damaged. If it stays, the node uses the subdirectory.
	}
	if _, err := os.Lstat(path); err != nil {
		// The first write reports a directory that cannot be used.
		_ = os.MkdirAll(directory, 0o700)
		_ = createOwnerFile(path, name)
	}
	if owner, err := os.ReadFile(path); err == nil && string(owner) != name {
		return filepath.Join(directory, name)
	}
	return directory
}

// createOwnerFile creates path with its content in one step, and fails if path exists.
func createOwnerFile(path, name string) error {
	file, err := os.CreateTemp(filepath.Dir(path), ownerFileName+"-*")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	_, err = file.WriteString(name)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return os.Link(file.Name(), path)
}
