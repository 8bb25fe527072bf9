package loadgen

import (
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// preciseTimer sleeps with a resolution of microseconds.
//
// An idle Go runtime waits in epoll with a timeout in whole milliseconds, so
// time.Sleep would add up to 1 ms to every measured latency. A timerfd ends
// that wait on time. A busy runtime polls descriptors rarely but checks its
// timers often, so the read has a deadline as well.
type preciseTimer struct {
	descriptor int
	file       *os.File
}

func newPreciseTimer() (*preciseTimer, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create a timerfd: %w", err)
	}
	return &preciseTimer{descriptor, os.NewFile(uintptr(descriptor), "timerfd")}, nil
}

// sleepFor blocks for duration, which must be positive.
func (t *preciseTimer) sleepFor(duration time.Duration) error {
	// Setting the timer discards an expiration that an earlier call did not read.
	if err := unix.TimerfdSettime(t.descriptor, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(duration))}, nil); err != nil {
		return fmt.Errorf("set a timerfd: %w", err)
	}
	if err := t.file.SetReadDeadline(time.Now().Add(duration)); err != nil {
		return err
	}
	var expirationCount [8]byte
	if _, err := t.file.Read(expirationCount[:]); !errors.Is(err, os.ErrDeadlineExceeded) {
		return err
	}
	return nil
}

// Close releases the timer.
func (t *preciseTimer) Close() error { return t.file.Close() }
