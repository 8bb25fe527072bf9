package coordinator

import (
	"math"
	"sync"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/network/retry"
)

const (
	// A peer is avoided for minPenalty after a miss or a decline. The period
	// doubles with each repetition and halves with each timely output.
	minPenalty = 100 * time.Millisecond
	maxPenalty = 10 * time.Second
	// flagPeriod is how long a peer is avoided after a provably invalid message.
	flagPeriod = 10 * time.Minute
	// probeInterval is also the silence after which an attempt that waits for the peer counts as lost.
	probeInterval = retry.MinFailoverTimeout
	// brokenLinkPeriod is how long two signers are kept apart after a report. If
	// they are still partitioned afterwards, that costs one request a hedge.
	brokenLinkPeriod = 2 * time.Second
	// maxSilence is the silence at which a peer counts as disconnected.
	maxSilence = 10 * time.Second
)

type peerHealth struct {
	// silentSince is zero unless the peer has sent nothing since a miss or a failed send.
	silentSince time.Time
	// lastProbeTime is zero after a miss or a failed send, so that a probe is due.
	lastProbeTime  time.Time
	penalty        time.Duration
	penalizedUntil time.Time
	flaggedUntil   time.Time
	// load counts this coordinator's attempts that the peer has not answered.
	load int
	tail tailLatency
	// clockUS is the peer's clock in its last reply, which arrived at clockTime.
	clockUS   int64
	clockTime time.Time
	// brokenUntil is indexed by the members from which this one has reported no rounds.
	brokenUntil [seat.Count]time.Time
}

// healthTracker holds what a coordinator has observed of each member. It only
// orders the candidates: every member is used if no better set exists.
type healthTracker struct {
	mutex sync.Mutex
	peers [seat.Count]peerHealth
}

func (h *healthTracker) updatePeers(peers seat.Set, update func(*peerHealth)) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for peer := range peers.All() {
		update(&h.peers[peer])
	}
}

func (h *healthTracker) recordMessage(from seat.Index) {
	h.updatePeers(seat.NewSet(from), func(p *peerHealth) { p.silentSince = time.Time{} })
}

func (h *healthTracker) recordClock(from seat.Index, clockUS int64, now time.Time) {
	h.updatePeers(seat.NewSet(from), func(p *peerHealth) { p.clockUS, p.clockTime = clockUS, now })
}

// convertTime returns a time on the peer's clock, or 0 if that is unknown, so deadlines need no synchronized
// clocks. The result is early by the delay of the last reply, which the next reply will need too.
func (h *healthTracker) convertTime(peer seat.Index, localTime time.Time) (peerTimeUS int64) {
	h.updatePeers(seat.NewSet(peer), func(p *peerHealth) {
		if p.clockUS != 0 {
			peerTimeUS = p.clockUS + localTime.Sub(p.clockTime).Microseconds()
		}
	})
	return peerTimeUS
}

// getSilentPeers returns the members that have sent nothing for minSilence, in spite of probes.
func (h *healthTracker) getSilentPeers(now time.Time, minSilence time.Duration) seat.Set {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return seat.Full.Filter(func(peer seat.Index) bool {
		since := h.peers[peer].silentSince
		return !since.IsZero() && now.Sub(since) >= minSilence
	})
}

func (h *healthTracker) recordSendFailure(to seat.Index, now time.Time) {
	h.updatePeers(seat.NewSet(to), func(p *peerHealth) { p.silentSince, p.lastProbeTime = now.Add(-maxSilence), time.Time{} })
}

func (h *healthTracker) recordSilence(peers seat.Set, now time.Time) {
	h.updatePeers(peers, func(p *peerHealth) {
		if p.silentSince.IsZero() {
			p.silentSince, p.lastProbeTime = now, time.Time{}
		}
	})
}

func (h *healthTracker) penalizePeers(peers seat.Set, now time.Time) {
	h.updatePeers(peers, func(p *peerHealth) {
		if !now.Before(p.penalizedUntil) {
			p.penalty = min(max(2*p.penalty, minPenalty), maxPenalty)
			p.penalizedUntil = now.Add(p.penalty)
		}
	})
}

func (h *healthTracker) recordTimelyOutputs(peers seat.Set) {
	h.updatePeers(peers, func(p *peerHealth) { p.penalty /= 2 })
}

// recordBrokenLinks needs no proof, because a reporter can only exclude sets that contain itself.
func (h *healthTracker) recordBrokenLinks(reporter seat.Index, missing seat.Set, now time.Time) {
	h.updatePeers(seat.NewSet(reporter), func(p *peerHealth) {
		for peer := range (missing & seat.Full).All() {
			p.brokenUntil[peer] = now.Add(brokenLinkPeriod)
		}
	})
}

// clearBrokenLinks follows a session among signers, whose rounds may have been reported while they were only slow.
func (h *healthTracker) clearBrokenLinks(signers seat.Set) {
	h.updatePeers(signers, func(p *peerHealth) {
		for peer := range signers.All() {
			p.brokenUntil[peer] = time.Time{}
		}
	})
}

// getBrokenLinks returns, for each member, the peers that it has recently reported as missing.
func (h *healthTracker) getBrokenLinks(now time.Time) (broken [seat.Count]seat.Set) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for index := range broken {
		broken[index] = seat.Full.Filter(func(peer seat.Index) bool { return now.Before(h.peers[index].brokenUntil[peer]) })
	}
	return broken
}

// flagPeer reports whether the peer was not flagged before.
func (h *healthTracker) flagPeer(peer seat.Index, now time.Time) (isNew bool) {
	h.updatePeers(seat.NewSet(peer), func(p *peerHealth) {
		isNew = !now.Before(p.flaggedUntil)
		p.flaggedUntil = now.Add(flagPeriod)
	})
	return isNew
}

// addLoad returns the lowest load that one of the peers had before.
func (h *healthTracker) addLoad(peers seat.Set, delta int) (minLoad int) {
	minLoad = math.MaxInt
	h.updatePeers(peers, func(p *peerHealth) {
		minLoad = min(minLoad, p.load)
		p.load += delta
	})
	return minLoad
}

// computeCosts returns each member's cost as a signer, and the silent members that the caller must probe.
// A load of up to freeLoad costs nothing.
//
// Tail latencies cost nothing if isCongested is set. The credits then cap the load, which could never outweigh
// a latency from an earlier overload, so a member would stay idle while requests wait for its capacity.
func (h *healthTracker) computeCosts(now time.Time, freeLoad int, isCongested bool) (costs [seat.Count]int, probed seat.Set) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	var latencyLoads [seat.Count]int
	if !isCongested {
		latencyLoads = h.computeLatencyLoads(now)
	}
	for index := range seat.Full.All() {
		p := &h.peers[index]
		costs[index] = min(max(p.load-freeLoad, 0)+latencyLoads[index], maxLoad) * costPerLoad
		if now.Before(p.penalizedUntil) {
			costs[index] += costPenalized
		}
		if now.Before(p.flaggedUntil) {
			costs[index] += costFlagged
		}
		if p.silentSince.IsZero() {
			continue
		}
		costs[index] += costSilent + int(min(now.Sub(p.silentSince), maxSilence).Milliseconds())*costPerSilentMS
		if now.Sub(p.lastProbeTime) >= probeInterval {
			p.lastProbeTime, probed = now, probed.With(index)
		}
	}
	return costs, probed
}

// FlagSigners avoids and reports members that sent provably invalid data.
func (s *Coordinator) FlagSigners(faultySigners seat.Set, cause string) {
	for faultySigner := range faultySigners.All() {
		s.Counters.Faults[faultySigner].Add(1)
		if s.health.flagPeer(faultySigner, s.config.Scheduler.Now()) {
			s.config.Logger.Error("a signer sent invalid data and is avoided; inspect that node, and replace it if this repeats",
				"signer_seat", int(faultySigner), "cause", cause)
		}
	}
}
