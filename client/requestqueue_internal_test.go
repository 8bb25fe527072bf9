package client

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/api/routing"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/signing/admission"
)

func runLookup(t *testing.T, queue *requestQueue, timeout time.Duration, send func()) {
	queue.runRequest(t.Context(), keyid.ID{}, timeout, nil, func() error {
		send()
		return nil
	})
}

// 20 clients offer 1,000 lookups per second to a group that answers 200, in order of arrival.
func TestClientsOfAnOverloadedGroupGetTimelyAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const clientCount, timeout, serviceTime = 20, routing.DefaultQuorumTimeout, 5 * time.Millisecond
		var queues []*requestQueue
		for range clientCount {
			queues = append(queues, newRequestQueue(false))
		}
		group := make(chan struct{}, 1)
		var lookups sync.WaitGroup
		var answeredCount, lateCount atomic.Int64
		for index := range 10_000 {
			lookups.Go(func() {
				start, isAnswered := time.Now(), false
				runLookup(t, queues[index%clientCount], timeout, func() {
					select {
					case group <- struct{}{}:
						time.Sleep(serviceTime)
						<-group
						isAnswered = time.Since(start) < timeout
					case <-time.After(timeout - time.Since(start)):
					}
				})
				if index >= 8000 && isAnswered {
					answeredCount.Add(1)
				} else if index >= 8000 && time.Since(start) >= timeout {
					lateCount.Add(1)
				}
			})
			time.Sleep(time.Millisecond)
		}
		lookups.Wait()
		require.Greater(t, int(answeredCount.Load()), 300, "of the last 2 s")
		require.Zero(t, lateCount.Load())

		// Neither the flood nor a lone late lookup limits a later burst.
		time.Sleep(admission.RequestTimeout)
		runLookup(t, queues[0], timeout, func() { time.Sleep(time.Second) })
		start := time.Now()
		for range initialRunningCount {
			lookups.Go(func() { runLookup(t, queues[0], timeout, func() { time.Sleep(serviceTime) }) })
		}
		lookups.Wait()
		require.Equal(t, serviceTime, time.Since(start))
	})
}
