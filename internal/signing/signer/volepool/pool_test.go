package volepool

import (
	"context"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/softspoken"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/transcript"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/vole"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/scheduler"
	"github.com/dilmun-keyvault/dilmun/internal/signing/signer"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
	"github.com/dilmun-keyvault/dilmun/internal/testing/signingtest"
)

// RegisterECDSA is ecdsa.Register, which this package cannot import.
var RegisterECDSA func(*signer.Signer)

func newECDSAGroup(t *testing.T, seed uint64, members seat.Set) *signingtest.Group {
	return signingtest.NewECDSAGroup(t, seed, members, RegisterECDSA)
}

func (p *Pool) getPool() *Pool { return p }

func getPool(g *signingtest.Group, index seat.Index) *Pool {
	return g.Services[index].Signer.GetProtocol(keyid.ECDSA).(interface{ getPool() *Pool }).getPool()
}

// testSetup keeps the party of an OT setup after its end.
type testSetup struct {
	*exchange
	secrets *otParty
}

// listSetups returns the OT setups that the members hold with the peers.
func listSetups(g *signingtest.Group, members, peers seat.Set) (setups []testSetup) {
	for member := range members.All() {
		for _, e := range getPool(g, member).exchanges {
			if secrets, isOT := e.party.(*otParty); isOT && peers.Has(e.getPartner(member)) {
				setups = append(setups, testSetup{e, secrets})
			}
		}
	}
	return setups
}

func listReadySetups(g *signingtest.Group, members, peers seat.Set) []testSetup {
	return slices.DeleteFunc(listSetups(g, members, peers), func(setup testSetup) bool { return setup.storedCount == 0 })
}

func requireErased(t *testing.T, setups []testSetup) {
	t.Helper()
	for _, setup := range setups {
		require.True(t, setup.isEnded)
		require.Nil(t, setup.party)
		o := setup.secrets
		require.Zero(t, o.pairKey)
		var errs []error
		addError := func(_ any, err error) { errs = append(errs, err) }
		for _, pending := range o.requested {
			addError(pending.Finish(nil))
		}
		for _, pending := range o.responded {
			addError(pending.Finish(nil))
		}
		if o.pendingSender != nil {
			addError(o.pendingSender.Finish(nil))
		}
		if o.receiver != nil {
			addError(o.receiver.Extend(nil, nil))
		} else if o.sender != nil {
			addError(nil, o.sender.Extend(nil, nil))
		}
		for _, err := range errs {
			require.ErrorIs(t, err, softspoken.ErrErased)
		}
	}
}

// listBatches returns all VOLEs that the members hold with the peers.
func listBatches(g *signingtest.Group, members, peers seat.Set) (batches []*batch) {
	for member := range members.All() {
		for peer := range peers.All() {
			link := &getPool(g, member).links[peer]
			batches = slices.Concat(batches, link.received.listBatches(), link.sent.listBatches())
		}
	}
	return batches
}

func requireErasedBatches(t *testing.T, batches []*batch) {
	t.Helper()
	for _, b := range batches {
		require.Equal(t, make([]vole.Half, len(b.halves)), b.halves)
		runtime.KeepAlive(b)
	}
}

func countWaits(g *signingtest.Group, index seat.Index) int {
	return readCounter(getPool(g, index).metrics.waits)
}

// runWithEachSource runs test on 4 members, which use OT, and on 7, which use helpers.
func runWithEachSource(t *testing.T, test func(t *testing.T, g *signingtest.Group, members seat.Set)) {
	for name, members := range map[string]seat.Set{"OT": signingtest.FirstSigners, "helpers": seat.Full} {
		t.Run(name, func(t *testing.T) { test(t, newECDSAGroup(t, 1, members), members) })
	}
}

func requireECDSAIdle(g *signingtest.Group) {
	g.T.Helper()
	g.RequireIdle()
	for index := range seat.Full.All() {
		require.Empty(g.T, getPool(g, index).leases)
	}
}

func readOpening(e *signingtest.Envelope) (message wire.ECDSAOpening, isFound bool) {
	isFound = e.Kind == wire.KindRound && e.Payload[0] == wire.RoundOpening && wire.DecodeFixed(e.Payload[1:], &message)
	return message, isFound
}

// readNamedVOLE returns the VOLE that the author of an opening uses as the receiver.
func readNamedVOLE(e *signingtest.Envelope) (id wire.VOLEID, isFound bool) {
	message, isFound := readOpening(e)
	return message.VOLE, isFound
}

// watchSecretReuse fails the test if a VOLE is named twice, a nonce is opened in two attempts, or an exchange serves two epochs.
func watchSecretReuse(g *signingtest.Group) {
	// setupEpochs is indexed by exchange and shard.
	attemptEpochs, attemptShards, setupEpochs, named := map[uint64]uint64{}, map[uint64]uint32{}, map[[2]uint64]uint64{}, map[wire.VOLEID]bool{}
	nonceAttempts := map[transcript.Point]uint64{}
	g.Intercept = func(e *signingtest.Envelope) bool {
		if e.Kind == wire.KindStart {
			attemptEpochs[e.AttemptID], attemptShards[e.AttemptID] = e.Epoch, e.Request.KeyID.Shard
		}
		if message, isFound := readOpening(e); isFound {
			id, nonce := message.VOLE, message.Opening.Points[0]
			require.False(g.T, named[id], "a VOLE is used twice")
			require.Contains(g.T, []uint64{0, e.AttemptID}, nonceAttempts[nonce], "a nonce is used twice")
			setup := [2]uint64{id.Exchange, uint64(attemptShards[e.AttemptID])}
			if epoch, isUsed := setupEpochs[setup]; isUsed {
				require.Equal(g.T, epoch, attemptEpochs[e.AttemptID], "an exchange serves two epochs")
			}
			named[id], setupEpochs[setup], nonceAttempts[nonce] = true, attemptEpochs[e.AttemptID], e.AttemptID
		}
		return true
	}
}

func TestECDSAEverySetSigns(t *testing.T) {
	g := newECDSAGroup(t, 1, seat.Full)
	watchSecretReuse(g)
	for i, signers := range seat.ListSets(seat.Threshold) {
		g.Killed = seat.Full &^ signers
		outcome := g.RequireECDSA(signingtest.GetFirstSeat(signers), func(r *auth.Request) { r.Path = []uint32{0, 5}[:i%3] })
		require.Equal(t, signers, outcome.Signers)
		g.Killed = 0
		g.AdvanceTime(time.Second)
	}
	require.LessOrEqual(t, g.RequireECDSA(0).Latency, signingtest.ECDSALatency)
	require.Zero(t, g.CountFaults())
	requireECDSAIdle(g)
}

func TestECDSASignersCheckThePath(t *testing.T) {
	g := newECDSAGroup(t, 1, signingtest.FirstSigners)
	g.Intercept = func(e *signingtest.Envelope) bool {
		if e.Kind == wire.KindStart {
			e.Request.Path = []uint32{1}
		}
		require.False(t, e.Kind == wire.KindRound && e.Payload[0] == wire.RoundOpening, "a nonce was revealed")
		return true
	}
	g.RequireRefusal(0, g.NewRequest(keyid.ECDSA, 0, func(r *auth.Request) { r.Path = []uint32{2} }), apierror.NoQuorum)
}

// Two authorized requests under one attempt ID must not meet in one session.
func TestECDSAReleasesNoPartialForDifferentRequests(t *testing.T) {
	for _, priorCount := range []int{0, 2} { // After 2 signatures the coordinator has tickets.
		g := newECDSAGroup(t, 1, signingtest.FirstSigners)
		watchSecretReuse(g)
		for range priorCount {
			g.RequireECDSA(0)
		}
		watchReuse, other := g.Intercept, g.NewRequest(keyid.ECDSA, 0)
		g.AuditRecords = [seat.Count][]signer.AuditRecord{}
		g.Intercept = func(e *signingtest.Envelope) bool {
			if e.Kind == wire.KindStart && e.To == 1 {
				e.Request = other
			}
			return watchReuse(e)
		}
		g.RequireRefusal(0, g.NewRequest(keyid.ECDSA, 0), apierror.NoQuorum)
		require.Zero(t, g.AuditRecords, "a partial was released")
		require.Zero(t, g.CountFaults())
	}
}

func TestECDSAStartedMemberSignsAtOnce(t *testing.T) {
	signingtest.UseDefaultSource(t)
	runWithEachSource(t, func(t *testing.T, g *signingtest.Group, members seat.Set) {
		watchSecretReuse(g)
		for _, coordinator := range []seat.Index{0, 3} {
			g.RestartMember(3)
			require.Less(t, g.RequireECDSA(coordinator).Latency, 10*signingtest.RoundTripTime)
		}
		for index := range members.All() {
			g.RestartMember(index)
		}
		require.Less(t, g.RequireECDSA(0).Latency, 10*signingtest.RoundTripTime)
		require.Zero(t, g.CountFaults())
		requireECDSAIdle(g)
	})
}

func TestECDSAFirstKeyStartsTheSetups(t *testing.T) {
	signingtest.UseDefaultSource(t)
	g := newECDSAGroup(t, 1, 0)
	g.Killed = seat.Full &^ signingtest.FirstSigners
	slots := g.Shards[keyid.ECDSA].Keys.Slots
	g.Shards[keyid.ECDSA].Keys.Slots = keyring.Slots{}
	for index := range signingtest.FirstSigners.All() {
		g.RestartMember(index)
	}
	g.AdvanceTime(time.Second)
	require.Empty(t, listReadySetups(g, signingtest.FirstSigners, signingtest.FirstSigners))
	g.Shards[keyid.ECDSA].Keys.Slots = slots
	g.SetSlots(keyid.ECDSA, signingtest.FirstSigners, slots.Get(0), slots.Get(1))
	g.AdvanceTime(5 * signingtest.RoundTripTime)
	require.LessOrEqual(t, g.RequireECDSA(0).Latency, signingtest.ECDSALatency)
}

func TestECDSABurstBeyondThePool(t *testing.T) {
	runWithEachSource(t, func(t *testing.T, g *signingtest.Group, members seat.Set) {
		watchSecretReuse(g)
		var outcomes []*signingtest.Outcome
		for i := range map[bool]int{false: 6 * otBatchSize, true: 4 * minBatchSize}[members == seat.Full] {
			outcomes = append(outcomes, g.StartRequest(seat.Index(i%seat.Threshold), g.NewRequest(keyid.ECDSA, 0)))
		}
		for _, outcome := range outcomes {
			g.AwaitECDSA(outcome)
		}
		require.Positive(t, countWaits(g, 0))
		requireECDSAIdle(g)
	})
}

// No VOLE from before an epoch may serve it, so only the shard's requests during one exchange wait, and the exchange needs no request.
func TestRefreshDelaysOnlyItsShardAndByOneExchange(t *testing.T) {
	signingtest.UseDefaultSource(t)
	const exchangeTime = 7 * signingtest.LinkDelay
	runWithEachSource(t, func(t *testing.T, g *signingtest.Group, members seat.Set) {
		watchSecretReuse(g)
		addECDSAShard(g)
		for _, delay := range []time.Duration{0, exchangeTime, 0, exchangeTime} {
			g.AdvanceTime(renewalInterval)
			g.RequireECDSA(0)
			oldSetups := listReadySetups(g, members, members)
			g.PrepareShard(signingtest.ECDSAShard, members)
			require.LessOrEqual(t, g.RequireECDSA(1).Latency, signingtest.ECDSALatency)

			epoch := g.RefreshShard(keyid.ECDSA, members)
			requireErased(t, oldSetups)
			other := g.StartRequest(0, g.NewRequest(keyid.BIP340, 0))
			g.AdvanceTime(delay)
			outcome := g.RequireECDSA(2)
			require.Equal(t, epoch, outcome.Epoch)
			require.LessOrEqual(t, outcome.Latency, max(10*signingtest.LinkDelay-delay, signingtest.ECDSALatency))
			require.LessOrEqual(t, g.RequireECDSA(2).Latency, signingtest.ECDSALatency)
			require.NoError(t, g.AwaitOutcome(other).Err)
			require.LessOrEqual(t, other.Latency, signingtest.ECDSALatency)
		}
		require.Zero(t, g.CountFaults())
		requireECDSAIdle(g)
	})
}

// The members apply the refresh 20 ms apart. No pair makes a VOLE that one of the two would refuse.
func TestPairRefillsItsStockWhenBothHaveAppliedTheRefresh(t *testing.T) {
	runWithEachSource(t, func(t *testing.T, g *signingtest.Group, members seat.Set) {
		watchSecretReuse(g)
		g.RequireECDSA(0)
		epoch := g.Shards[keyid.ECDSA].DealEpoch()
		for index := range members.All() {
			g.AdvanceTime(20 * time.Millisecond)
			g.InstallEpoch(keyid.ECDSA, epoch, seat.NewSet(index))
		}
		g.AdvanceTime(8 * signingtest.LinkDelay)
		for coordinator := range members.All() {
			require.LessOrEqual(t, g.RequireECDSA(coordinator).Latency, signingtest.ECDSALatency)
		}
		require.Zero(t, countAllWaits(g))
	})
}

func TestECDSAUnpreparedRefreshEndsSessionsOfTheOldEpoch(t *testing.T) {
	runWithEachSource(t, func(t *testing.T, g *signingtest.Group, members seat.Set) {
		watchSecretReuse(g)
		oldSetups := listReadySetups(g, members, members)
		outcome := g.StartRequest(0, g.NewRequest(keyid.ECDSA, 0))
		g.AdvanceTime(2 * signingtest.LinkDelay)
		epoch := g.Shards[keyid.ECDSA].DealEpoch()
		for index := range members.All() {
			g.InstallEpoch(keyid.ECDSA, epoch, seat.NewSet(index))
			g.AdvanceTime(signingtest.LinkDelay)
		}
		require.Equal(t, epoch, g.AwaitECDSA(outcome).Epoch)
		requireErased(t, oldSetups)
		require.Zero(t, g.CountFaults())
		requireECDSAIdle(g)
	})
}

// A setup or batch that has served nothing may still have been copied during the old epoch.
func TestECDSANewEpochUsesNoEarlierSetup(t *testing.T) {
	runWithEachSource(t, func(t *testing.T, g *signingtest.Group, members seat.Set) {
		oldSetups, oldBatches := listReadySetups(g, members, members), listBatches(g, members, members)
		require.NotEmpty(t, oldBatches)
		g.RefreshShard(keyid.ECDSA, members)
		g.Intercept = func(e *signingtest.Envelope) bool {
			id, isFound := readNamedVOLE(e)
			require.False(t, isFound && slices.ContainsFunc(oldBatches, func(b *batch) bool { return b.origin.ID == id.Exchange }))
			return true
		}
		g.RequireECDSA(0)
		requireECDSAIdle(g)
		requireErased(t, oldSetups)
	})
}

// claimVOLE returns the sender's half, or nil if the pool refuses it.
func claimVOLE(pool *Pool, minGeneration uint64, peer seat.Index, id wire.VOLEID) *vole.Half {
	lease := &Lease{Shard: signingtest.ECDSAShard, MinGeneration: minGeneration}
	pool.ClaimVOLE(lease, peer, id)
	return lease.Pairs[peer].Sent
}

// The sender checks the generation itself, whatever the receiver names.
func TestECDSASenderRefusesSetupOfWrongGeneration(t *testing.T) {
	runWithEachSource(t, func(t *testing.T, g *signingtest.Group, _ seat.Set) {
		pool := getPool(g, 0)
		b := pool.links[1].sent.batches[0]
		id, generation := b.getFirstID(), b.origin.generation
		require.Nil(t, claimVOLE(pool, generation+1, 1, id), "the VOLE is older than the epoch")
		require.NotNil(t, claimVOLE(pool, generation, 1, id))
		require.Nil(t, claimVOLE(pool, generation, 1, id), "the VOLE is spent")
	})
}

func TestECDSASetupsSurviveRefreshOfOtherKeys(t *testing.T) {
	g := newECDSAGroup(t, 1, signingtest.FirstSigners)
	g.RequireECDSA(0)
	setups := listReadySetups(g, signingtest.FirstSigners, signingtest.FirstSigners)
	for _, scheme := range signingtest.SchnorrSchemes {
		g.PrepareShard(uint32(scheme), signingtest.FirstSigners)
		g.RefreshShard(scheme, signingtest.FirstSigners)
		g.AdvanceTime(time.Second)
	}
	require.LessOrEqual(t, g.RequireECDSA(0).Latency, signingtest.ECDSALatency)
	require.True(t, slices.Equal(setups, listReadySetups(g, signingtest.FirstSigners, signingtest.FirstSigners)))
}

func TestECDSAUnreliableNetworkFlagsNoSigner(t *testing.T) {
	for _, members := range []seat.Set{signingtest.FirstSigners.With(4), seat.Full} {
		signOnUnreliableNetwork(t, newECDSAGroup(t, 1, members), members)
	}
}

func signOnUnreliableNetwork(t *testing.T, g *signingtest.Group, members seat.Set) {
	random := rand.New(rand.NewPCG(1, 1))
	g.Intercept = func(e *signingtest.Envelope) bool {
		fate := random.IntN(100)
		if fate < 10 {
			g.DeliverPayload(e.From, e.To, e.Encode(), time.Duration(random.IntN(20))*signingtest.LinkDelay)
		}
		// Half of the delayed messages are duplicates, and 2% of all are lost.
		return fate >= 5 && fate < 98
	}
	for i := range 24 {
		switch i {
		case 8:
			g.PrepareShard(signingtest.ECDSAShard, members)
		case 12:
			g.RefreshShard(keyid.ECDSA, members)
		case 18:
			g.RestartMember(2)
		}
		if outcome := g.AwaitOutcome(g.StartRequest(seat.Index(i%5), g.NewRequest(keyid.ECDSA, 0))); outcome.Err == nil {
			g.VerifyECDSA(outcome.Request, outcome.Result)
		}
		g.AdvanceTime(50 * time.Millisecond)
	}
	g.Intercept = nil
	for absent := range signingtest.FirstSigners.With(4).All() {
		g.Killed = seat.Full &^ signingtest.FirstSigners.With(4).Without(absent)
		g.RequireECDSA((absent + 1) % 5)
	}
	require.Zero(t, g.CountFaults())
	requireECDSAIdle(g)
}

func TestECDSACloseErasesSetups(t *testing.T) {
	runWithEachSource(t, func(t *testing.T, g *signingtest.Group, members seat.Set) {
		g.RefreshShard(keyid.ECDSA, members)
		pool := getPool(g, 0)
		for !slices.ContainsFunc(pool.exchanges, func(e *exchange) bool { return e.party != nil && !e.party.IsFinished() }) {
			g.RunNextEvent()
		}
		setups, batches := listSetups(g, seat.NewSet(0), members), listBatches(g, seat.NewSet(0), members)
		g.Services[0].Close()
		g.AdvanceTime(0)
		requireErased(t, setups)
		requireErasedBatches(t, batches)
		require.Empty(t, pool.exchanges)
	})
}

// This test runs on real workers for the race detector. Its clock is virtual, so no deadline depends on the machine's speed.
func TestECDSAConcurrentSigningAndRefresh(t *testing.T) {
	for _, members := range []seat.Set{signingtest.FirstSigners, seat.Full} {
		synctest.Test(t, func(t *testing.T) { signConcurrently(t, members) })
	}
}

func signConcurrently(t *testing.T, members seat.Set) {
	// Each step of the refresh starts at the instant of message deliveries, so it runs concurrently with their tasks.
	const linkDelay, stepInterval = 10 * time.Millisecond, 10 * time.Millisecond
	clock := scheduler.StartWorkerPool()
	defer clock.StopWorkers()
	g := signingtest.StartGroup(t, nil, clock, func(g *signingtest.Group) {
		g.Protocols = append(g.Protocols, RegisterECDSA)
		g.SetDelay(linkDelay)
		g.Intercept = func(e *signingtest.Envelope) bool {
			return members.Has(e.From) && members.Has(e.To)
		}
	})
	g.Mutex.Lock()
	g.Killed = seat.Full &^ members
	g.Mutex.Unlock()
	signRequests := func(count int) {
		var clients sync.WaitGroup
		for coordinator := range signingtest.FirstSigners.All() {
			clients.Go(func() {
				for signedCount, deadline := 0, time.Now().Add(5*time.Minute); signedCount < count; {
					request := g.NewRequest(keyid.ECDSA, 0)
					if result, err := g.Services[coordinator].Sign(context.Background(), request); err == nil {
						g.VerifyECDSA(request, result)
						signedCount++
					} else if time.Now().After(deadline) {
						t.Error(err)
						return
					} else {
						time.Sleep(linkDelay) // The virtual clock advances only while all goroutines wait.
					}
				}
			})
		}
		clients.Wait()
	}
	signRequests(1)
	epoch, refreshStart := g.Shards[keyid.ECDSA].DealEpoch(), time.Now()
	var refresh sync.WaitGroup
	refresh.Go(func() {
		for _, step := range []func(*keyring.Ring, seat.Index){
			func(ring *keyring.Ring, _ seat.Index) { ring.PrepareShard(signingtest.ECDSAShard) },
			func(_ *keyring.Ring, index seat.Index) { g.InstallEpoch(keyid.ECDSA, epoch, seat.NewSet(index)) },
		} {
			for index := range members.All() {
				step(g.Rings[index], index)
				time.Sleep(stepInterval)
			}
		}
	})
	signRequests(8)
	require.GreaterOrEqual(t, time.Since(refreshStart), time.Duration(2*members.GetSize())*stepInterval, "the signatures span the refresh")
	refresh.Wait()
	signRequests(1)
	require.Zero(t, g.CountFaults())
}

func TestPoolDepthFollowsTheDemand(t *testing.T) {
	g := newECDSAGroup(t, 1, signingtest.FirstSigners)
	// At this rate a refill takes longer than minDepth VOLEs last.
	const oneWayDelay, requestInterval = 15 * time.Millisecond, 8 * time.Millisecond
	g.Intercept = func(e *signingtest.Envelope) bool {
		g.DeliverPayload(e.From, e.To, e.Encode(), oneWayDelay)
		return false
	}
	signRequests := func() int {
		var outcomes []*signingtest.Outcome
		for range 40 {
			outcomes = append(outcomes, g.StartRequest(0, g.NewRequest(keyid.ECDSA, 0)))
			g.AdvanceTime(requestInterval)
		}
		for _, outcome := range outcomes {
			g.AwaitSignature(outcome)
		}
		return countWaits(g, 1)
	}
	warmUpWaitCount := signRequests()
	require.Positive(t, warmUpWaitCount)
	require.Equal(t, warmUpWaitCount, signRequests())
}

// Each refill is 100 ms late, as behind a retransmission, while 4 members sign 200 times per second.
func TestPoolOutlastsASlowRefill(t *testing.T) {
	g := newECDSAGroup(t, 1, signingtest.FirstSigners)
	client := connectWarmClient(g)
	signRequests := func() int {
		for range 60 {
			g.AdvanceTime(5*time.Millisecond - client.RequireSignature(keyid.ECDSA).Latency)
		}
		return countWaits(g, 1)
	}
	waitCount := signRequests()
	g.Intercept = func(e *signingtest.Envelope) bool {
		isDelayed := isPairMessage(e, kindVOLEResponse)
		if isDelayed {
			g.DeliverPayload(e.From, e.To, e.Encode(), 100*time.Millisecond)
		}
		return !isDelayed
	}
	require.Equal(t, waitCount, signRequests())

	// The demand decays, so a refresh of an idle group makes few VOLEs.
	g.AdvanceTime(10 * demandPeriod)
	renewSetups(g, signingtest.FirstSigners)
	for _, setup := range listReadySetups(g, signingtest.FirstSigners, signingtest.FirstSigners) {
		require.EqualValues(t, minDepth, setup.storedCount)
	}
}
