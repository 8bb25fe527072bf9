package signer

import (
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

// HandleMessage handles a message of size bytes from an authenticated and authorized member. It queues the work of ECDSA.
func (s *Signer) HandleMessage(from seat.Index, m *wire.Message, size int) {
	sender := s.peers[from]
	pairwise, isPairwise := s.protocols[m.Scheme].(PairwiseProtocol)
	switch {
	case m.Kind == wire.KindPairwise && isPairwise:
		pairwise.ReceivePairwise(from, m.Payload)
	case m.Kind == wire.KindRound && wire.HasRounds(m.Scheme):
		id, round := sessionID{m.Origin, m.Scheme, m.AttemptID, m.Binding}, bufferedRound{from, m.Payload}
		if target := s.openSession(id, &sender.earlySessionCount); target != nil {
			sender.submitTask(&target.serializer, m.Scheme, len(m.Payload), func() { target.deliverRound(round) })
		}
	case m.Kind == wire.KindApprovalRequest:
		s.answerApprovalRequest(from, m)
	case m.Kind == wire.KindApprovalReply:
		s.receiveApprovalReply(from, m)
	case !sender.handleMessage(m, size):
		s.InvalidMessages.Add(1)
	}
}

// RecordMessage notes that a message of any kind has arrived from a member.
func (s *Signer) RecordMessage(from seat.Index) {
	s.messageTimes[from].Store(int64(s.Scheduler.Now().Sub(s.startTime)))
}

// ChargeMemory reserves size bytes for a message in its sender's budget.
func (s *Signer) ChargeMemory(from seat.Index, size int) bool {
	return s.peers[from].chargeMemory(size)
}

// ReleaseMemory undoes ChargeMemory.
func (s *Signer) ReleaseMemory(from seat.Index, size int) { s.peers[from].releaseMemory(size) }
