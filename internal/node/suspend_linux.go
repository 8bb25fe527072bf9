package node

import (
	"time"

	"golang.org/x/sys/unix"
)

// readBootClock includes suspensions, and cannot be set.
func readBootClock() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &now) // It fails only for an unknown clock.
	return time.Duration(now.Nano())
}
