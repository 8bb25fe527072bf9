// Package processors adapts GOMAXPROCS to the load: 1 or 2 while that suffices, and otherwise all that the process may use.
//
// While a processor is idle, the Go runtime wakes a second thread for every goroutine that becomes
// runnable, which then spins and sleeps again. With one processor, a hand-off costs no system call.
// The package has no timer, which would be one more wake-up: those who take on work call ObserveLoad.
// Background work shares the processors with requests through YieldToForeground.
// journal/wake-ups.md and journal/background-work.md have the measurements.
package processors

import (
	"cmp"
	"os"
	"runtime"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// A sample costs a system call, so one is taken only after sampleCallCount calls or after sampleInterval.
	sampleCallCount = 8
	sampleInterval  = 20 * time.Millisecond
	// CPU time above loadPercent of each processor counts as excess.
	loadPercent = 80
	// More processors run from an excess of minExcess until there is none. maxExcess bounds how long that takes.
	minExcess = time.Millisecond
	maxExcess = 25 * time.Millisecond
	// Beside other busy processes, a saturated processor gets less than loadPercent. So all processors
	// also run for backlogHoldTime after maxBacklogCount samples in a row in which minBacklogLength goroutines waited, or one for minBacklogWait.
	// A few wait briefly at any load, because the caller has just passed work to a worker, and the messages of a round arrive together.
	minBacklogWait   = 5 * time.Millisecond
	minBacklogLength = 8
	maxBacklogCount  = 5
	backlogHoldTime  = time.Second
)

var (
	// maxCount is read before anything can change it.
	maxCount = runtime.GOMAXPROCS(0)
	// isCountFixed is false if the runtime derives the count from the CPU quota and the affinity, which can change.
	isCountFixed = os.Getenv("GOMAXPROCS") != ""
	// currentMaxCount is 0 until all processors have run.
	currentMaxCount atomic.Int64
)

// GetMaxCount returns the number of processors that a loaded process uses.
func GetMaxCount() int { return cmp.Or(int(currentMaxCount.Load()), maxCount) }

// estimator has a leaky bucket of CPU time for 1 processor, and one for 2.
type estimator struct {
	// uptime and cpuTime are those of the last sample.
	uptime, cpuTime time.Duration
	buckets         [2]struct {
		excess       time.Duration
		isSufficient bool
	}
	// backlogCount counts the consecutive samples with waiting goroutines. The last was at backlogUptime.
	backlogCount               int
	backlogUptime, holdEndTime time.Duration
	// probeWait is the result of the last runProbe, or 0 if the last sample started none.
	probeWait time.Duration
}

// addBacklogSample precedes addSample, once per sampleInterval. After a longer time the process was idle.
func (e *estimator) addBacklogSample(uptime time.Duration, runnableCount uint64) {
	if e.backlogCount++; runnableCount < minBacklogLength && e.probeWait < minBacklogWait || uptime-e.backlogUptime > backlogHoldTime {
		e.backlogCount = 0
	}
	if e.backlogUptime = uptime; e.backlogCount >= maxBacklogCount {
		e.holdEndTime = uptime + backlogHoldTime
	}
}

// addSample reports whether getCount has changed. expectedTime is the CPU time of work that is about to start.
func (e *estimator) addSample(uptime, cpuTime, expectedTime time.Duration) (hasChanged bool) {
	previousCount := e.getCount()
	if uptime < e.holdEndTime {
		expectedTime = maxExcess
	}
	for i := range e.buckets {
		b, capacity := &e.buckets[i], (uptime-e.uptime)/100*loadPercent*time.Duration(i+1)
		b.excess = min(max(b.excess+cpuTime-e.cpuTime-capacity, expectedTime), maxExcess)
		b.isSufficient = b.excess == 0 || b.isSufficient && b.excess < minExcess
	}
	e.uptime, e.cpuTime = uptime, cpuTime
	return e.getCount() != previousCount
}

func (e *estimator) getCount() int {
	for i, b := range e.buckets {
		if b.isSufficient {
			return i + 1
		}
	}
	return GetMaxCount()
}

var (
	startTime = time.Now()
	isEnabled atomic.Bool
	// loadMutex guards load, callCount and backlogSample. resizeMutex orders the changes of GOMAXPROCS.
	loadMutex, resizeMutex sync.Mutex
	load                   estimator
	callCount              uint
	backlogSample          = []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
)

// EnableAdaptation lets the other functions change GOMAXPROCS, for the rest of the process's life.
func EnableAdaptation() { isEnabled.Store(maxCount > 1) }

// ObserveLoad may yield the processor. A goroutine that works through a queue calls it between the items.
func ObserveLoad() { sampleLoad(0) }

// PrepareLongTask starts all processors before a task that may compute or wait for a disk for milliseconds.
// The runtime takes up to 20 ms to give a goroutine's processor to the others.
func PrepareLongTask() { sampleLoad(maxExcess) }

func sampleLoad(expectedTime time.Duration) {
	if !isEnabled.Load() {
		return
	}
	// The kernel tends to preempt the holder in GetCPUTime, which would then stop all callers.
	if expectedTime > 0 {
		loadMutex.Lock()
	} else if !loadMutex.TryLock() {
		return
	}
	uptime := time.Since(startTime)
	callCount++
	isDue := uptime-load.backlogUptime >= sampleInterval
	if isDue {
		metrics.Read(backlogSample)
		load.addBacklogSample(uptime, backlogSample[0].Value.Uint64())
		if load.probeWait = 0; backlogSample[0].Value.Uint64() > 0 {
			// That is the wait of a probe that has not ended by the next sample.
			load.probeWait = sampleInterval
			go runProbe(uptime)
		}
	}
	hasChanged := (expectedTime > 0 || callCount%sampleCallCount == 0 || isDue) && load.addSample(uptime, GetCPUTime(), expectedTime)
	loadMutex.Unlock()
	if hasChanged {
		// runtime.GOMAXPROCS waits for the end of a garbage collection, which the caller must not.
		go applyCount()
		runtime.Gosched()
	}
}

// runProbe measures the wait of a goroutine behind the runnable ones. A new goroutine would overtake them.
func runProbe(startUptime time.Duration) {
	runtime.Gosched()
	loadMutex.Lock()
	defer loadMutex.Unlock()
	if load.backlogUptime == startUptime {
		load.probeWait = time.Since(startTime) - startUptime
	}
}

func applyCount() {
	resizeMutex.Lock()
	defer resizeMutex.Unlock()
	loadMutex.Lock()
	count := load.getCount()
	loadMutex.Unlock()
	switch {
	case count < GetMaxCount():
		runtime.GOMAXPROCS(count)
	case isCountFixed:
		runtime.GOMAXPROCS(maxCount)
	default:
		runtime.SetDefaultGOMAXPROCS()
		currentMaxCount.Store(int64(runtime.GOMAXPROCS(0)))
	}
}

// GetCPUTime returns the user and system time of this process. It makes a raw system call, which does not wake the runtime's monitor thread.
func GetCPUTime() time.Duration {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
