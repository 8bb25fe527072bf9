package volepool

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	secp256k1 "gitlab.com/yawning/secp256k1-voi"
	"golang.org/x/time/rate"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/assisted"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/transcript"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/vole"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
	"github.com/dilmun-keyvault/dilmun/internal/testing/signingtest"
)

// Package assisted tests the other rules of docs/ecdsa.md. Here a test removes a rule by editing the pools' records.

func sumCounters(g *signingtest.Group, getCount func(*metrics) int) (sum int) {
	for index := range seat.Full.All() {
		sum += getCount(&getPool(g, index).metrics)
	}
	return sum
}

func countUses(g *signingtest.Group, from source) int {
	return sumCounters(g, func(m *metrics) int { return readCounter(m.voles[from]) })
}

func countAllWaits(g *signingtest.Group) int {
	return sumCounters(g, func(m *metrics) int { return readCounter(m.waits) })
}

// signAtRate returns the highest latency of count requests, 10 ms apart.
func signAtRate(g *signingtest.Group, count int) (maxLatency time.Duration) {
	for range count {
		maxLatency = max(maxLatency, g.RequireECDSA(0).Latency)
		g.AdvanceTime(10 * time.Millisecond)
	}
	return maxLatency
}

// A thief has copied all VOLEs before a refresh. With one of them, an opening of the next epoch gives its author's nonce.
func TestRule2CopiedVOLEServesNoLaterEpoch(t *testing.T) {
	for _, hasRule := range []bool{false, true} {
		g := newECDSAGroup(t, 1, seat.Full)
		var stolen []vole.Half
		batches := listBatches(g, seat.Full, seat.Full)
		for _, b := range listBatches(g, seat.NewSet(0), seat.Full) {
			stolen = append(stolen, b.halves[0])
		}
		g.RefreshShard(keyid.ECDSA, seat.Full)
		for _, b := range batches {
			if !hasRule {
				b.origin.generation = getPool(g, 0).activeGeneration
			}
		}
		isNonceRevealed := false
		g.Intercept = func(e *signingtest.Envelope) bool {
			if message, isFound := readOpening(e); isFound {
				for _, half := range stolen {
					nonce := new(transcript.Decoder).DecodeScalar(secp256k1.NewScalar(), &message.Opening.Offsets[0])
					point := secp256k1.NewIdentityPoint().ScalarBaseMult(nonce.Add(nonce, &half.Factors[0]))
					isNonceRevealed = isNonceRevealed || slices.Equal(point.UncompressedBytes(), message.Opening.Points[0][:])
				}
			}
			return true
		}
		g.Killed = seat.Full &^ signingtest.FirstSigners
		g.RequireECDSA(0)
		require.Equal(t, !hasRule, isNonceRevealed)
	}
}

func TestRule2UnfinishedBatchIsErasedWithoutFurtherMessages(t *testing.T) {
	for kind := assisted.KindAnswer; kind < assisted.KindCount; kind++ {
		g := newECDSAGroup(t, 1, seat.Full)
		g.Intercept = func(e *signingtest.Envelope) bool { return e.Payload[0] < byte(kind) }
		pool := getPool(g, 0)
		pool.updateState(func() { pool.startExchangeLocked(1, minBatchSize) })
		g.AdvanceTime(10 * signingtest.LinkDelay)
		var parties []*assisted.Party
		for member := range seat.Full.All() {
			for _, e := range getPool(g, member).exchanges {
				if e.source == sourceHelpers {
					parties = append(parties, e.party.(*assisted.Party))
				}
			}
		}
		require.NotEmpty(t, parties)
		g.AdvanceTime(exchangeTimeout)
		for _, party := range parties {
			require.Zero(t, *party, "kind %d", kind)
		}
	}
}

// Seat 1 applies the refresh after its peers have renewed their VOLEs with it.
func TestReceiverLearnsThatABatchIsTooOldForItsSender(t *testing.T) {
	g := newECDSAGroup(t, 1, seat.Full)
	epoch := g.RefreshShard(keyid.ECDSA, seat.Full.Without(1))
	g.AdvanceTime(time.Second)
	g.InstallEpoch(keyid.ECDSA, epoch, seat.NewSet(1))
	g.AdvanceTime(time.Second)
	watchSecretReuse(g)
	g.Killed = seat.Full &^ signingtest.FirstSigners
	require.Less(t, g.RequireECDSA(0).Latency, 50*time.Millisecond)
	require.Zero(t, g.CountFaults())
}

// poisonVOLEs adds an error to each d, as corruptSeat can as a helper.
func poisonVOLEs(g *signingtest.Group) (batches []*batch) {
	for _, b := range listBatches(g, seat.Full.Without(corruptSeat), seat.Full.Without(corruptSeat)) {
		for i := range b.halves {
			if half := &b.halves[i]; half.Factors[1].IsZero() == 1 {
				half.Shares[0].Add(&half.Shares[0], secp256k1.NewScalar().One())
			}
		}
		batches = append(batches, b)
	}
	return batches
}

func TestRule8CorruptHelperFramesNobody(t *testing.T) {
	signingtest.UseDefaultSource(t)
	for _, hasRule := range []bool{false, true} {
		g := newECDSAGroup(t, 1, seat.Full)
		signAtRate(g, 4)
		require.Positive(t, countTokens(g))
		batches := poisonVOLEs(g)
		attemptIDs := map[uint64]bool{}
		g.Intercept = func(e *signingtest.Envelope) bool {
			for index := range seat.Full.All() {
				for _, lease := range getPool(g, index).leases {
					for peer := range lease.Pairs {
						lease.Pairs[peer].IsAssisted = lease.Pairs[peer].IsAssisted && hasRule
					}
				}
			}
			if e.Kind == wire.KindStart {
				attemptIDs[e.AttemptID] = true
			}
			return true
		}
		outcome := g.AwaitOutcome(g.StartRequest(0, g.NewRequest(keyid.ECDSA, 0)))
		if !hasRule {
			require.Positive(t, g.CountFaults())
			continue
		}
		g.AwaitECDSA(outcome)
		require.Len(t, attemptIDs, 2)
		require.Zero(t, g.CountFaults())
		require.Equal(t, 12, countUses(g, sourceOT))
		requireErasedBatches(t, slices.DeleteFunc(batches, func(b *batch) bool { return len(b.halves) > 0 && b.halves[0].Factors[1].IsZero() == 0 }))

		useCount := countUses(g, sourceHelpers)
		g.AdvanceTime(helperPause - time.Second)
		signAtRate(g, 4)
		require.Equal(t, useCount, countUses(g, sourceHelpers))
		g.AdvanceTime(3 * time.Second)
		signAtRate(g, 4)
		require.Greater(t, countUses(g, sourceHelpers), useCount)
	}
}

// The sender passes check 7 unnamed once, and is named in the next attempt.
func TestSenderWithAWrongInputIsNamedAfterTheChangeToOT(t *testing.T) {
	signingtest.UseDefaultSource(t)
	g := newECDSAGroup(t, 1, seat.Full)
	g.Killed = seat.Full &^ signingtest.FirstSigners
	g.Intercept = func(e *signingtest.Envelope) bool {
		if message, isFound := readOpening(e); isFound && e.From == corruptSeat && e.To == targetSeat {
			message.Opening.Offsets[0][31] ^= 1
			e.Payload = wire.AppendFixed([]byte{wire.RoundOpening}, &message)
		}
		return true
	}
	require.Error(t, g.AwaitOutcome(g.StartRequest(targetSeat, g.NewRequest(keyid.ECDSA, 0))).Err)
	require.Equal(t, 1, readCounter(getPool(g, targetSeat).metrics.helperFaults))
	require.Positive(t, g.CountFaults())
	require.EqualValues(t, g.CountFaults(), g.Services[targetSeat].Coordinator.Counters.Faults[corruptSeat].Load())
}

func TestRule9OffersAreLimitedInSizeRateAndMemory(t *testing.T) {
	signingtest.UseDefaultSource(t)
	const offerCount = 2 * startBudget
	for _, test := range []struct {
		hasRule             bool
		size                uint16
		expectedAnswerCount int
	}{{false, largeBatchSize, offerCount}, {true, largeBatchSize, startBudget}, {true, assisted.MaxCount, startBudget * largeBatchSize / assisted.MaxCount}} {
		g := newECDSAGroup(t, 1, seat.Full)
		g.AdvanceTime(time.Second)
		pool, answerCount := getPool(g, targetSeat), 0
		g.Intercept = func(*signingtest.Envelope) bool { answerCount++; return false }
		injectMessage(g, assisted.KindOffer, exchangeName{corruptSeat, 2, 0, assisted.MaxCount + 1}, []byte{31: 9})
		injectMessage(g, assisted.KindOffer, exchangeName{3, 2, 0, 1}, []byte{31: 9})
		require.Empty(t, pool.exchanges)
		g.AdvanceTime(time.Second)
		if !test.hasRule {
			pool.links[corruptSeat].startLimiters[2] = rate.NewLimiter(rate.Inf, 0)
		}
		for i := range offerCount {
			injectMessage(g, assisted.KindOffer, exchangeName{corruptSeat, 2, uint64(i), test.size}, []byte{31: 9})
			g.AdvanceTime(0)
			require.Len(t, pool.exchanges, 1)
		}
		require.Equal(t, test.expectedAnswerCount, answerCount)
	}
}

func TestReserveBridgesAnAbsenceAndEndsWithoutAWait(t *testing.T) {
	signingtest.UseDefaultSource(t)
	const requestCount = 150
	g := newECDSAGroup(t, 1, seat.Full)
	signAtRate(g, requestCount)
	g.AdvanceTime(2 * time.Second)
	require.Zero(t, countUses(g, sourceOT))
	g.Killed = seat.Full &^ signingtest.FirstSigners
	g.RequireECDSA(0)
	waitCount := countAllWaits(g)
	signAtRate(g, requestCount/3)
	require.Zero(t, countUses(g, sourceOT))

	for countUses(g, sourceOT) < 12*20 {
		require.LessOrEqual(t, signAtRate(g, 1), signingtest.ECDSALatency)
	}
	require.Equal(t, waitCount, countAllWaits(g))

	g.Killed = 0
	g.AdvanceTime(2 * time.Second)
	signAtRate(g, 10)
	useCount := countUses(g, sourceOT)
	signAtRate(g, 10)
	require.Equal(t, useCount, countUses(g, sourceOT))
	require.Zero(t, g.CountFaults())
}

// The reserve is too old for one shard. The tokens of its sessions are for any shard.
func TestRequestThatNeedsOTMakesNoLaterRequestUseIt(t *testing.T) {
	signingtest.UseDefaultSource(t)
	g := newECDSAGroup(t, 1, seat.Full)
	addECDSAShard(g)
	g.Killed = seat.Full &^ signingtest.FirstSigners
	g.RefreshShard(keyid.ECDSA, signingtest.FirstSigners)
	for round := range 3 {
		for range 3 {
			signWithOtherShard(g)
		}
		require.Equal(t, 12*round, countUses(g, sourceOT))
		g.RequireECDSA(0)
	}
	// The tokens follow a shard that signs repeatedly.
	signAtRate(g, 1)
	require.Equal(t, signingtest.TicketLatency, signAtRate(g, 3))
}

// Seat 0 has VOLEs from OT with seats 2 and 3 only. It names a sender among those, even if the helpers' VOLE fails too.
func TestOneSignatureMixesBothSources(t *testing.T) {
	signingtest.UseDefaultSource(t)
	for _, isAltered := range []bool{false, true} {
		g := newECDSAGroup(t, 1, seat.Full)
		g.Killed = seat.Full &^ signingtest.FirstSigners
		pool := getPool(g, 0)
		for _, peer := range []seat.Index{2, 3} {
			pool.updateState(func() { pool.discardVOLEsLocked(peer, func(*batch) bool { return true }) })
		}
		g.Intercept = func(e *signingtest.Envelope) bool {
			if message, isFound := readOpening(e); isFound && isAltered && e.To == 0 && e.From != 2 && g.CountFaults() == 0 {
				message.Opening.Offsets[0][31] ^= 1
				e.Payload = wire.AppendFixed([]byte{wire.RoundOpening}, &message)
			}
			return true
		}
		g.RequireECDSA(0)
		if isAltered {
			require.Equal(t, 1, g.CountFaults())
			require.EqualValues(t, 1, g.Services[0].Coordinator.Counters.Faults[3].Load())
		} else {
			require.Equal(t, []int{10, 2}, []int{countUses(g, sourceHelpers), countUses(g, sourceOT)})
		}
	}
}

func TestRestartedMemberRebuildsItsReserve(t *testing.T) {
	signingtest.UseDefaultSource(t)
	g := newECDSAGroup(t, 1, seat.Full)
	signAtRate(g, 200)
	peers := seat.Full.Without(1)
	batches := listBatches(g, peers, seat.NewSet(1))
	g.RestartMember(1)
	require.Zero(t, getPool(g, 1).GetSupply().ReserveRatio)
	g.AdvanceTime(2 * time.Second)
	requireErasedBatches(t, batches)
	require.Equal(t, Supply{ReserveRatio: 1}, getPool(g, 1).GetSupply())
	require.Greater(t, getPool(g, 1).links[0].received.countVOLEs(0), 2*minBatchSize)
}

func TestSilentHelperDelaysARequestOnlyUntilItsBatchIsLate(t *testing.T) {
	g := newECDSAGroup(t, 1, seat.Full)
	g.RefreshShard(keyid.ECDSA, seat.Full)
	g.Intercept = func(e *signingtest.Envelope) bool { return e.Kind != wire.KindPairwise || e.From != 6 }
	require.Less(t, g.RequireECDSA(0).Latency, exchangeTimeout)
	require.Zero(t, g.CountFaults())
}

func TestVOLEsOfAnUnauthorizedSeatAreErased(t *testing.T) {
	g := newECDSAGroup(t, 1, seat.Full)
	g.AuthorizePeers(seat.Full)
	renewSetups(g, seat.Full)
	batches := listBatches(g, seat.Full.Without(6), seat.NewSet(6))
	g.AuthorizePeers(seat.Full.Without(6))
	g.Killed = seat.NewSet(6)
	renewSetups(g, seat.Full.Without(6))
	requireErasedBatches(t, batches)
}

// A round trip of the members takes longer than the time between two refreshes.
func TestSigningContinuesDuringFrequentRefreshesOfAnotherShard(t *testing.T) {
	runWithEachSource(t, func(t *testing.T, g *signingtest.Group, members seat.Set) {
		addECDSAShard(g)
		g.Intercept = func(e *signingtest.Envelope) bool {
			g.DeliverPayload(e.From, e.To, e.Encode(), 30*time.Millisecond)
			return false
		}
		var outcomes []*signingtest.Outcome
		for range 48 {
			g.RefreshShard(keyid.BIP340, members)
			outcomes = append(outcomes, g.StartRequest(0, g.NewRequest(keyid.ECDSA, 0)))
			g.AdvanceTime(50 * time.Millisecond)
		}
		for _, outcome := range outcomes {
			g.AwaitECDSA(outcome)
		}
	})
}

// The coordinator keeps one set of signers, whose other members will replace one that leaves.
func TestMembersThatDoNotSignKeepAReserve(t *testing.T) {
	signingtest.UseDefaultSource(t)
	g := newECDSAGroup(t, 1, seat.Full)
	signAtRate(g, 300)
	signers := g.RequireECDSA(0).Signers
	spare := signingtest.GetFirstSeat(seat.Full &^ signers)
	g.AdvanceTime(time.Second)
	require.Greater(t, getPool(g, spare).links[0].received.countVOLEs(0), 300)
	for range 15 {
		for member := range seat.Full.All() {
			require.Equal(t, Supply{ReserveRatio: 1}, getPool(g, member).GetSupply())
		}
		g.AdvanceTime(time.Minute)
	}
}

func TestIdleGroupSendsNothingToAnAbsentMember(t *testing.T) {
	g := newECDSAGroup(t, 1, seat.Full)
	g.Killed = seat.NewSet(6)
	renewSetups(g, seat.Full.Without(6))
	g.AdvanceTime(reservePeriod + time.Minute)
	g.IsDisconnected = func(_, _ seat.Index, payload []byte) bool {
		require.False(t, wire.IsPrecomputation(payload))
		return false
	}
	g.Killed = 0
	g.AdvanceTime(time.Minute)
}

func TestFrequentRefreshesShareOneRenewal(t *testing.T) {
	g := newECDSAGroup(t, 1, seat.Full)
	batchCount := 0
	g.Intercept = func(e *signingtest.Envelope) bool {
		if isPairMessage(e, assisted.KindPairSeed) {
			batchCount++
		}
		return true
	}
	for range 12 {
		g.RefreshShard(keyid.ECDSA, seat.Full)
		g.AdvanceTime(500 * time.Millisecond)
	}
	g.AdvanceTime(renewalInterval)
	require.LessOrEqual(t, batchCount, 4*42)
	require.LessOrEqual(t, g.RequireECDSA(0).Latency, signingtest.ECDSALatency)
}

// A failed batch costs the other members as much as one that succeeds.
func TestSilentHelperIsProbedRarelyAndWithSmallBatches(t *testing.T) {
	signingtest.UseDefaultSource(t)
	g := newECDSAGroup(t, 1, seat.Full)
	var sizes []uint16
	g.Intercept = func(e *signingtest.Envelope) bool {
		var h header
		if isPairMessage(e, assisted.KindOffer) && wire.DecodeFixed(e.Payload[:headerSize], &h) && e.From == 0 && e.To == 1 && h.Name.Sender == 1 {
			sizes = append(sizes, h.Name.Count)
		}
		return e.Kind != wire.KindPairwise || e.From != 6
	}
	signAtRate(g, 100)
	g.AdvanceTime(time.Minute)
	sizes = nil
	g.AdvanceTime(3 * renewalInterval)
	require.LessOrEqual(t, len(sizes), 3)
	require.EqualValues(t, minBatchSize, slices.Max(sizes))

	g.Intercept = nil
	g.AdvanceTime(renewalInterval + 3*exchangeTimeout)
	require.Equal(t, Supply{ReserveRatio: 1}, getPool(g, 0).GetSupply())
}
