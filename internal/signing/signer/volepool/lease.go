package volepool

import (
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/vole"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

// Lease registers a session with the pool, which supplies it with one VOLE
// per peer and revokes it when it must not continue.
type Lease struct {
	Shard         uint32
	MinGeneration uint64
	Peers         seat.Set
	// HasAlternative revokes the lease if it would wait for a setup, with those peers as suspects.
	HasAlternative bool
	// Tokens may name a reserved VOLE for each peer. It is untrusted.
	Tokens [seat.Count]wire.VOLEToken
	// Notify is called, without the mutex, after status has changed. OpenLease omits the call for a VOLE that is ready.
	Notify func()

	// status and isOpen are guarded by Pool.mutex.
	status LeaseStatus
	isOpen bool
	// A peer's elements are constant, and the session's to use, once it is in status.supplied.
	IDs      [seat.Count]wire.VOLEID
	Received [seat.Count]*vole.ReceiverOutput
	Keys     [seat.Count]dkls.VOLEKey
}

// LeaseStatus is the progress of a Lease.
type LeaseStatus struct {
	Supplied  seat.Set
	IsRevoked bool
	// Suspects is empty if the lease was revoked by a refresh.
	Suspects seat.Set
}

func (l *Lease) isWaitingFor(peer seat.Index) bool {
	return !l.status.IsRevoked && (l.Peers &^ l.status.Supplied).Has(peer)
}

func (l *Lease) addVOLE(setup *pairSetup, output *vole.ReceiverOutput) {
	peer := setup.peer
	setup.servedShards[l.Shard] = true
	l.Received[peer], l.IDs[peer] = output, setup.buildVOLEID(output)
	l.Keys[peer], l.status.Supplied = setup.deriveVOLEKey(&l.IDs[peer]), l.status.Supplied.With(peer)
}

func (s *pairSetup) takeReceived() *vole.ReceiverOutput {
	output := s.received[0]
	s.received = slices.Delete(s.received, 0, 1)
	return output
}

// mayServe reports whether a setup of this scope may be used with the lease's share.
func (s setupScope) mayServe(lease *Lease) bool {
	return s.generation >= lease.MinGeneration && (!s.isPrepared || s.shard != lease.Shard)
}

// OpenLease starts to supply a lease, or revokes it if its shard has been refreshed.
func (p *Pool) OpenLease(lease *Lease) {
	p.updateState(func() { p.openLeaseLocked(lease) })
}

func (p *Pool) openLeaseLocked(lease *Lease) {
	// The shard may have been refreshed since the session read its share.
	if p.isClosed || lease.MinGeneration < p.shardGenerations[lease.Shard] {
		lease.status.IsRevoked = true
		return
	}
	// The ring installs a share before it reports the activation.
	p.activateGenerationLocked(lease.Shard, lease.MinGeneration)
	p.requiredGeneration = max(p.requiredGeneration, lease.MinGeneration)
	p.leases = append(p.leases, lease)
	p.lastSessionTime, p.hasUnusedRenewal = p.host.Scheduler.Now(), false
	unready := p.findUnreadyPeersLocked(lease)
	if unready != 0 && p.renewalTimer == nil {
		p.scheduleRenewalLocked(0, 0)
	}
	if unready != 0 && lease.HasAlternative {
		lease.status.IsRevoked, lease.status.Suspects = true, unready
		return
	}
	for peer := range lease.Peers.All() {
		p.links[peer].addDemand(1, p.lastSessionTime)
		p.supplyReservedLocked(lease, peer)
		p.supplyLeasesLocked(peer)
	}
	if lease.isOpen = true; lease.status.Supplied != lease.Peers {
		p.voleWaits.Inc()
	}
}

// findUnreadyPeersLocked returns the peers with which no complete setup may serve a lease.
func (p *Pool) findUnreadyPeersLocked(lease *Lease) seat.Set {
	return lease.Peers.Filter(func(peer seat.Index) bool {
		setup := p.findBestSetupLocked(peer, lease)
		return setup == nil || setup.state != setupReady
	})
}

// CloseLease erases the lease's VOLEs and replaces them. The refill waits until
// now, so that it does not delay the session's own rounds.
func (p *Pool) CloseLease(lease *Lease) {
	p.updateState(func() { p.closeLeaseLocked(lease) })
}

func (p *Pool) closeLeaseLocked(lease *Lease) {
	p.leases = slices.DeleteFunc(p.leases, func(other *Lease) bool { return other == lease })
	for peer := range lease.status.Supplied.All() {
		lease.Received[peer].Erase()
		clear(lease.Keys[peer][:])
		if setup := p.findSetupLocked(peer, lease.IDs[peer].Setup); setup != nil && setup.isReceiver {
			p.refillSetupLocked(setup)
		}
	}
}

// GetLeaseStatus returns the current status of an open lease.
func (p *Pool) GetLeaseStatus(lease *Lease) LeaseStatus {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return lease.status
}

// supplyLeasesLocked gives the leases that wait for a peer a VOLE each, oldest
// lease first, and starts the work that the others need.
func (p *Pool) supplyLeasesLocked(peer seat.Index) {
	for _, lease := range p.leases {
		if !lease.isWaitingFor(peer) {
			continue
		}
		if p.isBlockedLocked(peer) {
			p.revokeWaitingLeasesLocked(peer)
			return
		}
		setup := p.findBestSetupLocked(peer, lease)
		if setup == nil {
			setup = p.invitePeerLocked(peer, p.getActiveScopeLocked())
		}
		if setup.state != setupReady {
			p.awaitSetupLocked(setup)
		} else if len(setup.received) == 0 {
			p.refillSetupLocked(setup)
		} else if lease.addVOLE(setup, setup.takeReceived()); lease.isOpen {
			p.addEffectLocked(lease.Notify)
		}
	}
}

// findBestSetupLocked returns the receiver's setup that will serve a lease soonest,
// and among equals the newest. It returns nil if none may serve the lease.
func (p *Pool) findBestSetupLocked(peer seat.Index, lease *Lease) *pairSetup {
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
	return best
}

// TakeSenderOutput removes and returns this member's half of the VOLE that a
// peer has named, or nil if it is unknown, spent or not allowed for the lease.
func (p *Pool) TakeSenderOutput(lease *Lease, peer seat.Index, id *wire.VOLEID) (*vole.SenderOutput, dkls.VOLEKey) {
	return p.finishSenderOutput(lease, id, func() *pairSetup {
		switch setup := p.findSetupLocked(peer, id.Setup); {
		case lease.status.IsRevoked:
		case setup == nil:
			p.sendDiscardLocked(peer, id.Setup)
		case setup.scope.generation < lease.MinGeneration:
			p.destroySetupLocked(setup)
		case setup.scope.mayServe(lease):
			return setup
		}
		return nil
	})
}

// finishSenderOutput removes a VOLE from the setup, if any, that findSetupLocked returns, and applies its gadget seed.
func (p *Pool) finishSenderOutput(lease *Lease, id *wire.VOLEID, findSetupLocked func() *pairSetup) (output *vole.SenderOutput, key dkls.VOLEKey) {
	var pending *vole.PendingSender
	p.updateState(func() {
		setup := findSetupLocked()
		if setup == nil {
			return
		}
		if index, isFound := slices.BinarySearchFunc(setup.sent, id.Sequence, compareSequence); isFound {
			setup.servedShards[lease.Shard] = true
			pending, key = setup.sent[index], setup.deriveVOLEKey(id)
			setup.sent = slices.Delete(setup.sent, index, index+1)
		}
	})
	if pending != nil {
		output, _ = pending.Finish(&id.Seed) // The pool holds no erased VOLE.
	}
	return output, key
}

func (p *Pool) revokeLeasesLocked(suspects seat.Set, isSelected func(*Lease) bool) {
	for _, lease := range p.leases {
		if !lease.status.IsRevoked && isSelected(lease) {
			lease.status.IsRevoked, lease.status.Suspects = true, suspects
			p.addEffectLocked(lease.Notify)
		}
	}
}

// revokeWaitingLeasesLocked aborts the sessions that wait for an unreachable peer.
func (p *Pool) revokeWaitingLeasesLocked(peer seat.Index) {
	p.revokeLeasesLocked(seat.NewSet(peer), func(lease *Lease) bool { return lease.isWaitingFor(peer) })
}
