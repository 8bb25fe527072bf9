package vfs

import "fmt"

// CheckOverwrite accepts no file system: APFS writes every update to a new block.
func (f osFile) CheckOverwrite() error {
	return fmt.Errorf("%w: %s is on macOS; use Linux with ext4 or XFS", ErrCopyOnWrite, f.Name())
}

func (f osFile) SyncData() error { return f.Sync() }

// DropCache has no effect: macOS has no posix_fadvise.
func (osFile) DropCache() error { return nil }

// isBindMountPoint is false: macOS has no bind mounts.
func isBindMountPoint(string) (bool, error) { return false, nil }
