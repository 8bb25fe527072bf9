package exchange_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/exchange"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/upke"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/testing/codectest"
	"github.com/dilmun-keyvault/dilmun/internal/testing/exchangetest"
	"github.com/dilmun-keyvault/dilmun/internal/testing/sharingtest"
)

var (
	scope  = roster.Scope{ClusterID: "cluster"}
	quorum = seat.NewSet(0, 2, 4, 6)
)

func newGroupWithShard(t *testing.T, c curve.ID) *exchangetest.Group {
	g := exchangetest.NewGroup(t, scope)
	g.AddShard(c)
	return g
}

func requireValidShares(t *testing.T, g *exchangetest.Group, number uint32) {
	shard := g.State.Shards[number]
	require.NoError(t, sharingtest.VerifyShares(shard.Curve, g.GetShares(number), shard.PublicKeys))
	for i, member := range g.Members {
		require.Equal(t, shard.UpdateKeys[i], upke.PrivateKey(member.Shards[number].UpdateKey).GetPublicKey())
	}
}

func TestEverySetOfParticipantsRefreshesAllSevenMembers(t *testing.T) {
	for _, c := range curve.IDs {
		g := newGroupWithShard(t, c)
		for participants := range seat.Full + 1 {
			if participants.GetSize() < seat.Threshold {
				continue
			}
			before := g.GetShares(0)
			g.CommitRecord(g.RequireRecord(g.State.GetSubject(0), participants))
			requireValidShares(t, g, 0)
			for i, shares := range g.GetShares(0) {
				require.NotEqual(t, before[i], shares)
			}
		}
	}
}

func TestTooFewParticipantsGetNoRecord(t *testing.T) {
	g := newGroupWithShard(t, curve.Ed25519)
	_, err := g.RunExchange(g.State.GetSubject(0), quorum.Without(0))
	require.ErrorContains(t, err, "refused round 2")
	for _, participants := range []seat.Set{seat.NewSet(0, 1, 2, 3), seat.Full.Without(6)} {
		_, err := g.RunExchange(g.GetKeygenSubject(curve.Ed25519), participants)
		require.ErrorContains(t, err, "refused round 2")
	}
}

func TestRecordOfAnEarlierAttemptStillOpens(t *testing.T) {
	g := newGroupWithShard(t, curve.Ed25519)
	first := g.RequireRecord(g.State.GetSubject(0), quorum)
	second := g.RequireRecord(g.State.GetSubject(0), seat.Full)
	require.NotEqual(t, first.Commitments, second.Commitments)
	g.CommitRecord(first)
	requireValidShares(t, g, 0)
	require.Error(t, g.State.CheckRecord(second))
}

func TestRecordOpensOnlyForItsSeatKeyAndScope(t *testing.T) {
	g := newGroupWithShard(t, curve.Ed25519)
	record := g.RequireRecord(g.State.GetSubject(0), quorum)
	participant, absent := g.Members[0].Shards[0], g.Members[1].Shards[0]
	applyRecord := func(scope roster.Scope, self seat.Index, key upke.PrivateKey) error {
		shares := slices.Clone(absent.Shares)
		_, _, err := exchange.ApplyRecord(&groupstate.State{Scope: scope, Shards: g.State.Shards}, self, record, key, shares)
		if err != nil {
			require.Equal(t, absent.Shares, shares, "a failure must leave the shares unchanged")
		}
		return err
	}
	require.NoError(t, applyRecord(scope, 1, absent.UpdateKey))
	require.Error(t, applyRecord(scope, 3, absent.UpdateKey))
	require.Error(t, applyRecord(scope, 0, participant.UpdateKey), "a copy from before the offer")
	require.Error(t, applyRecord(roster.Scope{ClusterID: "cluster", Group: 1}, 1, absent.UpdateKey))
	g.CommitRecord(record)
	require.Error(t, applyRecord(scope, 1, g.Members[1].Shards[0].UpdateKey), "the key of the next epoch")
}

// Offers and deals are not signed, so the driver can replace them. It gets no valid record.
func TestDriverThatSubstitutesAnOfferOrDealGetsNoRecord(t *testing.T) {
	ownKey := upke.GenerateKey().GetPublicKey()
	alterations := map[string]func(to seat.Index, request *exchange.Request){
		"offer, towards everyone": func(_ seat.Index, request *exchange.Request) {
			if request.Plan != nil {
				request.Plan.Offers[0] = ownKey
			}
		},
		"offer, towards the others": func(to seat.Index, request *exchange.Request) {
			if request.Plan != nil && to != 0 {
				request.Plan.Offers[0] = ownKey
			}
		},
		"deals of two dealers": func(to seat.Index, request *exchange.Request) {
			if request.Deals != nil && to == 0 {
				request.Deals[2], request.Deals[4] = request.Deals[4], request.Deals[2]
			}
		},
	}
	for name, alter := range alterations {
		g := newGroupWithShard(t, curve.Ed25519)
		g.AlterRequest = alter
		_, err := g.RunExchange(g.State.GetSubject(0), quorum)
		require.ErrorContains(t, err, "refused", name)
	}

	// A forged deal opens, and then changes its receiver's commitments.
	g := newGroupWithShard(t, curve.Ed25519)
	var forged []byte
	g.AlterRequest = func(to seat.Index, request *exchange.Request) {
		if plan := request.Plan; plan != nil {
			context := codec.ComputeDigest("deal", plan.ComputeDigest(scope), seat.Index(2), seat.Index(0))
			var err error
			forged, err = upke.Seal(plan.Offers[0], context[:], make([]byte, 32*len(plan.Subject.ListSharedSeeds(2, 0))))
			require.NoError(t, err)
		} else if request.Deals != nil && to == 0 {
			request.Deals[2] = forged
		}
	}
	record, err := g.RunExchange(g.State.GetSubject(0), quorum)
	require.NoError(t, err)
	require.ErrorContains(t, g.State.CheckRecord(record), "invalid signature")
}

func TestFalsePublicSharesGiveNoShard(t *testing.T) {
	for _, c := range curve.IDs {
		g := exchangetest.NewGroup(t, scope)
		g.AlterResponse = func(from seat.Index, response *exchange.Response) {
			if response.Round == exchange.RoundCombine && from == 1 {
				copy(response.PublicShares, new(curve.Point).SetGenerator(c).Encode())
			}
		}
		record, err := g.RunExchange(g.GetKeygenSubject(c), seat.Full)
		require.NoError(t, err)
		require.Error(t, g.State.CheckRecord(record))
	}
}

func TestParticipantRepeatsItsAnswerAndIgnoresOtherRounds(t *testing.T) {
	g := newGroupWithShard(t, curve.Ed25519)
	var requests []*exchange.Request
	g.AlterRequest = func(to seat.Index, request *exchange.Request) {
		if to != 0 {
			return
		}
		first, _ := g.Members[0].HandleRequest(request)
		second, err := g.Members[0].HandleRequest(request)
		require.NoError(t, err)
		require.Equal(t, first, second)
		for _, earlier := range requests {
			response, err := g.Members[0].HandleRequest(earlier)
			require.NoError(t, err)
			require.Nil(t, response)
		}
		requests = append(requests, request)
	}
	g.CommitRecord(g.RequireRecord(g.State.GetSubject(0), quorum))
	require.Len(t, requests, 3)
	requireValidShares(t, g, 0)
}

// Whatever one message holds, the attempt fails or its record keeps every key.
func TestEveryMutatedFieldFailsOrKeepsTheKeys(t *testing.T) {
	for _, round := range []exchange.Round{exchange.RoundInvite, exchange.RoundDeal, exchange.RoundSeal} {
		for _, isRequest := range []bool{true, false} {
			t.Run(map[bool]string{true: "request", false: "response"}[isRequest], func(t *testing.T) {
				t.Parallel()
				g, failureCount := newGroupWithShard(t, curve.Ed25519), 0
				for index, count := 0, 1; index < count; index++ {
					g.AlterRequest = func(to seat.Index, request *exchange.Request) {
						if isRequest && to == 2 && request.Round == round {
							count = codectest.MutateValue(request, index)
						}
					}
					g.AlterResponse = func(from seat.Index, response *exchange.Response) {
						if !isRequest && from == 2 && response.Round == round {
							count = codectest.MutateValue(response, index)
						}
					}
					record, err := g.RunExchange(g.State.GetSubject(0), quorum)
					if err != nil || g.State.CheckRecord(record) != nil {
						failureCount++
						continue
					}
					g.CommitRecord(record)
					requireValidShares(t, g, 0)
				}
				require.Positive(t, failureCount)
			})
		}
	}
}
