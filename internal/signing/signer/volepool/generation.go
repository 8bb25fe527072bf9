package volepool

import (
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/scheduler"
)

const (
	// A renewal invites one peer per invitationInterval, so that its setups leave CPU time for signing.
	invitationInterval = 20 * time.Millisecond
	// After maxRenewalStepCount intervals the missing setups are made on demand.
	maxRenewalStepCount = 25
	// warmUpDelay lets a burst of activations, at start-up or catch-up, end first.
	warmUpDelay = 200 * time.Millisecond
	// idleTimeout is the time without a session after which renewals may stop.
	idleTimeout = time.Minute
)

// generationState is the pool's view of the ring's generations.
type generationState struct {
	activeGeneration uint64
	// prepared is the zero value unless a generation is prepared and not yet active.
	prepared setupScope
	// shardGenerations holds the generation of each shard's current epoch.
	shardGenerations map[uint32]uint64
	// requiredGeneration is the highest of those among shards with ECDSA keys.
	requiredGeneration uint64
	// renewalTimer is nil unless a renewal is scheduled or running.
	renewalTimer scheduler.Timer
	// hasUnusedRenewal means that no session has begun since the last preparation invited the peers.
	hasUnusedRenewal bool
	lastSessionTime  time.Time
}

func (p *Pool) getActiveScopeLocked() setupScope {
	return setupScope{generation: p.activeGeneration}
}

// isIdleLocked reports whether this member leaves new setups to its next
// session, which then waits for them. It still accepts invitations.
func (p *Pool) isIdleLocked() bool {
	return p.hasUnusedRenewal && p.host.Scheduler.Now().Sub(p.lastSessionTime) > idleTimeout
}

// ChangeGeneration implements signer.Protocol.
func (p *Pool) ChangeGeneration(prepared, active uint64) {
	ring := p.host.Ring
	shard := ring.GetPreparedShard()
	p.updateState(func() {
		if prepared == active {
			p.activateGenerationLocked(shard, active)
			return
		}
		// A prepared generation that was never activated is void.
		for peer := range p.getPeers().All() {
			p.destroySetupsLocked(peer, func(setup *pairSetup) bool { return setup.scope.isPrepared })
			p.supplyLeasesLocked(peer)
		}
		p.prepared = setupScope{generation: prepared, isPrepared: true, shard: shard}
		if ring.SetPreparing(ring.HasKeys(shard, keyid.ECDSA) && !p.isIdleLocked()); ring.IsPreparing() {
			p.scheduleRenewalLocked(invitationInterval, 0)
		}
	})
}

// activateGenerationLocked destroys whatever has served the shard's previous epoch. A
// setup that has not done so stays for the shards that it may serve.
func (p *Pool) activateGenerationLocked(shard uint32, generation uint64) {
	if generation <= p.activeGeneration {
		return
	}
	p.activeGeneration, p.shardGenerations[shard], p.prepared = generation, generation, setupScope{}
	p.requireShardLocked(shard)
	p.host.Ring.SetPreparing(false)
	p.revokeLeasesLocked(0, func(lease *Lease) bool { return lease.Shard == shard })
	for peer := range p.getPeers().All() {
		p.destroySetupsLocked(peer, func(setup *pairSetup) bool { return setup.servedShards[shard] })
		for _, setup := range p.links[peer].setups {
			setup.scope.isPrepared = false
		}
		p.retireSetupsLocked(peer)
		p.supplyLeasesLocked(peer)
	}
	p.scheduleWarmUpLocked()
}

// ObserveKeys implements keyring.KeyObserver, for the first ECDSA key of a shard.
func (p *Pool) ObserveKeys(shard uint32) {
	p.updateState(func() {
		isFirst := p.requiredGeneration == 0
		if !p.requireShardLocked(shard) {
			return
		}
		p.hasUnusedRenewal = false
		p.scheduleWarmUpLocked()
		// The group's first ECDSA key may sign at once, so its setups do not wait for the warm-up.
		if isFirst {
			for peer := range p.getPeers().All() {
				p.ensureSetupLocked(peer, p.getActiveScopeLocked())
			}
		}
	})
}

// requireShardLocked raises requiredGeneration to that of a shard with ECDSA
// keys, and reports whether it has changed.
func (p *Pool) requireShardLocked(shard uint32) bool {
	isRaised := p.shardGenerations[shard] > p.requiredGeneration && p.host.Ring.HasKeys(shard, keyid.ECDSA)
	if isRaised {
		p.requiredGeneration = p.shardGenerations[shard]
	}
	return isRaised
}

// scheduleWarmUpLocked creates, before any request, the setups that the ECDSA keys need.
func (p *Pool) scheduleWarmUpLocked() {
	if p.requiredGeneration != 0 && !p.isIdleLocked() {
		p.scheduleRenewalLocked(warmUpDelay, 0)
	}
}

// retireSetupsLocked destroys the receiver's setups that a newer, ready one replaces.
func (p *Pool) retireSetupsLocked(peer seat.Index) {
	for _, newest := range slices.Backward(p.links[peer].setups) {
		if newest.isReceiver && newest.state == setupReady && !newest.scope.isPrepared {
			p.destroySetupsLocked(peer, func(setup *pairSetup) bool {
				return setup.isReceiver && setup.scope.generation < newest.scope.generation
			})
			return
		}
	}
}

// scheduleRenewalLocked replaces any running renewal. A renewal builds the setups of the prepared generation while the
// ring waits for them, and otherwise the missing ones of the active generation.
func (p *Pool) scheduleRenewalLocked(delay time.Duration, step int) {
	if p.renewalTimer != nil {
		p.renewalTimer.Stop()
	}
	p.renewalTimer = p.host.Scheduler.AfterFunc(delay, func() { p.updateState(func() { p.runRenewalStepLocked(step) }) })
}

func (p *Pool) runRenewalStepLocked(step int) {
	// An invitation to a disconnected peer has been withdrawn, and does not count.
	isIncomplete := func(setup *pairSetup) bool { return setup.scope.isPrepared && setup.state != setupReady }
	isRunning := slices.ContainsFunc(p.links[:], func(link pairLink) bool { return slices.ContainsFunc(link.setups, isIncomplete) })
	if p.isClosed || step == maxRenewalStepCount || step >= seat.Count-1 && !isRunning {
		p.renewalTimer = nil
		p.host.Ring.SetPreparing(false)
		return
	}
	scope := p.getActiveScopeLocked()
	if p.host.Ring.IsPreparing() {
		scope, p.hasUnusedRenewal = p.prepared, true
	}
	p.ensureSetupLocked((p.host.Seat+seat.Index(1+step%(seat.Count-1)))%seat.Count, scope)
	p.scheduleRenewalLocked(invitationInterval, step+1)
}

// ensureSetupLocked invites a peer, unless this member is the
// receiver of a setup that serves the same purpose as one of scope.
func (p *Pool) ensureSetupLocked(peer seat.Index, scope setupScope) {
	if !p.isClosed && !p.isBlockedLocked(peer) && !slices.ContainsFunc(p.links[peer].setups, func(setup *pairSetup) bool {
		return setup.isReceiver && setup.scope.isPrepared == scope.isPrepared && setup.scope.generation >= p.requiredGeneration
	}) {
		p.invitePeerLocked(peer, scope)
	}
}
