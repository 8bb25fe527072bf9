package vfs

import (
	"errors"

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
