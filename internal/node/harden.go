package node

import (
	"errors"
	"fmt"
	"log/slog"

	"golang.org/x/sys/unix"

	"github.com/dilmun-keyvault/dilmun/internal/storage/keystore"
)

// checkRescueDirectory refuses a directory that could never take a keystore. A full or failing disk may recover before it must.
func checkRescueDirectory(directory string) error {
	err := keystore.CheckDirectory(directory)
	if err == nil || errors.Is(err, unix.ENOSPC) || errors.Is(err, unix.EDQUOT) || errors.Is(err, unix.EIO) {
		return nil
	}
	return fmt.Errorf("cannot use rescue_directory; set it to a writable directory on ext4 or XFS, outside data_directory and keystore_directory: %w", err)
}

// hardenProcess keeps the process's memory out of core dumps, away from other
// processes of the same user and, where permitted, out of swap.
func hardenProcess(logger *slog.Logger) error {
	if err := unix.Setrlimit(unix.RLIMIT_CORE, &unix.Rlimit{}); err != nil {
		return fmt.Errorf("cannot disable core dumps: %w", err)
	}
	if err := disableTracing(); err != nil {
		return fmt.Errorf("cannot make the process non-dumpable: %w", err)
	}
	if err := lockMemory(); err != nil {
		logger.Warn("memory is not locked, so secrets can reach swap; disable swap or set LimitMEMLOCK=infinity", "error", err)
	}
	return nil
}
