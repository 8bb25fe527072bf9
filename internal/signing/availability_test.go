package signing

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/api/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/api/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// Latencies in these tests are virtual time: timeouts and round trips, not speed.

func TestEverySetOfThreeSilentMembers(t *testing.T) {
	g := newTestGroup(t, 1)
	for iteration, silent := range seat.ListSets(3) {
		scheme, coordinator := schnorrSchemes[iteration%2], getFirstSeat(seat.Full&^silent)
		g.silent = 0
		g.restartMember(coordinator)
		g.requireSignature(coordinator, g.newRequest(scheme, 0))
		g.silent = silent
		first := g.requireSignature(coordinator, g.newRequest(scheme, 0))
		require.Equal(t, seat.Full&^silent, first.Signers)
		require.LessOrEqual(t, first.latency, 3*minHedgeDelay+4*roundTripTime)
		// Each silent member costs one miss, and is then avoided for as long as it is silent.
		for range 3 {
			g.requireSignature(coordinator, g.newRequest(scheme, 0))
		}
		g.advanceTime(time.Minute)
		require.LessOrEqual(t, g.requireSignature(coordinator, g.newRequest(scheme, 0)).latency, 2*roundTripTime)
	}
	g.requireIdle()
}

func TestFourMissingMembersGiveNoQuorumInTime(t *testing.T) {
	runSchnorrTest(t, func(t *testing.T, g *testGroup, scheme keyid.Scheme) {
		missing := seat.NewSet(1, 2, 4, 6)
		for _, fault := range []*seat.Set{&g.silent, &g.killed} {
			*fault = missing
			g.requireRefusal(0, g.newRequest(scheme, 0), apierror.NoQuorum)
			// A member that returns during a request completes the quorum.
			outcome := g.startRequest(0, g.newRequest(scheme, 0))
			g.advanceTime(time.Second)
			*fault = missing.Without(4)
			require.True(t, g.awaitSignature(outcome).Signers.Has(4))
		}
	})
}

// TestSignerFailsAtEachMessage stops each peer at the first message of each kind that involves it.
func TestSignerFailsAtEachMessage(t *testing.T) {
	runSchnorrTest(t, func(t *testing.T, g *testGroup, scheme keyid.Scheme) {
		for _, fault := range []*seat.Set{&g.silent, &g.killed} {
			for _, kind := range []messageKind{kindProtocol, kindStart, kindReply} {
				for target := range seat.Full.Without(0).All() {
					g.silent, g.killed = 0, 0
					g.restartMember(0)
					isArmed, aggregates := false, map[string]uint64{}
					g.intercept = func(e *envelope) bool {
						if e.kind == kindStart {
							aggregate := string(e.payload[16:])
							require.Contains(t, []uint64{0, e.attemptID}, aggregates[aggregate], "two attempts share their nonces")
							aggregates[aggregate] = e.attemptID
						}
						if isArmed && e.kind == kind && (e.from == target || e.to == target) {
							*fault = seat.NewSet(target)
						}
						return !fault.Has(e.from) && !fault.Has(e.to)
					}
					g.advanceTime(roundTripTime)
					isArmed = true
					for iteration := 0; *fault == 0; iteration++ {
						require.Less(t, iteration, 20)
						outcome := g.requireSignature(0, g.newRequest(scheme, 0))
						require.LessOrEqual(t, outcome.latency, initialHedgeDelay+3*roundTripTime)
						require.False(t, *fault != 0 && outcome.Signers.Has(target))
					}
				}
			}
		}
	})
}

func TestEachLostMessageIsRecoveredWithFourMembers(t *testing.T) {
	runSchnorrTest(t, func(t *testing.T, g *testGroup, scheme keyid.Scheme) {
		g.killed = seat.NewSet(4, 5, 6)
		for lostIndex, isLost := 0, true; isLost; lostIndex++ {
			g.intercept = nil
			g.restartMember(0)
			g.advanceTime(time.Second)
			sentCount := 0
			g.intercept = func(*envelope) bool {
				sentCount++
				return sentCount != lostIndex+1
			}
			g.requireSignature(0, g.newRequest(scheme, 0))
			isLost = sentCount > lostIndex
			require.True(t, isLost || lostIndex >= 12)
		}
	})
}

func TestRefusedRequestCostsFewAttempts(t *testing.T) {
	for _, test := range []struct{ killed, silent, lagging seat.Set }{
		{killed: 0b1111000}, {silent: 0b1111000}, {killed: 0b1110000, lagging: 0b1000},
	} {
		g := newTestGroup(t, 1)
		g.killed, g.silent = test.killed, test.silent
		for range 2 {
			g.refreshShard(keyid.Ed25519, seat.Full&^test.lagging)
		}
		g.requireRefusal(0, g.newRequest(keyid.Ed25519, 0), apierror.NoQuorum)
		attempts := g.services[0].metrics.attempts
		require.LessOrEqual(t, readCounter(attempts[reasonHedge])+readCounter(attempts[reasonFailover]), 25, "%+v", test)
	}
}

func TestHedgesHaveBudgetAndFailoverHasNone(t *testing.T) {
	g := newTestGroup(t, 1)
	g.requireSignature(0, g.newRequest(keyid.Ed25519, 0))
	g.silent = seat.NewSet(1, 2)
	var outcomes []*testOutcome
	for range 300 {
		outcomes = append(outcomes, g.startRequest(0, g.newRequest(keyid.Ed25519, 0)))
	}
	for _, outcome := range outcomes {
		require.Less(t, g.awaitSignature(outcome).latency, 4*minFailoverTimeout)
	}
	attempts := g.services[0].metrics.attempts
	require.Equal(t, maxHedgeBurst, readCounter(attempts[reasonHedge]))
	require.Positive(t, readCounter(attempts[reasonFailover]))
	g.requireIdle()
}

func TestSlowSignerIsAvoidedAndRecovers(t *testing.T) {
	g := newTestGroup(t, 1)
	g.requireSignature(0, g.newRequest(keyid.Ed25519, 0))
	g.intercept = func(e *envelope) bool {
		if e.from == 3 {
			g.deliverPayload(e.from, e.to, e.encode(), 40*time.Millisecond)
		}
		return e.from != 3
	}
	delayedCount := 0
	for range 200 {
		latency := g.requireSignature(0, g.newRequest(keyid.Ed25519, 0)).latency
		require.LessOrEqual(t, latency, minHedgeDelay+2*roundTripTime)
		if latency > minHedgeDelay {
			delayedCount++
		}
		g.advanceTime(10 * time.Millisecond)
	}
	require.LessOrEqual(t, delayedCount, 5)
	g.intercept = nil
	g.advanceTime(maxPenalty)
	var used seat.Set
	for range 20 {
		used |= g.requireSignature(0, g.newRequest(keyid.Ed25519, 0)).Signers
	}
	require.True(t, used.Has(3))
}

func TestFullCoordinatorRefusesAtOnce(t *testing.T) {
	g := newTestGroup(t, 1)
	g.configure = func(config *Config) { config.MaxRequestCount = 1 }
	g.restartMember(0)
	admitted := g.startRequest(0, g.newRequest(keyid.Ed25519, 0))
	require.Zero(t, g.requireRefusal(0, g.newRequest(keyid.Ed25519, 0), apierror.Overloaded).latency)
	g.awaitSignature(admitted)
	g.requireSignature(0, g.newRequest(keyid.Ed25519, 0))
}

func TestFullSignersRefuseAtOnce(t *testing.T) {
	g := newTestGroup(t, 1)
	for index := range seat.NewSet(1, 2, 3).All() {
		g.services[index].chargedBytes[0].Add(peerMemoryBudget)
	}
	require.Equal(t, seat.NewSet(0, 4, 5, 6), g.requireSignature(0, g.newRequest(keyid.Ed25519, 0)).Signers)
	g.services[4].chargedBytes[0].Add(peerMemoryBudget)
	outcome := g.requireRefusal(0, g.newRequest(keyid.Ed25519, 0), apierror.Overloaded)
	require.LessOrEqual(t, outcome.latency, 4*roundTripTime)
	// The budget is per coordinator.
	g.requireSignature(5, g.newRequest(keyid.Ed25519, 0))
}

func TestEpochSwitchNeverRefuses(t *testing.T) {
	runSchnorrTest(t, func(t *testing.T, g *testGroup, scheme keyid.Scheme) {
		random := rand.New(rand.NewPCG(1, 2))
		for iteration := range 24 {
			g.killed = [...]seat.Set{0, seat.NewSet(4, 5, 6)}[iteration/12]
			if iteration%2 == 0 {
				for _, ring := range g.rings {
					ring.PrepareShard(uint32(scheme))
				}
			}
			g.advanceTime(time.Second)
			epoch := g.shards[scheme].dealEpoch()
			for index := range seat.Full.All() {
				g.AfterFunc(time.Duration(random.IntN(3000))*time.Microsecond, func() { g.installEpoch(scheme, epoch, seat.NewSet(index)) })
			}
			var outcomes []*testOutcome
			for range 8 {
				outcomes = append(outcomes, g.startRequest(seat.Index(random.IntN(4)), g.newRequest(scheme, 0)))
				g.advanceTime(linkDelay)
			}
			for _, outcome := range outcomes {
				require.Less(t, g.awaitSignature(outcome).latency, 10*roundTripTime)
			}
			require.Equal(t, epoch, outcomes[len(outcomes)-1].Epoch)
		}
	})
}

func TestSignerJustBehindWaitsAndUsesPreparedNonce(t *testing.T) {
	runSchnorrTest(t, func(t *testing.T, g *testGroup, scheme keyid.Scheme) {
		g.killed = seat.NewSet(4, 5, 6)
		g.requireSignature(0, g.newRequest(scheme, 0))
		g.requireSignature(0, g.newRequest(scheme, 0))
		for _, ring := range g.rings {
			ring.PrepareShard(uint32(scheme))
		}
		g.advanceTime(time.Second)
		epoch := g.refreshShard(scheme, seat.NewSet(0, 1, 2))
		g.advanceTime(roundTripTime)
		failoverCount := readCounter(g.services[0].metrics.attempts[reasonFailover])
		outcome := g.startRequest(0, g.newRequest(scheme, 0))
		g.advanceTime(2 * roundTripTime)
		require.False(t, outcome.isDone)
		g.installEpoch(scheme, epoch, seat.NewSet(3))
		require.Equal(t, epoch, g.awaitSignature(outcome).Epoch)
		require.Equal(t, failoverCount, readCounter(g.services[0].metrics.attempts[reasonFailover]))
	})
}

func TestStaleMemberForcedIntoSet(t *testing.T) {
	runSchnorrTest(t, func(t *testing.T, g *testGroup, scheme keyid.Scheme) {
		const stale = 3
		for _, missedCount := range []int{1, 18, 42} {
			var epoch uint64
			for range missedCount {
				epoch = g.refreshShard(scheme, seat.Full.Without(stale))
			}
			g.killed = 0
			g.advanceTime(time.Second)
			for coordinator := range seat.Full.All() {
				outcome := g.requireSignature(coordinator, g.newRequest(scheme, 0))
				require.Equal(t, epoch, outcome.Epoch)
				require.False(t, outcome.Signers.Has(stale))
			}
			g.killed, g.auditRecords[stale] = seat.NewSet(4, 5, 6), nil
			g.requireRefusal(0, g.newRequest(scheme, 0), apierror.NoQuorum)
			g.requireRefusal(stale, g.newRequest(scheme, 0), apierror.NoQuorum)
			for _, record := range g.auditRecords[stale] {
				require.Less(t, record.Epoch, epoch, "a stale share served the current epoch")
			}
			// As one of the only 4, it is used as soon as it is current.
			outcome := g.startRequest(0, g.newRequest(scheme, 0))
			g.advanceTime(500 * time.Millisecond)
			g.installEpoch(scheme, epoch, seat.NewSet(stale))
			require.Less(t, g.awaitSignature(outcome).latency, 500*time.Millisecond+2*minFailoverTimeout)
		}
	})
}

func TestCoordinatorWithoutCurrentShare(t *testing.T) {
	for name, degrade := range map[string]func(*testGroup){
		"stale":       func(*testGroup) {},
		"no share":    func(g *testGroup) { g.rings[0].DropShares(uint32(keyid.BIP340)) },
		"not serving": func(g *testGroup) { g.rings[0].SetServing(false) },
		"empty ring":  func(g *testGroup) { g.createService(0) },
	} {
		t.Run(name, func(t *testing.T) {
			g, path := newTestGroup(t, 1), []uint32{7}
			g.killed = seat.NewSet(5, 6)
			g.refreshShard(keyid.BIP340, seat.Full.Without(0))
			epoch := g.refreshShard(keyid.BIP340, seat.Full.Without(0))
			degrade(g)
			g.advanceTime(time.Second)
			for _, limit := range []time.Duration{6 * roundTripTime, 2 * roundTripTime} {
				outcome := g.requireSignature(0, g.newRequest(keyid.BIP340, 1, func(r *auth.Request) { r.Path = path }))
				require.Equal(t, deriveTestKey(t, g, 1, path)[1:], outcome.PublicKey)
				require.Equal(t, epoch, outcome.Epoch)
				require.LessOrEqual(t, outcome.latency, limit)
			}
			g.requireIdle()
		})
	}
}

func TestLostRepeatedAndReorderedMessages(t *testing.T) {
	runSchnorrTest(t, func(t *testing.T, g *testGroup, scheme keyid.Scheme) {
		random := rand.New(rand.NewPCG(3, 4))
		g.intercept = func(e *envelope) bool {
			for range [...]int{0, 2, 2, 1}[min(random.IntN(30), 3)] {
				g.deliverPayload(e.from, e.to, e.encode(), time.Duration(random.IntN(4000))*time.Microsecond)
			}
			return false
		}
		var outcomes []*testOutcome
		for iteration := range 150 {
			outcomes = append(outcomes, g.startRequest(seat.Index(random.IntN(6)), g.newRequest(scheme, iteration%testSlotCount)))
			g.advanceTime(2 * time.Millisecond)
			switch iteration % 30 {
			case 10:
				g.refreshShard(scheme, seat.Full)
			case 20:
				g.restartMember(6)
			}
		}
		for _, outcome := range outcomes {
			g.awaitSignature(outcome)
		}
		for _, service := range g.services {
			require.Zero(t, readCounter(service.metrics.invalidSignatures))
		}
	})
}
