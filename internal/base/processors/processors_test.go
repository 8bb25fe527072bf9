package processors

import (
	"runtime"
	"testing"
	"time"
)

func TestEstimatorSelectsAllProcessorsOnlyUnderLoad(t *testing.T) {
	const ms = time.Millisecond
	var e estimator
	for _, step := range []struct {
		name                            string
		duration, cpuTime, expectedTime time.Duration
		isSerial                        bool
	}{
		{"start-up", 10 * ms, 30 * ms, 0, false},
		{"idle", time.Hour, time.Second, 0, true},
		{"a quarter of a core", 20 * ms, 5 * ms, 0, true},
		{"a few requests in a row", ms, ms, 0, true},
		{"a burst, for which the idle hour gives no credit", 5 * ms, 5 * ms, 0, false},
		{"a short pause", ms, 0, 0, false},
		{"an hour on 8 cores", time.Hour, 8 * time.Hour, 0, false},
		{"a pause of 100 ms after it", 100 * ms, 0, 0, true},
		{"an announced task", 100 * ms, 0, maxExcess, false},
		{"its wait for a disk", 5 * ms, 0, 0, false},
	} {
		wasSerial := e.isSerial
		hasChanged := e.addSample(e.uptime+step.duration, e.cpuTime+step.cpuTime, step.expectedTime)
		if e.isSerial != step.isSerial || hasChanged != (wasSerial != step.isSerial) {
			t.Fatalf("after %s: isSerial is %t and hasChanged %t, expected isSerial %t", step.name, e.isSerial, hasChanged, step.isSerial)
		}
	}
}

func TestProcessorCountFollowsTheLoad(t *testing.T) {
	repeatUntilCount := func(expected int, action func()) {
		t.Helper()
		for deadline := time.Now().Add(time.Minute); runtime.GOMAXPROCS(0) != expected; action() {
			if time.Now().After(deadline) {
				t.Fatalf("GOMAXPROCS is %d, expected %d", runtime.GOMAXPROCS(0), expected)
			}
		}
	}
	observeIdle := func() { time.Sleep(time.Millisecond); ObserveLoad() }
	EnableAdaptation()
	repeatUntilCount(1, observeIdle)
	repeatUntilCount(GetMaxCount(), ObserveLoad)
	repeatUntilCount(1, observeIdle)
	PrepareLongTask()
	repeatUntilCount(GetMaxCount(), runtime.Gosched)
}
