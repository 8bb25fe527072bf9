package volepool

import (
	"math"
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/assisted"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/vole"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

const (
	// R keeps minDepth unused VOLEs per peer, and as many more as the sessions of about the
	// last demandPeriod have used, which outlasts a slow refill.
	minDepth     = 4
	demandPeriod = 500 * time.Millisecond
	// A batch from helpers shares 11 key exchanges among at least minBatchSize VOLEs, and among batchFactor times the demand or the reserve.
	minBatchSize = 32
	batchFactor  = 8
	// A batch above largeBatchSize adds at most half of its target to the reserve.
	// It needs one of half its size to have taken less than fastBatchTime, so that it is not late on a slow link.
	largeBatchSize = 512
	fastBatchTime  = helperDelay / 2
	// A new batch makes R erase those beyond maxBatchCount or maxBatchAge.
	maxBatchCount = maxTokenCount / 2
	maxBatchAge   = 6 * reservePeriod
	// S does not report the erasure of a batch from OT, and unredeemed tokens keep later batches in its stock. So R erases
	// such a batch after maxOTLag further VOLEs, which is before S can reach its limit on their number or on that of batches.
	maxOTLag = maxReserveSize - 8*largeBatchSize
	// A batch is late after helperDelay, and the next follows a failed one after exchangeTimeout.
	helperDelay = 250 * time.Millisecond
	// A sweep begins after sweepDelay, when the peers have applied the same refresh. It visits one peer
	// per sweepInterval, which leaves CPU time for signing.
	sweepDelay    = 200 * time.Millisecond
	sweepInterval = 40 * time.Millisecond
	// New VOLEs for all pairs cost as much as a refresh. So beyond a burst, sweeps follow the refreshes
	// once per renewalInterval, and sessions for the few shards that were refreshed since then wait.
	renewalInterval = 10 * time.Second
)

// decayingCount counts events with a weight that decays exponentially.
type decayingCount struct {
	count float64
	time  time.Time
}

func (c *decayingCount) addEvents(count float64, now time.Time, period time.Duration) int {
	c.count, c.time = c.count*math.Exp(-now.Sub(c.time).Abs().Seconds()/period.Seconds())+count, now
	return int(c.count)
}

func (p *Pool) areHelpersAvailableLocked() bool {
	return p.unreachable == 0 && !p.getTime().Before(p.pausedUntil)
}

func (p *Pool) needsOTLocked(peer seat.Index) bool {
	return !p.areHelpersAvailableLocked() || !p.links[peer].helperFailureTime.IsZero()
}

// ObserveSilence implements signer.SilenceObserver. Each batch needs all members, so the next ones count as late
// already, and the OT setups are ready before a burst has used up the stock.
func (p *Pool) ObserveSilence() {
	p.updateState(func() {
		for peer := range p.getPeers().All() {
			if !p.needsOTLocked(peer) {
				p.links[peer].helperFailureTime = p.getTime()
				p.maintainLinkLocked(peer)
				p.scheduleSweepLocked(sweepDelay)
			}
		}
	})
}

// refillStockLocked starts the work that the demand for a peer's VOLEs of a generation needs.
func (p *Pool) refillStockLocked(peer seat.Index, minGeneration uint64) {
	link := &p.links[peer]
	count, demand := link.received.countVOLEs(minGeneration), link.demand.addEvents(0, p.getTime(), demandPeriod)
	if count < minBatchSize/2+demand {
		p.requestBatchLocked(peer)
	}
	// Unless the stock is half empty, a new setup waits for the sweep.
	if depth := minDepth + demand; count < depth && p.needsOTLocked(peer) && (link.exchanges[sourceOT] != nil || count <= depth/2) {
		p.requestOTLocked(peer, minGeneration, depth-count, min(depth/2, otBatchSize))
	}
	p.fillReserveLocked(peer)
}

// requestBatchLocked asks the helpers, unless they are busy with this pair or have just failed. After failures it asks less and less often.
func (p *Pool) requestBatchLocked(peer seat.Index) {
	link, now := &p.links[peer], p.getTime()
	retryDelay := min(time.Duration(link.retryCount+1)*exchangeTimeout, renewalInterval)
	if p.isClosed || link.exchanges[sourceHelpers] != nil || !p.areHelpersAvailableLocked() || now.Sub(link.helperFailureTime) < retryDelay {
		return
	}
	count := p.selectBatchSizeLocked(peer)
	// A peer can make each batch end at once. Half of the budget is left for its own batches and for setups.
	if !p.links[p.host.Seat].startLimiters[peer].AllowN(now, 2*computeStartCost(count)) {
		link.helperFailureTime = now
		return
	}
	if link.retryCount++; link.helperFailureTime.IsZero() {
		link.retryCount = 0
	}
	e := p.startExchangeLocked(peer, count)
	p.host.Scheduler.AfterFunc(helperDelay, func() {
		p.updateState(func() {
			if !e.isEnded {
				link.helperFailureTime = p.getTime()
				p.supplyLeasesLocked(peer)
				p.maintainLinkLocked(peer)
			}
		})
	})
}

func (p *Pool) selectBatchSizeLocked(peer seat.Index) int {
	link := &p.links[peer]
	if !link.helperFailureTime.IsZero() {
		link.provenBatchSize = 0
		return minBatchSize
	}
	count := max(batchFactor*link.demand.addEvents(0, p.getTime(), demandPeriod), minBatchSize)
	targetSize := p.getShortReserveTargetLocked(peer)
	count = max(count, min(batchFactor*targetSize, largeBatchSize), targetSize/2)
	return min(count, max(2*link.provenBatchSize, largeBatchSize), assisted.MaxCount)
}

// computeStartCost returns the part of startBudget that a batch of count VOLEs takes, or a setup if count is 0.
func computeStartCost(count int) int { return max((count+largeBatchSize-1)/largeBatchSize, 1) }

// requestOTLocked brings missingCount VOLEs in flight, on a setup that may serve minGeneration.
func (p *Pool) requestOTLocked(peer seat.Index, minGeneration uint64, missingCount, batchSize int) {
	link := &p.links[peer]
	e := link.exchanges[sourceOT]
	if e != nil && (e.isObsolete || e.generation < minGeneration) {
		// Ending it earlier would let frequent refreshes prevent every VOLE.
		if e.isObsolete = true; e.storedCount != e.requestedCount {
			return
		}
		p.endExchangeLocked(e)
		e = nil
	}
	if e == nil && !p.isClosed && !p.isBlockedLocked(peer) {
		e, missingCount = p.startExchangeLocked(peer, 0), max(missingCount, batchSize)
	}
	if e == nil {
		p.revokeWaitingLeasesLocked(peer)
		return
	}
	if count := (min(missingCount, p.getInFlightLimitLocked(peer)) - e.countInFlight()) / batchSize * batchSize; count > 0 {
		link.meter.observeRequest(e, p.getTime())
		e.requestedCount, link.owedCount = e.requestedCount+uint64(count), max(link.owedCount-count, 0)
		p.submitStepLocked(e, func() ([]assisted.Message, []vole.Half, error) {
			return e.party.(*otParty).requestVOLEs(count), nil, nil
		}, false)
	}
}

// getInFlightLimitLocked covers the demand of a long round trip, and twice the waiting sessions, so that the stock overtakes a burst.
func (p *Pool) getInFlightLimitLocked(peer seat.Index) int {
	limit := int(time.Duration(p.links[peer].demand.addEvents(0, p.getTime(), demandPeriod)) * maxRoundTrip / demandPeriod)
	for _, lease := range p.leases {
		if lease.isWaitingFor(peer) {
			limit += 2
		}
	}
	return min(max(limit, minInFlightCount), maxInFlightCount)
}

func (p *Pool) storeHalvesLocked(e *exchange, halves []vole.Half) {
	peer, now := e.getPartner(p.host.Seat), p.getTime()
	link, stored := &p.links[peer], &batch{origin: e, firstIndex: e.storedCount, halves: halves, size: len(halves), storeTime: now}
	e.storedCount, link.stalledReceivers = e.storedCount+uint64(len(halves)), link.stalledReceivers.Without(e.Receiver)
	if e.Sender == p.host.Seat {
		// The limits of S are wider, so that it has what R names.
		link.sent.addBatch(stored, maxReserveSize+8*largeBatchSize, 2*maxBatchCount, 2*maxBatchAge, p.reportErasureLocked)
	} else {
		// Sessions of refreshed shards leave many batches from OT partly used, so the sum of their sizes would evict the minimum.
		maxSize := maxReserveSize
		if e.source == sourceHelpers {
			maxSize = p.getReserveTargetLocked(peer)
		}
		p.metrics.madeVOLEs[e.source].Add(float64(len(halves)))
		link.received.addBatch(stored, maxSize+2*largeBatchSize, maxBatchCount, maxBatchAge, p.reportErasureLocked)
		link.received.eraseLaggingBatches()
		link.meter.observeResponse(e, now)
		if link.isEstablished = true; e.source == sourceHelpers {
			link.helperFailureTime, link.provenBatchSize = time.Time{}, max(link.provenBatchSize, len(halves))
			if e.deadline.Sub(now) < exchangeTimeout-fastBatchTime {
				link.provenBatchSize = 0
			}
			p.scheduleSweepLocked(sweepInterval)
		} else if stored.firstIndex == 0 {
			p.metrics.setups.Inc()
		}
		p.scheduleFillLocked(peer)
	}
	p.supplyLeasesLocked(peer)
}

// discardVOLEsLocked erases batches of R.
func (p *Pool) discardVOLEsLocked(peer seat.Index, isSelected func(*batch) bool) {
	p.links[peer].received.eraseBatches(func(b *batch) bool {
		isErased := isSelected(b)
		if isErased {
			p.reportErasureLocked(b)
		}
		return isErased
	})
}

// reportErasureLocked makes the partner erase a batch from helpers too. It erases those from OT at its own limits.
func (p *Pool) reportErasureLocked(b *batch) {
	if name := b.origin.exchangeName; b.size > 0 && b.origin.source == sourceHelpers {
		name.Count = 0 // With a count, the end means that the batch has failed.
		p.sendEndLocked(name, b.firstIndex)
	}
}

// sendStaleLocked tells R that this member has applied an epoch, and which exchanges began before that.
func (p *Pool) sendStaleLocked(peer seat.Index, shard uint32, epoch uint64, staleIDs ...uint64) {
	p.sendMessageLocked(peer, kindStale, exchangeName{Receiver: peer, Sender: p.host.Seat}, wire.AppendUint64s(wire.AppendUint64s(nil, uint64(shard), epoch), staleIDs...))
}

// handleStaleLocked bars the listed exchanges from a shard's epoch. Both members have applied that epoch, so it refills the stock at once.
func (p *Pool) handleStaleLocked(peer seat.Index, fields *wire.Reader) {
	shard := uint32(fields.ReadUint64())
	share, err := p.host.Ring.DescribeShare(keyid.ID{Shard: shard})
	if err != nil || share.Epoch != fields.ReadUint64() {
		return
	}
	// The peer may have applied the epoch after this member's own message. The answer has an ID, so it gets none.
	if len(fields.Data) == 0 {
		p.sendStaleLocked(peer, shard, share.Epoch, 0)
	}
	link, isStale := &p.links[peer], map[uint64]bool{}
	for range min(len(fields.Data)/8, 2*maxBatchCount+1) {
		isStale[fields.ReadUint64()] = true
	}
	demoteExchange := func(e *exchange) {
		if e != nil && isStale[e.ID] {
			e.generation = min(e.generation, share.MinGeneration-1)
		}
	}
	demoteExchange(link.exchanges[sourceOT])
	for _, b := range link.received.listBatches() {
		demoteExchange(b.origin)
	}
	p.refillStockLocked(peer, share.MinGeneration)
}

// scheduleSweepLocked makes a sweep visit every peer. The delay applies unless one is scheduled.
func (p *Pool) scheduleSweepLocked(delay time.Duration) {
	if p.sweepStepCount == 0 && !p.isClosed && p.requiredGeneration != 0 {
		p.host.Scheduler.AfterFunc(delay, p.runSweepStep)
	} else if p.sweepStepCount == 0 {
		return
	}
	p.sweepStepCount = seat.Count - 1
}

func (p *Pool) runSweepStep() {
	p.updateState(func() {
		p.resetUnauthorizedLinksLocked()
		p.sweepOffset = p.sweepOffset%(seat.Count-1) + 1
		p.maintainLinkLocked((p.host.Seat + p.sweepOffset) % seat.Count)
		if p.sweepStepCount--; p.sweepStepCount > 0 {
			p.host.Scheduler.AfterFunc(sweepInterval, p.runSweepStep)
		} else if p.renewedGeneration < p.requiredGeneration || !p.isIdleLocked() && p.getPeers().Filter(p.needsOTLocked) != 0 {
			p.repeatSweepLocked(exchangeTimeout)
		} else if p.getOwnReserveSizeLocked() > 0 || slices.ContainsFunc(p.links[:], func(link pairLink) bool { return link.peerReserveSize > 0 }) {
			p.repeatSweepLocked(reservePeriod / 16)
		}
	})
}

// repeatSweepLocked schedules a sweep that does not delay an earlier one.
func (p *Pool) repeatSweepLocked(delay time.Duration) {
	if p.repeatTimer != nil {
		p.repeatTimer.Stop()
	}
	p.repeatTimer = p.host.Scheduler.AfterFunc(delay, func() { p.updateState(func() { p.scheduleSweepLocked(0) }) })
}

func (p *Pool) isIdleLocked() bool { return p.getTime().Sub(p.lastUseTime) > reservePeriod }

// startRenewalLocked reports whether the stocks must follow the last refresh now.
func (p *Pool) startRenewalLocked() bool {
	isDue := p.renewedGeneration < p.requiredGeneration && p.renewalLimiter.AllowN(p.getTime(), 1)
	if isDue {
		p.renewedGeneration = p.requiredGeneration
		p.scheduleSweepLocked(sweepDelay)
	}
	return isDue
}

// maintainLinkLocked does the work that no session waits for: it keeps VOLEs for every shard,
// and either the reserve or, so that its end delays nothing, an OT setup.
func (p *Pool) maintainLinkLocked(peer seat.Index) {
	p.startRenewalLocked()
	if p.unreachable.Has(peer) {
		p.sendMessageLocked(peer, kindHello, exchangeName{}, nil)
		return
	}
	link := &p.links[peer]
	count := link.received.countVOLEs(p.renewedGeneration)
	if count < minBatchSize/2 || p.getShortReserveTargetLocked(peer) > 0 || !link.helperFailureTime.IsZero() {
		p.requestBatchLocked(peer)
	}
	if p.needsOTLocked(peer) && !p.isIdleLocked() {
		p.requestOTLocked(peer, p.renewedGeneration, minDepth-count, minDepth)
	}
	p.scheduleFillLocked(peer)
}
