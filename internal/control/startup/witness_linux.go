package startup

import (
	"os"

	"golang.org/x/sys/unix"
)

func isOnTmpfs(directory *os.File) (bool, error) {
	var status unix.Statfs_t
	err := unix.Fstatfs(int(directory.Fd()), &status)
	return status.Type == unix.TMPFS_MAGIC, os.NewSyscallError("fstatfs", err)
}

func readMachineBootID() (string, error) {
	content, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return string(content), err
}
