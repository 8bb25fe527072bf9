package testenv

import (
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
)

// bubbles counts the running calls of RunInBubble, because GOMAXPROCS is shared by parallel tests.
var bubbles struct {
	sync.Mutex
	count, originalMaxProcs int
}

// RunInBubble calls synctest.Test, on one thread if the race detector is on.
//
// In Go 1.26, all timers of a bubble share one context of the race detector, and a timer without
// a delay fires on the thread that sets it. Two threads that do so at once corrupt the context,
// and the process aborts (go.dev/issue/78156). The detector compares happens-before relations,
// so it finds races on one thread too.
func RunInBubble(t *testing.T, test func(*testing.T)) {
	t.Helper()
	if HasRaceDetector() {
		addBubbles(1)
		defer addBubbles(-1)
	}
	synctest.Test(t, test) //nolint:forbidigo // This is the permitted call.
}

func addBubbles(delta int) {
	bubbles.Lock()
	defer bubbles.Unlock()
	if bubbles.count == 0 {
		bubbles.originalMaxProcs = runtime.GOMAXPROCS(1)
	}
	if bubbles.count += delta; bubbles.count == 0 {
		runtime.GOMAXPROCS(bubbles.originalMaxProcs)
	}
}
