// Package volepool precomputes the VOLEs of ECDSA with each other member, and leases them to sessions.
package volepool

import (
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/dilmun-keyvault/dilmun/internal/base/bufferpool"
	"github.com/dilmun-keyvault/dilmun/internal/base/erase"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/softspoken"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/vole"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/scheduler"
	"github.com/dilmun-keyvault/dilmun/internal/signing/signer"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

// The pairwise payloads. R is the member that is the receiver of the VOLEs, and
// S their sender. R creates the setup, chooses its ID, and repeats lost messages.
//
//	header          | kind 1 | setup ID 16 |
//	invitation      | boot ID 8 | is prepared 1 | shard 4 |               R to S
//	setup request   | request of softspoken.StartSetup |                  S to R
//	setup response  | first 32 bytes of that request | response |         R to S
//	                | and optionally: reverse setup's ID 16 | its request |
//	setup ready     |                                                     S to R
//	VOLE request    | 1 to 8 times: request of vole.Start |               R to S
//	VOLE response   | for each: sequence 8 | response of vole.Respond |   S to R
//	discard         |                                                     either way
const (
	pairInvitation = iota + 1
	pairSetupRequest
	pairSetupResponse
	pairSetupReady
	pairVOLERequest
	pairVOLEResponse
	pairDiscard
)

const pairHeaderSize = 1 + len(wire.SetupID{})

// maxSetupCount bounds the setups per peer and role: an old one, a new one, and slack.
const maxSetupCount = 4

// Each failed check may be a wrong guess at bits of a new delta, so a peer gets
// no setup beyond one failure per failureInterval of this member's uptime. It starts with initialFailureBurst, and saves up to maxFailureBurst.
const (
	initialFailureBurst = 4
	maxFailureBurst     = 64
	failureInterval     = 10 * time.Minute
)

// A setup costs 3 ms, so a peer may start setupBurst of them at once and one more per setupInterval.
const (
	setupBurst    = 64
	setupInterval = 20 * time.Millisecond
)

type setupState uint8

const (
	// setupInvited means that R waits for the setup request.
	setupInvited setupState = iota
	// setupComputing means that a task for a setup message is queued or running.
	setupComputing
	// setupDeferred means that S will take its base OTs from a parent that is incomplete.
	setupDeferred
	// setupAwaiting means that S waits for the setup response, or R for setup ready.
	setupAwaiting
	setupReady
	setupDestroyed
)

// setupScope says which shares a setup may serve. Each member keeps its own.
type setupScope struct {
	// generation was announced by the ring before the setup's secrets were drawn.
	generation uint64
	// isPrepared holds until that generation is activated. Until then the setup
	// must not serve shard, whose next epoch will use it.
	isPrepared bool
	shard      uint32
}

// pairSetup is this member's half of one directed OT setup, with its unused VOLEs.
type pairSetup struct {
	id         wire.SetupID
	peer       seat.Index
	isReceiver bool

	// These fields are guarded by Pool.mutex.
	scope setupScope
	state setupState
	// pairKey is a secret of the two members, and zero unless the setup is ready.
	pairKey [32]byte
	// lastMessage is the body of the last message of the setup exchange.
	lastMessage []byte
	// progressTime is when R last sent or repeated a message for which it waits.
	progressTime time.Time
	// servedShards is shared by a parent and its reverse setup.
	servedShards map[uint32]bool
	// parent and reverse link two incomplete setups, on the parent's R only.
	parent, reverse *pairSetup
	// R has received and reserved, and S has sent. Each is in order of sequence.
	received, reserved []*vole.ReceiverOutput
	sent               []*vole.PendingSender
	// requestedCount - answeredCount VOLEs of R are in flight or lost.
	requestedCount, answeredCount uint64

	// These fields belong to the tasks of serializer, and so does their erasure. No two checks overlap, so
	// nothing is answered after the first has failed. A parent sets those of its reverse setup, which has no task yet.
	serializer    scheduler.Serializer
	pendingSender *softspoken.PendingSender
	sender        *softspoken.Sender
	receiver      *softspoken.Receiver
	pending       []*vole.PendingReceiver
}

// pairLink is the state that is kept per peer.
type pairLink struct {
	bootID uint64
	// setups holds both roles, in order of creation.
	setups []*pairSetup
	// demand counts the sessions with the peer until demandTime, with a weight that decays over demandPeriod.
	demand     float64
	demandTime time.Time
	// failuresExpireAt is when the failed checks are forgotten, at one per failureInterval.
	failuresExpireAt time.Time
	setupLimiter     *rate.Limiter
}

// Pool owns the pairwise OT setups and the VOLEs that are precomputed on
// them. Its other parts are the setup exchange (setup.go), the refill
// (vole.go), the sessions' leases (lease.go), the coordinators' tokens (token.go)
// and the renewal at a refresh (generation.go). Methods named ...Locked need the mutex.
type Pool struct {
	host              *signer.Signer
	bootID            uint64
	setups, voleWaits prometheus.Counter

	mutex sync.Mutex
	// effects run after the mutex is released, in order.
	effects  []func()
	links    [seat.Count]pairLink
	leases   []*Lease
	isClosed bool
	generationState
}

// New returns a Pool without setups.
func New(host *signer.Signer) *Pool {
	factory := promauto.With(host.Registerer)
	p := &Pool{
		host: host, bootID: wire.GenerateID(),
		generationState: generationState{shardGenerations: map[uint32]uint64{}},
		setups: factory.NewCounter(prometheus.CounterOpts{
			Name: "dilmun_signing_ecdsa_setups_total", Help: "Directed OT setups that this member has completed.",
		}),
		voleWaits: factory.NewCounter(prometheus.CounterOpts{
			Name: "dilmun_signing_ecdsa_waits_total", Help: "ECDSA sessions that waited for a VOLE or an OT setup.",
		}),
	}
	for peer := range p.links {
		p.links[peer].failuresExpireAt = host.Scheduler.Now().Add((maxFailureBurst - initialFailureBurst) * failureInterval)
		p.links[peer].setupLimiter = rate.NewLimiter(rate.Every(setupInterval), setupBurst)
	}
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

// messagePrefix precedes each pairwise payload.
var messagePrefix = (&wire.Message{Kind: wire.KindPairwise, Scheme: keyid.ECDSA}).Encode()

// startMessage returns the headers of an encoded message, with the capacity for bodySize more bytes.
func startMessage(kind byte, id wire.SetupID, bodySize int) []byte {
	message := bufferpool.Get(len(messagePrefix) + pairHeaderSize + bodySize)[:0]
	return append(append(append(message, messagePrefix...), kind), id[:]...)
}

func (p *Pool) sendDiscardLocked(to seat.Index, id wire.SetupID) {
	p.addEffectLocked(func() { p.host.SendEncoded(to, startMessage(pairDiscard, id, 0)) })
}

// ReceivePairwise implements signer.PairwiseProtocol.
func (p *Pool) ReceivePairwise(from seat.Index, payload []byte) {
	if len(payload) < pairHeaderSize || payload[0] < pairInvitation || payload[0] > pairDiscard {
		p.host.InvalidMessages.Add(1)
		return
	}
	kind, id, body := payload[0], wire.SetupID(payload[1:]), payload[pairHeaderSize:]
	p.updateState(func() {
		setup := p.findSetupLocked(from, id)
		switch {
		case p.isClosed:
		case setup != nil:
			p.dispatchPayloadLocked(setup, kind, body)
		case kind == pairInvitation && (p.isBlockedLocked(from) || !p.links[from].setupLimiter.AllowN(p.host.Scheduler.Now(), 1)):
			// A discard would make the peer invite again at once.
		case kind == pairInvitation:
			p.acceptInvitationLocked(from, id, body)
		case kind != pairDiscard:
			p.sendDiscardLocked(from, id)
		}
	})
}

// dispatchPayloadLocked holds the legal moves. Any other message is a duplicate or invalid.
func (p *Pool) dispatchPayloadLocked(setup *pairSetup, kind byte, body []byte) {
	type move struct {
		isReceiver bool
		state      setupState
		kind       byte
	}
	switch (move{setup.isReceiver, setup.state, kind}) {
	case move{false, setupDeferred, pairInvitation}, move{false, setupAwaiting, pairInvitation}:
		if setup.parent != nil {
			p.awaitParentLocked(setup)
		} else {
			p.sendSetupMessageLocked(setup)
		}
	case move{false, setupReady, pairSetupResponse}:
		p.sendSetupMessageLocked(setup)
	case move{true, setupInvited, pairSetupRequest}:
		p.submitMessageLocked(setup, setupComputing, body, p.answerSetupRequest)
	case move{false, setupAwaiting, pairSetupResponse}:
		p.submitMessageLocked(setup, setupComputing, body, p.finishSetup)
	case move{true, setupAwaiting, pairSetupReady}:
		p.completeSetupLocked(setup)
	case move{false, setupReady, pairVOLERequest}:
		p.submitMessageLocked(setup, setupReady, body, p.answerVOLERequests)
	case move{true, setupReady, pairVOLEResponse}:
		p.submitMessageLocked(setup, setupReady, body, p.finishVOLEs)
	case move{setup.isReceiver, setup.state, pairDiscard}:
		p.removeSetupLocked(setup)
		p.supplyLeasesLocked(setup.peer)
	}
}

// submitMessageLocked moves a setup to state and queues handleBody, unless body exceeds the
// peer's memory budget. The transport reuses body, so handleBody gets a copy.
func (p *Pool) submitMessageLocked(setup *pairSetup, state setupState, body []byte, handleBody func(*pairSetup, []byte) (answer []byte)) {
	if !p.host.ChargeMemory(setup.peer, len(body)) {
		return
	}
	setup.state = state
	p.addEffectLocked(func() {
		copied := append(bufferpool.Get(len(body))[:0], body...)
		setup.serializer.SubmitTask(p.host.Scheduler, func() {
			p.runTask(setup, func() []byte { return handleBody(setup, copied) })
			p.host.ReleaseMemory(setup.peer, len(copied))
			bufferpool.Put(copied)
		})
	})
}

func (p *Pool) submitTaskLocked(setup *pairSetup, task func() (message []byte)) {
	p.addEffectLocked(func() { setup.serializer.SubmitTask(p.host.Scheduler, func() { p.runTask(setup, task) }) })
}

// runTask runs task unless the setup is destroyed, and sends the encoded message that it returns, if any.
func (p *Pool) runTask(setup *pairSetup, task func() (message []byte)) {
	var message []byte
	if p.updateSetup(setup, nil, func() {}) {
		erase.CallFrequent(func() { message = task() })
	}
	if message != nil && !p.host.SendEncoded(setup.peer, message) {
		p.updateState(func() {
			// The next session repeats a request at once, and so is served or aborted without a timeout.
			setup.progressTime = time.Time{}
			p.revokeWaitingLeasesLocked(setup.peer)
		})
	}
}

// updateSetup stores the result of a task. It fails the peer if err is not nil, and
// otherwise runs change under the mutex. It reports whether the setup still existed.
func (p *Pool) updateSetup(setup *pairSetup, err error, change func()) (isAlive bool) {
	p.updateState(func() {
		if err != nil {
			p.failPeerLocked(setup.peer, err)
		}
		if isAlive = setup.state != setupDestroyed; isAlive {
			change()
		}
	})
	return isAlive
}

func (p *Pool) findSetupLocked(peer seat.Index, id wire.SetupID) *pairSetup {
	for _, setup := range p.links[peer].setups {
		if setup.id == id {
			return setup
		}
	}
	return nil
}

func (p *Pool) addSetupLocked(setup *pairSetup) {
	link := &p.links[setup.peer]
	sameRole := slices.DeleteFunc(slices.Clone(link.setups), func(other *pairSetup) bool { return other.isReceiver != setup.isReceiver })
	if len(sameRole) == maxSetupCount {
		p.destroySetupLocked(sameRole[0])
	}
	setup.servedShards = map[uint32]bool{}
	link.setups = append(link.setups, setup)
}

// destroySetupLocked removes a setup and tells the peer.
func (p *Pool) destroySetupLocked(setup *pairSetup) {
	p.removeSetupLocked(setup)
	p.sendDiscardLocked(setup.peer, setup.id)
}

func (p *Pool) destroySetupsLocked(peer seat.Index, isSelected func(*pairSetup) bool) {
	for _, setup := range slices.Clone(p.links[peer].setups) {
		if isSelected(setup) {
			p.destroySetupLocked(setup)
		}
	}
}

// removeSetupLocked erases a setup and its unused VOLEs. A task that is using
// the setup finishes first, and its result is dropped.
func (p *Pool) removeSetupLocked(setup *pairSetup) {
	link := &p.links[setup.peer]
	link.setups = slices.DeleteFunc(link.setups, func(other *pairSetup) bool { return other == setup })
	for _, output := range slices.Concat(setup.received, setup.reserved) {
		output.Erase()
	}
	for _, output := range setup.sent {
		output.Erase()
	}
	setup.state, setup.received, setup.reserved, setup.sent = setupDestroyed, nil, nil, nil
	clear(setup.pairKey[:])
	p.addEffectLocked(func() { setup.serializer.RunTask(setup.eraseTaskSecrets) })
	if reverse := setup.reverse; reverse != nil && reverse.state == setupDeferred {
		p.destroySetupLocked(reverse)
	}
}

func (s *pairSetup) eraseTaskSecrets() {
	if s.pendingSender != nil {
		s.pendingSender.Erase()
	}
	if s.receiver != nil {
		s.receiver.Erase()
	}
	if s.sender != nil {
		s.sender.Erase()
	}
	for _, pending := range s.pending {
		pending.Erase()
	}
	s.pending = nil
}

// FailPeer follows a failed pairwise check. It destroys every setup with the
// peer, in both directions, and aborts every session in which the peer signs.
func (p *Pool) FailPeer(peer seat.Index, cause error) {
	p.updateState(func() { p.failPeerLocked(peer, cause) })
}

func (p *Pool) failPeerLocked(peer seat.Index, cause error) {
	p.addEffectLocked(func() { p.host.FlagSigners(seat.NewSet(peer), cause.Error()) })
	link := &p.links[peer]
	if now := p.host.Scheduler.Now(); link.failuresExpireAt.Before(now) {
		link.failuresExpireAt = now
	}
	link.failuresExpireAt = link.failuresExpireAt.Add(failureInterval)
	p.destroySetupsLocked(peer, func(*pairSetup) bool { return true })
	p.revokeLeasesLocked(seat.NewSet(peer), func(lease *Lease) bool { return lease.Peers.Has(peer) })
}

// isBlockedLocked reports whether a peer has failed too many checks to get a new setup.
func (p *Pool) isBlockedLocked(peer seat.Index) bool {
	return p.links[peer].failuresExpireAt.Sub(p.host.Scheduler.Now()) > (maxFailureBurst-1)*failureInterval
}

// EraseSecrets erases all setups and VOLEs, and ends the pool.
func (p *Pool) EraseSecrets() {
	p.updateState(func() {
		p.isClosed = true
		p.host.Ring.SetPreparing(false)
		for peer := range p.getPeers().All() {
			for link := &p.links[peer]; len(link.setups) > 0; {
				p.removeSetupLocked(link.setups[0])
			}
		}
	})
}
