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
	// maxYieldDebt bounds the time by which background work waits longer than it runs. The stock of VOLEs lasts 5 times as long.
	maxYieldDebt = 100 * time.Millisecond
)

// yieldBudget keeps requests from starving the background work on which later requests depend. Beyond maxYieldDebt, that gets half of the time.
type yieldBudget struct {
	// The debt is the time until debtEndUptime. The last wait ended at waitEndUptime.
	debtEndUptime, waitEndUptime time.Duration
}

// addWait returns the uptime of the next yield. Waits that overlap count once.
func (b *yieldBudget) addWait(startUptime, endUptime time.Duration) (nextUptime time.Duration) {
	startUptime, b.waitEndUptime = max(startUptime, b.waitEndUptime), endUptime
	// The upper bound covers a pause of the process.
	b.debtEndUptime = min(max(b.debtEndUptime, startUptime)+2*(endUptime-startUptime), endUptime+2*maxYieldDebt)
	return max(endUptime+yieldInterval, b.debtEndUptime-maxYieldDebt)
}

var (
	isYieldEnabled  atomic.Bool
	nextYieldUptime atomic.Int64
	// yieldMutex guards budget and runningSample.
	yieldMutex    sync.Mutex
	budget        yieldBudget
	runningSample = []metrics.Sample{{Name: "/sched/goroutines/running:goroutines"}}
)

// EnableYielding makes YieldToForeground work, for the rest of the process's life.
func EnableYielding() { isYieldEnabled.Store(true) }

// YieldToForeground gives the caller's processor to all other goroutines that need one, including the readers of sockets
// that have just become ready. Background work calls it about every 100 µs, and must hold no lock then.
//
// runtime.Gosched alone would not reach those readers: the runtime polls the network only when a processor has no runnable goroutine, or every 10 ms.
func YieldToForeground() {
	if !isYieldEnabled.Load() {
		return
	}
	// Only one caller takes a turn. Of two processors that poll at once, one finds nothing, and its thread sleeps.
	startUptime, dueUptime := time.Since(startTime), nextYieldUptime.Load()
	if int64(startUptime) < dueUptime || !nextYieldUptime.CompareAndSwap(dueUptime, int64(startUptime+yieldInterval)) || hasIdleProcessor() {
		return
	}
	waitForNetworkPoll()
	// The poll has made the caller runnable together with the readers.
	runtime.Gosched()
	yieldMutex.Lock()
	defer yieldMutex.Unlock()
	nextYieldUptime.Store(int64(budget.addWait(startUptime, time.Since(startTime))))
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
