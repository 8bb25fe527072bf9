package gcpacer

import (
	"runtime"
	"runtime/metrics"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyObjectsWithPointersGetHeadroom(t *testing.T) {
	require.Equal(t, 100, computePercent(0, 0, 0))
	require.Equal(t, 100, computePercent(minHeadroom, 0, 0))
	require.Equal(t, 100, computePercent(10*minHeadroom, 10*minHeadroom, 0))
	require.Equal(t, 11, computePercent(10*minHeadroom, 0, 0))
	require.Equal(t, 1, computePercent(1000*minHeadroom, 0, 0))
}

func TestSmallHeapGetsHeadroomForItsRecentGarbage(t *testing.T) {
	require.Equal(t, 100, computePercent(minLiveSize, 0, minLiveSize))
	require.Equal(t, 400, computePercent(1, 0, 5*minLiveSize))
	require.Equal(t, 200, computePercent(maxBusyHeadroom/2, 0, 100*maxBusyHeadroom))
	require.Equal(t, 11, computePercent(10*minHeadroom, 0, 100*maxBusyHeadroom))
}

func TestPercentFollowsTheHeap(t *testing.T) {
	t.Setenv("GOGC", "")
	Start()
	waitForPercent := func(minPercent, maxPercent uint64) {
		require.Eventually(t, func() bool {
			runtime.GC()
			samples := []metrics.Sample{{Name: "/gc/gogc:percent"}}
			metrics.Read(samples)
			return samples[0].Value.Uint64() >= minPercent && samples[0].Value.Uint64() <= maxPercent
		}, time.Minute, time.Millisecond)
	}
	table := make([]byte, 4*minHeadroom)
	waitForPercent(20, 26)
	runtime.KeepAlive(table)
	waitForPercent(100, 100)
}

func TestCallbacksRunWhenGOMAXPROCSDecreasesDuringACollection(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	for range 20 {
		runtime.GOMAXPROCS(4)
		var pendingCount atomic.Int64
		for range 10_000 {
			pendingCount.Add(1)
			runAfterCollection(func() { pendingCount.Add(-1) })
		}
		go runtime.GC()
		runtime.Gosched()
		runtime.GOMAXPROCS(1)
		require.Eventually(t, func() bool {
			runtime.GC()
			return pendingCount.Load() == 0
		}, time.Minute, time.Millisecond)
	}
}
