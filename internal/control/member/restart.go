package member

import (
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/control/grouplog"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// RestartAnswer answers Message.RestartQuery, which holds the requester's boot ID.
type RestartAnswer struct {
	_      struct{} `cbor:",toarray"`
	BootID uint64
	// IsIntact is false if the sender may itself have forgotten something.
	IsIntact bool
	Tail     grouplog.Tail
}

// restartCheck precedes every vote. The keystore may have been restored together
// with the data directory, so a member cannot tell alone what it has promised.
// Any quorum that it was part of shares a member with any 4 intact peers.
type restartCheck struct {
	answers [seat.Count]*RestartAnswer
	queryAt time.Duration
}

func (m *Member) isRestoredAndUnchecked() bool {
	return !m.log.IsVoting() && m.config.Keystore.IsRestored()
}

func (m *Member) answerRestartQuery(from seat.Index, bootID uint64) {
	answer := &RestartAnswer{BootID: bootID}
	m.peers[from].bootID = bootID
	if m.replica != nil {
		answer.IsIntact, answer.Tail = !m.isRestoredAndUnchecked(), m.log.GetTail()
	} else if m.store.IsIntact() {
		// The rejoin may be abandoned, and this log then votes again.
		answer.Tail = m.store.ReadTail()
	}
	m.sendMessage(from, &Message{RestartAnswer: answer})
}

func (m *Member) receiveRestartAnswer(from seat.Index, answer *RestartAnswer) {
	if answer.BootID == m.bootID && !m.log.IsVoting() {
		m.restartCheck.answers[from] = answer
	}
}

// getRestartProgress returns the peers that have not answered, and the intact
// ones that have. An answer counts once this member holds the certified log that it claims.
func (m *Member) getRestartProgress() (awaited, intact seat.Set) {
	for i := range m.getPeerSet().All() {
		answer := m.restartCheck.answers[i]
		switch {
		case answer != nil && answer.Tail.Certified.Index <= m.store.GetCertifiedIndex():
			if answer.IsIntact {
				intact = intact.With(i)
			}
		case m.getAuthorizedKey(i) != roster.Key{} && !m.state.Seats[i].IsVacant:
			awaited = awaited.With(i)
		}
	}
	return awaited, intact
}

func (m *Member) advanceRestartCheck() {
	if m.log.IsVoting() || m.getRefusal() != "" {
		return
	}
	awaited, intact := m.getRestartProgress()
	if awaited != 0 && intact.GetSize() < seat.Threshold {
		// This includes a peer that has since lost the certified log that it claimed.
		unanswered := m.getReachablePeers() &^ intact
		if unanswered != 0 && m.isDue(&m.restartCheck.queryAt, 2*TickInterval) {
			m.multicastMessage(unanswered, &Message{RestartQuery: &m.bootID})
		}
		return
	}
	var tails []grouplog.Tail
	for i := range m.getPeerSet().All() {
		if answer := m.restartCheck.answers[i]; answer != nil && answer.Tail.Certified.Index <= m.store.GetCertifiedIndex() {
			tails = append(tails, answer.Tail)
		}
	}
	m.log.StartVoting(tails)
	m.restartCheck = restartCheck{}
	// What the check has learned must be durable before the restore marker is cleared.
	if m.config.Keystore.IsRestored() && m.store.Sync() == nil {
		m.store.RecordError(m.config.Keystore.ClearRestored())
	}
	m.config.Logger.Info("passed the restart check", "certified_index", m.store.GetCertifiedIndex())
	m.sendHeartbeats()
}
