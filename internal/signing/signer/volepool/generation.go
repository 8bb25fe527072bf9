package volepool

import (
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/scheduler"
)

const (
	// preparationInterval is the period at which a preparation invites and reports.
	preparationInterval = 20 * time.Millisecond
	// After preparationTimeout the missing setups are made on demand.
	preparationTimeout = 500 * time.Millisecond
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
	requiredGeneration            uint64
	preparationTimer, warmUpTimer scheduler.Timer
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
		p.stopPreparingLocked()
		p.prepared = setupScope{generation: prepared, isPrepared: true, shard: shard}
		if ring.HasKeys(shard, keyid.ECDSA) && !p.isIdleLocked() {
			ring.SetPreparing(true)
			p.schedulePreparationLocked(p.prepared, p.host.Scheduler.Now())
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
	p.stopPreparingLocked()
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
			p.ensureSetupsLocked()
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
	if p.requiredGeneration == 0 || p.isIdleLocked() {
		return
	}
	if p.warmUpTimer != nil {
		p.warmUpTimer.Stop()
	}
	p.warmUpTimer = p.host.Scheduler.AfterFunc(warmUpDelay, func() { p.updateState(p.ensureSetupsLocked) })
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

func (p *Pool) schedulePreparationLocked(scope setupScope, startTime time.Time) {
	p.preparationTimer = p.host.Scheduler.AfterFunc(preparationInterval, func() {
		p.updateState(func() {
			if p.prepared == scope {
				p.ensureScopeLocked(scope)
				p.hasUnusedRenewal = true
			}
		})
		// The invitations to disconnected peers have been withdrawn by now.
		p.updateState(func() {
			if p.prepared != scope || p.isClosed {
				return
			}
			isIncomplete := func(setup *pairSetup) bool { return setup.scope.isPrepared && setup.state != setupReady }
			isRunning := slices.ContainsFunc(p.links[:], func(link pairLink) bool { return slices.ContainsFunc(link.setups, isIncomplete) })
			if isRunning && p.host.Scheduler.Now().Sub(startTime) < preparationTimeout {
				p.schedulePreparationLocked(scope, startTime)
			} else {
				p.stopPreparingLocked()
			}
		})
	})
}

func (p *Pool) stopPreparingLocked() {
	if p.preparationTimer != nil {
		p.preparationTimer.Stop()
	}
	p.host.Ring.SetPreparing(false)
}

func (p *Pool) ensureSetupsLocked() { p.ensureScopeLocked(p.getActiveScopeLocked()) }

func (p *Pool) ensureScopeLocked(scope setupScope) {
	for peer := range p.getPeers().All() {
		p.ensureSetupLocked(peer, scope)
	}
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
