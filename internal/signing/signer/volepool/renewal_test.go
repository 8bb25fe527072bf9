package volepool

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/softspoken"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/vole"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/signingtest"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

// In the pair of these two seats, the target is the parent's receiver.
var testPair = seat.NewSet(targetSeat, corruptSeat)

const plainResponseSize = pairHeaderSize + requestEchoSize + softspoken.SetupResponseSize

func buildPairHeader(kind byte, id wire.SetupID) []byte { return append([]byte{kind}, id[:]...) }

func isPairMessage(e *signingtest.Envelope, kind byte) bool {
	return e.Kind == wire.KindPairwise && e.Scheme == keyid.ECDSA && e.Payload[0] == kind
}

// renewSetups runs a prepared refresh, and returns the number of base OT batches.
func renewSetups(g *signingtest.Group, members seat.Set) (batchCount int) {
	g.Intercept = func(e *signingtest.Envelope) bool {
		if isPairMessage(e, pairSetupRequest) {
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

func TestECDSARenewalRunsBaseOTsOncePerPair(t *testing.T) {
	g := newECDSAGroup(t, 1, seat.Full)
	require.Equal(t, 21, renewSetups(g, seat.Full))
	require.Len(t, listReadySetups(g, seat.Full, seat.Full), 2*42)
	require.LessOrEqual(t, g.RequireECDSA(0).Latency, signingtest.ECDSALatency)
	require.Zero(t, g.CountFaults())
}

func TestECDSAIdleGroupStopsRenewing(t *testing.T) {
	g := newECDSAGroup(t, 1, signingtest.FirstSigners)
	for range 2 {
		require.Equal(t, 6, renewSetups(g, signingtest.FirstSigners))
		g.AdvanceTime(idleTimeout)
		oldSetups := listReadySetups(g, signingtest.FirstSigners, signingtest.FirstSigners)
		require.Zero(t, renewSetups(g, signingtest.FirstSigners))

		g.Intercept = func(e *signingtest.Envelope) bool {
			id, isFound := readNamedVOLE(e)
			require.False(t, isFound && slices.ContainsFunc(oldSetups, func(setup *pairSetup) bool { return setup.id == id.Setup }))
			return true
		}
		require.Less(t, g.RequireECDSA(0).Latency, 10*signingtest.RoundTripTime)
		requireECDSAIdle(g)
		requireErased(t, oldSetups)
	}
}

// A parent's secrets reveal those of its reverse setup, so it must not outlive an epoch that either has served.
func TestECDSAParentIsErasedWithItsReverseSetup(t *testing.T) {
	for _, sender := range []seat.Index{targetSeat, corruptSeat} {
		g := newECDSAGroup(t, 1, testPair)
		require.Equal(t, 1, renewSetups(g, testPair))
		peer := signingtest.GetFirstSeat(testPair.Without(sender))
		setups := listReadySetups(g, seat.NewSet(sender), seat.NewSet(peer))
		require.Len(t, setups, 2)
		used := setups[slices.IndexFunc(setups, func(setup *pairSetup) bool { return !setup.isReceiver })]
		output, _ := getPool(g, sender).TakeSenderOutput(&Lease{Shard: signingtest.ECDSAShard}, peer, &wire.VOLEID{Setup: used.id, Sequence: used.sent[0].GetSequence()})
		require.NotNil(t, output)
		g.RefreshShard(keyid.ECDSA, seat.NewSet(sender))
		requireErased(t, setups)
	}
}

func TestECDSASessionRecoversEachLostRenewalMessage(t *testing.T) {
	g := newECDSAGroup(t, 1, signingtest.FirstSigners)
	for _, from := range []seat.Index{targetSeat, corruptSeat} {
		for kind := byte(pairInvitation); kind <= pairSetupReady; kind++ {
			g.Intercept = func(e *signingtest.Envelope) bool {
				return e.From != from || !testPair.Has(e.To) || !isPairMessage(e, kind)
			}
			g.PrepareShard(signingtest.ECDSAShard, signingtest.FirstSigners)
			g.AdvanceTime(time.Second)
			g.RefreshShard(keyid.ECDSA, signingtest.FirstSigners)
			g.Intercept = nil
			require.Less(t, g.RequireECDSA(2).Latency, 10*signingtest.RoundTripTime, "kind %d from seat %d", kind, from)
		}
	}
	require.Zero(t, g.CountFaults())
	requireECDSAIdle(g)
}

func TestECDSAAlteredReverseRequestErasesBothDirections(t *testing.T) {
	// The offsets are in the ID, the sequence number, the corrections and the proof.
	idSize := len(wire.SetupID{})
	for _, offset := range []int{0, idSize + 6, idSize + 8, idSize + vole.RequestSize - 1} {
		g := newECDSAGroup(t, 1, testPair)
		var affected []*pairSetup
		g.Intercept = func(e *signingtest.Envelope) bool {
			if isPairMessage(e, pairSetupResponse) && len(e.Payload) > plainResponseSize && affected == nil {
				e.Payload[plainResponseSize+offset] ^= 1
				affected = slices.Clone(getPool(g, e.To).links[e.From].setups)
			}
			return true
		}
		g.PrepareShard(signingtest.ECDSAShard, testPair)
		g.AdvanceTime(time.Second)
		require.Len(t, affected, 4)
		if offset == 0 {
			require.Len(t, listReadySetups(g, testPair, testPair), 6, "only the parent completes")
		} else {
			requireErased(t, affected)
			require.Equal(t, 1, g.CountFaults())
		}
	}
}

func TestECDSAOversizedVOLERequestIsAFault(t *testing.T) {
	g := newECDSAGroup(t, 1, testPair)
	setups := listReadySetups(g, seat.NewSet(targetSeat), seat.NewSet(corruptSeat))
	sender := setups[slices.IndexFunc(setups, func(setup *pairSetup) bool { return !setup.isReceiver })]
	body := make([]byte, (voleBatchSize+1)*vole.RequestSize)
	getPool(g, targetSeat).ReceivePairwise(corruptSeat, append(buildPairHeader(pairVOLERequest, sender.id), body...))
	g.AdvanceTime(0)
	requireErased(t, setups)
}

// The corrupt seat alters every setup response, so that check 1 fails, and invites again.
func TestECDSASetupsAfterFailedChecksAreRateLimited(t *testing.T) {
	g := newECDSAGroup(t, 1, signingtest.FirstSigners)
	g.AdvanceTime(maxFailureBurst * failureInterval)
	change := alteration{"Proof", wire.KindPairwise, pairSetupResponse, -32, true}
	pool := getPool(g, corruptSeat)
	failChecks := func(count int) int {
		g.Intercept = func(e *signingtest.Envelope) bool { change.alterMessage(e); return true }
		for range count {
			pool.updateState(func() { pool.invitePeerLocked(targetSeat, pool.getActiveScopeLocked()) })
			g.AdvanceTime(50 * time.Millisecond)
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
	g.PrepareShard(signingtest.ECDSAShard, signingtest.FirstSigners)
	g.AdvanceTime(time.Second)
	require.Zero(t, g.CountFaults())
	for kind := byte(pairInvitation); kind <= pairVOLEResponse; kind++ {
		require.True(t, kinds[kind], "kind %d", kind)
	}
}

func TestECDSASignsWithRecycledPayloads(t *testing.T) {
	g := newECDSAGroup(t, 1, signingtest.FirstSigners)
	for range 4 * voleBatchSize {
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
	require.Zero(t, readCounter(getPool(g, 0).voleWaits))

	g.Intercept = nil
	g.AdvanceTime(3 * time.Second)
	g.Killed = seat.NewSet(1, 2, 3)
	client.RequireSignature(keyid.ECDSA)
	require.Zero(t, g.CountFaults())
}

// The corrupt seat's invitation outlasts a refresh, and its setup then takes the generation of a newer parent.
func TestECDSAPairKeyIsNotOlderThanItsGeneration(t *testing.T) {
	g := newECDSAGroup(t, 1, testPair)
	g.Intercept = func(e *signingtest.Envelope) bool { return e.Kind != wire.KindPairwise }
	pool := getPool(g, corruptSeat)
	var setup *pairSetup
	pool.updateState(func() { setup = pool.invitePeerLocked(targetSeat, pool.getActiveScopeLocked()) })
	g.AdvanceTime(time.Second)
	oldKey, oldGeneration := setup.pairKey, setup.scope.generation
	g.RefreshShard(keyid.ECDSA, testPair)

	g.Intercept = nil
	pool.updateState(func() { pool.awaitSetupLocked(setup) })
	g.AdvanceTime(time.Second)
	require.Equal(t, setupReady, setup.state)
	require.Greater(t, setup.scope.generation, oldGeneration)
	require.NotEqual(t, oldKey, setup.pairKey)
	require.Equal(t, setup.pairKey, getPool(g, targetSeat).findSetupLocked(corruptSeat, setup.id).pairKey)
}
