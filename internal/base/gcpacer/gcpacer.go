// Package gcpacer bounds the garbage of a heap that consists mostly of arrays without pointers.
//
// By default the heap doubles between two collections, because their cost grows with the live objects. An array without
// pointers costs a collection nothing, so it needs no such headroom. journal/packed-tables.md has the measurements.
package gcpacer

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

// minHeadroom is the live size in bytes up to which the default of the runtime applies.
const minHeadroom = 96 << 20

// computePercent returns the value of GOGC for a heap with liveSize bytes, of which a collection reads scannedSize.
func computePercent(liveSize, scannedSize uint64) int {
	return int(min(100, 1+100*max(minHeadroom, scannedSize)/max(liveSize, 1)))
}

// Start sets GOGC after each collection, for the rest of the process's life. It does nothing if the environment sets GOGC.
func Start() {
	if os.Getenv("GOGC") == "" {
		awaitCollection(100)
	}
}

func awaitCollection(currentPercent int) {
	// The object is unreachable at once, and has a pointer so that it shares no allocation.
	runtime.AddCleanup(new(*byte), updatePercent, currentPercent)
}

func updatePercent(currentPercent int) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/heap:bytes"}}
	metrics.Read(samples)
	percent := computePercent(samples[0].Value.Uint64(), samples[1].Value.Uint64())
	// The call stops all goroutines.
	if percent != currentPercent {
		debug.SetGCPercent(percent)
	}
	awaitCollection(percent)
}
