package signing

import (
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/vole"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// voleLease registers a session with the pool, which supplies it with one VOLE
// per peer and revokes it when it must not continue.
type voleLease struct {
	shard         uint32
	minGeneration uint64
	peers         seat.Set
	openTime      time.Time
	// coordinatedBy is the peer that coordinates the session. It is empty for a client's session and for this member's.
	coordinatedBy seat.Set
	// notify is called, without the mutex, after status has changed.
	notify func()

	// status is guarded by volePool.mutex.
	status leaseStatus
	// A peer's elements are constant, and the session's to use, once it is in status.supplied.
	ids      [seat.Count]voleID
	received [seat.Count]*vole.ReceiverOutput
}

type leaseStatus struct {
	supplied  seat.Set
	isRevoked bool
	// suspects is empty if the lease was revoked by a refresh.
	suspects seat.Set
}

func (l *voleLease) isWaitingFor(peer seat.Index) bool {
	return !l.status.isRevoked && (l.peers &^ l.status.supplied).Has(peer)
}

// mayServe reports whether a setup of this scope may be used with the lease's share.
func (s setupScope) mayServe(lease *voleLease) bool {
	return s.generation >= lease.minGeneration && (!s.isPrepared || s.shard != lease.shard)
}

func (p *volePool) openLease(lease *voleLease) {
	p.updateState(func() {
		// The shard may have been refreshed since the session read its share.
		if p.isClosed || lease.minGeneration < p.shardGenerations[lease.shard] {
			lease.status.isRevoked = true
			return
		}
		// The ring installs a share before it reports the activation.
		p.activateGenerationLocked(lease.shard, lease.minGeneration)
		p.requiredGeneration = max(p.requiredGeneration, lease.minGeneration)
		p.leases, lease.openTime = append(p.leases, lease), p.service.scheduler.Now()
		p.lastSessionTime, p.hasUnusedRenewal = p.service.scheduler.Now(), false
		for peer := range lease.peers.All() {
			p.supplyLeasesLocked(peer)
		}
		if lease.status.supplied != lease.peers {
			p.voleWaits.Inc()
			p.ensureSetupsLocked()
		}
	})
}

// closeLease erases the lease's VOLEs and replaces them. The refill waits until
// now, so that it does not delay the session's own rounds.
func (p *volePool) closeLease(lease *voleLease) {
	p.updateState(func() {
		p.leases = slices.DeleteFunc(p.leases, func(other *voleLease) bool { return other == lease })
		for peer := range lease.status.supplied.All() {
			lease.received[peer].Erase()
			if setup := p.findSetupLocked(peer, lease.ids[peer].Setup); setup != nil && setup.isReceiver {
				p.refillSetupLocked(setup, 0)
			}
		}
	})
}

// computeDepthLocked returns the number of unused VOLEs to keep for a peer. Beyond one
// window, sessions are open because of overload, and a stock would only delay their VOLEs.
func (p *volePool) computeDepthLocked(peer seat.Index) int {
	depth := poolDepth
	if p.listOverloadLeasesLocked(0) != nil {
		return depth
	}
	now := p.service.scheduler.Now()
	for _, lease := range p.leases {
		if lease.peers.Has(peer) && now.Sub(lease.openTime) >= longSessionAge {
			depth += depthPerSession
		}
	}
	return min(depth, maxPoolDepth)
}

func (p *volePool) getLeaseStatus(lease *voleLease) leaseStatus {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return lease.status
}

// supplyLeasesLocked gives the leases that wait for a peer a VOLE each, oldest
// lease first, and starts the work that the others need.
func (p *volePool) supplyLeasesLocked(peer seat.Index) {
	var awaited []*pairSetup
	for _, lease := range p.leases {
		if !lease.isWaitingFor(peer) {
			continue
		}
		if p.isBlockedLocked(peer) {
			p.revokeWaitingLeasesLocked(peer)
			return
		}
		setup := p.selectSetupLocked(peer, lease)
		if len(setup.received) == 0 {
			awaited = append(awaited, setup)
			continue
		}
		setup.servedShards[lease.shard] = true
		lease.received[peer], lease.ids[peer] = setup.received[0], voleID{setup.id, setup.received[0].Sequence}
		setup.received = slices.Delete(setup.received, 0, 1)
		lease.status.supplied = lease.status.supplied.With(peer)
		p.addEffectLocked(lease.notify)
	}
	for len(awaited) > 0 {
		setup, totalCount := awaited[0], len(awaited)
		awaited = slices.DeleteFunc(awaited, func(other *pairSetup) bool { return other == setup })
		if setup.state == setupReady {
			p.refillSetupLocked(setup, totalCount-len(awaited))
		} else {
			p.awaitSetupLocked(setup)
		}
	}
}

// selectSetupLocked returns the receiver's setup that will serve a lease soonest,
// and among equals the newest. It starts one if none may serve the lease.
func (p *volePool) selectSetupLocked(peer seat.Index, lease *voleLease) *pairSetup {
	var best *pairSetup
	var bestRank int
	for _, setup := range p.links[peer].setups {
		rank := min(len(setup.received), 1)
		if setup.state == setupReady {
			rank++
		}
		if setup.isReceiver && setup.scope.mayServe(lease) && rank >= bestRank {
			best, bestRank = setup, rank
		}
	}
	if best == nil {
		best = p.invitePeerLocked(peer, p.getActiveScopeLocked(), true)
	}
	return best
}

// takeSenderOutput removes and returns this member's half of the VOLE that a
// peer has named, or nil if it is unknown, spent or not allowed for the lease.
func (p *volePool) takeSenderOutput(lease *voleLease, peer seat.Index, id voleID) (output *vole.SenderOutput) {
	p.updateState(func() {
		switch setup := p.findSetupLocked(peer, id.Setup); {
		case lease.status.isRevoked:
		case setup == nil:
			p.sendDiscardLocked(peer, id.Setup)
		case !setup.scope.mayServe(lease):
			p.destroySetupLocked(setup)
		default:
			index := slices.IndexFunc(setup.sent, func(sent *vole.SenderOutput) bool { return sent.Sequence == id.Sequence })
			if index >= 0 {
				setup.servedShards[lease.shard] = true
				output = setup.sent[index]
				setup.sent = slices.Delete(setup.sent, index, index+1)
			}
		}
	})
	return output
}

func (p *volePool) revokeLeasesLocked(suspects seat.Set, isSelected func(*voleLease) bool) {
	for _, lease := range p.leases {
		if !lease.status.isRevoked && isSelected(lease) {
			lease.status.isRevoked, lease.status.suspects = true, suspects
			p.addEffectLocked(lease.notify)
		}
	}
}

// revokeWaitingLeasesLocked aborts the sessions that wait for an unreachable peer.
func (p *volePool) revokeWaitingLeasesLocked(peer seat.Index) {
	p.revokeLeasesLocked(seat.NewSet(peer), func(lease *voleLease) bool { return lease.isWaitingFor(peer) })
}
