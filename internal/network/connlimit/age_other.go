//go:build !linux

package connlimit

import "time"

// getDataAge returns 0, so only the wait inside the process counts. Only Linux is supported in production.
func getDataAge(uintptr) time.Duration { return 0 }
