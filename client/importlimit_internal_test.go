package client

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

// modelImporter stores 350 keys per second, in order of arrival.
type modelImporter struct {
	limit                      importLimit
	group                      chan struct{}
	calls                      sync.WaitGroup
	successCount, failureCount atomic.Int64
}

const modelImportRate = 350

func newModelImporter() *modelImporter { return &modelImporter{group: make(chan struct{}, 1)} }

func (m *modelImporter) importKeys(ctx context.Context, keyCount int) error {
	ticket, err := m.limit.admitCall(keyCount, 1)
	if err != nil {
		return err
	}
	defer ticket.release(ctx)
	for index := 0; index < keyCount; index += importBatchSize {
		count := min(keyCount-index, importBatchSize)
		endTurn, err := ticket.waitForTurn(ctx, count, index == 0)
		if err != nil {
			return err
		}
		for range count {
			select {
			case m.group <- struct{}{}:
				time.Sleep(time.Second / modelImportRate)
				<-m.group
			case <-ctx.Done():
			}
		}
		endTurn()
	}
	return ctx.Err()
}

func (m *modelImporter) startCall(t *testing.T, keyCount int, timeout time.Duration) {
	m.calls.Go(func() {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		if m.importKeys(ctx, keyCount) == nil {
			m.successCount.Add(int64(keyCount))
		} else {
			m.failureCount.Add(1)
		}
	})
}

// offerFlood offers 10 times the capacity for 20 s, and returns the goodput in percent and the time until the last call has ended.
func (m *modelImporter) offerFlood(t *testing.T, keyCount int, timeout time.Duration) (goodputPercent int, drainTime time.Duration) {
	start := time.Now()
	for time.Since(start) < 20*time.Second {
		m.startCall(t, keyCount, timeout)
		time.Sleep(time.Duration(keyCount) * time.Second / (10 * modelImportRate))
	}
	end := time.Now()
	m.calls.Wait()
	return int(100 * float64(m.successCount.Load()) / modelImportRate / time.Since(start).Seconds()), time.Since(end)
}

func TestConcurrentBulkImportsWaitForEachOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newModelImporter()
		for range 5 {
			m.startCall(t, 4096, time.Hour)
		}
		m.calls.Wait()
		require.Zero(t, m.failureCount.Load())
	})
}

func TestFloodOfBulkImportsLeavesNoneWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		goodputPercent, drainTime := newModelImporter().offerFlood(t, importBatchSize, time.Hour)
		require.Greater(t, goodputPercent, 90)
		require.LessOrEqual(t, drainTime, maxBulkKeyCount*time.Second/modelImportRate)
	})
}

func TestFloodOfImportsWithAShortDeadlineKeepsItsGoodput(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newModelImporter()
		goodputPercent, _ := m.offerFlood(t, 4, time.Second)
		require.Greater(t, goodputPercent, 75)

		time.Sleep(importOverloadDuration)
		m.failureCount.Store(0)
		for range maxSmallKeyCount {
			m.startCall(t, 1, time.Hour)
		}
		m.calls.Wait()
		require.Zero(t, m.failureCount.Load(), "the flood limits a later burst")
	})
}

func TestFloodOfBulkImportsEndsInTimeAndMeetsDeadlines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const issue = "Floods of imports recover late"
		_, drainTime := newModelImporter().offerFlood(t, importBatchSize/2, time.Hour)
		testenv.ExpectFailure(t, issue, func(t require.TestingT) { require.Less(t, drainTime, 2*time.Second) })
		// The group would store such a call in 1.5 s.
		goodputPercent, _ := newModelImporter().offerFlood(t, importBatchSize/2, 2*time.Second)
		testenv.ExpectFailure(t, issue, func(t require.TestingT) { require.Greater(t, goodputPercent, 75) })
	})
}
