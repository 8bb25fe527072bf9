package coordinator_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/policy"
	"github.com/dilmun-keyvault/dilmun/internal/signing/retry"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
	"github.com/dilmun-keyvault/dilmun/internal/testing/signingtest"
)

// Latencies in these tests are virtual time: timeouts and round trips, not speed.

func TestEverySetOfThreeSilentMembers(t *testing.T) {
	g := signingtest.NewGroup(t, 1)
	for iteration, silent := range seat.ListSets(3) {
		scheme, member := signingtest.SchnorrSchemes[iteration%2], signingtest.GetFirstSeat(seat.Full&^silent)
		g.Silent = 0
		g.RestartMember(member)
		g.RequireSignature(member, g.NewRequest(scheme, 0))
		g.Silent = silent
		first := g.RequireSignature(member, g.NewRequest(scheme, 0))
		require.Equal(t, seat.Full&^silent, first.Signers)
		require.LessOrEqual(t, first.Latency, 3*policy.MinMemberHedgeDelay+4*signingtest.RoundTripTime)
		// Each silent member costs one miss, and is then avoided for as long as it is silent.
		for range 3 {
			g.RequireSignature(member, g.NewRequest(scheme, 0))
		}
		g.AdvanceTime(time.Minute)
		require.LessOrEqual(t, g.RequireSignature(member, g.NewRequest(scheme, 0)).Latency, 2*signingtest.RoundTripTime)
	}
	g.RequireIdle()
}

func TestFourMissingMembersGiveNoQuorumInTime(t *testing.T) {
	signingtest.RunSchnorrTest(t, func(t *testing.T, g *signingtest.Group, scheme keyid.Scheme) {
		missing := seat.NewSet(1, 2, 4, 6)
		for _, fault := range []*seat.Set{&g.Silent, &g.Killed} {
			*fault = missing
			g.RequireRefusal(0, g.NewRequest(scheme, 0), apierror.NoQuorum)
			// A member that returns during a request completes the quorum.
			outcome := g.StartRequest(0, g.NewRequest(scheme, 0))
			g.AdvanceTime(time.Second)
			*fault = missing.Without(4)
			require.True(t, g.AwaitSignature(outcome).Signers.Has(4))
		}
	})
}

// TestSignerFailsAtEachMessage stops each peer at the first message of each kind that involves it.
func TestSignerFailsAtEachMessage(t *testing.T) {
	signingtest.RunSchnorrTest(t, func(t *testing.T, g *signingtest.Group, scheme keyid.Scheme) {
		for _, fault := range []*seat.Set{&g.Silent, &g.Killed} {
			for _, kind := range []wire.Kind{wire.KindOfferRequest, wire.KindOffer, wire.KindStart, wire.KindReply} {
				for target := range seat.Full.Without(0).All() {
					g.Silent, g.Killed = 0, 0
					g.RestartMember(0)
					isArmed, aggregates := false, map[string]uint64{}
					g.Intercept = func(e *signingtest.Envelope) bool {
						if e.Kind == wire.KindStart {
							aggregate := string(e.Payload[16:])
							require.Contains(t, []uint64{0, e.AttemptID}, aggregates[aggregate], "two attempts share their nonces")
							aggregates[aggregate] = e.AttemptID
						}
						if isArmed && e.Kind == kind && (e.From == target || e.To == target) {
							*fault = seat.NewSet(target)
						}
						return !fault.Has(e.From) && !fault.Has(e.To)
					}
					g.AdvanceTime(signingtest.RoundTripTime)
					isArmed = true
					for iteration := 0; *fault == 0; iteration++ {
						require.Less(t, iteration, 20)
						outcome := g.RequireSignature(0, g.NewRequest(scheme, 0))
						require.LessOrEqual(t, outcome.Latency, policy.InitialHedgeDelay+3*signingtest.RoundTripTime)
						require.False(t, *fault != 0 && outcome.Signers.Has(target))
					}
				}
			}
		}
	})
}

func TestEachLostMessageIsRecoveredWithFourMembers(t *testing.T) {
	signingtest.RunSchnorrTest(t, func(t *testing.T, g *signingtest.Group, scheme keyid.Scheme) {
		g.Killed = seat.NewSet(4, 5, 6)
		for lostIndex, isLost := 0, true; isLost; lostIndex++ {
			g.Intercept = nil
			g.RestartMember(0)
			g.AdvanceTime(time.Second)
			sentCount := 0
			g.Intercept = func(*signingtest.Envelope) bool {
				sentCount++
				return sentCount != lostIndex+1
			}
			g.RequireSignature(0, g.NewRequest(scheme, 0))
			isLost = sentCount > lostIndex
			require.True(t, isLost || lostIndex >= 12)
		}
	})
}

func TestRefusedRequestCostsFewAttempts(t *testing.T) {
	for _, test := range []struct{ killed, silent, lagging seat.Set }{
		{killed: 0b1111000}, {silent: 0b1111000}, {killed: 0b1110000, lagging: 0b1000},
	} {
		g := signingtest.NewGroup(t, 1)
		g.Killed, g.Silent = test.killed, test.silent
		for range 2 {
			g.RefreshShard(keyid.Ed25519, seat.Full&^test.lagging)
		}
		g.RequireRefusal(0, g.NewRequest(keyid.Ed25519, 0), apierror.NoQuorum)
		attempts := &g.Services[0].Coordinator.Counters.Attempts
		require.LessOrEqual(t, int(attempts[retry.Hedge].Load())+int(attempts[retry.Failover].Load()), 25, "%+v", test)
	}
}

func TestSlowSignerIsAvoidedAndRecovers(t *testing.T) {
	g := signingtest.NewGroup(t, 1)
	g.RequireSignature(0, g.NewRequest(keyid.Ed25519, 0))
	g.Intercept = func(e *signingtest.Envelope) bool {
		if e.From == 3 {
			g.DeliverPayload(e.From, e.To, e.Encode(), 40*time.Millisecond)
		}
		return e.From != 3
	}
	delayedCount := 0
	for range 200 {
		latency := g.RequireSignature(0, g.NewRequest(keyid.Ed25519, 0)).Latency
		require.LessOrEqual(t, latency, policy.MinMemberHedgeDelay+2*signingtest.RoundTripTime)
		if latency > policy.MinMemberHedgeDelay {
			delayedCount++
		}
		g.AdvanceTime(10 * time.Millisecond)
	}
	require.LessOrEqual(t, delayedCount, 5)
	g.Intercept = nil
	g.AdvanceTime(policy.MaxFailurePeriod)
	var used seat.Set
	for range 20 {
		used |= g.RequireSignature(0, g.NewRequest(keyid.Ed25519, 0)).Signers
	}
	require.True(t, used.Has(3))
}

func TestEpochSwitchNeverRefuses(t *testing.T) {
	signingtest.RunSchnorrTest(t, func(t *testing.T, g *signingtest.Group, scheme keyid.Scheme) {
		random := rand.New(rand.NewPCG(1, 2))
		for iteration := range 24 {
			g.Killed = [...]seat.Set{0, seat.NewSet(4, 5, 6)}[iteration/12]
			if iteration%2 == 0 {
				for _, ring := range g.Rings {
					ring.PrepareShard(uint32(scheme))
				}
			}
			g.AdvanceTime(time.Second)
			epoch := g.Shards[scheme].DealEpoch()
			for index := range seat.Full.All() {
				g.AfterFunc(time.Duration(random.IntN(3000))*time.Microsecond, func() { g.InstallEpoch(scheme, epoch, seat.NewSet(index)) })
			}
			var outcomes []*signingtest.Outcome
			for range 8 {
				outcomes = append(outcomes, g.StartRequest(seat.Index(random.IntN(4)), g.NewRequest(scheme, 0)))
				g.AdvanceTime(signingtest.LinkDelay)
			}
			for _, outcome := range outcomes {
				require.Less(t, g.AwaitSignature(outcome).Latency, 10*signingtest.RoundTripTime)
			}
			require.Equal(t, epoch, outcomes[len(outcomes)-1].Epoch)
		}
	})
}

func TestSignerJustBehindWaitsAndUsesPreparedNonce(t *testing.T) {
	signingtest.RunSchnorrTest(t, func(t *testing.T, g *signingtest.Group, scheme keyid.Scheme) {
		g.Killed = seat.NewSet(4, 5, 6)
		g.RequireSignature(0, g.NewRequest(scheme, 0))
		g.RequireSignature(0, g.NewRequest(scheme, 0))
		for _, ring := range g.Rings {
			ring.PrepareShard(uint32(scheme))
		}
		g.AdvanceTime(time.Second)
		epoch := g.RefreshShard(scheme, seat.NewSet(0, 1, 2))
		g.AdvanceTime(signingtest.RoundTripTime)
		failoverCount := int(g.Services[0].Coordinator.Counters.Attempts[retry.Failover].Load())
		outcome := g.StartRequest(0, g.NewRequest(scheme, 0))
		g.AdvanceTime(2 * signingtest.RoundTripTime)
		require.False(t, outcome.IsDone)
		g.InstallEpoch(scheme, epoch, seat.NewSet(3))
		require.Equal(t, epoch, g.AwaitSignature(outcome).Epoch)
		require.Equal(t, failoverCount, int(g.Services[0].Coordinator.Counters.Attempts[retry.Failover].Load()))
	})
}

func TestStaleMemberForcedIntoSet(t *testing.T) {
	signingtest.RunSchnorrTest(t, func(t *testing.T, g *signingtest.Group, scheme keyid.Scheme) {
		const stale = 3
		for _, missedCount := range []int{1, 18, 42} {
			var epoch uint64
			for range missedCount {
				epoch = g.RefreshShard(scheme, seat.Full.Without(stale))
			}
			g.Killed = 0
			g.AdvanceTime(time.Second)
			for coordinator := range seat.Full.All() {
				outcome := g.RequireSignature(coordinator, g.NewRequest(scheme, 0))
				require.Equal(t, epoch, outcome.Epoch)
				require.False(t, outcome.Signers.Has(stale))
			}
			g.Killed, g.AuditRecords[stale] = seat.NewSet(4, 5, 6), nil
			g.RequireRefusal(0, g.NewRequest(scheme, 0), apierror.NoQuorum)
			g.RequireRefusal(stale, g.NewRequest(scheme, 0), apierror.NoQuorum)
			for _, record := range g.AuditRecords[stale] {
				require.Less(t, record.Epoch, epoch, "a stale share served the current epoch")
			}
			// As one of the only 4, it is used as soon as it is current.
			outcome := g.StartRequest(0, g.NewRequest(scheme, 0))
			g.AdvanceTime(500 * time.Millisecond)
			g.InstallEpoch(scheme, epoch, seat.NewSet(stale))
			require.Less(t, g.AwaitSignature(outcome).Latency, 500*time.Millisecond+2*retry.MinFailoverTimeout)
		}
	})
}

func TestCoordinatorWithoutCurrentShare(t *testing.T) {
	for name, degrade := range map[string]func(*signingtest.Group){
		"stale":       func(*signingtest.Group) {},
		"no share":    func(g *signingtest.Group) { g.Rings[0].DropShares(uint32(keyid.BIP340)) },
		"not serving": func(g *signingtest.Group) { g.Rings[0].SetServing(false) },
		"empty ring":  func(g *signingtest.Group) { g.CreateService(0) },
	} {
		t.Run(name, func(t *testing.T) {
			g, path := signingtest.NewGroup(t, 1), []uint32{7}
			g.Killed = seat.NewSet(5, 6)
			g.RefreshShard(keyid.BIP340, seat.Full.Without(0))
			epoch := g.RefreshShard(keyid.BIP340, seat.Full.Without(0))
			degrade(g)
			g.AdvanceTime(time.Second)
			for _, limit := range []time.Duration{6 * signingtest.RoundTripTime, 2 * signingtest.RoundTripTime} {
				outcome := g.RequireSignature(0, g.NewRequest(keyid.BIP340, 1, func(r *auth.Request) { r.Path = path }))
				require.Equal(t, signingtest.DeriveKey(t, g, 1, path)[1:], outcome.PublicKey)
				require.Equal(t, epoch, outcome.Epoch)
				require.LessOrEqual(t, outcome.Latency, limit)
			}
			g.RequireIdle()
		})
	}
}

func TestLostRepeatedAndReorderedMessages(t *testing.T) {
	signingtest.RunSchnorrTest(t, func(t *testing.T, g *signingtest.Group, scheme keyid.Scheme) {
		random := rand.New(rand.NewPCG(3, 4))
		g.Intercept = func(e *signingtest.Envelope) bool {
			for range [...]int{0, 2, 2, 1}[min(random.IntN(30), 3)] {
				g.DeliverPayload(e.From, e.To, e.Encode(), time.Duration(random.IntN(4000))*time.Microsecond)
			}
			return false
		}
		var outcomes []*signingtest.Outcome
		for iteration := range 150 {
			outcomes = append(outcomes, g.StartRequest(seat.Index(random.IntN(6)), g.NewRequest(scheme, iteration%signingtest.SlotCount)))
			g.AdvanceTime(2 * time.Millisecond)
			switch iteration % 30 {
			case 10:
				g.RefreshShard(scheme, seat.Full)
			case 20:
				g.RestartMember(6)
			}
		}
		for _, outcome := range outcomes {
			g.AwaitSignature(outcome)
		}
		for _, service := range g.Services {
			require.Zero(t, int(service.Coordinator.Counters.InvalidSignatures.Load()))
		}
	})
}

func TestWholeWindowLeavesSilentMembers(t *testing.T) {
	g := signingtest.NewGroup(t, 1)
	g.RequireSignature(0, g.NewRequest(keyid.Ed25519, 0))
	g.Silent = seat.NewSet(1, 2)
	var outcomes []*signingtest.Outcome
	for range 300 {
		outcomes = append(outcomes, g.StartRequest(0, g.NewRequest(keyid.Ed25519, 0)))
	}
	for _, outcome := range outcomes {
		require.Less(t, g.AwaitSignature(outcome).Latency, 4*retry.MinFailoverTimeout)
	}
	attempts := &g.Services[0].Coordinator.Counters.Attempts
	require.Positive(t, attempts[retry.Failover].Load())
	require.LessOrEqual(t, int(attempts[retry.Hedge].Load()+attempts[retry.Failover].Load()), len(outcomes))
	g.RequireIdle()
}
