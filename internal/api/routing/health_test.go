package routing_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/api/dilmun/v1/dilmunv1connect"
	"github.com/dilmun-keyvault/dilmun/internal/api/routing"
	"github.com/dilmun-keyvault/dilmun/internal/base/wait"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// pausedProbe answers no Probe between pauseTime and recoveryTime.
type pausedProbe struct {
	dilmunv1connect.ClusterServiceClient
	pauseTime, recoveryTime time.Time
}

func (p pausedProbe) Probe(ctx context.Context, request *dilmunv1.ProbeRequest) (*dilmunv1.ProbeResponse, error) {
	var delay time.Duration
	if time.Now().After(p.pauseTime) {
		delay = time.Until(p.recoveryTime)
	}
	return delayedProbe{delay: delay}.Probe(ctx, request)
}

type sendFunction = func(context.Context, *routing.Node) (struct{}, error)

func newFailingSender(code apierror.Code) sendFunction {
	return func(context.Context, *routing.Node) (struct{}, error) {
		return struct{}{}, apierror.New(code, "scripted")
	}
}

func TestUnresponsiveMemberGetsNoRequestUntilItAnswersAProbe(t *testing.T) {
	for name, sendToFaulty := range map[string]sendFunction{"silent": sendWithoutAnswer, "failed": newFailingSender(apierror.Unavailable)} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				router := newProbedRouter(t, 0, 0)
				recoveryTime := time.Now().Add(time.Minute)
				router.GetNode(0).Cluster = pausedProbe{recoveryTime: recoveryTime}
				var faultyCount, recoveredCount atomic.Int64
				for range 1200 {
					_, err := routing.Run(t.Context(), router, routing.Call[struct{}]{Send: func(ctx context.Context, node *routing.Node) (struct{}, error) {
						if node.Number == 0 && time.Now().Before(recoveryTime) {
							faultyCount.Add(1)
							return sendToFaulty(ctx, node)
						} else if node.Number == 0 {
							recoveredCount.Add(1)
						}
						return struct{}{}, nil
					}})
					require.NoError(t, err)
					time.Sleep(100 * time.Millisecond)
				}
				require.EqualValues(t, 1, faultyCount.Load())
				require.Positive(t, recoveredCount.Load())
			})
		})
	}
}

func TestGroupThatSignsNothingGetsABoundedNumberOfExtraAttempts(t *testing.T) {
	for name, send := range map[string]sendFunction{"late": sendWithoutAnswer, "no_quorum": newFailingSender(apierror.NoQuorum)} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const callCount = 500
				router := newProbedRouter(t, 0, 0)
				var attemptCount atomic.Int64
				for range callCount {
					_, err := routing.Run(t.Context(), router, routing.Call[struct{}]{Send: func(ctx context.Context, node *routing.Node) (struct{}, error) {
						attemptCount.Add(1)
						return send(ctx, node)
					}})
					require.Error(t, err)
				}
				require.Less(t, attemptCount.Load(), int64(2*callCount))
			})
		})
	}
}

func TestWriteEndsEarlyOnlyWithoutAQuorum(t *testing.T) {
	runWrite := func(t *testing.T, router *routing.Router, call routing.Call[struct{}]) (apierror.Code, time.Duration) {
		startTime := time.Now()
		call.IsWrite = true
		_, err := routing.Run(t.Context(), router, call)
		return apierror.GetCode(err), time.Since(startTime)
	}
	for name, check := range map[string]func(*testing.T){
		"failed members, and another group": func(t *testing.T) {
			code, duration := runWrite(t, newProbedRouter(t, 0, 0), routing.Call[struct{}]{HasAlternative: true, Send: newFailingSender(apierror.Unavailable)})
			require.Equal(t, apierror.NoQuorum, code)
			require.Zero(t, duration)
		},
		"members that keep disagreeing": func(t *testing.T) {
			code, duration := runWrite(t, newProbedRouter(t, 0, 0), routing.Call[struct{}]{
				Send:    func(context.Context, *routing.Node) (struct{}, error) { return struct{}{}, nil },
				Collect: func(*routing.Node, struct{}) int { return 1 },
			})
			require.Equal(t, apierror.NoQuorum, code)
			require.LessOrEqual(t, duration, routing.DefaultQuorumTimeout)
		},
		"members that have restarted, and work on their second attempt": func(t *testing.T) {
			var attemptCount atomic.Int64
			code, _ := runWrite(t, newProbedRouter(t, 0, 0), routing.Call[struct{}]{QuorumTimeout: 5 * time.Second, Send: func(ctx context.Context, _ *routing.Node) (struct{}, error) {
				if attemptCount.Add(1) <= seat.Count {
					return struct{}{}, apierror.New(apierror.Unavailable, "scripted")
				}
				return struct{}{}, wait.Sleep(ctx, 10*time.Second)
			}})
			require.Empty(t, code)
		},
		"a pause of the group during a long write": func(t *testing.T) {
			router, startTime := newProbedRouter(t, 0, 0), time.Now()
			for number := range seat.Count {
				router.GetNode(number).Cluster = pausedProbe{pauseTime: startTime.Add(8 * time.Second), recoveryTime: startTime.Add(10 * time.Second)}
			}
			code, _ := runWrite(t, router, routing.Call[struct{}]{Send: func(ctx context.Context, _ *routing.Node) (struct{}, error) {
				return struct{}{}, wait.Sleep(ctx, 12*time.Second)
			}})
			require.Empty(t, code)
		},
	} {
		t.Run(name, func(t *testing.T) { synctest.Test(t, check) })
	}
}
