package vfs

import (
	"path/filepath"
	"slices"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"
)

// isBindMountPoint reports whether path shows another directory of its parent's file system than it would without a mount.
// So it excludes a directory that is mounted on itself, as systemd's ReadWritePaths= does. path is absolute, and has no symbolic link.
func isBindMountPoint(path string) (bool, error) {
	mounts, err := mountinfo.GetMounts(mountinfo.ParentsFilter(path))
	if err != nil {
		return false, err
	}
	var sources []string
	for _, directory := range []string{path, filepath.Dir(path)} {
		var status unix.Statx_t
		if err := unix.Statx(unix.AT_FDCWD, directory, 0, unix.STATX_MNT_ID, &status); err != nil {
			return false, wrapPathError("statx", directory, err)
		}
		index := slices.IndexFunc(mounts, func(mount *mountinfo.Info) bool { return uint64(mount.ID) == status.Mnt_id })
		// Linux names the mount from 5.8 on, and lists none whose mount point is outside a chroot.
		if status.Mask&unix.STATX_MNT_ID == 0 || index < 0 {
			return false, nil
		}
		relativePath, err := filepath.Rel(mounts[index].Mountpoint, path)
		if err != nil {
			return false, err
		}
		sources = append(sources, filepath.Join(mounts[index].Root, relativePath))
	}
	return sources[0] != sources[1], nil
}
