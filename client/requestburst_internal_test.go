package client

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/api/routing"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

// modelGroup applies changes one after the other, and answers each after a round trip.
type modelGroup struct {
	serviceTime, roundTripTime time.Duration
	log                        chan struct{}
	queue                      *requestQueue
	successCount, refusalCount atomic.Int64
}

func newModelGroup(ratePerSecond int, roundTripTime time.Duration) *modelGroup {
	return &modelGroup{serviceTime: time.Second / time.Duration(ratePerSecond), roundTripTime: roundTripTime, log: make(chan struct{}, 1), queue: newRequestQueue(true)}
}

func (g *modelGroup) sendChange(t *testing.T) {
	if !g.queue.runRequest(t.Context(), keyid.ID{}, routing.DefaultQuorumTimeout, func() bool { return true }, func() error {
		g.log <- struct{}{}
		time.Sleep(g.serviceTime)
		<-g.log
		time.Sleep(g.roundTripTime)
		g.successCount.Add(1)
		return nil
	}) {
		g.refusalCount.Add(1)
		time.Sleep(100 * time.Millisecond)
	}
}

func TestBurstOfChangesWaitsForAnIdleGroup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		group := newModelGroup(400, 20*time.Millisecond)
		var changes sync.WaitGroup
		for range 3000 {
			changes.Go(func() { group.sendChange(t) })
		}
		time.Sleep(3 * time.Second)
		group.sendChange(t)
		changes.Wait()
		require.Zero(t, group.refusalCount.Load())
	})
}

func TestWorkersReachTheCapacityOfAGroupWithoutARefusal(t *testing.T) {
	for name, c := range map[string]struct {
		capacity, expectedRate int
		roundTripTime          time.Duration
	}{"small": {400, 400, 20 * time.Millisecond}, "large": {3400, 3400, 120 * time.Millisecond}, "distant": {3400, 768 / 2, 2 * time.Second}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				group, start := newModelGroup(c.capacity, c.roundTripTime), time.Now()
				var workers sync.WaitGroup
				for range 768 {
					workers.Go(func() {
						for time.Since(start) < 10*c.roundTripTime+4*time.Second {
							group.sendChange(t)
						}
					})
				}
				time.Sleep(10 * c.roundTripTime)
				earlierCount := group.successCount.Load()
				time.Sleep(4 * time.Second)
				rate := int(group.successCount.Load()-earlierCount) / 4
				workers.Wait()
				require.Zero(t, group.refusalCount.Load())
				require.Greater(t, rate, c.expectedRate*9/10)
			})
		})
	}
}

func TestFloodOfChangesLeavesNoBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		group := newModelGroup(400, 20*time.Millisecond)
		var changes sync.WaitGroup
		for range 5 * 4000 {
			changes.Go(func() { group.sendChange(t) })
			time.Sleep(time.Second / 4000)
		}
		end, successCount := time.Now(), group.successCount.Load()
		changes.Wait()
		require.Greater(t, int(successCount), 5*400*9/10)
		require.Less(t, time.Since(end), 2*time.Second)
	})
}

func TestWaitingChangeEndsWithoutAQuorum(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue, start := newRequestQueue(true), time.Now()
		var changes sync.WaitGroup
		for range 2 * initialRunningCount {
			changes.Go(func() {
				queue.runRequest(t.Context(), keyid.ID{}, time.Second, func() bool { return false }, func() error {
					time.Sleep(2 * time.Second)
					return nil
				})
			})
		}
		changes.Wait()
		require.Equal(t, 2*time.Second, time.Since(start))
	})
}

func TestClientRefusesNoCreationThatHasItsKey(t *testing.T) {
	request := &auth.Request{Operation: auth.CreateKey, Count: 1, BatchSize: 1, Label: "user", RequestID: "id"}
	require.True(t, isQueued(request))
	require.False(t, isQueued(request.WithRoute(auth.Route{Group: 1, Step: 1})))
}

func TestClientBoundsTheRunningRequestsOfEachKind(t *testing.T) {
	countRunning := func(request auth.Request) (peakCount int) {
		synctest.Test(t, func(t *testing.T) {
			sdk := &Client{session: &session{options: Options{Timeout: time.Minute}}}
			var requests sync.WaitGroup
			var startedCount atomic.Int64
			for range 2 * maxRunningCount {
				requests.Go(func() {
					_, _ = runInTurn(t.Context(), sdk, &request, func(context.Context, *Client) (*Key, error) {
						startedCount.Add(1)
						time.Sleep(time.Millisecond)
						return &Key{}, nil
					})
				})
			}
			synctest.Wait()
			peakCount = int(startedCount.Load())
			requests.Wait()
		})
		return peakCount
	}
	require.LessOrEqual(t, countRunning(auth.Request{Operation: auth.DisableKey}), maxRunningCount)
	for _, request := range []auth.Request{{Operation: auth.GetKey}, {Operation: auth.RefreshKey}, {Operation: auth.CreateKey, Count: 256, BatchSize: 256}} {
		peakCount := countRunning(request)
		testenv.ExpectFailure(t, "Floods of batches and lists recover late", func(t require.TestingT) { require.LessOrEqual(t, peakCount, maxRunningCount) })
	}
}
