package volepool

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
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/softspoken"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/transcript"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/vole"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/scheduler"
	"github.com/dilmun-keyvault/dilmun/internal/signing/signer"
	"github.com/dilmun-keyvault/dilmun/internal/signing/signingtest"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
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

// listReadySetups returns the ready setups that the members hold with the peers.
func listReadySetups(g *signingtest.Group, members, peers seat.Set) (setups []*pairSetup) {
	for member := range members.All() {
		for peer := range peers.All() {
			setups = append(setups, getPool(g, member).links[peer].setups...)
		}
	}
	return slices.DeleteFunc(setups, func(setup *pairSetup) bool { return setup.state != setupReady })
}

func requireErased(t *testing.T, setups []*pairSetup) {
	t.Helper()
	for _, setup := range setups {
		require.Equal(t, setupDestroyed, setup.state)
		require.Empty(t, setup.pending)
		require.Zero(t, len(setup.sent)+len(setup.received)+len(setup.reserved))
		require.Zero(t, setup.pairKey)
		var err error
		if setup.pendingSender != nil {
			_, err = setup.pendingSender.Finish(nil)
			require.ErrorIs(t, err, softspoken.ErrErased)
		}
		if setup.receiver != nil {
			_, _, err = vole.Start(nil, setup.receiver)
		} else if setup.sender != nil {
			_, _, err = vole.Respond(nil, setup.sender, nil)
		} else {
			continue
		}
		require.ErrorIs(t, err, softspoken.ErrErased)
	}
}

func requireECDSAIdle(g *signingtest.Group) {
	g.T.Helper()
	g.RequireIdle()
	for index := range seat.Full.All() {
		require.Empty(g.T, getPool(g, index).leases)
		require.False(g.T, g.Rings[index].IsPreparing())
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

// watchSecretReuse fails the test if a VOLE is named twice, a nonce is opened in two attempts, or a setup serves two epochs.
func watchSecretReuse(g *signingtest.Group) {
	attemptEpochs, setupEpochs, named := map[uint64]uint64{}, map[wire.SetupID]uint64{}, map[wire.VOLEID]bool{}
	nonceAttempts := map[transcript.Point]uint64{}
	g.Intercept = func(e *signingtest.Envelope) bool {
		if e.Kind == wire.KindStart {
			attemptEpochs[e.AttemptID] = e.Epoch
		}
		if message, isFound := readOpening(e); isFound {
			id, nonce := message.VOLE, message.Opening.Points[0]
			require.False(g.T, named[id], "a VOLE is used twice")
			require.Contains(g.T, []uint64{0, e.AttemptID}, nonceAttempts[nonce], "a nonce is used twice")
			if epoch, isUsed := setupEpochs[id.Setup]; isUsed {
				require.Equal(g.T, epoch, attemptEpochs[e.AttemptID], "a setup serves two epochs")
			}
			named[id], setupEpochs[id.Setup], nonceAttempts[nonce] = true, attemptEpochs[e.AttemptID], e.AttemptID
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
	g := newECDSAGroup(t, 1, signingtest.FirstSigners)
	watchSecretReuse(g)
	for _, coordinator := range []seat.Index{0, 3} {
		g.RestartMember(3)
		require.Less(t, g.RequireECDSA(coordinator).Latency, 10*signingtest.RoundTripTime)
	}
	for index := range signingtest.FirstSigners.All() {
		g.RestartMember(index)
	}
	require.Less(t, g.RequireECDSA(0).Latency, 10*signingtest.RoundTripTime)
	require.Zero(t, g.CountFaults())
	requireECDSAIdle(g)
}

func TestECDSAFirstKeyStartsTheSetups(t *testing.T) {
	g := newECDSAGroup(t, 1, 0)
	g.Killed = seat.Full &^ signingtest.FirstSigners
	slots := g.Shards[keyid.ECDSA].Keys.Slots
	g.Shards[keyid.ECDSA].Keys.Slots = nil
	for index := range signingtest.FirstSigners.All() {
		g.RestartMember(index)
	}
	g.AdvanceTime(time.Second)
	require.Empty(t, listReadySetups(g, signingtest.FirstSigners, signingtest.FirstSigners))
	g.Shards[keyid.ECDSA].Keys.Slots = slots
	g.SetSlots(keyid.ECDSA, signingtest.FirstSigners, slots...)
	g.AdvanceTime(5 * signingtest.RoundTripTime)
	require.LessOrEqual(t, g.RequireECDSA(0).Latency, signingtest.ECDSALatency)
}

func TestECDSABurstBeyondThePool(t *testing.T) {
	g := newECDSAGroup(t, 1, signingtest.FirstSigners)
	watchSecretReuse(g)
	var outcomes []*signingtest.Outcome
	for i := range 6 * voleBatchSize {
		outcomes = append(outcomes, g.StartRequest(seat.Index(i%seat.Threshold), g.NewRequest(keyid.ECDSA, 0)))
	}
	for _, outcome := range outcomes {
		g.AwaitECDSA(outcome)
	}
	require.Positive(t, readCounter(getPool(g, 0).voleWaits))
	requireECDSAIdle(g)
}

func TestECDSAPreparedRefreshHasNoPause(t *testing.T) {
	g := newECDSAGroup(t, 1, signingtest.FirstSigners)
	watchSecretReuse(g)
	for range 2 {
		g.RequireECDSA(0)
		oldSetups := listReadySetups(g, signingtest.FirstSigners, signingtest.FirstSigners)
		require.Len(t, oldSetups, 24)
		g.PrepareShard(signingtest.ECDSAShard, signingtest.FirstSigners)
		require.True(t, g.Rings[0].IsPreparing())
		startTime := g.Now()
		for g.Rings[0].IsPreparing() {
			require.LessOrEqual(t, g.RequireECDSA(1).Latency, signingtest.ECDSALatency)
			g.AdvanceTime(50 * time.Millisecond)
		}
		require.Less(t, g.Now().Sub(startTime), time.Second)
		require.LessOrEqual(t, g.RequireECDSA(1).Latency, signingtest.ECDSALatency)

		epoch := g.RefreshShard(keyid.ECDSA, signingtest.FirstSigners)
		requireErased(t, oldSetups)
		outcome := g.RequireECDSA(2)
		require.Equal(t, epoch, outcome.Epoch)
		require.LessOrEqual(t, outcome.Latency, signingtest.ECDSALatency)
	}
	require.Zero(t, g.CountFaults())
	requireECDSAIdle(g)
}

func TestECDSAUnpreparedRefreshEndsSessionsOfTheOldEpoch(t *testing.T) {
	g := newECDSAGroup(t, 1, signingtest.FirstSigners)
	watchSecretReuse(g)
	oldSetups := listReadySetups(g, signingtest.FirstSigners, signingtest.FirstSigners)
	outcome := g.StartRequest(0, g.NewRequest(keyid.ECDSA, 0))
	g.AdvanceTime(2 * signingtest.LinkDelay)
	epoch := g.Shards[keyid.ECDSA].DealEpoch()
	for index := range signingtest.FirstSigners.All() {
		g.InstallEpoch(keyid.ECDSA, epoch, seat.NewSet(index))
		g.AdvanceTime(signingtest.LinkDelay)
	}
	require.Equal(t, epoch, g.AwaitECDSA(outcome).Epoch)
	requireErased(t, oldSetups)
	require.Zero(t, g.CountFaults())
	requireECDSAIdle(g)
}

// A setup that has served nothing may still have been copied during the old epoch.
func TestECDSANewEpochUsesNoEarlierSetup(t *testing.T) {
	g := newECDSAGroup(t, 1, signingtest.FirstSigners)
	g.PrepareShard(signingtest.ECDSAShard, signingtest.FirstSigners)
	g.AdvanceTime(time.Second)
	oldSetups := listReadySetups(g, signingtest.FirstSigners, signingtest.FirstSigners)
	require.Len(t, oldSetups, 48)
	// A refresh of another shard makes the prepared generation void.
	g.RefreshShard(keyid.Ed25519, signingtest.FirstSigners)
	g.RefreshShard(keyid.ECDSA, signingtest.FirstSigners)
	g.Intercept = func(e *signingtest.Envelope) bool {
		id, isFound := readNamedVOLE(e)
		require.False(t, isFound && slices.ContainsFunc(oldSetups, func(setup *pairSetup) bool { return setup.id == id.Setup }))
		return true
	}
	g.RequireECDSA(0)
	requireECDSAIdle(g)
	requireErased(t, oldSetups)
}

// The sender checks the scope itself, whatever the receiver names.
func TestECDSASenderRefusesSetupOfWrongGeneration(t *testing.T) {
	g := newECDSAGroup(t, 1, signingtest.FirstSigners)
	pool := getPool(g, 0)
	g.PrepareShard(signingtest.ECDSAShard, signingtest.FirstSigners)
	g.AdvanceTime(time.Second)
	senders := slices.DeleteFunc(listReadySetups(g, seat.NewSet(0), seat.NewSet(1)), func(s *pairSetup) bool { return s.isReceiver })
	require.Len(t, senders, 2)
	active, prepared := senders[0], senders[1]
	takeOutput := func(setup *pairSetup, shard uint32, minGeneration, sequence uint64) bool {
		output, _ := pool.TakeSenderOutput(&Lease{Shard: shard, MinGeneration: minGeneration}, 1, &wire.VOLEID{Setup: setup.id, Sequence: sequence})
		return output != nil
	}
	require.True(t, takeOutput(active, signingtest.ECDSAShard, active.scope.generation, 0))
	require.False(t, takeOutput(active, signingtest.ECDSAShard, active.scope.generation, 0), "the VOLE is spent")
	require.False(t, takeOutput(active, signingtest.ECDSAShard, prepared.scope.generation, 1), "the setup is older than the epoch")
	require.True(t, takeOutput(prepared, signingtest.ECDSAShard+1, active.scope.generation, 0))
	require.False(t, takeOutput(prepared, signingtest.ECDSAShard, active.scope.generation, 1), "the setup belongs to the next epoch")
	requireErased(t, senders[:1])
}

func TestECDSASetupsSurviveRefreshOfOtherKeys(t *testing.T) {
	g := newECDSAGroup(t, 1, signingtest.FirstSigners)
	g.RequireECDSA(0)
	setups := listReadySetups(g, signingtest.FirstSigners, signingtest.FirstSigners)
	for _, scheme := range signingtest.SchnorrSchemes {
		g.PrepareShard(uint32(scheme), signingtest.FirstSigners)
		require.False(t, g.Rings[0].IsPreparing())
		g.RefreshShard(scheme, signingtest.FirstSigners)
		g.AdvanceTime(time.Second)
	}
	require.LessOrEqual(t, g.RequireECDSA(0).Latency, signingtest.ECDSALatency)
	require.True(t, slices.Equal(setups, listReadySetups(g, signingtest.FirstSigners, signingtest.FirstSigners)))
}

func TestECDSAPreparationDoesNotWaitForSilentPeer(t *testing.T) {
	g := newECDSAGroup(t, 1, signingtest.FirstSigners)
	g.Killed, g.Silent = 0, seat.Full&^signingtest.FirstSigners
	g.PrepareShard(signingtest.ECDSAShard, signingtest.FirstSigners)
	g.AdvanceTime((maxRenewalStepCount + 2) * invitationInterval)
	require.False(t, g.Rings[0].IsPreparing())
}

func TestECDSAUnreliableNetworkFlagsNoSigner(t *testing.T) {
	members := signingtest.FirstSigners.With(4)
	g := newECDSAGroup(t, 1, members)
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
	for absent := range members.All() {
		g.Killed = seat.Full &^ members.Without(absent)
		g.RequireECDSA((absent + 1) % 5)
	}
	require.Zero(t, g.CountFaults())
	requireECDSAIdle(g)
}

func TestECDSACloseErasesSetups(t *testing.T) {
	g := newECDSAGroup(t, 1, signingtest.FirstSigners)
	g.PrepareShard(signingtest.ECDSAShard, signingtest.FirstSigners)
	link := &getPool(g, 0).links[1]
	for !slices.ContainsFunc(link.setups, func(setup *pairSetup) bool { return setup.state == setupComputing }) {
		g.RunNextEvent()
	}
	setups := slices.Clone(link.setups)
	g.Services[0].Close()
	g.AdvanceTime(0)
	requireErased(t, setups)
	require.False(t, g.Rings[0].IsPreparing())
}

// This test runs on real workers for the race detector, so it asserts no latency.
func TestECDSAConcurrentSigningAndRefresh(t *testing.T) {
	clock := scheduler.StartWorkerPool()
	defer clock.StopWorkers()
	g := signingtest.StartGroup(t, nil, clock, func(g *signingtest.Group) {
		g.Protocols = append(g.Protocols, RegisterECDSA)
		g.Intercept = func(e *signingtest.Envelope) bool {
			return signingtest.FirstSigners.Has(e.From) && signingtest.FirstSigners.Has(e.To)
		}
	})
	g.Mutex.Lock()
	g.Killed = seat.Full &^ signingtest.FirstSigners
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
					}
				}
			})
		}
		clients.Wait()
	}
	signRequests(1)
	epoch := g.Shards[keyid.ECDSA].DealEpoch()
	var refresh sync.WaitGroup
	refresh.Go(func() {
		for _, step := range []func(*keyring.Ring, seat.Index){
			func(ring *keyring.Ring, _ seat.Index) { ring.PrepareShard(signingtest.ECDSAShard) },
			func(_ *keyring.Ring, index seat.Index) { g.InstallEpoch(keyid.ECDSA, epoch, seat.NewSet(index)) },
		} {
			for index := range signingtest.FirstSigners.All() {
				step(g.Rings[index], index)
				time.Sleep(10 * time.Millisecond)
			}
		}
	})
	signRequests(8)
	refresh.Wait()
	signRequests(1)
	require.Zero(t, g.CountFaults())
}

func TestPoolDepthFollowsTheDemand(t *testing.T) {
	g := newECDSAGroup(t, 1, signingtest.FirstSigners)
	// At this rate a refill takes longer than minPoolDepth VOLEs last.
	const oneWayDelay, requestInterval = 15 * time.Millisecond, 8 * time.Millisecond
	g.Intercept = func(e *signingtest.Envelope) bool {
		g.DeliverPayload(e.From, e.To, e.Encode(), oneWayDelay)
		return false
	}
	countWaits := func() int {
		var outcomes []*signingtest.Outcome
		for range 40 {
			outcomes = append(outcomes, g.StartRequest(0, g.NewRequest(keyid.ECDSA, 0)))
			g.AdvanceTime(requestInterval)
		}
		for _, outcome := range outcomes {
			g.AwaitSignature(outcome)
		}
		return readCounter(getPool(g, 1).voleWaits)
	}
	warmUpWaitCount := countWaits()
	require.Positive(t, warmUpWaitCount)
	require.Equal(t, warmUpWaitCount, countWaits())
}

// Each refill is 100 ms late, as behind a retransmission, while 4 members sign 200 times per second.
func TestPoolOutlastsASlowRefill(t *testing.T) {
	g := newECDSAGroup(t, 1, signingtest.FirstSigners)
	client := connectWarmClient(g)
	countWaits := func() int {
		for range 60 {
			g.AdvanceTime(5*time.Millisecond - client.RequireSignature(keyid.ECDSA).Latency)
		}
		return readCounter(getPool(g, 1).voleWaits)
	}
	waitCount := countWaits()
	g.Intercept = func(e *signingtest.Envelope) bool {
		isDelayed := isPairMessage(e, pairVOLEResponse)
		if isDelayed {
			g.DeliverPayload(e.From, e.To, e.Encode(), 100*time.Millisecond)
		}
		return !isDelayed
	}
	require.Equal(t, waitCount, countWaits())

	require.Equal(t, maxPoolDepth, new(pairLink).addDemand(10*maxPoolDepth, g.Now()))

	// The demand decays, so a refresh of an idle group erases few VOLEs.
	g.AdvanceTime(10 * demandPeriod)
	renewSetups(g, signingtest.FirstSigners)
	for _, setup := range listReadySetups(g, signingtest.FirstSigners, signingtest.FirstSigners) {
		require.Len(t, setup.sent, minPoolDepth-len(setup.received))
	}
}
