package simulator

import (
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator/eventqueue"
)

// GetTime returns the simulated time since NewGroup.
func (g *Group) GetTime() time.Duration { return g.now }

// GetWallTime returns the correct wall time, which clients use.
func (g *Group) GetWallTime() time.Time { return g.startTime.Add(g.now) }

// ScheduleTask runs task after delay.
func (g *Group) ScheduleTask(delay time.Duration, task func()) { g.addEvent(delay, task) }

func (g *Group) addEvent(delay time.Duration, task func()) *eventqueue.Event {
	return g.events.AddEvent(g.now+max(delay, 0), task)
}

// runNextEvent reports whether an event was due by deadline. If not, the time becomes deadline.
func (g *Group) runNextEvent(deadline time.Duration) bool {
	next := g.events.PopEvent(deadline)
	if next == nil {
		g.now = deadline
		return false
	}
	g.now = next.Time
	next.RunTask()
	return true
}

// AdvanceTime runs all events of the next duration.
func (g *Group) AdvanceTime(duration time.Duration) {
	for deadline := g.now + duration; g.runNextEvent(deadline); {
	}
}

// RunUntil runs events until condition holds, and reports whether it did within
// timeout. It evaluates condition after every event.
func (g *Group) RunUntil(timeout time.Duration, condition func() bool) bool {
	for deadline := g.now + timeout; !condition(); {
		if !g.runNextEvent(deadline) {
			return condition()
		}
	}
	return true
}

// WaitUntil fails the test unless condition holds within timeout. It evaluates
// condition every 20 ms.
func (g *Group) WaitUntil(timeout time.Duration, description string, condition func() bool) {
	g.t.Helper()
	for deadline := g.now + timeout; !condition(); g.AdvanceTime(20 * time.Millisecond) {
		if g.now >= deadline {
			g.Failf("timeout: expected %s within %s", description, timeout)
		}
	}
}
