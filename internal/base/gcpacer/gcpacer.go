// Package gcpacer sets the garbage that a heap may hold between two collections.
//
// By default the heap doubles, because the cost of a collection grows with the live objects. An array without pointers costs
// a collection nothing, so it needs no such headroom (journal/packed-tables.md). And the small heap of a busy process
// needs more, or collections take a tenth of its CPU time (journal/request-path.md).
package gcpacer

import (
	"math"
	"math/bits"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	// minHeadroom is the live size in bytes up to which a heap may at least double.
	minHeadroom = 96 << 20
	// A process gets headroom for its garbage of about the last busyTime, up to maxBusyHeadroom bytes.
	busyTime, maxBusyHeadroom = 8 * time.Second, 48 << 20
	// minLiveSize is the heap size to which the runtime applies GOGC if less is live.
	minLiveSize = 4 << 20
)

// computePercent returns the value of GOGC for a heap with liveSize bytes, of which a collection reads scannedSize.
func computePercent(liveSize, scannedSize, recentSize uint64) int {
	// Powers of 2 make the result change rarely.
	busyPercent := 100 << bits.Len64(min(recentSize, maxBusyHeadroom)/max(liveSize, minLiveSize)) / 2
	if busyPercent > 100 {
		return busyPercent
	}
	return int(min(100, 1+100*max(minHeadroom, scannedSize)/max(liveSize, 1)))
}

// cycle describes the end of a collection.
type cycle struct {
	time                    time.Time
	liveSize, allocatedSize uint64
	// recentSize is the sum of the garbage, with an exponential decay.
	recentSize uint64
	percent    int
}

// Start sets GOGC after each collection, for the rest of the process's life. It does nothing if the environment sets GOGC.
func Start() {
	if os.Getenv("GOGC") == "" {
		awaitCollection(cycle{time: time.Now(), percent: 100})
	}
}

func awaitCollection(previous cycle) { runAfterCollection(func() { updatePercent(previous) }) }

// runAfterCollection uses a finalizer, because a lower GOMAXPROCS can delay a cleanup without bound (journal/bug-member-key-in-memory.md).
func runAfterCollection(callback func()) {
	// The object is unreachable at once, and has a pointer so that it shares no allocation.
	runtime.SetFinalizer(new(*byte), func(**byte) { callback() })
}

func updatePercent(previous cycle) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/heap:bytes"}, {Name: "/gc/heap/allocs:bytes"}}
	metrics.Read(samples)
	current := cycle{time: time.Now(), liveSize: samples[0].Value.Uint64(), allocatedSize: samples[2].Value.Uint64()}
	age := max(current.time.Sub(previous.time), 1).Seconds() / busyTime.Seconds()
	growth := max(current.liveSize, previous.liveSize) - previous.liveSize
	garbageSize := max(current.allocatedSize-previous.allocatedSize, growth) - growth
	// The new garbage counts as evenly spread over its time.
	current.recentSize = uint64(float64(previous.recentSize)*math.Exp(-age) - float64(garbageSize)*math.Expm1(-age)/age)
	current.percent = computePercent(current.liveSize, samples[1].Value.Uint64(), current.recentSize)
	// The call stops all goroutines.
	if current.percent != previous.percent {
		debug.SetGCPercent(current.percent)
	}
	awaitCollection(current)
}
