package volepool

import (
	"bytes"
	"crypto/rand"
	"errors"
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/softspoken"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/vole"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

const (
	// repeatInterval is the least time between two copies of a setup message, and between two VOLE requests to a silent peer.
	repeatInterval = 200 * time.Millisecond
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
func (p *Pool) invitePeerLocked(peer seat.Index, scope setupScope) *pairSetup {
	setup := &pairSetup{peer: peer, isReceiver: true, scope: scope, state: setupInvited}
	rand.Read(setup.id[:])
	setup.lastMessage = wire.AppendFixed(nil, &invitation{p.bootID, scope.isPrepared, scope.shard})
	p.addSetupLocked(setup)
	p.sendSetupMessageLocked(setup)
	return setup
}

func (p *Pool) acceptInvitationLocked(peer seat.Index, id wire.SetupID, body []byte) {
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
	setup := &pairSetup{id: id, peer: peer, scope: scope}
	p.addSetupLocked(setup)
	// A peer that needs one direction will need the other.
	p.ensureSetupLocked(peer, scope)
	if p.deferSetupLocked(setup) {
		return
	}
	setup.state = setupComputing
	p.submitTaskLocked(setup, func() []byte {
		var request []byte
		setup.pendingSender, request = softspoken.StartSetup(p.deriveSetupContext(setup))
		p.updateSetup(setup, nil, func() { p.awaitAnswerLocked(setup, request) })
		return nil
	})
}

func (p *Pool) answerSetupRequest(setup *pairSetup, request []byte) []byte {
	receiver, response, err := softspoken.AcceptSetup(p.deriveSetupContext(setup), request)
	setup.receiver = receiver
	p.updateSetup(setup, err, func() {
		p.awaitAnswerLocked(setup, slices.Concat(request[:requestEchoSize], response, p.startReverseSetupLocked(setup)))
	})
	return nil
}

func (p *Pool) awaitAnswerLocked(setup *pairSetup, message []byte) {
	setup.state, setup.lastMessage = setupAwaiting, message
	p.sendSetupMessageLocked(setup)
}

func (p *Pool) finishSetup(setup *pairSetup, body []byte) []byte {
	size := requestEchoSize + setup.pendingSender.GetResponseSize()
	if len(body) != size && len(body) != size+len(wire.SetupID{})+vole.RequestSize {
		p.FailPeer(setup.peer, errSetupLength)
		return nil
	}
	if !bytes.HasPrefix(setup.lastMessage, body[:requestEchoSize]) {
		// The response is to a request that this member sent before it lost the setup.
		p.updateSetup(setup, nil, func() { p.destroySetupLocked(setup) })
		return nil
	}
	var err error
	if setup.sender, err = setup.pendingSender.Finish(body[requestEchoSize:size]); err == nil && len(body) > size {
		err = p.acceptReverseSetup(setup, body[size:])
	}
	p.updateSetup(setup, err, func() {
		p.completeSetupLocked(setup)
		p.sendSetupMessageLocked(setup)
	})
	return nil
}

func (p *Pool) completeSetupLocked(setup *pairSetup) {
	setup.state, setup.lastMessage, setup.parent, setup.reverse = setupReady, nil, nil, nil
	p.setups.Inc()
	if !setup.isReceiver {
		setup.pairKey = setup.sender.DerivePairKey()
		return
	}
	setup.pairKey = setup.receiver.DerivePairKey()
	p.retireSetupsLocked(setup.peer)
	p.supplyLeasesLocked(setup.peer)
	p.refillSetupLocked(setup)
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
	message := append(startMessage(kind, setup.id, len(setup.lastMessage)), setup.lastMessage...)
	p.addEffectLocked(func() {
		if !p.host.SendEncoded(setup.peer, message) && setup.isReceiver {
			p.updateState(func() {
				if setup.state == setupInvited {
					p.removeSetupLocked(setup)
				}
				p.revokeWaitingLeasesLocked(setup.peer)
			})
		}
	})
}

// awaitSetupLocked repeats the last message of a receiver's setup that a session needs, if it seems lost.
func (p *Pool) awaitSetupLocked(setup *pairSetup) {
	if p.host.Scheduler.Now().Sub(setup.progressTime) >= repeatInterval {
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
