package routing_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/api/routing"
	"github.com/dilmun-keyvault/dilmun/internal/base/wait"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// runWaitingWrite runs a write that the log decides after decisionDelay, and returns the number of its attempts until then.
// Unless isRefused, each member waits for the decision. Otherwise only the first does, and the others answer Overloaded.
func runWaitingWrite(t *testing.T, decisionDelay time.Duration, isCostly, isRefused bool) int64 {
	decisionTime := time.Now().Add(decisionDelay)
	var attemptCount atomic.Int64
	var responders seat.Set
	_, err := routing.Run(t.Context(), newProbedRouter(t, 0, time.Millisecond), routing.Call[struct{}]{
		IsWrite: true, IsCostly: isCostly,
		Send: func(ctx context.Context, _ *routing.Node) (struct{}, error) {
			if time.Now().Before(decisionTime) && attemptCount.Add(1) > 1 && isRefused {
				return struct{}{}, apierror.New(apierror.Overloaded, "scripted")
			}
			return struct{}{}, wait.Sleep(ctx, time.Until(decisionTime))
		},
		Collect: func(node *routing.Node, _ struct{}) int {
			responders = responders.With(node.GetSeat())
			return seat.Threshold - responders.GetSize()
		},
	})
	require.NoError(t, err)
	require.Less(t, time.Since(decisionTime), 100*time.Millisecond)
	return attemptCount.Load()
}

func TestRefusedWriteBacksOffUntilItsDecision(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { require.LessOrEqual(t, runWaitingWrite(t, 20*time.Second, false, true), int64(20)) })
}

func TestCostlyWriteAsksOneMoreMemberPerDoublingOfItsAge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { require.EqualValues(t, 3, runWaitingWrite(t, 4*time.Second, true, false)) })
}

func TestCallsThatEndBeforeAnyFailoverReportASilentGroup(t *testing.T) {
	for pausedCount, expected := range map[int]apierror.Code{4: apierror.NoQuorum, 3: apierror.Overloaded} {
		synctest.Test(t, func(t *testing.T) {
			router := newProbedRouter(t, pausedCount, time.Millisecond)
			for callIndex := range 20 {
				_, err := routing.Run(t.Context(), router, routing.Call[struct{}]{QuorumTimeout: 110 * time.Millisecond, Send: sendWithoutAnswer})
				if callIndex > 0 {
					require.Equal(t, expected, apierror.GetCode(err))
				}
			}
		})
	}
}
