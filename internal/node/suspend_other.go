//go:build !linux

package node

import "time"

// readBootClock is constant outside Linux, so no suspension is measured.
func readBootClock() time.Duration { return 0 }
