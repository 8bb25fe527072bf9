package vfs

import (
	"errors"
	"fmt"
	"os"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/dilmun-keyvault/dilmun/internal/base/processors"
)

func (f osFile) SyncData() error {
	processors.PrepareLongTask()
	for {
		if err := unix.Fdatasync(int(f.Fd())); !errors.Is(err, unix.EINTR) {
			return wrapPathError("fdatasync", f.Name(), err)
		}
	}
}

func (f osFile) DropCache() error {
	return wrapPathError("fadvise", f.Name(), unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED))
}

// IsOpenedLinkRemoved reports whether the hard link through which file was opened is removed, under its original or a later name.
func IsOpenedLinkRemoved(file File) bool {
	opened, isOSFile := file.(osFile)
	if !isOSFile {
		return false
	}
	target, _ := os.Readlink(fmt.Sprintf("/proc/self/fd/%d", opened.Fd())) // Without /proc, the link counts as renamed.
	return strings.HasSuffix(target, " (deleted)")
}
