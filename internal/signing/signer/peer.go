package signer

import (
	"github.com/dilmun-keyvault/dilmun/internal/api/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/admission"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

// peerMemoryBudget bounds the bytes of one peer's queued or buffered messages.
const peerMemoryBudget = 32 << 20

// peer is the signer's state for one member, which may be the signer's own.
type peer struct {
	owner *Signer
	seat  seat.Index
	// Rounds that precede their start have accounts of their own, because a coordinator can make an honest signer send them.
	chargedBytes, earlyRoundBytes          admission.Account
	startedSessionCount, earlySessionCount admission.Account
}

// HandleMessage handles a message of size bytes from an authenticated and authorized member. It queues expensive work.
func (s *Signer) HandleMessage(from seat.Index, m *wire.Message, size int) {
	sender := &s.peers[from]
	switch {
	case m.Kind == wire.KindProbe:
		sender.sendMessage(&wire.Message{Kind: wire.KindProbeReply})
	case s.protocols[m.Scheme] == nil:
	case m.Kind == wire.KindStart && m.Signers.Has(s.Seat):
		sender.receiveStart(m, size)
	case m.Kind == wire.KindRound && wire.HasRounds(m.Scheme):
		sender.receiveRound(m)
	case m.Kind == wire.KindCancel, m.Kind == wire.KindStallQuery:
		sender.receiveControl(m)
	default:
		if issuer, isIssuer := s.protocols[m.Scheme].(Issuer); isIssuer && m.Kind == wire.KindOfferRequest {
			sender.receiveOfferRequest(issuer, m)
		} else if pairwise, isPairwise := s.protocols[m.Scheme].(PairwiseProtocol); isPairwise && m.Kind == wire.KindPairwise {
			pairwise.ReceivePairwise(from, m.Payload)
		} else {
			s.InvalidMessages.Add(1)
		}
	}
}

// ChargeMemory reserves size bytes for a message in its sender's budget.
func (s *Signer) ChargeMemory(from seat.Index, size int) bool {
	return s.chargeAccount(&s.peers[from].chargedBytes, size+admission.MessageOverhead, peerMemoryBudget)
}

// ReleaseMemory undoes ChargeMemory.
func (s *Signer) ReleaseMemory(from seat.Index, size int) {
	s.peers[from].chargedBytes.Release(size + admission.MessageOverhead)
}

func (p *peer) getID() CoordinatorID { return CoordinatorID(p.seat) }

func (p *peer) sendMessage(m *wire.Message) { p.owner.Send(p.seat, m) }

func (p *peer) verifyCredential(request *auth.Request) error {
	// This member's API server has verified the requests that it coordinates.
	if p.seat == p.owner.Seat {
		return nil
	}
	return request.VerifyCredential(p.owner.GetTopology())
}

// findRefusedSigners returns none, because the coordinator's transport excludes expired and frozen seats.
func (p *peer) findRefusedSigners(seat.Set) seat.Set { return 0 }

func (p *peer) releaseStart(_ *Session, size int) { p.owner.ReleaseMemory(p.seat, size) }

func (p *peer) getSessionID(m *wire.Message) sessionID {
	return sessionID{origin: wire.GetMemberOrigin(p.seat), scheme: m.Scheme, attemptID: m.AttemptID}
}

func (p *peer) receiveStart(m *wire.Message, size int) {
	s, id := p.owner, p.getSessionID(m)
	target := s.openSession(id, &p.startedSessionCount)
	if target == nil || !s.ChargeMemory(p.seat, size) {
		s.refuseStart(p, id, wire.StatusOverloaded, nil)
		return
	}
	startSession := target.newStartTask(p, m, size)
	target.serializer.SubmitTask(s.Scheduler, func() {
		startSession()
		s.restoreStock(id.scheme)
	})
}

func (s *Signer) restoreStock(scheme keyid.Scheme) {
	if issuer, isIssuer := s.protocols[scheme].(Issuer); isIssuer && !s.IsClosed() {
		issuer.RestoreStock()
	}
}

func (p *peer) receiveRound(m *wire.Message) {
	s, payload := p.owner, m.Payload
	id := sessionID{origin: m.Origin, scheme: m.Scheme, attemptID: m.AttemptID, binding: m.Binding}
	if target := s.openSession(id, &p.earlySessionCount); target != nil && s.ChargeMemory(p.seat, len(payload)) {
		target.serializer.SubmitTask(s.Scheduler, func() {
			target.deliverRound(bufferedRound{p.seat, payload})
			s.ReleaseMemory(p.seat, len(payload))
		})
	}
}

func (p *peer) receiveControl(m *wire.Message) {
	p.owner.mutex.Lock()
	target, kind := p.owner.sessions[p.getSessionID(m)], m.Kind
	p.owner.mutex.Unlock()
	if target != nil {
		p.submitTask(func() { target.serializer.RunTask(func() { target.handleControl(kind) }) })
	}
}

func (p *peer) receiveOfferRequest(issuer Issuer, m *wire.Message) {
	count := int(m.Payload[0])
	if !p.submitTask(func() { issuer.SendOffers(p.getID(), count) }) {
		p.sendMessage(&wire.Message{Kind: wire.KindOfferRefusal, Scheme: m.Scheme})
	}
}

// submitTask runs task on a worker, unless the peer's memory budget is spent.
func (p *peer) submitTask(task func()) (isSubmitted bool) {
	if !p.owner.ChargeMemory(p.seat, 0) {
		return false
	}
	p.owner.Scheduler.Submit(func() {
		defer p.owner.ReleaseMemory(p.seat, 0)
		if !p.owner.IsClosed() {
			task()
		}
	})
	return true
}
