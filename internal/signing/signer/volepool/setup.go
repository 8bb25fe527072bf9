package volepool

import (
	"bytes"
	"crypto/rand"
	"errors"
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/baseot"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/softspoken"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/vole"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

const (
	// repeatInterval is the least time between two copies of a setup message.
	repeatInterval = 100 * time.Millisecond
	// requestEchoSize is the part of a setup request, one random point, that its response repeats.
	requestEchoSize = 32
)

var errSetupLength = errors.New("OT setup message has a wrong length")

// invitation is the body of a pairInvitation.
type invitation struct {
	BootID uint64
	// IsPrepared asks for a setup that will serve the next epoch of Shard.
	IsPrepared bool
	Shard      uint32
}

// invitePeerLocked starts a setup in which this member is the receiver.
func (p *Pool) invitePeerLocked(peer seat.Index, scope setupScope, isUrgent bool) *pairSetup {
	setup := &pairSetup{peer: peer, isReceiver: true, scope: scope, state: setupInvited, isUrgent: isUrgent}
	rand.Read(setup.id[:])
	setup.lastMessage = wire.AppendFixed(nil, &invitation{p.bootID, scope.isPrepared, scope.shard})
	p.addSetupLocked(setup)
	p.sendSetupMessageLocked(setup)
	return setup
}

func (p *Pool) acceptInvitationLocked(peer seat.Index, id wire.SetupID, isUrgent bool, body []byte) {
	var invited invitation
	if !wire.DecodeFixed(body, &invited) {
		p.host.InvalidMessages.Add(1)
		return
	}
	if link := &p.links[peer]; link.bootID != invited.BootID {
		// A setup that is still being invited has no secret, and its invitation is repeated.
		isRestart := link.bootID != 0
		p.destroySetupsLocked(peer, func(setup *pairSetup) bool { return isRestart && setup.state != setupInvited })
		link.bootID = invited.BootID
		p.supplyLeasesLocked(peer)
	}
	scope := p.getActiveScopeLocked()
	if invited.IsPrepared {
		if scope = p.prepared; !scope.isPrepared || scope.shard != invited.Shard {
			p.sendDiscardLocked(peer, id)
			return
		}
	}
	setup := &pairSetup{id: id, peer: peer, scope: scope, isUrgent: isUrgent}
	p.addSetupLocked(setup)
	// A peer that needs one direction will need the other.
	p.ensureSetupLocked(peer, scope, isUrgent)
	if p.deferSetupLocked(setup) {
		return
	}
	p.queueSetupJobLocked(setup, func(yield func()) func() {
		pending, request := softspoken.StartSetup(p.deriveSetupContext(setup), yield)
		return func() {
			setup.pendingSender = pending
			if p.advanceSetupLocked(setup, nil) {
				setup.state, setup.lastMessage = setupAwaiting, request
				p.sendSetupMessageLocked(setup)
			}
		}
	})
}

func (p *Pool) answerSetupRequestLocked(setup *pairSetup, request []byte) {
	if len(request) != baseot.RequestSize {
		p.failPeerLocked(setup.peer, errSetupLength)
		return
	}
	p.queueSetupJobLocked(setup, func(yield func()) func() {
		receiver, response, err := softspoken.AcceptSetup(p.deriveSetupContext(setup), request, yield)
		return func() {
			if p.advanceSetupLocked(setup, err) {
				setup.receiver, setup.state = receiver, setupAwaiting
				setup.lastMessage = slices.Concat(request[:requestEchoSize], response, p.startReverseSetupLocked(setup))
				p.sendSetupMessageLocked(setup)
			} else if receiver != nil {
				receiver.Erase()
			}
		}
	})
}

func (p *Pool) finishSetupLocked(setup *pairSetup, body []byte) {
	size := requestEchoSize + setup.pendingSender.GetResponseSize()
	if len(body) != size && len(body) != size+len(wire.SetupID{})+vole.RequestSize {
		p.failPeerLocked(setup.peer, errSetupLength)
		return
	}
	if !bytes.HasPrefix(setup.lastMessage, body[:requestEchoSize]) {
		// The response is to a request that this member sent before it lost the setup.
		p.destroySetupLocked(setup)
		return
	}
	p.queueSetupJobLocked(setup, func(yield func()) func() {
		sender, err := setup.pendingSender.Finish(body[requestEchoSize:size], yield)
		storeReverseLocked := func() {}
		if err == nil && len(body) > size {
			storeReverseLocked, err = p.acceptReverseSetup(setup, sender, body[size:], yield)
		}
		return func() {
			if p.advanceSetupLocked(setup, err) {
				setup.sender = sender
				p.completeSetupLocked(setup)
				p.sendSetupMessageLocked(setup)
			} else if sender != nil {
				sender.Erase()
			}
			storeReverseLocked()
		}
	})
}

// advanceSetupLocked reports whether a setup continues after a job that returned err.
func (p *Pool) advanceSetupLocked(setup *pairSetup, err error) bool {
	if err != nil {
		p.failPeerLocked(setup.peer, err)
	}
	if setup.state == setupDestroyed && setup.pendingSender != nil {
		setup.pendingSender.Erase()
	}
	return setup.state != setupDestroyed
}

func (p *Pool) completeSetupLocked(setup *pairSetup) {
	setup.state, setup.lastMessage, setup.pendingSender = setupReady, nil, nil
	setup.parent, setup.reverse = nil, nil
	p.setups.Inc()
	if !setup.isReceiver {
		setup.pairKey = setup.sender.DerivePairKey()
		return
	}
	setup.pairKey = setup.receiver.DerivePairKey()
	p.retireSetupsLocked(setup.peer)
	p.supplyLeasesLocked(setup.peer)
	p.refillSetupLocked(setup, 0)
}

// sendSetupMessageLocked sends, or repeats, the message that belongs to the setup's state.
func (p *Pool) sendSetupMessageLocked(setup *pairSetup) {
	var kind byte
	switch {
	case setup.state == setupInvited:
		kind = pairInvitation
	case setup.state == setupAwaiting && setup.isReceiver:
		kind = pairSetupResponse
	case setup.state == setupAwaiting:
		kind = pairSetupRequest
	case setup.state == setupReady && !setup.isReceiver:
		kind = pairSetupReady
	default:
		return
	}
	setup.progressTime = p.host.Scheduler.Now()
	payload := append(appendPairHeader(nil, kind, setup.id, setup.isUrgent), setup.lastMessage...)
	p.addEffectLocked(func() {
		if !p.sendPairPayload(setup.peer, payload) && setup.isReceiver {
			p.updateState(func() {
				if setup.state == setupInvited {
					p.removeSetupLocked(setup)
				}
				p.revokeWaitingLeasesLocked(setup.peer)
			})
		}
	})
}

// awaitSetupLocked is called for a receiver's setup that a session needs.
func (p *Pool) awaitSetupLocked(setup *pairSetup) {
	if !setup.isUrgent || p.host.Scheduler.Now().Sub(setup.progressTime) >= repeatInterval {
		setup.isUrgent = true
		p.sendSetupMessageLocked(setup)
	}
}

// deriveSetupContext is equal on both members.
func (p *Pool) deriveSetupContext(setup *pairSetup) [32]byte {
	sender, receiver := p.host.Seat, setup.peer
	if setup.isReceiver {
		sender, receiver = receiver, sender
	}
	return codec.ComputeDigest("ecdsa-setup", p.host.GetTopology().ClusterID, sender, receiver, setup.id)
}
