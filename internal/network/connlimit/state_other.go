//go:build !linux

package connlimit

import "time"

// getPeerState needs Linux's TCP_INFO.
func getPeerState(uintptr) (dataAge time.Duration, hasLeft bool) { return 0, false }
