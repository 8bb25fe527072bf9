// Package gcpacer sets the garbage that a heap may hold between two collections.
//
// By default the heap doubles, because the cost of a collection grows with the live objects. An array without pointers costs
// a collection nothing, so it needs no such headroom (journal/packed-tables.md). And the small heap of a busy process
// needs more, or it is collected many times per second (journal/request-path.md).
package gcpacer

import (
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
	// A process gets the headroom that it allocates in about one second, up to maxBusyHeadroom bytes.
	maxBusyHeadroom = 32 << 20
	// minLiveSize is the heap size to which the runtime applies GOGC if less is live.
	minLiveSize = 4 << 20
)

// computePercent returns the value of GOGC for a heap with liveSize bytes, of which a collection reads scannedSize.
func computePercent(liveSize, scannedSize, allocatedBytesPerSecond uint64) int {
	// Powers of 2 make the result change rarely.
	busyPercent := 100 << bits.Len64(min(allocatedBytesPerSecond, maxBusyHeadroom)/max(liveSize, minLiveSize)) / 2
	if busyPercent > 100 {
		return busyPercent
	}
	return int(min(100, 1+100*max(minHeadroom, scannedSize)/max(liveSize, 1)))
}

// cycle describes the end of a collection.
type cycle struct {
	time          time.Time
	allocatedSize uint64
	percent       int
}

// Start sets GOGC after each collection, for the rest of the process's life. It does nothing if the environment sets GOGC.
func Start() {
	if os.Getenv("GOGC") == "" {
		awaitCollection(cycle{percent: 100})
	}
}

func awaitCollection(previous cycle) {
	// The object is unreachable at once, and has a pointer so that it shares no allocation.
	runtime.AddCleanup(new(*byte), updatePercent, previous)
}

func updatePercent(previous cycle) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/heap:bytes"}, {Name: "/gc/heap/allocs:bytes"}}
	metrics.Read(samples)
	current := cycle{time: time.Now(), allocatedSize: samples[2].Value.Uint64()}
	// The lower bound makes the headroom grow in steps, so that a short burst, such as the start, takes little memory.
	bytesPerSecond := float64(current.allocatedSize-previous.allocatedSize) / max(current.time.Sub(previous.time).Seconds(), 0.5)
	current.percent = computePercent(samples[0].Value.Uint64(), samples[1].Value.Uint64(), uint64(bytesPerSecond))
	// The call stops all goroutines.
	if current.percent != previous.percent {
		debug.SetGCPercent(current.percent)
	}
	awaitCollection(current)
}
