package processors

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBacklogStartsAllProcessorsBesideBusyProcesses(t *testing.T) {
	defer currentMaxCount.Store(currentMaxCount.Swap(8))
	var e estimator
	// The process gets half of a core.
	runFor := func(duration time.Duration, hasBacklog func(index int) bool) int {
		for index := range int(duration / sampleInterval) {
			runnableCount := uint64(minBacklogLength - 1)
			if hasBacklog(index) {
				runnableCount++
			}
			e.addBacklogSample(e.uptime+sampleInterval, runnableCount)
			e.addSample(e.uptime+sampleInterval, e.cpuTime+sampleInterval/2, 0)
		}
		return e.getCount()
	}
	require.Equal(t, 1, runFor(time.Second, func(index int) bool { return index%maxBacklogCount != maxBacklogCount-1 }))
	require.Equal(t, 8, runFor(maxBacklogCount*sampleInterval, func(int) bool { return true }))
	require.Equal(t, 8, runFor(backlogHoldTime/2, func(int) bool { return false }))
	require.Equal(t, 1, runFor(backlogHoldTime, func(int) bool { return false }))
}

func TestLongWaitOfFewGoroutinesIsABacklog(t *testing.T) {
	for probeWait, expected := range map[time.Duration]bool{minBacklogWait - 1: false, minBacklogWait: true} {
		e := estimator{probeWait: probeWait}
		for range maxBacklogCount {
			e.addBacklogSample(e.backlogUptime+sampleInterval, 1)
		}
		require.Equal(t, expected, e.holdEndTime > 0)
	}
}

func TestLoadedProcessFollowsARaisedLimit(t *testing.T) {
	defer func(count, current int, isFixed bool) {
		maxCount, isCountFixed = count, isFixed
		currentMaxCount.Store(0)
		runtime.GOMAXPROCS(current)
	}(maxCount, runtime.GOMAXPROCS(0), isCountFixed)
	runtime.SetDefaultGOMAXPROCS()
	limit := runtime.GOMAXPROCS(1)
	maxCount, isCountFixed, load = 1, false, estimator{}
	currentMaxCount.Store(0)
	applyCount()
	require.Equal(t, []int{limit, limit}, []int{runtime.GOMAXPROCS(0), GetMaxCount()})
}
