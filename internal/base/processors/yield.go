package processors

import (
	"runtime"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// yieldInterval is the least time between two yields, each of which costs 2 system calls.
	yieldInterval = 50 * time.Microsecond
	// Background work stands still if no goroutine has called YieldToForeground for maxStepTime.
	maxStepTime = 200 * time.Microsecond
	// maxYieldDebt bounds the time by which it stands still longer than it runs. The stock of VOLEs lasts 5 times as long.
	maxYieldDebt = 100 * time.Millisecond
)

// yieldBudget keeps requests from starving the background work on which later requests depend. Beyond maxYieldDebt, that runs for half of the time.
type yieldBudget struct {
	// The debt is the time until debtEndUptime.
	debtEndUptime time.Duration
}

// addWait returns the uptime of the next yield, after one that has ended at uptime. Any background work last ran at stepUptime.
func (b *yieldBudget) addWait(stepUptime, uptime time.Duration) (nextUptime time.Duration) {
	stallTime := max(uptime-stepUptime-maxStepTime, 0)
	// The upper bound covers a pause of the process.
	b.debtEndUptime = min(max(b.debtEndUptime, uptime-stallTime)+2*stallTime, uptime+2*maxYieldDebt)
	return max(uptime+yieldInterval, b.debtEndUptime-maxYieldDebt)
}

var (
	isYieldEnabled                  atomic.Bool
	lastStepUptime, nextYieldUptime atomic.Int64
	// yieldMutex guards budget and runningSample.
	yieldMutex    sync.Mutex
	budget        yieldBudget
	runningSample = []metrics.Sample{{Name: "/sched/goroutines/running:goroutines"}}
)

// EnableYielding makes YieldToForeground work, for the rest of the process's life.
func EnableYielding() { isYieldEnabled.Store(true) }

// YieldToForeground gives the caller's processor to all other goroutines that need one, including the readers of sockets
// that have just become ready. Background work calls it about every 100 µs, and must hold no lock then.
// It is safe inside erase.Call: the runtime erases the registers when it parks such a goroutine, and the old stack when it moves one.
//
// runtime.Gosched alone would not reach those readers: the runtime polls the network only when a processor has no runnable goroutine, or every 10 ms.
func YieldToForeground() {
	if !isYieldEnabled.Load() {
		return
	}
	uptime, dueUptime := time.Since(startTime), nextYieldUptime.Load()
	lastStepUptime.Store(int64(uptime))
	// Only one caller yields per interval. Of two processors that poll at once, one finds nothing, and its thread sleeps.
	if int64(uptime) < dueUptime || !nextYieldUptime.CompareAndSwap(dueUptime, int64(uptime+yieldInterval)) || hasIdleProcessor() {
		return
	}
	WaitForOtherGoroutines()
	yieldMutex.Lock()
	defer yieldMutex.Unlock()
	uptime = time.Since(startTime)
	nextYieldUptime.Store(int64(budget.addWait(time.Duration(lastStepUptime.Swap(int64(uptime))), uptime)))
}

// WaitForOtherGoroutines returns after the runnable goroutines and the readers of ready sockets have run, or in a saturated process after about 10 ms.
func WaitForOtherGoroutines() {
	waitForNetworkPoll()
	// The poll has made the caller runnable together with the readers.
	runtime.Gosched()
}

// hasIdleProcessor reports whether another thread serves the network, to which a yield would only move the caller.
func hasIdleProcessor() bool {
	count := runtime.GOMAXPROCS(0)
	if count == 1 {
		return false
	}
	yieldMutex.Lock()
	defer yieldMutex.Unlock()
	metrics.Read(runningSample)
	return runningSample[0].Value.Uint64() < uint64(count)
}
