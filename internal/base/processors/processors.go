// Package processors adapts GOMAXPROCS to the load: 1 or 2 while that suffices, and otherwise its value at the start.
//
// While a processor is idle, the Go runtime wakes a second thread for every goroutine that becomes
// runnable, which then spins and sleeps again. With one processor, a hand-off costs no system call.
// The package has no timer, which would be one more wake-up: those who take on work call ObserveLoad.
// journal/wake-ups.md has the measurements.
package processors

import (
	"runtime"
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
)

// maxCount is read before anything can change it.
var maxCount = runtime.GOMAXPROCS(0)

// GetMaxCount returns the number of processors that a loaded process uses.
func GetMaxCount() int { return maxCount }

// estimator has a leaky bucket of CPU time for 1 processor, and one for 2.
type estimator struct {
	// uptime and cpuTime are those of the last sample.
	uptime, cpuTime time.Duration
	buckets         [2]struct {
		excess       time.Duration
		isSufficient bool
	}
}

// addSample reports whether getCount has changed. expectedTime is the CPU time of work that is about to start.
func (e *estimator) addSample(uptime, cpuTime, expectedTime time.Duration) (hasChanged bool) {
	previousCount := e.getCount()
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
	return maxCount
}

var (
	startTime = time.Now()
	isEnabled atomic.Bool
	// loadMutex guards load and callCount. resizeMutex orders the changes of GOMAXPROCS.
	loadMutex, resizeMutex sync.Mutex
	load                   estimator
	callCount              uint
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
	loadMutex.Lock()
	uptime := time.Since(startTime)
	callCount++
	hasChanged := (expectedTime > 0 || callCount%sampleCallCount == 0 || uptime-load.uptime >= sampleInterval) && load.addSample(uptime, GetCPUTime(), expectedTime)
	loadMutex.Unlock()
	if hasChanged {
		// runtime.GOMAXPROCS waits for the end of a garbage collection, which the caller must not.
		go applyCount()
		runtime.Gosched()
	}
}

func applyCount() {
	resizeMutex.Lock()
	defer resizeMutex.Unlock()
	loadMutex.Lock()
	count := load.getCount()
	loadMutex.Unlock()
	runtime.GOMAXPROCS(count)
}

// GetCPUTime returns the user and system time of this process. It makes a raw system call, which does not wake the runtime's monitor thread.
func GetCPUTime() time.Duration {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
