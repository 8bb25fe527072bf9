package vfs

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// From linux/fs.h and linux/fiemap.h.
const (
	inodeFlagJournalData = 0x4000
	ioctlFiemap          = 0xc020660b

	extentFlagLast   = 0x1
	extentFlagInline = 0x200
	extentFlagShared = 0x2000
)

// extentMap is struct fiemap with room for 32 of struct fiemap_extent.
type extentMap struct {
	start, length                      uint64
	flags, mappedCount, extentCount, _ uint32
	extents                            [32]struct {
		logical, physical, length uint64
		_                         [2]uint64
		flags                     uint32
		_                         [3]uint32
	}
}

// CheckOverwrite accepts only file systems that are known to overwrite in place.
// It cannot see what an overlay, network or FUSE file system does with a write.
func (f osFile) CheckOverwrite() error {
	var status unix.Statfs_t
	if err := unix.Fstatfs(int(f.Fd()), &status); err != nil {
		return wrapPathError("fstatfs", f.Name(), err)
	}
	switch fileSystemType := uint32(status.Type); fileSystemType {
	case unix.TMPFS_MAGIC, unix.RAMFS_MAGIC:
		return nil
	case unix.XFS_SUPER_MAGIC:
		return f.checkExtents()
	case unix.EXT4_SUPER_MAGIC:
		if err := f.checkDataJournal(); err != nil {
			return err
		}
		return f.checkExtents()
	default:
		return fmt.Errorf("%w: %s is on a file system of type %#x (see findmnt -T); move it to a volume with ext4 or XFS",
			ErrCopyOnWrite, f.Name(), fileSystemType)
	}
}

// checkDataJournal reads the options from /proc/fs/ext4, because the mount table
// omits those that are defaults of the superblock.
func (f osFile) checkDataJournal() error {
	flags, err := unix.IoctlGetUint32(int(f.Fd()), unix.FS_IOC_GETFLAGS)
	if err != nil {
		return wrapPathError("get the attributes of", f.Name(), err)
	}
	if flags&inodeFlagJournalData != 0 {
		return fmt.Errorf("%w: %s has the data journalling attribute; remove it with chattr -j", ErrCopyOnWrite, f.Name())
	}
	var status unix.Stat_t
	if err := unix.Fstat(int(f.Fd()), &status); err != nil {
		return wrapPathError("fstat", f.Name(), err)
	}
	device, err := os.Readlink(fmt.Sprintf("/sys/dev/block/%d:%d", unix.Major(status.Dev), unix.Minor(status.Dev)))
	if err != nil {
		return fmt.Errorf("find the device of %s: %w", f.Name(), err)
	}
	options, err := os.ReadFile(filepath.Join("/proc/fs/ext4", filepath.Base(device), "options"))
	if err != nil {
		return fmt.Errorf("read the ext4 options of %s: %w", f.Name(), err)
	}
	if slices.Contains(strings.Fields(string(options)), "data=journal") {
		return fmt.Errorf("%w: %s is on ext4 with data=journal, from the mount options or from tune2fs -o journal_data; mount it with data=ordered",
			ErrCopyOnWrite, f.Name())
	}
	return nil
}

// checkExtents refuses blocks that a reflink shares, which a write leaves behind,
// and data in the inode, which is journalled as metadata.
func (f osFile) checkExtents() error {
	for start := uint64(0); ; {
		extents := extentMap{start: start, length: math.MaxInt64}
		extents.extentCount = uint32(len(extents.extents))
		if _, _, errno := unix.Syscall(unix.SYS_IOCTL, f.Fd(), ioctlFiemap, uintptr(unsafe.Pointer(&extents))); errno != 0 {
			return wrapPathError("fiemap", f.Name(), errno)
		}
		if extents.mappedCount == 0 {
			return nil
		}
		for _, extent := range extents.extents[:extents.mappedCount] {
			switch {
			case extent.flags&extentFlagShared != 0:
				return fmt.Errorf("%w: %s shares blocks with a reflinked copy; delete the copy", ErrCopyOnWrite, f.Name())
			case extent.flags&extentFlagInline != 0:
				return fmt.Errorf("%w: %s is stored in its inode (inline_data)", ErrCopyOnWrite, f.Name())
			case extent.flags&extentFlagLast != 0:
				return nil
			}
			start = extent.logical + extent.length
		}
	}
}
