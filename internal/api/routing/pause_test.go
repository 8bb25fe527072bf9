package routing_test

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/api/dilmun/v1/dilmunv1connect"
	"github.com/dilmun-keyvault/dilmun/internal/api/routing"
	"github.com/dilmun-keyvault/dilmun/internal/base/wait"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// runQuorumCall runs call until 4 members have answered.
func runQuorumCall(ctx context.Context, router *routing.Router, call routing.Call[struct{}]) error {
	var responders seat.Set
	call.Collect = func(node *routing.Node, _ struct{}) int {
		responders = responders.With(node.GetSeat())
		return seat.Threshold - responders.GetSize()
	}
	_, err := routing.Run(ctx, router, call)
	return err
}

// distantMember answers after one round trip. Its first request begins a connection, which takes two more.
type distantMember struct {
	dilmunv1connect.ClusterServiceClient
	roundTrip      time.Duration
	getConnectTime func() time.Time
}

func (m distantMember) Probe(ctx context.Context, _ *dilmunv1.ProbeRequest) (*dilmunv1.ProbeResponse, error) {
	return &dilmunv1.ProbeResponse{IsServing: true}, wait.Sleep(ctx, max(time.Until(m.getConnectTime()), 0)+m.roundTrip)
}

func TestNewDistantClientReadsBesideThreePausedMembers(t *testing.T) {
	const roundTrip, pausedCount = 200 * time.Millisecond, 3
	for range 300 {
		synctest.Test(t, func(t *testing.T) {
			router := newProbedRouter(t, pausedCount, 0)
			for number := pausedCount; number < seat.Count; number++ {
				router.GetNode(number).Cluster = distantMember{roundTrip: roundTrip, getConnectTime: sync.OnceValue(func() time.Time { return time.Now().Add(2 * roundTrip) })}
			}
			require.NoError(t, runQuorumCall(t.Context(), router, routing.Call[struct{}]{Send: func(ctx context.Context, node *routing.Node) (struct{}, error) {
				// The second round trip fetches the roster links that verify the attestation.
				_, err := node.Cluster.Probe(ctx, &dilmunv1.ProbeRequest{})
				if err == nil {
					_, err = node.Cluster.Probe(ctx, &dilmunv1.ProbeRequest{})
				}
				return struct{}{}, err
			}}))
		})
	}
}

// Each member of group 0 asks group 1, as it does for the home of a label.
func TestLookupOutlastsAPauseOfAnotherGroup(t *testing.T) {
	for pause := time.Second; pause <= 1600*time.Millisecond; pause += 25 * time.Millisecond {
		synctest.Test(t, func(t *testing.T) {
			resumeTime := time.Now().Add(pause)
			var memberRouters [seat.Count]*routing.Router
			for i := range memberRouters {
				memberRouters[i] = newProbedRouter(t, 0, 0)
				for number := range seat.Count {
					memberRouters[i].GetNode(seat.Count + number).Cluster = pausedProbe{recoveryTime: resumeTime}
				}
			}
			askPausedGroup := func(ctx context.Context, _ *routing.Node) (struct{}, error) {
				return struct{}{}, wait.Sleep(ctx, max(time.Until(resumeTime), 0)+time.Millisecond)
			}
			require.NoError(t, runQuorumCall(t.Context(), newProbedRouter(t, 0, time.Millisecond), routing.Call[struct{}]{
				NeedsOtherGroups: true,
				Send: func(ctx context.Context, node *routing.Node) (struct{}, error) {
					return struct{}{}, runQuorumCall(ctx, memberRouters[node.GetSeat()], routing.Call[struct{}]{
						Group: 1, IsWrite: true, QuorumTimeout: routing.ComputeQuorumTimeout(ctx), Send: askPausedGroup,
					})
				},
			}), pause)
		})
	}
}
