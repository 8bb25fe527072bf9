package volepool

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/assisted"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/vole"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/operator/history"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
	"github.com/dilmun-keyvault/dilmun/internal/testing/signingtest"
)

var testPair = seat.NewSet(targetSeat, corruptSeat)

// injectMessage gives the target a message of the corrupt seat.
func injectMessage(g *signingtest.Group, kind assisted.Kind, name exchangeName, body []byte) {
	h := header{Kind: kind, Name: name, Incarnation: getPool(g, corruptSeat).links[targetSeat].ownIncarnation}
	getPool(g, targetSeat).ReceivePairwise(corruptSeat, append(wire.AppendFixed(nil, &h), body...))
}

func findSenderSetup(setups []testSetup) testSetup {
	return setups[slices.IndexFunc(setups, func(setup testSetup) bool { return setup.secrets.sender != nil })]
}

func isPairMessage(e *signingtest.Envelope, kind assisted.Kind) bool {
	return e.Kind == wire.KindPairwise && e.Scheme == keyid.ECDSA && e.Payload[0] == byte(kind)
}

// inviteTarget makes the corrupt seat start a setup.
func inviteTarget(g *signingtest.Group) {
	pool := getPool(g, corruptSeat)
	pool.updateState(func() { pool.startExchangeLocked(targetSeat, 0) })
	g.AdvanceTime(50 * time.Millisecond)
}

// renewSetups runs a refresh, and returns the number of new OT setups.
func renewSetups(g *signingtest.Group, members seat.Set) (batchCount int) {
	g.Intercept = func(e *signingtest.Envelope) bool {
		if isPairMessage(e, kindSetupRequest) {
			batchCount++
		}
		return true
	}
	g.PrepareShard(signingtest.ECDSAShard, members)
	g.AdvanceTime(time.Second)
	g.RefreshShard(keyid.ECDSA, members)
	g.AdvanceTime(time.Second)
	g.Intercept = nil
	return batchCount
}

func TestHealthyGroupMakesNoSetup(t *testing.T) {
	signingtest.UseDefaultSource(t)
	g := newECDSAGroup(t, 1, seat.Full)
	g.RequireECDSA(0)
	require.Zero(t, renewSetups(g, seat.Full))
	require.Empty(t, listSetups(g, seat.Full, seat.Full))
	require.LessOrEqual(t, g.RequireECDSA(0).Latency, signingtest.ECDSALatency)
	require.Zero(t, g.CountFaults())
}

func TestECDSAIdleGroupStopsRenewing(t *testing.T) {
	signingtest.UseDefaultSource(t)
	g := newECDSAGroup(t, 1, signingtest.FirstSigners)
	for range 2 {
		require.Equal(t, 12, renewSetups(g, signingtest.FirstSigners))
		g.AdvanceTime(reservePeriod)
		oldSetups := listReadySetups(g, signingtest.FirstSigners, signingtest.FirstSigners)
		require.Zero(t, renewSetups(g, signingtest.FirstSigners))

		g.Intercept = func(e *signingtest.Envelope) bool {
			id, isFound := readNamedVOLE(e)
			require.False(t, isFound && slices.ContainsFunc(oldSetups, func(setup testSetup) bool { return setup.ID == id.Exchange }))
			return true
		}
		require.Less(t, g.RequireECDSA(0).Latency, 10*signingtest.RoundTripTime)
		requireECDSAIdle(g)
		requireErased(t, oldSetups)
	}
}

// With recorded traffic, a setup gives all its VOLEs. Its unused ones do not, and may serve other shards.
func TestSetupIsErasedAtTheRefreshOfAShardThatItHasServed(t *testing.T) {
	signingtest.UseDefaultSource(t)
	g := newECDSAGroup(t, 1, signingtest.FirstSigners)
	addECDSAShard(g)
	g.RequireECDSA(0)
	g.AdvanceTime(time.Second)
	setups := listReadySetups(g, signingtest.FirstSigners, signingtest.FirstSigners)
	require.Len(t, setups, 24)
	g.RefreshShard(keyid.ECDSA, signingtest.FirstSigners)
	requireErased(t, setups)
	require.LessOrEqual(t, signWithOtherShard(g).Latency, signingtest.ECDSALatency)
}

func signWithOtherShard(g *signingtest.Group) *signingtest.Outcome {
	outcome := g.AwaitOutcome(g.StartRequest(0, g.NewRequest(keyid.BIP340, 0)))
	require.NoError(g.T, outcome.Err)
	require.NoError(g.T, history.VerifySignature(keyid.ECDSA, g.GetKey(keyid.BIP340, 0).PublicKey, outcome.Request.Message, outcome.Signature, outcome.RecoveryID))
	return outcome
}

// addECDSAShard assigns the keys of the BIP-340 shard to ECDSA.
func addECDSAShard(g *signingtest.Group) {
	slots := []keyring.Slot{{Scheme: keyid.ECDSA}, {Scheme: keyid.ECDSA}}
	g.Shards[keyid.BIP340].Keys.Slots = keyring.NewSlots(slots...)
	g.SetSlots(keyid.BIP340, seat.Full, slots...)
	g.AdvanceTime(time.Second)
}

func TestECDSASessionRecoversEachLostRenewalMessage(t *testing.T) {
	signingtest.UseDefaultSource(t)
	g := newECDSAGroup(t, 1, signingtest.FirstSigners)
	for _, from := range []seat.Index{targetSeat, corruptSeat} {
		for kind := kindInvitation; kind <= kindGadgetSeeds; kind++ {
			g.Intercept = func(e *signingtest.Envelope) bool {
				return e.From != from || !testPair.Has(e.To) || !isPairMessage(e, kind)
			}
			g.RefreshShard(keyid.ECDSA, signingtest.FirstSigners)
			g.AdvanceTime(time.Second)
			g.Intercept = nil
			require.Less(t, g.RequireECDSA(2).Latency, 10*signingtest.RoundTripTime, "kind %d from seat %d", kind, from)
		}
	}
	require.Zero(t, g.CountFaults())
	requireECDSAIdle(g)
}

func TestECDSAOversizedVOLERequestIsAFault(t *testing.T) {
	signingtest.UseDefaultSource(t)
	g := newECDSAGroup(t, 1, testPair)
	setups := listReadySetups(g, seat.NewSet(targetSeat), seat.NewSet(corruptSeat))
	injectMessage(g, kindVOLERequest, findSenderSetup(setups).exchangeName, make([]byte, (otBatchSize+1)*vole.RequestSize))
	g.AdvanceTime(0)
	requireErased(t, setups)
}

// The corrupt seat alters every setup response, so that check 1 fails, and invites again.
func TestECDSASetupsAfterFailedChecksAreRateLimited(t *testing.T) {
	g := newECDSAGroup(t, 1, signingtest.FirstSigners)
	g.AdvanceTime(maxFailureBurst * failureInterval)
	change := alteration{"Proof", wire.KindPairwise, kindSetupResponse, -32, true}
	failChecks := func(count int) int {
		g.Intercept = func(e *signingtest.Envelope) bool { change.alterMessage(e); return true }
		for range count {
			inviteTarget(g)
		}
		g.Intercept = nil
		return int(g.Services[targetSeat].Coordinator.Counters.Faults[corruptSeat].Load())
	}
	require.Equal(t, maxFailureBurst, failChecks(maxFailureBurst+10))
	require.Error(t, g.AwaitOutcome(g.StartRequest(targetSeat, g.NewRequest(keyid.ECDSA, 0))).Err)
	g.AdvanceTime(failureInterval)
	require.Equal(t, maxFailureBurst+1, failChecks(10))
	g.AdvanceTime(failureInterval)
	g.RequireECDSA(targetSeat)
}

// The transport reuses the memory of a message as soon as ReceivePairwise has returned.
func TestECDSAPoolKeepsNoReferenceToAPayload(t *testing.T) {
	g := newECDSAGroup(t, 1, signingtest.FirstSigners)
	kinds := map[byte]bool{}
	g.Intercept = func(e *signingtest.Envelope) bool {
		if e.Kind != wire.KindPairwise || e.Scheme != keyid.ECDSA || !signingtest.FirstSigners.Has(e.To) {
			return true
		}
		payload := slices.Clone(e.Payload)
		kinds[payload[0]] = true
		g.AfterFunc(time.Millisecond, func() {
			getPool(g, e.To).ReceivePairwise(e.From, payload)
			clear(payload)
		})
		return false
	}
	g.RefreshShard(keyid.ECDSA, signingtest.FirstSigners)
	g.AdvanceTime(time.Second)
	require.Zero(t, g.CountFaults())
	for kind := kindInvitation; kind <= kindGadgetSeeds; kind++ {
		require.True(t, kinds[byte(kind)], "kind %d", kind)
	}
}

func TestECDSASignsWithRecycledPayloads(t *testing.T) {
	g := newECDSAGroup(t, 1, signingtest.FirstSigners)
	for range 4 * otBatchSize {
		require.LessOrEqual(t, g.RequireECDSA(0).Latency, signingtest.ECDSALatency)
	}
	require.Zero(t, g.CountFaults())
}

func TestECDSAClientNeedsNoAttemptToLearnAnEpoch(t *testing.T) {
	g := newECDSAGroup(t, 1, signingtest.FirstSigners)
	renewSetups(g, signingtest.FirstSigners)
	outcome := connectClient(g).RequireSignature(keyid.ECDSA)
	require.EqualValues(t, 1, outcome.Epoch)
	require.Equal(t, signingtest.ECDSALatency, outcome.Latency)
}

func TestECDSAClientSignsWhileTheEpochsOfMembersDiffer(t *testing.T) {
	g := newECDSAGroup(t, 1, seat.Full)
	client := connectWarmClient(g)
	epoch := g.RefreshShard(keyid.ECDSA, seat.NewSet(0, 2, 4, 6))
	for range seat.Count {
		require.Equal(t, epoch, client.RequireSignature(keyid.ECDSA).Epoch)
	}
	require.Zero(t, g.CountFaults())
}

// Three members return, and their precomputation is delayed, as by a catch-up that starts one generation after another.
func TestECDSADoesNotWaitForTheSetupsOfReturningMembers(t *testing.T) {
	g := newECDSAGroup(t, 1, signingtest.FirstSigners)
	client := connectWarmClient(g)
	g.Killed = 0
	g.Intercept = func(e *signingtest.Envelope) bool {
		return e.Kind != wire.KindPairwise || signingtest.FirstSigners.Has(e.From) && signingtest.FirstSigners.Has(e.To)
	}
	slowCount := 0
	for range 20 {
		outcome := client.RequireSignature(keyid.ECDSA)
		require.LessOrEqual(t, outcome.Latency, 3*signingtest.RoundTripTime+signingtest.ECDSALatency)
		if outcome.Latency > signingtest.ECDSALatency {
			slowCount++
		}
		g.AdvanceTime(50 * time.Millisecond)
	}
	require.LessOrEqual(t, slowCount, 3)
	require.Zero(t, countWaits(g, 0))

	g.Intercept = nil
	g.AdvanceTime(3 * time.Second)
	g.Killed = seat.NewSet(1, 2, 3)
	client.RequireSignature(keyid.ECDSA)
	require.Zero(t, g.CountFaults())
}

// The shard is refreshed before it has an ECDSA key, which erases no setup.
func TestECDSAPairKeyIsNotOlderThanItsGeneration(t *testing.T) {
	g := newECDSAGroup(t, 1, signingtest.FirstSigners)
	g.RefreshShard(keyid.BIP340, signingtest.FirstSigners)
	for range 2 * minDepth {
		g.RequireECDSA(0)
	}
	oldSetups := listReadySetups(g, signingtest.FirstSigners, signingtest.FirstSigners)
	g.Intercept = func(e *signingtest.Envelope) bool {
		id, isFound := readNamedVOLE(e)
		require.False(t, isFound && slices.ContainsFunc(oldSetups, func(setup testSetup) bool { return setup.ID == id.Exchange }))
		return true
	}
	addECDSAShard(g)
	signWithOtherShard(g)
	requireErased(t, oldSetups)
}
