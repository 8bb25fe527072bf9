// Package volepool precomputes the VOLEs of ECDSA with each other member, and leases them to sessions.
// R is the member that is the receiver of a VOLE, and S its sender. R decides what is made (supply.go, reserve.go), an exchange
// makes it with helpers or by OT (exchange.go), both store it (stock.go), and sessions take it (lease.go).
package volepool

import (
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/scheduler"
	"github.com/dilmun-keyvault/dilmun/internal/signing/signer"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

const (
	// Each failed check may be a wrong guess at bits of a new delta, so a peer gets no setup beyond one failure
	// per failureInterval of this member's uptime. It starts with initialFailureBurst, and saves up to maxFailureBurst.
	initialFailureBurst = 4
	maxFailureBurst     = 64
	failureInterval     = 10 * time.Minute
	// helperPause is how long a group uses only OT after a VOLE from helpers has failed its check.
	helperPause = failureInterval
)

// pairLink is the state that is kept per peer.
type pairLink struct {
	// ownIncarnation is new whenever this member has lost all that it shared with the peer, which then erases its part.
	ownIncarnation, peerIncarnation uint64
	received, sent                  stock
	// exchanges holds, by source, the running ones in which this member is R.
	exchanges [sourceCount]*exchange
	// isEstablished means that an exchange has succeeded since the last reset or failure to send.
	isEstablished bool
	// stalledReceivers holds R of each direction in which a stalled setup was ended, until the next VOLE.
	stalledReceivers seat.Set
	// helperFailureTime is zero unless the last batch was late or has failed. retryCount batches have followed the first failure.
	helperFailureTime time.Time
	retryCount        int
	// provenBatchSize is that of the largest batch since the last that was not fast.
	provenBatchSize int
	demand          decayingCount
	peerReserveSize int
	// owedCount is the number of sessions and fill steps for which OT has not yet been asked to add a VOLE to the reserve.
	owedCount int
	meter     roundTripMeter
	// failuresExpireAt is when the failed checks are forgotten, at one per failureInterval.
	failuresExpireAt time.Time
	// startLimiters is indexed by the peer's partner in an exchange, because a corrupt partner can make an honest peer send.
	startLimiters [seat.Count]*rate.Limiter
}

// Pool is safe for concurrent use. Methods named ...Locked need the mutex.
type Pool struct {
	host    *signer.Signer
	metrics metrics

	mutex sync.Mutex
	// effects run after the mutex is released, in order.
	effects   []func()
	links     [seat.Count]pairLink
	exchanges []*exchange
	leases    []*Lease
	isClosed  bool
	// unreachable holds the peers to which the last message could not be sent, and that have sent none since.
	unreachable, authorized seat.Set
	pausedUntil             time.Time

	// shardGenerations holds the generation of each shard's current epoch, and requiredGeneration
	// the highest of those among shards with ECDSA keys.
	shardGenerations                     map[uint32]uint64
	activeGeneration, requiredGeneration uint64
	// renewedGeneration is the requiredGeneration for which sweeps keep VOLEs.
	renewedGeneration uint64
	renewalLimiter    *rate.Limiter
	spareLimiter      *rate.Limiter

	// recentShards holds the shards of the last two sessions.
	recentShards [2]uint32
	// sessions decays within reserveAge, and dailySessions within minimumPeriod.
	sessions, dailySessions decayingCount
	lastUseTime             time.Time
	// fillPeer is the seat that the last fill step visited.
	fillPeer        seat.Index
	isFillScheduled bool
	// sweepStepCount is 0 unless a sweep is scheduled. Its last step visited the seat at sweepOffset from this one.
	sweepStepCount int
	sweepOffset    seat.Index
	repeatTimer    scheduler.Timer
}

// New returns an empty Pool.
func New(host *signer.Signer) *Pool {
	p := &Pool{host: host, shardGenerations: map[uint32]uint64{}, renewalLimiter: rate.NewLimiter(rate.Every(renewalInterval), 4)}
	p.spareLimiter = rate.NewLimiter(spareOTRate, spareOTBurst)
	for peer := range p.links {
		p.links[peer] = pairLink{
			ownIncarnation:   wire.GenerateID(),
			failuresExpireAt: host.Scheduler.Now().Add((maxFailureBurst - initialFailureBurst) * failureInterval),
		}
		for partner := range seat.Full.All() {
			p.links[peer].startLimiters[partner] = rate.NewLimiter(startBudget, startBudget)
		}
	}
	p.registerMetrics()
	return p
}

// updateState runs change under the mutex, and then the effects that it has added.
func (p *Pool) updateState(change func()) {
	p.mutex.Lock()
	change()
	effects := p.effects
	p.effects = nil
	p.mutex.Unlock()
	for _, effect := range effects {
		effect()
	}
}

func (p *Pool) addEffectLocked(effect func()) { p.effects = append(p.effects, effect) }

func (p *Pool) getPeers() seat.Set { return seat.Full.Without(p.host.Seat) }

func (p *Pool) getTime() time.Time { return p.host.Scheduler.Now() }

// ChangeGeneration implements signer.Protocol. Nothing is made for a generation before it is active.
func (p *Pool) ChangeGeneration(prepared, active uint64) {
	if prepared == active {
		shard := p.host.Ring.GetPreparedShard()
		p.updateState(func() { p.activateGenerationLocked(shard, active) })
	}
}

// activateGenerationLocked ends the sessions of the shard's previous epoch, and the
// OT setups from which a later copy could compute the VOLEs of that epoch.
func (p *Pool) activateGenerationLocked(shard uint32, generation uint64) {
	if generation <= p.activeGeneration {
		return
	}
	p.activeGeneration, p.shardGenerations[shard] = generation, generation
	isInUse := !p.isIdleLocked()
	isRequired := p.requireShardLocked(shard)
	p.revokeLeasesLocked(0, func(lease *Lease) bool { return lease.Shard == shard })
	p.endExchangesLocked(func(e *exchange) bool { return e.servedShards[shard] })
	if share, err := p.host.Ring.DescribeShare(keyid.ID{Shard: shard}); err == nil && isRequired && isInUse && p.startRenewalLocked() {
		for peer := range (p.getPeers() &^ p.unreachable).All() {
			p.sendStaleLocked(peer, shard, share.Epoch)
		}
	}
}

// ObserveKeys implements keyring.KeyObserver, for the first ECDSA key of a shard.
func (p *Pool) ObserveKeys(shard uint32) {
	p.updateState(func() {
		// The group's first ECDSA key may sign at once, so it does not wait for a sweep.
		if isFirst := p.requiredGeneration == 0; p.requireShardLocked(shard) && isFirst {
			for peer := range p.getPeers().All() {
				p.maintainLinkLocked(peer)
			}
		}
	})
}

// requireShardLocked raises requiredGeneration to that of a shard with ECDSA keys, and reports whether it has changed.
func (p *Pool) requireShardLocked(shard uint32) bool {
	if p.shardGenerations[shard] <= p.requiredGeneration || !p.host.Ring.HasKeys(shard, keyid.ECDSA) {
		return false
	}
	if p.requiredGeneration == 0 {
		p.lastUseTime = p.getTime()
	}
	p.requiredGeneration = p.shardGenerations[shard]
	p.scheduleSweepLocked(sweepDelay)
	return true
}

// eraseLinkLocked erases every setup and VOLE with a peer, in both directions.
func (p *Pool) eraseLinkLocked(peer seat.Index) {
	link := &p.links[peer]
	link.received.eraseBatches(func(*batch) bool { return true })
	link.sent.eraseBatches(func(*batch) bool { return true })
	p.endExchangesLocked(func(e *exchange) bool { return e.getPartner(p.host.Seat) == peer })
	link.isEstablished, link.helperFailureTime = false, time.Time{}
	p.scheduleSweepLocked(sweepDelay)
}

// resetLinkLocked aborts every session in which a peer signs, and makes both members erase their link.
func (p *Pool) resetLinkLocked(peer seat.Index) {
	p.revokeLeasesLocked(seat.NewSet(peer), func(lease *Lease) bool { return lease.Peers.Has(peer) })
	p.links[peer].ownIncarnation = wire.GenerateID()
	p.eraseLinkLocked(peer)
	p.sendMessageLocked(peer, kindHello, exchangeName{}, nil)
}

// resetUnauthorizedLinksLocked covers the seats that have been fenced, have expired, or are being replaced.
func (p *Pool) resetUnauthorizedLinksLocked() {
	authorized := p.host.Ring.GetAuthorizedPeers() & p.getPeers()
	for peer := range (p.authorized &^ authorized).All() {
		p.resetLinkLocked(peer)
	}
	p.authorized = authorized
}

// FailPeer follows a failed check that covers only the peer.
func (p *Pool) FailPeer(peer seat.Index, cause error) {
	p.updateState(func() { p.failPeerLocked(peer, cause) })
}

func (p *Pool) failPeerLocked(peer seat.Index, cause error) {
	p.addEffectLocked(func() { p.host.FlagSigners(seat.NewSet(peer), cause.Error()) })
	link := &p.links[peer]
	if now := p.getTime(); link.failuresExpireAt.Before(now) {
		link.failuresExpireAt = now
	}
	link.failuresExpireAt = link.failuresExpireAt.Add(failureInterval)
	p.resetLinkLocked(peer)
}

// FailHelpers follows a failed check on a VOLE from helpers, for which any of 6 members may be at fault.
// Every member may hold more of its kind, so all change to OT.
func (p *Pool) FailHelpers() {
	p.metrics.helperFaults.Inc()
	p.updateState(func() {
		for peer := range p.getPeers().All() {
			p.sendMessageLocked(peer, kindPause, exchangeName{}, nil)
		}
		p.pauseHelpersLocked()
	})
}

func (p *Pool) pauseHelpersLocked() {
	p.pausedUntil = p.getTime().Add(helperPause)
	for peer := range p.getPeers().All() {
		p.discardVOLEsLocked(peer, func(b *batch) bool { return b.origin.source == sourceHelpers })
	}
	p.endExchangesLocked(func(e *exchange) bool { return e.source == sourceHelpers && e.Receiver == p.host.Seat })
	p.scheduleSweepLocked(sweepDelay)
}

// EraseSecrets erases all setups and VOLEs, and ends the pool.
func (p *Pool) EraseSecrets() {
	p.updateState(func() {
		p.isClosed = true
		for peer := range p.getPeers().All() {
			p.eraseLinkLocked(peer)
		}
		p.endExchangesLocked(func(*exchange) bool { return true })
	})
}
