package node

import (
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

func disableTracing() error { return unix.Prctl(unix.PR_SET_DUMPABLE, 0, 0, 0, 0) }

// lockMemory locks each page when it is first used. The Go runtime copies
// values freely, so locking single buffers would not suffice.
func lockMemory() error {
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_MEMLOCK, &limit); err != nil {
		return err
	}
	// Under a finite limit, a later allocation would fail and end the process.
	// With a limit of 0, the call succeeds only with CAP_IPC_LOCK, which has no limit.
	limit.Cur = 0
	if limit.Max == unix.RLIM_INFINITY {
		limit.Cur = limit.Max
	}
	if err := unix.Setrlimit(unix.RLIMIT_MEMLOCK, &limit); err != nil {
		return err
	}
	return unix.Mlockall(unix.MCL_CURRENT | unix.MCL_FUTURE | unix.MCL_ONFAULT)
}

// checkMachine refuses a machine on which a reboot erases the node's shares, or hibernation writes them to disk.
// root holds /proc and /sys.
func checkMachine(config *Config, root fs.FS) error {
	for _, directory := range []string{config.KeystoreDirectory, config.DataDirectory, config.getRescueDirectory()} {
		var status unix.Statfs_t
		// The node creates a missing directory on the file system of its nearest ancestor. Opening it reports any other error.
		for path := directory; unix.Statfs(path, &status) != nil && path != filepath.Dir(path); {
			path = filepath.Dir(path)
		}
		if slices.Contains([]uint32{unix.TMPFS_MAGIC, unix.RAMFS_MAGIC}, uint32(status.Type)) {
			return fmt.Errorf("%s is on tmpfs or ramfs, which a reboot erases; move it to a volume with ext4 or XFS before the next reboot", directory)
		}
	}
	// A kernel without one of these files has no hibernation, or no swap for its image.
	states, _ := fs.ReadFile(root, "sys/power/state")
	swaps, _ := fs.ReadFile(root, "proc/swaps")
	if !slices.Contains(strings.Fields(string(states)), "disk") {
		return nil
	}
	for line := range strings.Lines(string(swaps)) {
		if device, _, _ := strings.Cut(line, " "); strings.HasPrefix(device, "/") && !strings.HasPrefix(device, "/dev/zram") {
			return fmt.Errorf("this machine can hibernate to %s, which writes the shares to disk although memory is locked; "+
				"boot with the kernel parameter nohibernate, or run swapoff -a and remove the swap from /etc/fstab", device)
		}
	}
	return nil
}
