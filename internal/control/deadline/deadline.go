// Package deadline limits the rate of an action in a passive component, which has no timers.
package deadline

import "time"

// ResendInterval separates repetitions of a message that has had no effect.
const ResendInterval = 250 * time.Millisecond

// AdvanceIfDue reports whether now has reached the deadline, and if so sets it to now+interval.
func AdvanceIfDue(deadline *time.Duration, now, interval time.Duration) bool {
	if now < *deadline {
		return false
	}
	*deadline = now + interval
	return true
}
