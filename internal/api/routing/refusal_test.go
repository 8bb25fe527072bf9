package routing_test

import (
	"cmp"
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
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

func TestMemberThatWasAskedLateTurnsNoOutageIntoOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		current := &topology.Signed{Topology: &topology.Topology{Groups: make([]topology.Group, 1)}}
		router := routing.NewRouter(routing.Config{GetTopology: func() *topology.Signed { return current }})
		defer router.Close()
		var attemptCount atomic.Int64
		// Each member answers shortly before the caller's deadline, and only the first has waited long enough.
		answerTime := time.Now().Add(routing.DefaultQuorumTimeout - 100*time.Millisecond)
		_, err := routing.Run(t.Context(), router, routing.Call[struct{}]{Send: func(context.Context, *routing.Node) (struct{}, error) {
			number, code := attemptCount.Add(1), apierror.Overloaded
			if number == 1 {
				code = apierror.NoQuorum
			}
			time.Sleep(max(time.Until(answerTime), 0) + time.Duration(number)*time.Millisecond)
			return struct{}{}, apierror.New(code, "scripted")
		}})
		time.Sleep(time.Second) // Surplus attempts end.
		require.Equal(t, apierror.NoQuorum, apierror.GetCode(err), "%v", err)
	})
}

// Three members are paused, and three answer each repetition at once. The first response of the fourth is late, and disagrees.
func TestWriteWaitsForASlowFourthMember(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slowSeat = seat.Count - 1
		var responders, agreeing seat.Set
		answerTime := time.Now().Add(10 * time.Second)
		_, err := routing.Run(t.Context(), newProbedRouter(t, 3, 0), routing.Call[struct{}]{
			IsWrite: true,
			Send: func(ctx context.Context, node *routing.Node) (response struct{}, err error) {
				if node.GetSeat() < 3 {
					return sendWithoutAnswer(ctx, node)
				} else if node.GetSeat() == slowSeat {
					err = wait.Sleep(ctx, time.Until(answerTime))
				}
				return response, err
			},
			Collect: func(node *routing.Node, _ struct{}) int {
				if node.GetSeat() != slowSeat || responders.Has(slowSeat) {
					agreeing = agreeing.With(node.GetSeat())
				}
				responders = responders.With(node.GetSeat())
				return seat.Threshold - agreeing.GetSize()
			},
		})
		require.NoError(t, err)
	})
}

// One member is down, and one is cut off. The others give up after their own timeout, as in a refresh beside a stalled member.
func TestTimeoutOfTheMembersIsNoOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, err := routing.Run(t.Context(), newProbedRouter(t, 0, 0), routing.Call[struct{}]{
			IsWrite: true,
			Send: func(ctx context.Context, node *routing.Node) (struct{}, error) {
				if node.GetSeat() == seat.Count-1 {
					return struct{}{}, apierror.New(apierror.Unavailable, "connection refused")
				} else if node.GetSeat() == 0 {
					return struct{}{}, apierror.New(apierror.NoQuorum, "2 members are voting")
				}
				return struct{}{}, cmp.Or(wait.Sleep(ctx, 30*time.Second), error(apierror.New(apierror.Unavailable, "a seat took part in no refresh")))
			},
		})
		require.Equal(t, apierror.Unavailable, apierror.GetCode(err), "%v", err)
		require.ErrorContains(t, err, "a seat took part in no refresh")
	})
}

// Two members shed a creation that the other five have admitted, and key generation outlasts their timeout.
func TestTimeoutOfTheMembersBesideOverloadedOnesIsNoOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// The order of the attempts is random.
		for range 20 {
			_, err := routing.Run(t.Context(), newProbedRouter(t, 0, 0), routing.Call[struct{}]{
				IsWrite: true,
				Send: func(ctx context.Context, node *routing.Node) (struct{}, error) {
					if node.GetSeat() < 2 {
						return struct{}{}, apierror.New(apierror.Overloaded, "4 requests are waiting")
					}
					return struct{}{}, cmp.Or(wait.Sleep(ctx, 30*time.Second), error(apierror.New(apierror.Unavailable, "the request was not acknowledged")))
				},
			})
			require.Equal(t, apierror.Unavailable, apierror.GetCode(err), "%v", err)
		}
	})
}

// The call repeats the request at each member that has timed out, and ends while those attempts are in flight.
func TestRepeatedAttemptsDoNotHideTheTimeoutOfTheMembers(t *testing.T) {
	for name, otherResults := range map[string][]error{
		"all time out":   nil,
		"two confirm":    {nil, nil},
		"one is down":    {apierror.New(apierror.Unavailable, "connection refused")},
		"one is cut off": {apierror.New(apierror.NoQuorum, "2 members are voting")},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				// The order of the attempts and the backoff are random.
				for range 20 {
					var confirmed seat.Set
					var attemptCount atomic.Int64
					_, err := routing.Run(t.Context(), newProbedRouter(t, 0, 0), routing.Call[struct{}]{
						IsWrite: true,
						Send: func(ctx context.Context, node *routing.Node) (struct{}, error) {
							if int(node.GetSeat()) < len(otherResults) {
								return struct{}{}, otherResults[node.GetSeat()]
							}
							// Each repetition is late before the next member times out.
							timeout := 30*time.Second + time.Duration(attemptCount.Add(1))*200*time.Millisecond
							return struct{}{}, cmp.Or(wait.Sleep(ctx, timeout), error(apierror.New(apierror.Unavailable, "a seat took part in no refresh")))
						},
						Collect: func(node *routing.Node, _ struct{}) int {
							confirmed = confirmed.With(node.GetSeat())
							return seat.Threshold - confirmed.GetSize()
						},
					})
					require.Equal(t, apierror.Unavailable, apierror.GetCode(err), "%v", err)
					require.ErrorContains(t, err, "a seat took part in no refresh")
				}
			})
		})
	}
}

// An import gives up a key whose shard is lost, and waits for the end of an outage.
func TestLostShardIsReportedOnlyIfFourMembersAgree(t *testing.T) {
	for lostCount := 1; lostCount <= seat.Threshold; lostCount++ {
		for _, isWrite := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				_, err := routing.Run(t.Context(), newProbedRouter(t, 0, 0), routing.Call[struct{}]{
					IsWrite: isWrite,
					Send: func(_ context.Context, node *routing.Node) (struct{}, error) {
						if time.Sleep(10 * time.Millisecond); int(node.GetSeat()) < lostCount {
							return struct{}{}, apierror.NewShardLost(0, 3)
						}
						return struct{}{}, apierror.New(apierror.NoQuorum, "scripted")
					},
				})
				require.Equal(t, apierror.NoQuorum, apierror.GetCode(err))
				require.Equal(t, lostCount == seat.Threshold, apierror.IsShardLost(err), "%d members report the loss: %v", lostCount, err)
			})
		}
	}
}
