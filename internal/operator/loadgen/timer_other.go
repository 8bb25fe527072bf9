//go:build !linux

package loadgen

import "time"

// preciseTimer uses the runtime's timers, whose kqueue timeout is in nanoseconds.
type preciseTimer struct{}

func newPreciseTimer() (*preciseTimer, error) { return &preciseTimer{}, nil }

// sleepFor blocks for duration, which must be positive.
func (*preciseTimer) sleepFor(duration time.Duration) error {
	time.Sleep(duration)
	return nil
}

// Close releases the timer.
func (*preciseTimer) Close() error { return nil }
