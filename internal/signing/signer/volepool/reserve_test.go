package volepool

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
	"github.com/dilmun-keyvault/dilmun/internal/testing/signingtest"
)

// testFillTime is enough for one step of the minimum with 3 peers.
const testFillTime = 3*largeBatchSize/otBatchSize*fillInterval + 2*time.Second

// newGroupWithMinimum returns a group whose sessions, some hours ago, give it a minimum of stepCount times largeBatchSize.
func newGroupWithMinimum(t *testing.T, members seat.Set, stepCount float64) *signingtest.Group {
	signingtest.UseDefaultSource(t)
	g := newECDSAGroup(t, 1, members)
	for member := range members.All() {
		pool := getPool(g, member)
		pool.updateState(func() {
			pool.dailySessions = decayingCount{(stepCount + 0.2) * largeBatchSize, g.Now()}
			pool.recentShards = [2]uint32{signingtest.ECDSAShard, signingtest.ECDSAShard}
			pool.scheduleSweepLocked(0)
		})
	}
	return g
}

func countMadeVOLEs(g *signingtest.Group, from source) int {
	return sumCounters(g, func(m *metrics) int { return readCounter(m.madeVOLEs[from]) })
}

// countReserve returns the VOLEs of R with a peer that may serve the current epoch of the ECDSA shard.
func countReserve(g *signingtest.Group, member, peer seat.Index) int {
	pool := getPool(g, member)
	return pool.links[peer].received.countVOLEs(pool.shardGenerations[signingtest.ECDSAShard])
}

// delayResponses adds the result of getDelay to each response of OT, and loses it if that is negative. It keeps their order.
func delayResponses(g *signingtest.Group, getDelay func() time.Duration) {
	var arrivalTimes [seat.Count][seat.Count]time.Time
	g.Intercept = func(e *signingtest.Envelope) bool {
		if !isPairMessage(e, kindVOLEResponse) {
			return true
		}
		if delay := getDelay(); delay >= 0 {
			delay = max(delay, arrivalTimes[e.From][e.To].Sub(g.Now()))
			arrivalTimes[e.From][e.To] = g.Now().Add(delay)
			g.DeliverPayload(e.From, e.To, e.Encode(), delay)
		}
		return false
	}
}

func TestOTFillsTheMinimumReserveForABurstFromIdle(t *testing.T) {
	g := newGroupWithMinimum(t, signingtest.FirstSigners, 1)
	madeCount := countMadeVOLEs(g, sourceOT)
	g.AdvanceTime(time.Second)
	require.LessOrEqual(t, countMadeVOLEs(g, sourceOT)-madeCount, seat.Threshold*otBatchSize*int(time.Second/fillInterval))
	g.AdvanceTime(testFillTime)
	require.InDelta(t, largeBatchSize, countReserve(g, 0, 1), otBatchSize)
	require.Equal(t, Supply{NeedsOT: true, ReserveRatio: 1}, getPool(g, 0).GetSupply())
	madeCount = countMadeVOLEs(g, sourceOT)
	g.AdvanceTime(reserveAge)
	require.Equal(t, madeCount, countMadeVOLEs(g, sourceOT))

	watchSecretReuse(g)
	var outcomes []*signingtest.Outcome
	for range 100 {
		outcomes = append(outcomes, g.StartRequest(0, g.NewRequest(keyid.ECDSA, 0)))
	}
	for _, outcome := range outcomes {
		g.AwaitECDSA(outcome)
	}
	require.Zero(t, countAllWaits(g))
	require.Zero(t, g.CountFaults())
}

func TestReserveIsSpentOnlyWhileItsLinkIsBusy(t *testing.T) {
	g := newGroupWithMinimum(t, signingtest.FirstSigners, 1)
	g.AdvanceTime(testFillTime)
	// The rate exceeds that of the fill steps.
	signQuickly := func() {
		for range 100 {
			g.AdvanceTime(4*time.Millisecond - g.RequireECDSA(0).Latency)
		}
	}
	signQuickly()
	require.Greater(t, countReserve(g, 0, 1), largeBatchSize-3*otBatchSize)

	delayResponses(g, func() time.Duration { return 10 * maxQueueDelay })
	signQuickly()
	require.LessOrEqual(t, getPool(g, 0).links[1].exchanges[sourceOT].countInFlight(), otBatchSize)
	require.Less(t, countReserve(g, 0, 1), largeBatchSize-5*otBatchSize)
	require.Zero(t, countAllWaits(g))

	g.Intercept = nil
	g.AdvanceTime(2 * time.Second)
	require.InDelta(t, largeBatchSize, countReserve(g, 0, 1), otBatchSize)
}

func TestReserveFillsOverALongLinkWithJitterAndLoss(t *testing.T) {
	g := newGroupWithMinimum(t, testPair, 1)
	g.AdvanceTime(300 * time.Millisecond)
	random, responseCount := rand.New(rand.NewPCG(1, 1)), 0
	delayResponses(g, func() time.Duration {
		if responseCount++; responseCount == 20 {
			return -1
		}
		return 66*time.Millisecond + time.Duration(random.Int64N(int64(2*maxQueueDelay)))
	})
	g.AdvanceTime(testFillTime)
	require.InDelta(t, largeBatchSize, countReserve(g, targetSeat, corruptSeat), otBatchSize)
	require.InDelta(t, largeBatchSize, countReserve(g, corruptSeat, targetSeat), otBatchSize)
}

func TestRoundTripMeterFollowsALongerRoute(t *testing.T) {
	var meter roundTripMeter
	e, now := &exchange{requestedCount: 1, storedCount: 1}, time.Unix(1_800_000_000, 0)
	isBusyAfter := func(pause, roundTrip time.Duration) bool {
		meter.observeRequest(e, now.Add(pause))
		e.requestedCount, e.storedCount, now = e.requestedCount+1, e.storedCount+1, now.Add(pause+roundTrip)
		meter.observeResponse(e, now)
		return meter.isBusy
	}
	require.False(t, isBusyAfter(0, time.Millisecond))
	require.True(t, isBusyAfter(0, 66*time.Millisecond))
	require.False(t, isBusyAfter(roundTripWindow, 66*time.Millisecond))
}

// With recorded traffic, the setup would give the VOLEs that sessions have used, however long those were in the reserve.
func TestReserveMarksItsSetupWhenUsedAndServesNoLaterEpoch(t *testing.T) {
	g := newGroupWithMinimum(t, signingtest.FirstSigners, 1)
	g.AdvanceTime(testFillTime)
	// One more message makes each stock merge the earlier ones.
	for _, setup := range listReadySetups(g, signingtest.FirstSigners, signingtest.FirstSigners) {
		pool := getPool(g, setup.Receiver)
		pool.updateState(func() { pool.requestOTLocked(setup.Sender, 0, 2*otBatchSize, otBatchSize) })
	}
	g.AdvanceTime(time.Second)
	client := connectWarmClient(g)
	setups := listReadySetups(g, signingtest.FirstSigners, signingtest.FirstSigners)
	require.Len(t, setups, 24)
	for _, setup := range setups {
		clear(setup.servedShards)
	}
	link := &getPool(g, 0).links[1]
	require.Greater(t, link.received.batches[0].size, otBatchSize)
	require.Greater(t, link.sent.batches[0].size, otBatchSize)
	require.Equal(t, signingtest.TicketLatency, client.RequireSignature(keyid.ECDSA).Latency, "the session uses tokens")
	g.RefreshShard(keyid.ECDSA, signingtest.FirstSigners)
	requireErased(t, setups)

	g.Intercept = func(e *signingtest.Envelope) bool {
		if id, isFound := readNamedVOLE(e); isFound {
			for _, setup := range setups {
				require.NotEqual(t, setup.ID, id.Exchange)
			}
		}
		return true
	}
	require.Less(t, g.RequireECDSA(0).Latency, 10*signingtest.RoundTripTime)
	g.AdvanceTime(testFillTime)
	require.InDelta(t, largeBatchSize, countReserve(g, 0, 1), otBatchSize)
	require.Zero(t, g.CountFaults())
}

func TestMinimumOutlastsIdlenessAndRestartsAndThenDecays(t *testing.T) {
	g := newGroupWithMinimum(t, seat.Full, 1)
	g.AdvanceTime(time.Minute)
	for member := range seat.Full.All() {
		g.RestartMember(member)
		g.AdvanceTime(2 * time.Second)
	}
	g.AdvanceTime(2 * maxBatchAge)
	require.GreaterOrEqual(t, getPool(g, 0).links[1].received.countNewVOLEs(0, g.Now().Add(-maxBatchAge)), largeBatchSize)
	require.Zero(t, countMadeVOLEs(g, sourceOT))

	for member := range seat.Full.All() {
		pool := getPool(g, member)
		pool.dailySessions.time = pool.dailySessions.time.Add(-minimumPeriod / 2)
	}
	g.AdvanceTime(maxBatchAge)
	madeCount := countMadeVOLEs(g, sourceHelpers)
	g.AdvanceTime(2 * maxBatchAge)
	require.Equal(t, madeCount, countMadeVOLEs(g, sourceHelpers))
}

func TestSessionsRaiseTheMinimumInSteps(t *testing.T) {
	g := newGroupWithMinimum(t, signingtest.FirstSigners, 0)
	pool := getPool(g, 0)
	runSessions := func(count int) (minimumSize int) {
		for range count {
			lease := &Lease{Shard: signingtest.ECDSAShard, MinGeneration: pool.shardGenerations[signingtest.ECDSAShard]}
			pool.OpenLease(lease, new([seat.Count]wire.VOLEToken), new([seat.Count]wire.VOLEToken))
			pool.CloseLease(lease)
		}
		pool.sessions = decayingCount{}
		return pool.getOwnReserveSizeLocked()
	}
	require.Zero(t, runSessions(largeBatchSize))
	require.Equal(t, largeBatchSize, runSessions(largeBatchSize))
	require.Equal(t, burstReserveSize, runSessions(2*burstReserveSize))
}
