package signer

import (
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/scheduler"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

// peerLink is the link to a member, which may be the signer's own.
type peerLink struct {
	owner *Signer
	seat  seat.Index
}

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
	case !sender.handleMessage(m, size):
		s.InvalidMessages.Add(1)
	}
}

// ChargeMemory reserves size bytes for a message in its sender's budget.
func (s *Signer) ChargeMemory(from seat.Index, size int) bool {
	return s.peers[from].chargeMemory(size)
}

// ReleaseMemory undoes ChargeMemory.
func (s *Signer) ReleaseMemory(from seat.Index, size int) { s.peers[from].releaseMemory(size) }

func (p peerLink) sendMessage(m *wire.Message) { p.owner.Send(p.seat, m) }

// runTask runs the work of Schnorr on the peer's reader, as Client.runTask does. This member's own part goes
// to a worker, so that the starts of the other signers leave first.
func (p peerLink) runTask(serializer *scheduler.Serializer, scheme keyid.Scheme, task func()) {
	runAndRestock := func() {
		task()
		p.owner.RestoreStocks()
	}
	if wire.HasRounds(scheme) || p.seat == p.owner.Seat {
		serializer.SubmitTask(p.owner.Scheduler, runAndRestock)
	} else {
		serializer.RunTask(runAndRestock)
	}
}

func (p peerLink) verifyCredential(request *auth.Request) error {
	// This member's API server has verified the requests that it coordinates.
	if p.seat == p.owner.Seat {
		return nil
	}
	return request.VerifyCredential(p.owner.GetTopology())
}

// findRefusedSigners returns none, because the coordinator's transport excludes expired and frozen seats.
func (p peerLink) findRefusedSigners(seat.Set) seat.Set { return 0 }
