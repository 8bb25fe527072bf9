package routing_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/api/routing"
	"github.com/dilmun-keyvault/dilmun/internal/base/wait"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/signing/admission"
)

// signAtInterval starts callCount calls for the key in slot, and returns how many succeeded.
func signAtInterval(t *testing.T, router *routing.Router, slot uint16, callCount int, interval time.Duration, send sendFunction) int {
	request := &auth.Request{Operation: auth.Sign, KeyID: keyid.New(0, 0, slot, keyid.Ed25519, nil)}
	var calls sync.WaitGroup
	var signedCount atomic.Int64
	for range callCount {
		calls.Go(func() {
			if _, err := routing.Run(t.Context(), router, routing.Call[struct{}]{Request: request, Send: send}); err == nil {
				signedCount.Add(1)
			}
		})
		time.Sleep(interval)
	}
	calls.Wait()
	return int(signedCount.Load())
}

func sendWithLatency(ctx context.Context, _ *routing.Node) (struct{}, error) {
	return struct{}{}, wait.Sleep(ctx, 200*time.Millisecond)
}

// newLimitedSender signs 200 requests at a time, or 1,000 per second.
func newLimitedSender(refusedCount *atomic.Int64) sendFunction {
	var runningCount atomic.Int64
	return func(ctx context.Context, node *routing.Node) (struct{}, error) {
		defer runningCount.Add(-1)
		if runningCount.Add(1) > 200 {
			refusedCount.Add(1)
			return newFailingSender(apierror.Overloaded)(ctx, node)
		}
		return sendWithLatency(ctx, node)
	}
}

// The group is offered 10 times its capacity.
func TestClientRefusesItsSurplusWithoutAskingAMember(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		router := newProbedRouter(t, 0, 0)
		var refusedCount atomic.Int64
		otherKeyCount := make(chan int)
		go func() { otherKeyCount <- signAtInterval(t, router, 1, 8, 250*time.Millisecond, sendWithLatency) }()
		signedCount := signAtInterval(t, router, 0, 20_000, 100*time.Microsecond, newLimitedSender(&refusedCount))
		require.Equal(t, 8, <-otherKeyCount)
		require.Greater(t, signedCount, 1800)
		require.Less(t, int(refusedCount.Load()), signedCount/2)

		time.Sleep(admission.RetryAfter)
		burstSize := admission.MaxWaitingCount
		require.Equal(t, burstSize, signAtInterval(t, router, 0, burstSize, 0, sendWithLatency))
	})
}

func TestRefusalsOfThreeMembersThrottleNoBurst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callCount = 1000
		router := newProbedRouter(t, 0, 0)
		require.Less(t, signAtInterval(t, router, 0, callCount, 0, func(ctx context.Context, node *routing.Node) (struct{}, error) {
			if node.Number < 3 {
				return newFailingSender(apierror.Overloaded)(ctx, node)
			}
			return sendWithLatency(ctx, node)
		}), callCount)
		require.Equal(t, callCount, signAtInterval(t, router, 0, callCount, 0, sendWithLatency))
	})
}

func TestHotKeysThrottleNoBatchOfAnotherKey(t *testing.T) {
	for hotKeyCount, batchSize := range map[uint16]int{1: admission.GetMaxMemberCredits(keyid.Ed25519), 4: 16} {
		synctest.Test(t, func(t *testing.T) {
			router, send := newProbedRouter(t, 0, 0), newLimitedSender(new(atomic.Int64))
			var floods sync.WaitGroup
			for slot := range hotKeyCount {
				floods.Go(func() { signAtInterval(t, router, slot, 3000, 300*time.Microsecond, send) })
			}
			time.Sleep(700 * time.Millisecond)
			signedCount := signAtInterval(t, router, hotKeyCount, batchSize, 0, sendWithLatency)
			floods.Wait()
			require.Equal(t, batchSize, signedCount)
		})
	}
}

// The members queue what they cannot sign, and refuse nothing in the first RequestTimeout of a backlog.
func TestFloodOfAnIdleGroupPassesOneBurstToItsMembers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var sentCount atomic.Int64
		signAtInterval(t, newProbedRouter(t, 0, 0), 0, 10_000, 10*time.Microsecond, func(ctx context.Context, node *routing.Node) (struct{}, error) {
			sentCount.Add(1)
			return sendWithLatency(ctx, node)
		})
		require.Equal(t, admission.MaxWaitingCount+admission.WindowCost, int(sentCount.Load()))
	})
}

// The group refuses only for a moment, and then signs the throttle's window. Without the throttle it would get the whole flood again.
func TestThrottleLastsAsLongAsItsSurplus(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var refusedCount, runningCount atomic.Int64
		limitedSend, start := newLimitedSender(&refusedCount), time.Now()
		signAtInterval(t, newProbedRouter(t, 0, 0), 0, 15_000, 100*time.Microsecond, func(ctx context.Context, node *routing.Node) (struct{}, error) {
			if time.Since(start) < 100*time.Millisecond {
				return limitedSend(ctx, node)
			}
			defer runningCount.Add(-1)
			if count := runningCount.Add(1); count == 500 {
				t.Errorf("%d calls run after %v", count, time.Since(start))
			}
			return sendWithLatency(ctx, node)
		})
	})
}
