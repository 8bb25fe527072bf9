package volepool

import (
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// The reserve is the part of the stock beyond the current demand. journal/minimum-reserve.md has the measurements.
const (
	// The reserve serves for reservePeriod while a member is away. Refreshes bar it from more and more shards, so it is replaced
	// after reserveAge. It has reserveWeight VOLEs per peer for each session of that time; more would exceed 25 kB per signature while it grows.
	reservePeriod  = 5 * time.Minute
	reserveAge     = 2 * reservePeriod
	reserveWeight  = 2.0 / 3
	maxReserveSize = 1 << 15
	// Its minimum follows the sessions of minimumPeriod in the same way, in steps of largeBatchSize, so a group that hardly signs has none.
	// burstReserveSize serves 500 signatures per second for 40 s. An idle group pays for each replacement, so that waits for minimumAge.
	minimumPeriod    = 24 * time.Hour
	burstReserveSize = 40 * largeBatchSize
	minimumAge       = maxBatchAge - reservePeriod
	// OT adds otBatchSize VOLEs per fillInterval to one of a member's reserves. That takes 4.5 MB/s, and a few percent of a core.
	fillInterval = time.Second / 32
	// A link is busy if an OT request took maxQueueDelay longer than the fastest of roundTripWindow.
	maxQueueDelay   = 10 * time.Millisecond
	roundTripWindow = time.Minute
)

// roundTripMeter times one OT request of a link at a time. The result includes the waits in the background queues
// of both members and in the network, so unlike the local CPU load it also shows that the peer has no idle time.
type roundTripMeter struct {
	// The timed request was made at startTime, and began with the VOLE at index of setup. setup is nil if there is none.
	setup     *exchange
	index     uint64
	startTime time.Time

	minimum     time.Duration
	minimumTime time.Time
	isBusy      bool
}

// observeRequest precedes the update of e.requestedCount. The first request of a setup waits for that setup, so it is not timed.
func (m *roundTripMeter) observeRequest(e *exchange, now time.Time) {
	if m.setup != e && e.storedCount > 0 {
		m.setup, m.index, m.startTime = e, e.requestedCount, now
	}
}

func (m *roundTripMeter) observeResponse(e *exchange, now time.Time) {
	if m.setup != e || e.storedCount <= m.index {
		return
	}
	roundTrip := now.Sub(m.startTime)
	if roundTrip <= m.minimum || now.Sub(m.minimumTime) > roundTripWindow {
		m.minimum, m.minimumTime = roundTrip, now
	}
	m.setup, m.isBusy = nil, roundTrip > m.minimum+maxQueueDelay
}

func roundToMinimum(size int) int {
	return min(size, burstReserveSize) / largeBatchSize * largeBatchSize
}

// getOwnReserveSizeLocked returns the reserve that this member's own sessions need, or its minimum.
func (p *Pool) getOwnReserveSizeLocked() int {
	now := p.getTime()
	return max(p.getRecentReserveSizeLocked(now), roundToMinimum(p.dailySessions.addEvents(0, now, minimumPeriod)))
}

func (p *Pool) getRecentReserveSizeLocked(now time.Time) int {
	return min(p.sessions.addEvents(0, now, reserveAge), maxReserveSize)
}

// getReserveTargetLocked follows the peer's sessions too, because this member may have just started, or may be idle until another fails.
func (p *Pool) getReserveTargetLocked(peer seat.Index) int {
	return max(p.getOwnReserveSizeLocked(), p.links[peer].peerReserveSize)
}

// adoptMinimumLocked takes the first report of each peer, so that restarts of all members in turn keep the minimum.
// Later reports are ignored: members would otherwise keep each other's minimum from decaying.
func (p *Pool) adoptMinimumLocked(reportedSize int) {
	now := p.getTime()
	missingCount := roundToMinimum(reportedSize) + largeBatchSize/2 - p.dailySessions.addEvents(0, now, minimumPeriod)
	if reportedSize >= largeBatchSize && missingCount > 0 {
		p.dailySessions.addEvents(float64(missingCount), now, minimumPeriod)
	}
}

// getShortReserveTargetLocked returns the size that the helpers must bring a peer's reserve to, or 0 if it lacks nothing.
func (p *Pool) getShortReserveTargetLocked(peer seat.Index) int {
	link, now := &p.links[peer], p.getTime()
	targetSize, recentSize := p.getReserveTargetLocked(peer), p.getRecentReserveSizeLocked(now)
	// A peer's report may be its minimum, unless it is larger than any.
	if targetSize > burstReserveSize {
		recentSize = targetSize
	}
	switch {
	case link.received.sumSizes(now.Add(-minimumAge)) < targetSize:
		return targetSize
	case link.received.sumSizes(now.Add(-reserveAge)) < recentSize:
		return recentSize
	}
	return 0
}

// getTokenGenerationLocked returns the generation that a token must serve. The next request may be for
// any shard, so a single one that the reserve cannot serve must not select OT for it.
func (p *Pool) getTokenGenerationLocked() uint64 {
	return min(p.shardGenerations[p.recentShards[0]], p.shardGenerations[p.recentShards[1]])
}

// getFillAllowanceLocked returns the number of VOLEs that OT may now request for a peer's minimum reserve.
// A busy link gets one request at a time, whose round trip shows when it is idle again.
func (p *Pool) getFillAllowanceLocked(peer seat.Index) int {
	link := &p.links[peer]
	if !p.needsOTLocked(peer) || p.unreachable.Has(peer) || p.isBlockedLocked(peer) || p.isClosed {
		return 0
	}
	inFlightCount, inFlightLimit := link.exchanges[sourceOT].countInFlight(), otBatchSize
	if !link.meter.isBusy {
		inFlightLimit = p.getInFlightLimitLocked(peer)
	}
	if inFlightCount+otBatchSize > inFlightLimit {
		return 0
	}
	missingCount := roundToMinimum(p.getReserveTargetLocked(peer)) - link.received.countNewVOLEs(p.getTokenGenerationLocked(), p.getTime().Add(-minimumAge))
	return max(min(missingCount, inFlightLimit)-inFlightCount, 0) / otBatchSize * otBatchSize
}

// fillReserveLocked requests the VOLEs that the reserve is owed. Those that the link has no idle time for are not requested later,
// so a burst spends the reserve, and no second burst follows it.
func (p *Pool) fillReserveLocked(peer seat.Index) {
	link := &p.links[peer]
	if link.owedCount < otBatchSize {
		return
	}
	if count := min(link.owedCount, p.getFillAllowanceLocked(peer)); count > 0 {
		// VOLEs from a setup of an older generation would be barred from the shards that were refreshed since.
		generation := max(p.renewedGeneration, p.getTokenGenerationLocked())
		p.requestOTLocked(peer, generation, link.exchanges[sourceOT].countInFlight()+count, otBatchSize)
	}
	link.owedCount %= otBatchSize
}

// scheduleFillLocked starts the steps that let the reserves grow. They end when no link can take a request.
func (p *Pool) scheduleFillLocked(peer seat.Index) {
	if !p.isFillScheduled && p.getFillAllowanceLocked(peer) > 0 {
		p.isFillScheduled = true
		p.host.Scheduler.AfterFunc(fillInterval, func() { p.updateState(p.runFillStepLocked) })
	}
}

func (p *Pool) runFillStepLocked() {
	p.isFillScheduled = false
	for range seat.Count {
		if p.fillPeer = (p.fillPeer + 1) % seat.Count; p.fillPeer == p.host.Seat {
			continue
		}
		if p.scheduleFillLocked(p.fillPeer); p.isFillScheduled {
			p.links[p.fillPeer].owedCount += otBatchSize
			p.fillReserveLocked(p.fillPeer)
			return
		}
	}
}
