package volepool

import (
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/admission"
)

// A coordinator's window bounds its own load, but not that of many coordinators.
// Their sessions would wait for VOLEs until they time out, and each would spend
// some, so that none finishes. A signer therefore refuses a part of new sessions,
// which grows from none to all as the longest wait passes from minShedWait to maxShedWait.
const (
	minShedWait = 100 * time.Millisecond
	maxShedWait = 300 * time.Millisecond
)

// ShouldShed reports whether a new session is refused. priority comes from the
// request, so all signers refuse the same requests, and their retries too.
// Independent refusals would waste the other three signers' VOLEs.
func (p *Pool) ShouldShed(priority byte, coordinatedBy seat.Set) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	leases := p.listOverloadLeasesLocked(coordinatedBy)
	if leases == nil {
		return false
	}
	// A wait for a setup or for a silent peer ends by itself, and says nothing about the load.
	now := p.host.Scheduler.Now()
	supplying := seat.Full.Filter(func(peer seat.Index) bool {
		return slices.ContainsFunc(p.links[peer].setups, func(setup *pairSetup) bool { return setup.isReceivingVOLEs(now) })
	})
	// Overload exhausts the VOLEs of several peers. A wait for only one means that it is slow or corrupt.
	var awaited seat.Set
	for _, lease := range leases {
		awaited |= supplying.Filter(lease.isWaitingFor)
	}
	if awaited.GetSize() < 2 {
		return false
	}
	oldest := slices.IndexFunc(leases, func(lease *Lease) bool { return awaited.Filter(lease.isWaitingFor) != 0 })
	allowedWait := minShedWait + (maxShedWait-minShedWait)*time.Duration(priority)/256
	return now.Sub(leases[oldest].openTime) > allowedWait
}

// listOverloadLeasesLocked returns the leases that measure the load, or nil if they fit into one window. It omits those
// of the peer that coordinates the most, because one slow or corrupt peer can keep all of its own sessions open.
// If that peer is in requester, they count, so that it cannot queue more sessions ahead of the others.
func (p *Pool) listOverloadLeasesLocked(requester seat.Set) []*Lease {
	var counts [seat.Count]int
	for _, lease := range p.leases {
		for peer := range lease.CoordinatedBy.All() {
			counts[peer]++
		}
	}
	omittedCount := slices.Max(counts[:])
	omitted := seat.NewSet(seat.Index(slices.Index(counts[:], omittedCount)))
	if omitted == requester {
		omitted, omittedCount = 0, 0
	}
	if len(p.leases)-omittedCount <= admission.ECDSAWindowSize {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(p.leases), func(lease *Lease) bool { return lease.CoordinatedBy&omitted != 0 })
}

// isReceivingVOLEs reports whether the setup has made progress within minShedWait. The extra
// request after stallTimeout also sets progressTime, but exceeds maxInFlightCount until it is answered.
func (s *pairSetup) isReceivingVOLEs(now time.Time) bool {
	return s.isReceiver && s.state == setupReady && now.Sub(s.progressTime) < minShedWait && s.requestedCount-s.answeredCount <= maxInFlightCount
}
