// Package wakeup moves periodic timers to shared instants of the wall clock.
//
// A wake-up with cold caches costs an idle node more than its work. With the same instants, a node's timers
// share one, and so do the heartbeats that it gets from its peers. journal/request-path.md has the measurements.
package wakeup

import (
	"hash/crc32"
	"sync/atomic"
	"time"
)

// period separates the instants. It exceeds a quarter of a second, so a timer for a multiple of that reaches the next instant although it starts late.
const period = 256 * time.Millisecond

var phase atomic.Int64

// SetGroup selects the instants of this process. Groups that share a machine then do not wake at once.
func SetGroup(name string) { phase.Store(int64(crc32.ChecksumIEEE([]byte(name)))) }

// GetDelay returns the time until the next instant, which is at most 256 ms.
func GetDelay() time.Duration { return computeDelay(time.Now()) }

// ExtendInterval returns interval, plus up to a tenth of it on the way to an instant. A repeated timer thus reaches the instants after a few runs.
func ExtendInterval(interval time.Duration) time.Duration {
	return extendInterval(time.Now(), interval)
}

func extendInterval(now time.Time, interval time.Duration) time.Duration {
	return interval + min(interval/10, computeDelay(now.Add(interval)))
}

func computeDelay(from time.Time) time.Duration {
	return period - time.Duration(uint64(from.UnixNano()+phase.Load())%uint64(period))
}
