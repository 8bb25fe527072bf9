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
	"github.com/dilmun-keyvault/dilmun/internal/signing/retry"
)

// A member waits for a newer topology before it refuses a credential. Two such waits follow the failovers.
// Each also costs a failover, and no success refills that budget.
func TestRevokedCredentialIsUnauthenticatedBesidePausedMembers(t *testing.T) {
	const pausedCount = 2
	for name, test := range map[string]struct {
		roundTrip        time.Duration
		earlierCallCount int
	}{
		"slow members":           {roundTrip: 290 * time.Millisecond},
		"after earlier refusals": {roundTrip: time.Millisecond, earlierCallCount: 100},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				router := newProbedRouter(t, 0, test.roundTrip)
				sendDenied := func(context.Context, *routing.Node) (struct{}, error) {
					time.Sleep(retry.MaxHedgeDelay + test.roundTrip)
					return struct{}{}, apierror.New(apierror.Unauthenticated, "scripted")
				}
				for range test.earlierCallCount {
					_, err := routing.Run(t.Context(), router, routing.Call[struct{}]{Send: sendDenied})
					require.Equal(t, apierror.Unauthenticated, apierror.GetCode(err))
				}
				var attemptCount atomic.Int64
				_, err := routing.Run(t.Context(), router, routing.Call[struct{}]{Send: func(ctx context.Context, node *routing.Node) (struct{}, error) {
					if attemptCount.Add(1) <= pausedCount {
						return sendWithoutAnswer(ctx, node)
					}
					return sendDenied(ctx, node)
				}})
				require.Equal(t, apierror.Unauthenticated, apierror.GetCode(err), "%v", err)
			})
		})
	}
}

// Members close the connections of a revoked credential, so its client has just excluded 2 of them beside the 3 paused ones.
func TestExcludedMembersConfirmADenial(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for range 20 {
			_, err := routing.Run(t.Context(), newProbedRouter(t, 3, 0), routing.Call[struct{}]{
				Excluded: seat.NewSet(0, 1, 2, 3, 4),
				Send: func(ctx context.Context, node *routing.Node) (struct{}, error) {
					if node.GetSeat() < 3 {
						return sendWithoutAnswer(ctx, node)
					}
					time.Sleep(retry.MaxHedgeDelay + time.Millisecond)
					return struct{}{}, apierror.New(apierror.Unauthenticated, "scripted")
				},
			})
			require.Equal(t, apierror.Unauthenticated, apierror.GetCode(err), "%v", err)
		}
	})
}
