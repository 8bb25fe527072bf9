package signing

import (
	"crypto/sha256"
	"errors"

	"github.com/dilmun-keyvault/dilmun/internal/api/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// sendRound sends a payload to another signer. If it cannot be queued, the
// session aborts with that signer as the suspect and sendRound returns false.
func (s *session) sendRound(to seat.Index, payload []byte) bool {
	if !s.isEnded && !s.service.sendMessage(to, &message{
		kind: kindRound, scheme: s.id.scheme, attemptID: s.id.attemptID, coordinator: s.id.coordinator, binding: s.id.binding, payload: payload,
	}) {
		s.abortAttempt(seat.NewSet(to))
	}
	return !s.isEnded
}

// sendOutput ends the session with this signer's contribution to the signature.
func (s *session) sendOutput(output []byte) {
	if !s.isEnded {
		s.service.metrics.signerDurations[s.id.scheme].Observe(s.service.scheduler.Now().Sub(s.receiveTime).Seconds())
	}
	s.auditOutcome(OutcomeSigned)
	s.finishSession(statusSigned, output)
}

// declineAttempt ends the session with a status that has no payload.
func (s *session) declineAttempt(status replyStatus) { s.finishSession(status, nil) }

// abortAttempt ends the session after a failed check. The coordinator tries
// another set of signers, preferably without the suspects, which may be empty.
func (s *session) abortAttempt(suspects seat.Set) {
	s.finishSession(statusAborted, []byte{byte(suspects)})
}

func (s *session) denyRequest(err error) {
	s.auditOutcome(string(apierror.GetCode(err)))
	s.finishSession(statusDenied, encodeDenial(err))
}

func encodeDenial(err error) []byte {
	denial, isCoded := errors.AsType[*apierror.Error](err)
	if !isCoded {
		denial = apierror.New(apierror.Internal, "%v", err)
	}
	return []byte(string(denial.Code) + " " + denial.Message)
}

func (s *session) auditOutcome(outcome string) {
	if audit := s.service.config.Audit; audit != nil && !s.isEnded {
		audit(AuditRecord{
			CredentialID: s.request.CredentialID, RequestID: s.request.RequestID, KeyID: s.request.KeyID,
			MessageHash: sha256.Sum256(s.request.Message), Epoch: s.epoch, Coordinator: s.id.coordinator, Outcome: outcome,
		})
	}
}

func (s *session) finishSession(status replyStatus, payload []byte) {
	if !s.isEnded {
		clear(s.share.Value[:])
		s.sendReply(status, payload)
		s.endSession()
	}
}

func (s *session) sendReply(status replyStatus, payload []byte) {
	s.service.metrics.replies[status].Inc()
	s.sendToCoordinator(&message{
		kind: kindReply, scheme: s.id.scheme, attemptID: s.id.attemptID, epoch: s.share.Epoch,
		status: status, keyRecord: s.keyRecord, payload: payload, trailer: s.trailer,
	})
}

func (s *session) sendToCoordinator(m *message) {
	if s.client != nil {
		s.client.sendMessage(m)
	} else {
		s.service.sendMessage(s.id.coordinator, m)
	}
}

// endSession erases the session's secrets and releases its memory, without a reply.
func (s *session) endSession() {
	if s.isEnded {
		return
	}
	s.isEnded = true
	clear(s.share.Value[:])
	if s.handler != nil {
		s.handler.eraseSecrets()
	}
	if s.request != nil {
		s.releaseStart(s.client, s.startSize)
	}
	s.handler, s.request, s.start = nil, nil, message{}
	s.deliverEarlyRounds()
}
