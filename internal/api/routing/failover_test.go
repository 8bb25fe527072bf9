package routing_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/api/routing"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// A member that is cut off holds a request until its deadline, and tells a probe that it is not in service.
func TestCallWithoutABudgetLeavesMembersThatAreNotInService(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for range 20 {
			router, cutOff := newProbedRouter(t, 0, 0), seat.NewSet(0, 1, 2)
			for index := range cutOff.All() {
				router.GetNode(int(index)).Cluster = delayedProbe{isOutOfService: true}
			}
			for router.GetBudget(0).TakeFailover() {
			}
			_, err := routing.Run(t.Context(), router, routing.Call[struct{}]{Preferred: cutOff, Send: func(ctx context.Context, node *routing.Node) (struct{}, error) {
				if cutOff.Has(node.GetSeat()) {
					return sendWithoutAnswer(ctx, node)
				}
				return struct{}{}, nil
			}})
			require.NoError(t, err)
		}
	})
}

func TestGroupWhoseMembersAllNameThemselvesAsTheCauseGetsFewExtraAttempts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callCount = 500
		router := newProbedRouter(t, 0, 0)
		var attemptCount atomic.Int64
		for range callCount {
			_, err := routing.Run(t.Context(), router, routing.Call[struct{}]{Send: func(context.Context, *routing.Node) (struct{}, error) {
				attemptCount.Add(1)
				return struct{}{}, apierror.New(apierror.NoQuorum, "scripted").WithMemberCause()
			}})
			require.Equal(t, apierror.NoQuorum, apierror.GetCode(err))
			time.Sleep(10 * time.Millisecond)
		}
		require.Less(t, attemptCount.Load(), int64(2*callCount))
	})
}
