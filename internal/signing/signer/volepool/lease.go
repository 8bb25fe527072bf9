package volepool

import (
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

// Lease registers a session with the pool, which supplies it with two VOLEs
// per peer and revokes it when it must not continue.
type Lease struct {
	Shard                uint32
	Epoch, MinGeneration uint64
	Peers                seat.Set
	// HasAlternative revokes the lease if it would wait for its first VOLE with a peer, which is then a suspect.
	HasAlternative bool
	// Notify is called, without the mutex, after status has changed. A method that takes the lease may omit the call.
	Notify func()

	// These fields are guarded by Pool.mutex. named holds the peers whose element of sentIDs is set.
	status  LeaseStatus
	named   seat.Set
	sentIDs [seat.Count]wire.VOLEID
	// IDs names the VOLEs in which this member is R. A peer's element is constant once the peer is in status.Supplied.
	IDs [seat.Count]wire.VOLEID
	// Pairs is the session's to use once all peers are in status.Supplied and status.Claimed.
	Pairs [seat.Count]dkls.Pair
}

// LeaseStatus is the progress of a Lease.
type LeaseStatus struct {
	// Supplied and Claimed hold the peers with which the lease has a VOLE as R and as S.
	Supplied, Claimed seat.Set
	IsRevoked         bool
	// Suspects is empty if another attempt with the same signers should succeed.
	Suspects seat.Set
}

func (l *Lease) isWaitingFor(peer seat.Index) bool {
	return !l.status.IsRevoked && (l.Peers &^ l.status.Supplied).Has(peer)
}

// mayUse is false for a VOLE that may have been copied before the lease's epoch began.
func (l *Lease) mayUse(b *batch) bool { return b.origin.generation >= l.MinGeneration }

// addVOLELocked moves a VOLE of b from the stock to a lease.
func (p *Pool) addVOLELocked(lease *Lease, b *batch, index uint64) {
	e, peer := b.origin, b.origin.getPartner(p.host.Seat)
	if e.source == sourceOT && !e.isEnded {
		e.servedShards[lease.Shard] = true
	}
	pair, id := &lease.Pairs[peer], wire.VOLEID{Exchange: e.ID, Index: index}
	if e.Sender == p.host.Seat {
		pair.Sent = &p.links[peer].sent.takeVOLE(b, index).halves[0]
		pair.SentKey, lease.sentIDs[peer] = pair.Sent.Key, id
		lease.named, lease.status.Claimed = lease.named.With(peer), lease.status.Claimed.With(peer)
		return
	}
	pair.Received = &p.links[peer].received.takeVOLE(b, index).halves[0]
	pair.ReceivedKey, pair.IsAssisted = pair.Received.Key, e.source == sourceHelpers
	lease.IDs[peer], lease.status.Supplied = id, lease.status.Supplied.With(peer)
	p.metrics.voles[e.source].Inc()
}

// OpenLease starts to supply a lease, or revokes it if its shard has been refreshed. The tokens are
// the coordinator's, for the VOLEs in which this member is R and S, and are indexed by peer.
func (p *Pool) OpenLease(lease *Lease, receivedTokens, sentTokens *[seat.Count]wire.VOLEToken) {
	p.updateState(func() { p.openLeaseLocked(lease, receivedTokens, sentTokens) })
}

func (p *Pool) openLeaseLocked(lease *Lease, receivedTokens, sentTokens *[seat.Count]wire.VOLEToken) {
	// The shard may have been refreshed since the session read its share.
	if p.isClosed || lease.MinGeneration < p.shardGenerations[lease.Shard] {
		lease.status.IsRevoked = true
		return
	}
	// The ring installs a share before it reports the activation.
	p.activateGenerationLocked(lease.Shard, lease.MinGeneration)
	p.resetUnauthorizedLinksLocked()
	wasIdle := p.isIdleLocked()
	p.requiredGeneration, p.lastUseTime = max(p.requiredGeneration, lease.MinGeneration), p.getTime()
	p.dailySessions.addEvents(reserveWeight, p.lastUseTime, minimumPeriod)
	// The reserve grows in steps.
	if p.sessions.addEvents(reserveWeight, p.lastUseTime, reserveAge)%minBatchSize == 1 || wasIdle {
		p.scheduleSweepLocked(sweepDelay)
	}
	unready := lease.Peers.Filter(func(peer seat.Index) bool {
		return !p.links[peer].isEstablished && p.selectBatchLocked(peer, lease.MinGeneration) == nil
	})
	if unready != 0 && lease.HasAlternative {
		lease.status.IsRevoked, lease.status.Suspects = true, unready
		p.scheduleSweepLocked(0)
		return
	}
	p.endStalledSetupsLocked(lease.Peers)
	p.leases, p.recentShards = append(p.leases, lease), [2]uint32{lease.Shard, p.recentShards[0]}
	for peer := range lease.Peers.All() {
		link, received, sent := &p.links[peer], &receivedTokens[peer], &sentTokens[peer]
		link.demand.addEvents(1, p.lastUseTime, demandPeriod)
		link.owedCount++
		if *sent != (wire.VOLEToken{}) {
			p.redeemTokenLocked(lease, link.sent.findVOLE(sent.ID), sent)
		}
		if *received == (wire.VOLEToken{}) || !p.redeemTokenLocked(lease, link.received.singles.findSingle(received.ID), received) {
			p.supplyLeaseLocked(lease, peer)
		}
	}
	if lease.status.Supplied != lease.Peers {
		p.metrics.waits.Inc()
	}
}

// CloseLease erases the lease's VOLEs and replaces them. The refill waits until
// now, so that it does not delay the session's own rounds.
func (p *Pool) CloseLease(lease *Lease) { p.updateState(func() { p.closeLeaseLocked(lease) }) }

func (p *Pool) closeLeaseLocked(lease *Lease) {
	p.leases = slices.DeleteFunc(p.leases, func(other *Lease) bool { return other == lease })
	for peer := range lease.Peers.All() {
		if lease.Pairs[peer].Erase(); lease.status.Supplied.Has(peer) {
			p.refillStockLocked(peer, lease.MinGeneration)
		}
	}
}

// GetLeaseStatus returns the current status of an open lease.
func (p *Pool) GetLeaseStatus(lease *Lease) LeaseStatus {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return lease.status
}

// supplyLeasesLocked serves the leases that wait for a peer, oldest first.
func (p *Pool) supplyLeasesLocked(peer seat.Index) {
	// A refill visits all leases, so it is not repeated for the generation of the last lease that has found no VOLE.
	var unsupplied *Lease
	for _, lease := range p.leases {
		status := lease.status
		if lease.isWaitingFor(peer) && (unsupplied == nil || unsupplied.MinGeneration != lease.MinGeneration) {
			if p.supplyLeaseLocked(lease, peer); lease.isWaitingFor(peer) {
				unsupplied = lease
			}
		}
		if !status.IsRevoked && (lease.named &^ status.Claimed).Has(peer) {
			p.claimNamedVOLELocked(lease, peer)
		}
		if lease.status != status {
			p.addEffectLocked(lease.Notify)
		}
	}
}

// supplyLeaseLocked gives a lease a VOLE as R, or starts the work for one.
func (p *Pool) supplyLeaseLocked(lease *Lease, peer seat.Index) {
	if b := p.selectBatchLocked(peer, lease.MinGeneration); b != nil {
		p.addVOLELocked(lease, b, b.firstIndex)
	} else {
		p.refillStockLocked(peer, lease.MinGeneration)
	}
}

// endStalledSetupsLocked keeps a session from waiting for the timeout of a new setup that has probably lost a message.
// The successor gets the whole timeout, so that a slow peer still finishes one.
func (p *Pool) endStalledSetupsLocked(peers seat.Set) {
	p.endExchangesLocked(func(e *exchange) bool {
		peer := e.getPartner(p.host.Seat)
		link := &p.links[peer]
		isStalled := e.source == sourceOT && e.storedCount == 0 && peers.Has(peer) && !link.stalledReceivers.Has(e.Receiver) &&
			!e.deadline.IsZero() && p.getTime().After(e.stallTime)
		if isStalled {
			link.stalledReceivers = link.stalledReceivers.With(e.Receiver)
		}
		return isStalled
	})
}

// selectBatchLocked prefers the oldest batch from helpers that serves every shard, because a token may be used for any.
// Next is the newest that serves minGeneration, and then the oldest from OT. It returns nil if there is none.
func (p *Pool) selectBatchLocked(peer seat.Index, minGeneration uint64) (best *batch) {
	for _, b := range p.links[peer].received.batches {
		switch isAssisted := b.origin.source == sourceHelpers; {
		case b.origin.generation < minGeneration:
		case isAssisted && b.origin.generation >= p.requiredGeneration:
			return b
		case isAssisted || best == nil:
			best = b
		}
	}
	return best
}

// ClaimVOLE gives a lease the sender's half of the VOLE that a peer has named, now or when it arrives.
// It revokes the lease if that is spent, unknown or too old, or if the peer has named another.
func (p *Pool) ClaimVOLE(lease *Lease, peer seat.Index, id wire.VOLEID) {
	p.updateState(func() {
		if lease.named.Has(peer) || lease.status.IsRevoked {
			lease.status.IsRevoked = lease.status.IsRevoked || lease.sentIDs[peer] != id
			return
		}
		lease.named, lease.sentIDs[peer] = lease.named.With(peer), id
		p.claimNamedVOLELocked(lease, peer)
	})
}

// claimNamedVOLELocked erases nothing else, because a coordinator can make an honest peer name a VOLE that is spent or too old.
func (p *Pool) claimNamedVOLELocked(lease *Lease, peer seat.Index) {
	id, halves := lease.sentIDs[peer], &p.links[peer].sent
	b, name := halves.findVOLE(id), exchangeName{Receiver: peer, Sender: p.host.Seat, ID: id.Exchange}
	if b != nil && lease.mayUse(b) {
		p.addVOLELocked(lease, b, id.Index)
		return
	}
	switch running := p.findExchangeLocked(name); {
	case b != nil:
		// R would spend an attempt on each exchange that is too old.
		staleIDs := []uint64{id.Exchange}
		for _, other := range halves.batches {
			if !lease.mayUse(other) {
				staleIDs = append(staleIDs, other.origin.ID)
			}
		}
		p.sendStaleLocked(peer, lease.Shard, lease.Epoch, staleIDs...)
	case running != nil && id.Index >= running.storedCount:
		return
	case running == nil && halves.findExchange(id.Exchange) == nil:
		p.sendEndLocked(name, 0)
	}
	lease.status.IsRevoked = true
}

func (p *Pool) revokeLeasesLocked(suspects seat.Set, isSelected func(*Lease) bool) {
	for _, lease := range p.leases {
		if !lease.status.IsRevoked && isSelected(lease) {
			lease.status.IsRevoked, lease.status.Suspects = true, suspects
			p.addEffectLocked(lease.Notify)
		}
	}
}

// revokeWaitingLeasesLocked aborts the sessions that wait for a peer with which no VOLE can be made.
func (p *Pool) revokeWaitingLeasesLocked(peer seat.Index) {
	p.revokeLeasesLocked(seat.NewSet(peer), func(lease *Lease) bool { return lease.isWaitingFor(peer) })
}
