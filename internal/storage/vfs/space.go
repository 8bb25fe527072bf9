package vfs

import "golang.org/x/sys/unix"

// GetFreeBytes returns the space that an unprivileged process can still use on the file system of path.
func GetFreeBytes(path string) (int64, error) {
	var status unix.Statfs_t
	err := unix.Statfs(path, &status)
	return int64(status.Bavail) * int64(status.Bsize), err //nolint:unconvert // The types differ by system.
}
