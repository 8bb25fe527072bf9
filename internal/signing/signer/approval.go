package signer

import (
	"bytes"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

// Until a shard's next refresh, a replaced seat has two machines with valid shares, so 4 signers need not include one of the
// 4 members that acknowledged a change. One of the other 3 signers has applied the replacement, but a Schnorr signer
// cannot tell which machine made a commitment. So it signs only after the seat's present machine has approved the request.
// The peer transport accepts only that machine's member key, which is also why a protocol with rounds needs no approval.

// approvalTimeout leaves a request the time for other attempts.
const approvalTimeout = 500 * time.Millisecond

// approvalRound holds the approvals of one session at one epoch.
type approvalRound struct {
	id, epoch, serialSum uint64
	requested, pending   seat.Set
}

// requestApprovals reports whether the session lacks an approval. It has then ended, or startAtEpoch runs again after the last reply.
func (s *Session) requestApprovals() (isLacking bool) {
	if wire.HasRounds(s.id.scheme) {
		return false
	}
	owner := s.owner
	replaced, serialSum := owner.Ring.FindReplacedSeats(s.Request.KeyID.Shard, s.Epoch, s.Signers)
	replaced = replaced.Without(owner.Seat)
	if replaced == 0 || s.approval == (approvalRound{id: s.approval.id, epoch: s.Epoch, serialSum: serialSum, requested: replaced}) {
		return false
	}
	id := wire.GenerateID()
	s.approval = approvalRound{id: id, epoch: s.Epoch, serialSum: serialSum, requested: replaced, pending: replaced}
	owner.mutex.Lock()
	owner.approvals[id] = s
	owner.mutex.Unlock()
	owner.Scheduler.AfterFunc(approvalTimeout, func() {
		owner.mutex.Lock()
		delete(owner.approvals, id)
		owner.mutex.Unlock()
		s.RunTask(func() {
			if s.approval.id == id && s.approval.pending != 0 {
				s.AbortAttempt(s.approval.pending)
			}
		})
	})
	s.scheduleLinkReport(0, replaced)
	s.reportPendingApprovals()
	request := &wire.Message{
		Kind: wire.KindApprovalRequest, Scheme: s.id.scheme, AttemptID: id, Epoch: s.Epoch, Signers: s.Signers, Request: s.Request,
		Payload: wire.AppendUint64s(nil, serialSum),
	}
	if unreachable := replaced.Filter(func(peer seat.Index) bool { return !owner.Send(peer, request) }); unreachable != 0 {
		s.AbortAttempt(unreachable)
	}
	return true
}

// reportPendingApprovals keeps the coordinator from blaming this signer, or a seat that has answered, for the wait.
func (s *Session) reportPendingApprovals() {
	s.requester.send(wire.Message{Kind: wire.KindStallReport, Scheme: s.id.scheme, AttemptID: s.id.attemptID, Payload: []byte{byte(s.approval.pending), 0}})
}

// answerApprovalRequest makes the checks of a start that depend on this member's state. It uses no
// secret, so it leaves the authentication of the request to the sender, whose client's connection may be the only proof.
func (s *Signer) answerApprovalRequest(from seat.Index, m *wire.Message) {
	status := wire.StatusUnavailable
	share, err := s.Ring.DescribeShare(m.Request.KeyID)
	// The sender may lack a later replacement, of which no other signer knows.
	_, serialSum := s.Ring.FindReplacedSeats(m.Request.KeyID.Shard, m.Epoch, m.Signers)
	if err == nil && !s.isSessionKeyHeld(m.Request) && share.Epoch == m.Epoch && bytes.Equal(m.Payload, wire.AppendUint64s(nil, serialSum)) &&
		m.Request.Validate() == nil && m.Request.CheckRole(s.GetTopology()) == nil {
		if _, _, err := s.authorizeKey(m.Request, s.Scheduler.Now()); err == nil {
			status = wire.StatusAccepted
		}
	}
	s.Send(from, &wire.Message{Kind: wire.KindApprovalReply, Scheme: m.Scheme, AttemptID: m.AttemptID, Status: status})
}

// isSessionKeyHeld reports whether request is a session key's, whose revocation a lost branch may have.
func (s *Signer) isSessionKeyHeld(request *auth.Request) bool {
	return s.Ring.AreSessionsHeld() && request.HasSessionCertificate()
}

// receiveApprovalReply names the sender of a refusal as the suspect, so that a corrupt one cannot make the coordinator avoid this signer.
func (s *Signer) receiveApprovalReply(from seat.Index, m *wire.Message) {
	s.mutex.Lock()
	target, id, isApproved := s.approvals[m.AttemptID], m.AttemptID, m.Status == wire.StatusAccepted
	s.mutex.Unlock()
	if target == nil {
		return
	}
	s.peers[from].submitTask(&target.serializer, m.Scheme, 0, func() {
		round := &target.approval
		if target.isEnded || round.id != id || !round.pending.Has(from) {
			return
		}
		if !isApproved {
			target.AbortAttempt(seat.NewSet(from))
		} else if round.pending = round.pending.Without(from); round.pending == 0 {
			target.startAtEpoch()
		} else {
			target.reportPendingApprovals()
		}
	})
}
