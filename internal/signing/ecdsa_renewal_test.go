package signing

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/softspoken"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// In the pair of these two seats, the target is the parent's receiver.
var testPair = seat.NewSet(targetSeat, corruptSeat)

const plainResponseSize = pairHeaderSize + requestEchoSize + softspoken.SetupResponseSize

func isPairMessage(e *envelope, kind byte) bool {
	return e.kind == kindProtocol && e.scheme == keyid.ECDSA && e.payload[0] == kind
}

// renewSetups runs a prepared refresh, and returns the number of base OT batches.
func (g *testGroup) renewSetups(members seat.Set) (batchCount int) {
	g.intercept = func(e *envelope) bool {
		if isPairMessage(e, pairSetupRequest) {
			batchCount++
		}
		return true
	}
	g.prepareShard(ecdsaShard, members)
	g.advanceTime(time.Second)
	g.refreshShard(keyid.ECDSA, members)
	g.advanceTime(time.Second)
	g.intercept = nil
	return batchCount
}

func TestECDSARenewalRunsBaseOTsOncePerPair(t *testing.T) {
	g := newECDSAGroup(t, 1, seat.Full)
	require.Equal(t, 21, g.renewSetups(seat.Full))
	require.Len(t, g.listReadySetups(seat.Full, seat.Full), 2*42)
	require.Equal(t, ecdsaLatency, g.requireECDSA(0).latency)
	require.Zero(t, g.countFaults())
}

func TestECDSAIdleGroupStopsRenewing(t *testing.T) {
	g := newECDSAGroup(t, 1, firstSigners)
	for range 2 {
		require.Equal(t, 6, g.renewSetups(firstSigners))
		g.advanceTime(idleTimeout)
		oldSetups := g.listReadySetups(firstSigners, firstSigners)
		require.Zero(t, g.renewSetups(firstSigners))

		g.intercept = func(e *envelope) bool {
			id, isFound := readNamedVOLE(e)
			require.False(t, isFound && slices.ContainsFunc(oldSetups, func(setup *pairSetup) bool { return setup.id == id.Setup }))
			return true
		}
		require.Less(t, g.requireECDSA(0).latency, 10*roundTripTime)
		g.requireECDSAIdle()
		requireErased(t, oldSetups)
	}
}

// A parent's secrets reveal those of its reverse setup, so it must not outlive an epoch that either has served.
func TestECDSAParentIsErasedWithItsReverseSetup(t *testing.T) {
	for _, sender := range []seat.Index{targetSeat, corruptSeat} {
		g := newECDSAGroup(t, 1, testPair)
		require.Equal(t, 1, g.renewSetups(testPair))
		peer := getFirstSeat(testPair.Without(sender))
		setups := g.listReadySetups(seat.NewSet(sender), seat.NewSet(peer))
		require.Len(t, setups, 2)
		used := setups[slices.IndexFunc(setups, func(setup *pairSetup) bool { return !setup.isReceiver })]
		require.NotNil(t, g.getPool(sender).takeSenderOutput(&voleLease{shard: ecdsaShard}, peer, voleID{used.id, used.sent[0].Sequence}))
		g.refreshShard(keyid.ECDSA, seat.NewSet(sender))
		requireErased(t, setups)
	}
}

func TestECDSASessionRecoversEachLostRenewalMessage(t *testing.T) {
	g := newECDSAGroup(t, 1, firstSigners)
	for _, from := range []seat.Index{targetSeat, corruptSeat} {
		for kind := byte(pairInvitation); kind <= pairSetupReady; kind++ {
			g.intercept = func(e *envelope) bool { return e.from != from || !testPair.Has(e.to) || !isPairMessage(e, kind) }
			g.prepareShard(ecdsaShard, firstSigners)
			g.advanceTime(time.Second)
			g.refreshShard(keyid.ECDSA, firstSigners)
			g.intercept = nil
			require.Less(t, g.requireECDSA(2).latency, 10*roundTripTime, "kind %d from seat %d", kind, from)
		}
	}
	require.Zero(t, g.countFaults())
	g.requireECDSAIdle()
}

func TestECDSAAlteredReverseRequestErasesBothDirections(t *testing.T) {
	// The offsets are in the ID, the sequence number, the corrections and the proof.
	idSize := len(setupID{})
	for _, offset := range []int{0, idSize + 6, idSize + 8, idSize + voleVariant.GetRequestSize() - 1} {
		g := newECDSAGroup(t, 1, testPair)
		var affected []*pairSetup
		g.intercept = func(e *envelope) bool {
			if isPairMessage(e, pairSetupResponse) && len(e.payload) > plainResponseSize && affected == nil {
				e.payload[plainResponseSize+offset] ^= 1
				affected = slices.Clone(g.getPool(e.to).links[e.from].setups)
			}
			return true
		}
		g.prepareShard(ecdsaShard, testPair)
		g.advanceTime(time.Second)
		require.Len(t, affected, 4)
		if offset == 0 {
			require.Len(t, g.listReadySetups(testPair, testPair), 6, "only the parent completes")
		} else {
			requireErased(t, affected)
			require.Equal(t, 1, g.countFaults())
		}
	}
}

func TestECDSAOversizedVOLERequestIsAFault(t *testing.T) {
	g := newECDSAGroup(t, 1, testPair)
	setups := g.listReadySetups(seat.NewSet(targetSeat), seat.NewSet(corruptSeat))
	sender := setups[slices.IndexFunc(setups, func(setup *pairSetup) bool { return !setup.isReceiver })]
	body := make([]byte, (voleBatchSize+1)*voleVariant.GetRequestSize())
	g.getPool(targetSeat).receivePayload(corruptSeat, append(appendPairHeader(nil, pairVOLERequest, sender.id, false), body...))
	g.advanceTime(0)
	requireErased(t, setups)
}

// The corrupt seat alters every setup response, so that check 1 fails, and invites again.
func TestECDSASetupsAfterFailedChecksAreRateLimited(t *testing.T) {
	g := newECDSAGroup(t, 1, firstSigners)
	change := alteration{"Proof", kindProtocol, pairSetupResponse, plainResponseSize - 32, true}
	pool := g.getPool(corruptSeat)
	failChecks := func(count int) int {
		g.intercept = func(e *envelope) bool { change.alterMessage(e); return true }
		for range count {
			pool.updateState(func() { pool.invitePeerLocked(targetSeat, pool.getActiveScopeLocked(), true) })
			g.advanceTime(50 * time.Millisecond)
		}
		g.intercept = nil
		return readCounter(g.services[targetSeat].metrics.faults[corruptSeat])
	}
	require.Equal(t, maxFailureBurst, failChecks(maxFailureBurst+10))
	require.Error(t, g.awaitOutcome(g.startRequest(targetSeat, g.newRequest(keyid.ECDSA, 0))).err)
	g.advanceTime(failureInterval)
	require.Equal(t, maxFailureBurst+1, failChecks(10))
	g.advanceTime(failureInterval)
	g.requireECDSA(targetSeat)
}

func TestECDSASignsWithRecycledPayloads(t *testing.T) {
	g := newECDSAGroup(t, 1, firstSigners)
	for _, service := range g.services {
		send := service.config.Send
		service.config.RecyclesPayloads = true
		service.config.Send = func(to seat.Index, payload []byte) bool { return send(to, slices.Clone(payload)) }
	}
	for range 2 * poolDepth {
		require.Equal(t, ecdsaLatency, g.requireECDSA(0).latency)
	}
	require.Zero(t, g.countFaults())
}
