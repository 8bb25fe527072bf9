package routing_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/api/routing"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

func TestOutageOfAnotherGroupPreventsNoFailover(t *testing.T) {
	for name, send := range map[string]sendFunction{"late": sendWithoutAnswer, "no_quorum": newFailingSender(apierror.NoQuorum)} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				router := newProbedRouter(t, 0, 0)
				for range 500 {
					_, err := routing.Run(t.Context(), router, routing.Call[struct{}]{NeedsOtherGroups: true, Send: send})
					require.Error(t, err)
					require.True(t, router.HasQuorum(0))
				}
				var attemptCount atomic.Int64
				_, err := routing.Run(t.Context(), router, routing.Call[struct{}]{Send: func(ctx context.Context, node *routing.Node) (struct{}, error) {
					if attemptCount.Add(1) == 1 {
						return sendWithoutAnswer(ctx, node)
					}
					return struct{}{}, nil
				}})
				require.NoError(t, err)
			})
		})
	}
}

func TestWriteReportsNoQuorumBeforeItsCallersDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), routing.DefaultQuorumTimeout-time.Millisecond)
		defer cancel()
		_, err := routing.Run(ctx, newProbedRouter(t, 0, 0), routing.Call[struct{}]{
			IsWrite: true, QuorumTimeout: routing.ComputeQuorumTimeout(ctx), Send: newFailingSender(apierror.Unavailable),
		})
		require.Equal(t, apierror.NoQuorum, apierror.GetCode(err), err)
	})
}

func TestLookupLeavesPausedMembersDuringAnOutageOfAnotherGroup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		router := newProbedRouter(t, 0, 0)
		pauseTime := time.Now().Add(time.Hour)
		for number := range 3 {
			router.GetNode(number).Cluster = pausedProbe{pauseTime: pauseTime, recoveryTime: pauseTime.Add(time.Hour)}
		}
		for range 500 {
			_, err := routing.Run(t.Context(), router, routing.Call[struct{}]{NeedsOtherGroups: true, Send: sendWithoutAnswer})
			require.Error(t, err)
		}
		time.Sleep(time.Until(pauseTime) + time.Second)
		for range 50 {
			_, err := routing.Run(t.Context(), router, routing.Call[struct{}]{NeedsOtherGroups: true, Send: func(ctx context.Context, node *routing.Node) (struct{}, error) {
				if node.Number < 3 {
					return sendWithoutAnswer(ctx, node)
				}
				return struct{}{}, nil
			}})
			require.NoError(t, err)
		}
	})
}

// Each lookup needs group 1, which is down. Its member in group 0 learns the caller's remaining time as of the sending.
func TestDistantClientLearnsOfTheOutageOfAnotherGroup(t *testing.T) {
	// The delay is one round trip of 250 ms, or the 3 round trips of 150 ms of a new connection.
	for _, delay := range []time.Duration{250 * time.Millisecond, 450 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			memberRouter := newProbedRouter(t, seat.Count, 0)
			_, err := routing.Run(t.Context(), newProbedRouter(t, 0, delay), routing.Call[struct{}]{NeedsOtherGroups: true, Send: func(ctx context.Context, _ *routing.Node) (struct{}, error) {
				response, err := routing.Run(ctx, memberRouter, routing.Call[struct{}]{
					Group: 1, IsWrite: true, QuorumTimeout: routing.ComputeQuorumTimeout(ctx), Send: sendWithoutAnswer,
				})
				time.Sleep(delay)
				return response, err
			}})
			require.Equal(t, apierror.NoQuorum, apierror.GetCode(err), err)
		})
	}
}

// The members answer each probe after 200 ms, so none ignores them.
func TestLookupsOfADistantClientLeaveTheFailoversOfOtherCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		router := newProbedRouter(t, 0, 200*time.Millisecond)
		var lookups sync.WaitGroup
		for range 1000 {
			lookups.Go(func() {
				_, err := routing.Run(t.Context(), router, routing.Call[struct{}]{NeedsOtherGroups: true, Send: sendWithoutAnswer})
				assert.Error(t, err)
			})
			time.Sleep(10 * time.Millisecond)
		}
		lookups.Wait()
		require.True(t, router.GetBudget(0).TakeHedge())
	})
}

func TestLookupOutlastsAShortPauseOfAnotherGroup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), routing.DefaultQuorumTimeout)
		defer cancel()
		// The pause takes 1 s, and each answer 100 ms more.
		router, answerTime := newProbedRouter(t, 0, 0), time.Now().Add(1100*time.Millisecond)
		for number := range seat.Count {
			router.GetNode(number).Cluster = pausedProbe{recoveryTime: answerTime}
		}
		_, err := routing.Run(ctx, router, routing.Call[struct{}]{IsWrite: true, QuorumTimeout: routing.ComputeQuorumTimeout(ctx), Send: func(context.Context, *routing.Node) (struct{}, error) {
			time.Sleep(time.Until(answerTime))
			return struct{}{}, nil
		}})
		require.NoError(t, err)
	})
}

func TestCostlyCallLeavesEarlyOnlyAMemberThatIgnoresProbes(t *testing.T) {
	for isPaused, expected := range map[bool]time.Duration{false: 1200 * time.Millisecond, true: 600 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			router, startTime := newProbedRouter(t, 0, 0), time.Now()
			if isPaused {
				for number := range seat.Count {
					router.GetNode(number).Cluster = pausedProbe{pauseTime: startTime, recoveryTime: startTime.Add(time.Hour)}
				}
			}
			var attemptCount atomic.Int64
			_, err := routing.Run(t.Context(), router, routing.Call[struct{}]{IsWrite: true, IsCostly: true, Send: func(ctx context.Context, node *routing.Node) (struct{}, error) {
				if attemptCount.Add(1) == 1 {
					return sendWithoutAnswer(ctx, node)
				}
				return struct{}{}, nil
			}})
			require.NoError(t, err)
			require.Equal(t, expected, time.Since(startTime))
		})
	}
}
