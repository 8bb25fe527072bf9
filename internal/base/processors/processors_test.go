package processors

import (
	"runtime"
	"testing"
	"time"
)

func TestEstimatorSelectsAllProcessorsOnlyUnderLoad(t *testing.T) {
	const ms = time.Millisecond
	const allCount = 8
	defer func(count int) { maxCount = count }(maxCount)
	maxCount = allCount
	var e estimator
	for _, step := range []struct {
		name                            string
		duration, cpuTime, expectedTime time.Duration
		count                           int
	}{
		{"start-up", 10 * ms, 30 * ms, 0, allCount},
		{"idle", time.Hour, time.Second, 0, 1},
		{"a quarter of a core", 20 * ms, 5 * ms, 0, 1},
		{"a few requests in a row", ms, ms, 0, 1},
		{"a burst, for which the idle hour gives no credit", 5 * ms, 5 * ms, 0, 2},
		{"a short pause", ms, 0, 0, 2},
		{"one and a half cores", time.Second, 1500 * ms, 0, 2},
		{"a burst on 2 cores", 5 * ms, 10 * ms, 0, allCount},
		{"an hour on 8 cores", time.Hour, 8 * time.Hour, 0, allCount},
		{"a pause of 100 ms after it", 100 * ms, 0, 0, 1},
		{"an announced task", 100 * ms, 0, maxExcess, allCount},
		{"its wait for a disk", 5 * ms, 0, 0, allCount},
	} {
		previousCount := e.getCount()
		hasChanged := e.addSample(e.uptime+step.duration, e.cpuTime+step.cpuTime, step.expectedTime)
		if e.getCount() != step.count || hasChanged != (previousCount != step.count) {
			t.Fatalf("after %s: the count is %d and hasChanged %t, expected %d", step.name, e.getCount(), hasChanged, step.count)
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
	repeatUntilCount(min(2, GetMaxCount()), ObserveLoad)
	repeatUntilCount(1, observeIdle)
	PrepareLongTask()
	repeatUntilCount(GetMaxCount(), runtime.Gosched)
}
