package signer

import (
	"bytes"

	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

// SendRound sends a payload to another signer. If it cannot be queued, the
// session aborts with that signer as the suspect and SendRound returns false.
func (s *Session) SendRound(to seat.Index, payload []byte) bool {
	// Unlike Send, Encode lets the message and its payload stay on the stack.
	m := wire.Message{Kind: wire.KindRound, Scheme: s.id.scheme, AttemptID: s.id.attemptID, Origin: s.id.origin, Binding: s.id.binding, Payload: payload}
	if !s.isEnded && !s.owner.SendEncoded(to, m.Encode()) {
		s.AbortAttempt(seat.NewSet(to))
	}
	return !s.isEnded
}

// ProbePeers stands in for a round that must wait, so that a stall report tells the wait from a failed link in both directions.
func (s *Session) ProbePeers(peers seat.Set) {
	for peer := range peers.All() {
		s.owner.Send(peer, &wire.Message{Kind: wire.KindProbe})
	}
}

// SendOutput ends the session with this signer's contribution to the signature.
func (s *Session) SendOutput(output []byte) {
	if !s.isEnded {
		s.owner.metrics.signerDurations[s.id.scheme].Observe(s.owner.Scheduler.Now().Sub(s.receiveTime).Seconds())
	}
	s.auditOutcome(OutcomeSigned)
	s.finishSession(wire.StatusSigned, output)
}

// DeclineAttempt ends the session with a status that has no payload.
func (s *Session) DeclineAttempt(status wire.Status) { s.finishSession(status, nil) }

// DeclineAsUnavailable ends the session with wire.StatusUnavailable.
func (s *Session) DeclineAsUnavailable(cause wire.Cause) {
	s.finishSession(wire.StatusUnavailable, []byte{byte(cause)})
}

// AbortAttempt ends the session after a failed check. The coordinator tries
// another set of signers, preferably without the suspects, which may be empty.
func (s *Session) AbortAttempt(suspects seat.Set) {
	s.finishSession(wire.StatusAborted, []byte{byte(suspects)})
}

// DenyRequest ends the session with an API error.
func (s *Session) DenyRequest(err error) {
	s.auditOutcome(string(apierror.GetCode(err)))
	s.finishSession(wire.StatusDenied, wire.EncodeDenial(err))
}

func (s *Session) auditOutcome(outcome string) {
	if audit := s.owner.Audit; audit != nil && !s.isEnded {
		record := NewAuditRecord(s.Request, s.id.origin, outcome)
		record.Owner, record.Epoch = s.keyOwner, s.Epoch
		if certificate, _, isSession := auth.CutSessionCertificate(s.Request.OwnerSignature); isSession && s.keyOwner != nil {
			record.SessionKey = bytes.Clone(certificate.PublicKey)
		}
		audit(record)
	}
}

func (s *Session) finishSession(status wire.Status, payload []byte) {
	if !s.isEnded {
		s.sendReply(status, payload)
		s.endSession()
	}
}

func (s *Session) sendReply(status wire.Status, payload []byte) {
	s.owner.metrics.replies[status].Inc()
	keyRecord := s.keyRecord
	// Coordinators of earlier releases ignore this field in a decline.
	if status == wire.StatusDenied || status == wire.StatusUnavailable {
		keyRecord = []byte(s.owner.Ring.GetSerials(s.owner.Seat, s.owner.GetTopology()))
	}
	s.requester.send(wire.Message{
		Kind: wire.KindReply, Scheme: s.id.scheme, AttemptID: s.id.attemptID, Epoch: s.Share.Epoch,
		Status: status, KeyRecord: keyRecord, Payload: payload, Trailer: s.Trailer,
		Credits: uint16(s.credits), TimeUS: s.owner.Scheduler.Now().UnixMicro(),
	})
}

// endSession erases the session's secrets and releases its memory, without a reply.
func (s *Session) endSession() {
	if s.isEnded {
		return
	}
	s.isEnded = true
	s.stopTimer()
	s.owner.closeSession(s)
	if s.Handler != nil {
		s.Handler.EraseSecrets()
	}
	if s.queue != nil {
		s.leaveQueue()
	}
	if s.Request != nil {
		s.requester.releaseMemory(s.startSize)
	}
	s.Handler, s.Request, s.start = nil, nil, wire.Message{}
	s.deliverEarlyRounds()
}
