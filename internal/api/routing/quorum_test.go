package routing_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/api/dilmun/v1/dilmunv1connect"
	"github.com/dilmun-keyvault/dilmun/internal/api/routing"
	"github.com/dilmun-keyvault/dilmun/internal/base/wait"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// delayedProbe answers Probe after delay.
type delayedProbe struct {
	dilmunv1connect.ClusterServiceClient
	delay          time.Duration
	isOutOfService bool
}

func (p delayedProbe) Probe(ctx context.Context, _ *dilmunv1.ProbeRequest) (*dilmunv1.ProbeResponse, error) {
	if err := wait.Sleep(ctx, p.delay); err != nil {
		return nil, err
	}
	return &dilmunv1.ProbeResponse{IsServing: !p.isOutOfService}, nil
}

// newProbedRouter returns a router for 2 groups. The first pausedCount members of each answer no probe, and the others after probeDelay.
func newProbedRouter(t *testing.T, pausedCount int, probeDelay time.Duration) *routing.Router {
	current := &topology.Signed{Topology: &topology.Topology{Groups: make([]topology.Group, 2)}}
	router := routing.NewRouter(routing.Config{GetTopology: func() *topology.Signed { return current }})
	for number := range 2 * seat.Count {
		router.GetNode(number).Cluster = delayedProbe{delay: probeDelay}
		if number%seat.Count < pausedCount {
			router.GetNode(number).Cluster = delayedProbe{delay: time.Hour}
		}
	}
	t.Cleanup(func() {
		router.Close()
		time.Sleep(time.Minute) // The probes end.
	})
	return router
}

func sendWithoutAnswer(ctx context.Context, _ *routing.Node) (struct{}, error) {
	<-ctx.Done()
	return struct{}{}, ctx.Err()
}

// No member answers a request in time. Those that run answer a probe after 400 ms.
func TestLateCallIsNoQuorumOnlyIfFourMembersAreMissing(t *testing.T) {
	for name, test := range map[string]struct {
		call           routing.Call[struct{}]
		callCount      int
		codeWithQuorum apierror.Code
	}{
		"signature":  {routing.Call[struct{}]{}, 1, apierror.Overloaded},
		"signatures": {routing.Call[struct{}]{}, 50, apierror.Overloaded},
		"write":      {routing.Call[struct{}]{IsWrite: true}, 1, apierror.Unavailable},
	} {
		for pausedCount, expectedCode := range map[int]apierror.Code{0: test.codeWithQuorum, 3: test.codeWithQuorum, 4: apierror.NoQuorum} {
			t.Run(fmt.Sprintf("%s with %d paused", name, pausedCount), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					router, call := newProbedRouter(t, pausedCount, 400*time.Millisecond), test.call
					call.Send = sendWithoutAnswer
					for round := range 3 {
						var calls sync.WaitGroup
						for range test.callCount {
							calls.Go(func() {
								_, err := routing.Run(t.Context(), router, call)
								assert.Equal(t, expectedCode, apierror.GetCode(err), "round %d: %v", round, err)
							})
						}
						calls.Wait()
					}
				})
			})
		}
	}
}

func TestMemberOutOfServiceCompletesNoQuorum(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		router := newProbedRouter(t, 3, 0)
		router.GetNode(6).Cluster = delayedProbe{isOutOfService: true}
		_, err := routing.Run(t.Context(), router, routing.Call[struct{}]{Send: sendWithoutAnswer})
		require.Equal(t, apierror.NoQuorum, apierror.GetCode(err))
	})
}

// Three members are cut off, and the others need 800 ms to sign without them. Each router has used up its hedges.
func TestFailoverAsksAMemberThatAnswersItsProbe(t *testing.T) {
	for range 100 {
		synctest.Test(t, func(t *testing.T) {
			router := newProbedRouter(t, 3, 0)
			for router.GetBudget(0).TakeHedge() {
			}
			_, err := routing.Run(t.Context(), router, routing.Call[struct{}]{
				Send: func(ctx context.Context, node *routing.Node) (struct{}, error) {
					if node.GetSeat() < 3 {
						return sendWithoutAnswer(ctx, node)
					}
					return struct{}{}, wait.Sleep(ctx, 800*time.Millisecond)
				},
			})
			require.NoError(t, err)
		})
	}
}

func TestWriteWaitsForMembersThatRefuseItAndAnswerNoProbeInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout = 10 * time.Second
		admissionTime := time.Now().Add(2 * timeout)
		_, err := routing.Run(t.Context(), newProbedRouter(t, 0, timeout), routing.Call[struct{}]{
			IsWrite: true, QuorumTimeout: timeout,
			Send: func(context.Context, *routing.Node) (response struct{}, err error) {
				if time.Now().Before(admissionTime) {
					err = apierror.New(apierror.Overloaded, "scripted")
				}
				return response, err
			},
		})
		require.NoError(t, err)
	})
}

func TestOutageOfOneGroupLeavesAnotherItsFailovers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		router := newProbedRouter(t, 3, 0)
		for range 300 {
			_, err := routing.Run(t.Context(), router, routing.Call[struct{}]{
				Send: func(context.Context, *routing.Node) (struct{}, error) {
					return struct{}{}, apierror.New(apierror.NoQuorum, "scripted")
				},
			})
			require.Equal(t, apierror.NoQuorum, apierror.GetCode(err))
		}
		for range 20 {
			_, err := routing.Run(t.Context(), router, routing.Call[struct{}]{
				Group: 1,
				Send: func(ctx context.Context, node *routing.Node) (struct{}, error) {
					if node.GetSeat() < 3 {
						return sendWithoutAnswer(ctx, node)
					}
					return struct{}{}, nil
				},
			})
			require.NoError(t, err)
		}
	})
}
