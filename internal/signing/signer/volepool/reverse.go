package volepool

import (
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

// A pair that needs both directions runs base OTs for only one, the parent.
// The parent's R defers the peer's invitation for the other direction,
// and appends the request of that reverse setup to the parent's response. From
// its own response on, a reverse setup is like any other.

// isParentReceiver holds for one member of each pair, and for 3 peers of each member.
func isParentReceiver(self, peer seat.Index) bool {
	return (peer+seat.Count-self)%seat.Count <= seat.Count/2
}

// deferSetupLocked reports whether a new sender's setup has become the reverse of a parent.
func (p *Pool) deferSetupLocked(setup *pairSetup) bool {
	if !isParentReceiver(p.host.Seat, setup.peer) {
		return false
	}
	for _, parent := range p.links[setup.peer].setups {
		isBeforeResponse := parent.state == setupInvited || parent.state == setupComputing
		if parent.isReceiver && isBeforeResponse && parent.reverse == nil && parent.scope == setup.scope {
			parent.reverse, setup.parent, setup.state = setup, parent, setupDeferred
			setup.servedShards = parent.servedShards
			p.awaitSetupLocked(parent)
			return true
		}
	}
	return false
}

// awaitParentLocked answers a repeated invitation for a reverse setup.
func (p *Pool) awaitParentLocked(reverse *pairSetup) {
	if state := reverse.parent.state; state == setupReady || state == setupDestroyed {
		p.destroySetupLocked(reverse) // The peer has not taken its request.
	} else {
		p.awaitSetupLocked(reverse.parent)
	}
}

// startReverseSetupLocked returns the optional end of a parent's response.
func (p *Pool) startReverseSetupLocked(parent *pairSetup) []byte {
	reverse := parent.reverse
	if reverse == nil || reverse.state != setupDeferred {
		return nil
	}
	pending, request, err := parent.receiver.StartReverseSetup(p.deriveSetupContext(reverse))
	if err != nil {
		p.destroySetupLocked(reverse)
		return nil
	}
	reverse.pendingSender, reverse.lastMessage, reverse.state = pending, request, setupAwaiting
	// The first extension of the parent is spent.
	parent.requestedCount, parent.answeredCount = 1, 1
	return slices.Concat(reverse.id[:], request)
}

// acceptReverseSetup runs in the parent's last task, on the result of startReverseSetupLocked.
func (p *Pool) acceptReverseSetup(parent *pairSetup, body []byte) error {
	id, request := wire.SetupID(body), body[len(wire.SetupID{}):]
	context := p.deriveSetupContext(&pairSetup{id: id, peer: parent.peer, isReceiver: true})
	receiver, response, err := parent.sender.AcceptReverseSetup(context, request)
	if err != nil {
		return err
	}
	p.updateState(func() {
		reverse := p.findSetupLocked(parent.peer, id)
		if parent.state == setupDestroyed || reverse == nil || reverse.state != setupInvited {
			receiver.Erase()
			return
		}
		// Its secrets follow from the parent's: they are as old, and are erased at the same refresh.
		reverse.scope, reverse.servedShards, reverse.receiver = parent.scope, parent.servedShards, receiver
		p.awaitAnswerLocked(reverse, slices.Concat(request[:requestEchoSize], response))
		// The new scope may not suit a session that waits for this setup.
		p.supplyLeasesLocked(parent.peer)
	})
	return nil
}
