package node

import (
	"sync"
	"time"
)

// minWallClockJump is the change of the wall clock's lead after which suspendMeter reads the boot clock again.
const minWallClockJump = time.Second

// suspendMeter measures the time for which the machine was suspended, which Go's monotonic clock omits.
// The boot clock takes a system call, so it is read only after the jump of the wall clock that ends a suspension.
type suspendMeter struct {
	readBootClock func() time.Duration
	// startTime is the value of readBootClock at the origin of the monotonic clock.
	startTime time.Duration

	mutex                   sync.Mutex
	wallLead, suspendedTime time.Duration
}

// addSuspendedTime takes the monotonic and the wall clock's time since the origin. Its result is monotonic too.
func (m *suspendMeter) addSuspendedTime(monotonicTime, wallTime time.Duration) time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if wallLead := wallTime - monotonicTime; (wallLead - m.wallLead).Abs() >= minWallClockJump {
		m.wallLead, m.suspendedTime = wallLead, max(m.suspendedTime, m.readBootClock()-m.startTime-monotonicTime)
	}
	return monotonicTime + m.suspendedTime
}
