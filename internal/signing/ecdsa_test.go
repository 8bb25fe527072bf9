package signing

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/api/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/api/auth"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/bip32"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/softspoken"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/testing/history"
	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

const (
	ecdsaShard = uint32(keyid.ECDSA)
	// ecdsaLatency is that of a signature whose VOLEs are precomputed.
	ecdsaLatency = 2 * roundTripTime
)

var firstSigners = seat.NewSet(0, 1, 2, 3)

// newECDSAGroup returns a group in which only the given members are up. Their
// setups are complete, and their pools are full.
func newECDSAGroup(t *testing.T, seed uint64, members seat.Set) *testGroup {
	if testenv.HasRaceDetector() {
		t.Skip("this group runs on one goroutine, and its base OTs take minutes under the race detector; run it without -race")
	}
	g := newTestGroup(t, seed, func(g *testGroup) { g.hasECDSA = true }, func(g *testGroup) {
		g.intercept = func(e *envelope) bool { return members.Has(e.from) && members.Has(e.to) }
	})
	g.killed, g.intercept = seat.Full&^members, nil
	return g
}

func (g *testGroup) getPool(index seat.Index) *volePool {
	return g.services[index].protocols[keyid.ECDSA].(ecdsaProtocol).volePool
}

// listReadySetups returns the ready setups that the members hold with the peers.
func (g *testGroup) listReadySetups(members, peers seat.Set) (setups []*pairSetup) {
	for member := range members.All() {
		for peer := range peers.All() {
			setups = append(setups, g.getPool(member).links[peer].setups...)
		}
	}
	return slices.DeleteFunc(setups, func(setup *pairSetup) bool { return setup.state != setupReady })
}

func requireErased(t *testing.T, setups []*pairSetup) {
	t.Helper()
	for _, setup := range setups {
		require.Equal(t, setupDestroyed, setup.state)
		require.Empty(t, setup.pending)
		require.Zero(t, len(setup.sent)+len(setup.received))
		var err error
		if setup.receiver != nil {
			_, _, err = voleVariant.Start(nil, setup.receiver)
		} else if setup.sender != nil {
			_, _, err = voleVariant.Respond(nil, setup.sender, nil)
		} else {
			continue
		}
		require.ErrorIs(t, err, softspoken.ErrErased)
	}
}

// verifyECDSA recovers the public key with btcec.
func (g *testGroup) verifyECDSA(request *auth.Request, result *Result) {
	g.t.Helper()
	key := g.getKey(keyid.ECDSA, int(request.KeyID.Slot))
	root, err := bip32.NewRoot(key.PublicKey, key.GetChainCode())
	require.NoError(g.t, err)
	child, _, err := root.Derive(request.Path)
	require.NoError(g.t, err)
	require.Equal(g.t, child.PublicKey[:], result.PublicKey)
	require.NoError(g.t, history.VerifySignature(keyid.ECDSA, child.PublicKey[:], request.Message, result.Signature, result.RecoveryID))
}

func (g *testGroup) awaitECDSA(outcome *testOutcome) *testOutcome {
	g.t.Helper()
	require.NoError(g.t, g.awaitOutcome(outcome).err)
	g.verifyECDSA(outcome.request, outcome.Result)
	return outcome
}

func (g *testGroup) requireECDSA(coordinator seat.Index, edits ...func(*auth.Request)) *testOutcome {
	g.t.Helper()
	return g.awaitECDSA(g.startRequest(coordinator, g.newRequest(keyid.ECDSA, g.requestCount%testSlotCount, edits...)))
}

func (g *testGroup) requireECDSAIdle() {
	g.t.Helper()
	g.requireIdle()
	for index := range seat.Full.All() {
		require.Empty(g.t, g.getPool(index).leases)
		require.False(g.t, g.rings[index].IsPreparing())
	}
}

func (g *testGroup) countFaults() (faultCount int) {
	for _, service := range g.services {
		for _, counter := range service.metrics.faults {
			faultCount += readCounter(counter)
		}
	}
	return faultCount
}

// readNamedVOLE returns the VOLE that a message of round 1 names.
func readNamedVOLE(e *envelope) (id voleID, isFound bool) {
	var message commitmentMessage
	isFound = e.kind == kindRound && e.payload[0] == roundCommitment && decodeFixed(e.payload[1:], &message)
	return message.VOLE, isFound
}

// watchSecretReuse fails the test if a VOLE is named twice, or a setup at two epochs.
func (g *testGroup) watchSecretReuse() {
	attemptEpochs, setupEpochs, named := map[uint64]uint64{}, map[setupID]uint64{}, map[voleID]bool{}
	g.intercept = func(e *envelope) bool {
		if e.kind == kindStart {
			attemptEpochs[e.attemptID] = e.epoch
		}
		if id, isFound := readNamedVOLE(e); isFound {
			require.False(g.t, named[id], "a VOLE is used twice")
			if epoch, isUsed := setupEpochs[id.Setup]; isUsed {
				require.Equal(g.t, epoch, attemptEpochs[e.attemptID], "a setup serves two epochs")
			}
			named[id], setupEpochs[id.Setup] = true, attemptEpochs[e.attemptID]
		}
		return true
	}
}

func TestECDSAEverySetSigns(t *testing.T) {
	g := newECDSAGroup(t, 1, seat.Full)
	g.watchSecretReuse()
	for i, signers := range seat.ListSets(seat.Threshold) {
		g.killed = seat.Full &^ signers
		outcome := g.requireECDSA(getFirstSeat(signers), func(r *auth.Request) { r.Path = []uint32{0, 5}[:i%3] })
		require.Equal(t, signers, outcome.Signers)
		g.killed = 0
		g.advanceTime(time.Second)
	}
	require.Equal(t, ecdsaLatency, g.requireECDSA(0).latency)
	require.Zero(t, g.countFaults())
	g.requireECDSAIdle()
}

func TestECDSASignersCheckThePath(t *testing.T) {
	g := newECDSAGroup(t, 1, firstSigners)
	g.intercept = func(e *envelope) bool {
		if e.kind == kindStart {
			e.request.Path = []uint32{1}
		}
		require.False(t, e.kind == kindRound && e.payload[0] == roundOpening, "a nonce was revealed")
		return true
	}
	g.requireRefusal(0, g.newRequest(keyid.ECDSA, 0, func(r *auth.Request) { r.Path = []uint32{2} }), apierror.NoQuorum)
}

// Two authorized requests under one attempt ID must not meet in one session.
func TestECDSARevealsNoNonceForDifferentRequests(t *testing.T) {
	g := newECDSAGroup(t, 1, firstSigners)
	other := g.newRequest(keyid.ECDSA, 0)
	g.intercept = func(e *envelope) bool {
		if e.kind == kindStart && e.to == 1 {
			e.request = other
		}
		require.False(t, e.kind == kindRound && e.payload[0] == roundOpening, "a nonce was revealed")
		return true
	}
	g.requireRefusal(0, g.newRequest(keyid.ECDSA, 0), apierror.NoQuorum)
	require.Zero(t, g.countFaults())
}

func TestECDSAStartedMemberSignsAtOnce(t *testing.T) {
	g := newECDSAGroup(t, 1, firstSigners)
	g.watchSecretReuse()
	for _, coordinator := range []seat.Index{0, 3} {
		g.restartMember(3)
		require.Less(t, g.requireECDSA(coordinator).latency, 10*roundTripTime)
	}
	for index := range firstSigners.All() {
		g.restartMember(index)
	}
	require.Less(t, g.requireECDSA(0).latency, 10*roundTripTime)
	require.Zero(t, g.countFaults())
	g.requireECDSAIdle()
}

func TestECDSAFirstKeyStartsTheSetups(t *testing.T) {
	g := newECDSAGroup(t, 1, 0)
	g.killed = seat.Full &^ firstSigners
	slots := g.shards[keyid.ECDSA].keys.Slots
	g.shards[keyid.ECDSA].keys.Slots = nil
	for index := range firstSigners.All() {
		g.restartMember(index)
	}
	g.advanceTime(time.Second)
	require.Empty(t, g.listReadySetups(firstSigners, firstSigners))
	g.shards[keyid.ECDSA].keys.Slots = slots
	g.setSlots(keyid.ECDSA, firstSigners, slots...)
	g.advanceTime(time.Second)
	require.Equal(t, ecdsaLatency, g.requireECDSA(0).latency)
}

func TestECDSABurstBeyondThePool(t *testing.T) {
	g := newECDSAGroup(t, 1, firstSigners)
	g.watchSecretReuse()
	var outcomes []*testOutcome
	for i := range 3 * poolDepth {
		outcomes = append(outcomes, g.startRequest(seat.Index(i%seat.Threshold), g.newRequest(keyid.ECDSA, 0)))
	}
	for _, outcome := range outcomes {
		g.awaitECDSA(outcome)
	}
	require.Positive(t, readCounter(g.getPool(0).voleWaits))
	g.requireECDSAIdle()
}

func (g *testGroup) prepareShard(shard uint32, members seat.Set) {
	for index := range members.All() {
		g.rings[index].PrepareShard(shard)
		g.advanceTime(linkDelay)
	}
}

func TestECDSAPreparedRefreshHasNoPause(t *testing.T) {
	g := newECDSAGroup(t, 1, firstSigners)
	g.watchSecretReuse()
	for range 2 {
		g.requireECDSA(0)
		oldSetups := g.listReadySetups(firstSigners, firstSigners)
		require.Len(t, oldSetups, 24)
		g.prepareShard(ecdsaShard, firstSigners)
		require.True(t, g.rings[0].IsPreparing())
		startTime := g.Now()
		for g.rings[0].IsPreparing() {
			require.Equal(t, ecdsaLatency, g.requireECDSA(1).latency)
			g.advanceTime(50 * time.Millisecond)
		}
		require.Less(t, g.Now().Sub(startTime), time.Second)
		require.Equal(t, ecdsaLatency, g.requireECDSA(1).latency)

		epoch := g.refreshShard(keyid.ECDSA, firstSigners)
		requireErased(t, oldSetups)
		outcome := g.requireECDSA(2)
		require.Equal(t, epoch, outcome.Epoch)
		require.Equal(t, ecdsaLatency, outcome.latency)
	}
	require.Zero(t, g.countFaults())
	g.requireECDSAIdle()
}

func TestECDSAUnpreparedRefreshEndsSessionsOfTheOldEpoch(t *testing.T) {
	g := newECDSAGroup(t, 1, firstSigners)
	g.watchSecretReuse()
	oldSetups := g.listReadySetups(firstSigners, firstSigners)
	outcome := g.startRequest(0, g.newRequest(keyid.ECDSA, 0))
	g.advanceTime(2 * linkDelay)
	epoch := g.shards[keyid.ECDSA].dealEpoch()
	for index := range firstSigners.All() {
		g.installEpoch(keyid.ECDSA, epoch, seat.NewSet(index))
		g.advanceTime(linkDelay)
	}
	require.Equal(t, epoch, g.awaitECDSA(outcome).Epoch)
	requireErased(t, oldSetups)
	require.Zero(t, g.countFaults())
	g.requireECDSAIdle()
}

// A setup that has served nothing may still have been copied during the old epoch.
func TestECDSANewEpochUsesNoEarlierSetup(t *testing.T) {
	g := newECDSAGroup(t, 1, firstSigners)
	g.prepareShard(ecdsaShard, firstSigners)
	g.advanceTime(time.Second)
	oldSetups := g.listReadySetups(firstSigners, firstSigners)
	require.Len(t, oldSetups, 48)
	// A refresh of another shard makes the prepared generation void.
	g.refreshShard(keyid.Ed25519, firstSigners)
	g.refreshShard(keyid.ECDSA, firstSigners)
	g.intercept = func(e *envelope) bool {
		id, isFound := readNamedVOLE(e)
		require.False(t, isFound && slices.ContainsFunc(oldSetups, func(setup *pairSetup) bool { return setup.id == id.Setup }))
		return true
	}
	g.requireECDSA(0)
	g.requireECDSAIdle()
	requireErased(t, oldSetups)
}

// The sender checks the scope itself, whatever the receiver names.
func TestECDSASenderRefusesSetupOfWrongGeneration(t *testing.T) {
	g := newECDSAGroup(t, 1, firstSigners)
	pool := g.getPool(0)
	g.prepareShard(ecdsaShard, firstSigners)
	g.advanceTime(time.Second)
	senders := slices.DeleteFunc(g.listReadySetups(seat.NewSet(0), seat.NewSet(1)), func(s *pairSetup) bool { return s.isReceiver })
	require.Len(t, senders, 2)
	active, prepared := senders[0], senders[1]
	takeOutput := func(setup *pairSetup, shard uint32, minGeneration, sequence uint64) bool {
		return pool.takeSenderOutput(&voleLease{shard: shard, minGeneration: minGeneration}, 1, voleID{setup.id, sequence}) != nil
	}
	require.True(t, takeOutput(active, ecdsaShard, active.scope.generation, 0))
	require.False(t, takeOutput(active, ecdsaShard, active.scope.generation, 0), "the VOLE is spent")
	require.False(t, takeOutput(active, ecdsaShard, prepared.scope.generation, 1), "the setup is older than the epoch")
	require.True(t, takeOutput(prepared, ecdsaShard+1, active.scope.generation, 0))
	require.False(t, takeOutput(prepared, ecdsaShard, active.scope.generation, 1), "the setup belongs to the next epoch")
	requireErased(t, senders)
}

func TestECDSASetupsSurviveRefreshOfOtherKeys(t *testing.T) {
	g := newECDSAGroup(t, 1, firstSigners)
	g.requireECDSA(0)
	setups := g.listReadySetups(firstSigners, firstSigners)
	for _, scheme := range schnorrSchemes {
		g.prepareShard(uint32(scheme), firstSigners)
		require.False(t, g.rings[0].IsPreparing())
		g.refreshShard(scheme, firstSigners)
		g.advanceTime(time.Second)
	}
	require.Equal(t, ecdsaLatency, g.requireECDSA(0).latency)
	require.True(t, slices.Equal(setups, g.listReadySetups(firstSigners, firstSigners)))
}

func TestECDSAPreparationDoesNotWaitForSilentPeer(t *testing.T) {
	g := newECDSAGroup(t, 1, firstSigners)
	g.killed, g.silent = 0, seat.Full&^firstSigners
	g.prepareShard(ecdsaShard, firstSigners)
	g.advanceTime(invitationTimeout + 2*preparationInterval)
	require.False(t, g.rings[0].IsPreparing())
}

func TestECDSAUnreliableNetworkFlagsNoSigner(t *testing.T) {
	members := firstSigners.With(4)
	g := newECDSAGroup(t, 1, members)
	random := rand.New(rand.NewPCG(1, 1))
	g.intercept = func(e *envelope) bool {
		fate := random.IntN(100)
		if fate < 10 {
			g.deliverPayload(e.from, e.to, e.encode(), time.Duration(random.IntN(20))*linkDelay)
		}
		// Half of the delayed messages are duplicates, and 2% of all are lost.
		return fate >= 5 && fate < 98
	}
	for i := range 24 {
		switch i {
		case 8:
			g.prepareShard(ecdsaShard, members)
		case 12:
			g.refreshShard(keyid.ECDSA, members)
		case 18:
			g.restartMember(2)
		}
		if outcome := g.awaitOutcome(g.startRequest(seat.Index(i%5), g.newRequest(keyid.ECDSA, 0))); outcome.err == nil {
			g.verifyECDSA(outcome.request, outcome.Result)
		}
		g.advanceTime(50 * time.Millisecond)
	}
	g.intercept = nil
	for absent := range members.All() {
		g.killed = seat.Full &^ members.Without(absent)
		g.requireECDSA((absent + 1) % 5)
	}
	require.Zero(t, g.countFaults())
	g.requireECDSAIdle()
}

func TestECDSACloseErasesSetups(t *testing.T) {
	g := newECDSAGroup(t, 1, firstSigners)
	g.prepareShard(ecdsaShard, firstSigners)
	g.advanceTime(200 * time.Millisecond)
	link := &g.getPool(0).links[1]
	setups := slices.Clone(link.setups)
	require.NotNil(t, link.runner.current)
	g.services[0].Close()
	requireErased(t, setups)
	require.Nil(t, link.runner.current)
	require.False(t, g.rings[0].IsPreparing())
}

// This test runs on real workers for the race detector, so it asserts no latency.
func TestECDSAConcurrentSigningAndRefresh(t *testing.T) {
	clock := startWorkerPool()
	defer clock.stopWorkers()
	g := startTestGroup(t, nil, clock, func(g *testGroup) {
		g.hasECDSA = true
		g.intercept = func(e *envelope) bool { return firstSigners.Has(e.from) && firstSigners.Has(e.to) }
	})
	g.mutex.Lock()
	g.killed = seat.Full &^ firstSigners
	g.mutex.Unlock()
	signRequests := func(count int) {
		var clients sync.WaitGroup
		for coordinator := range firstSigners.All() {
			clients.Go(func() {
				for signedCount, deadline := 0, time.Now().Add(5*time.Minute); signedCount < count; {
					request := g.newRequest(keyid.ECDSA, 0)
					if result, err := g.services[coordinator].Sign(context.Background(), request); err == nil {
						g.verifyECDSA(request, result)
						signedCount++
					} else if time.Now().After(deadline) {
						t.Error(err)
						return
					}
				}
			})
		}
		clients.Wait()
	}
	signRequests(1)
	epoch := g.shards[keyid.ECDSA].dealEpoch()
	var refresh sync.WaitGroup
	refresh.Go(func() {
		for _, step := range []func(*keyring.Ring, seat.Index){
			func(ring *keyring.Ring, _ seat.Index) { ring.PrepareShard(ecdsaShard) },
			func(_ *keyring.Ring, index seat.Index) { g.installEpoch(keyid.ECDSA, epoch, seat.NewSet(index)) },
		} {
			for index := range firstSigners.All() {
				step(g.rings[index], index)
				time.Sleep(10 * time.Millisecond)
			}
		}
	})
	signRequests(8)
	refresh.Wait()
	signRequests(1)
	require.Zero(t, g.countFaults())
}

func TestPoolDepthFollowsTheOpenSessions(t *testing.T) {
	g := newECDSAGroup(t, 1, firstSigners)
	// At this rate a refill takes longer than poolDepth VOLEs last.
	const oneWayDelay, requestInterval = 15 * time.Millisecond, 8 * time.Millisecond
	g.intercept = func(e *envelope) bool {
		g.deliverPayload(e.from, e.to, e.encode(), oneWayDelay)
		return false
	}
	countWaits := func() int {
		var outcomes []*testOutcome
		for range 40 {
			outcomes = append(outcomes, g.startRequest(0, g.newRequest(keyid.ECDSA, 0)))
			g.advanceTime(requestInterval)
		}
		for _, outcome := range outcomes {
			g.awaitSignature(outcome)
		}
		return readCounter(g.getPool(1).voleWaits)
	}
	warmUpWaitCount := countWaits()
	require.Positive(t, warmUpWaitCount)
	require.Equal(t, warmUpWaitCount, countWaits())
}
