package member

import (
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/rosterproof"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// A handover that names no cluster may be another cluster's, so a member accepts it from its log. A member without a log
// instead verifies the group's roster from its checkpoint, as a client does, and accepts what 4 members of that roster hold.

const rosterQueryInterval = time.Second

// rosterInquiry is the state of both ends of that verification.
type rosterInquiry struct {
	verifier rosterproof.Verifier
	// proven is zero until 4 answers have proven a roster.
	proven  roster.Roster
	queryAt time.Duration
	// awaited holds the peers that have not answered the last query.
	awaited  seat.Set
	answerAt [seat.Count]time.Duration
}

// sendRosterQueries follows the refusal of a document with such a handover, which each peer repeats after a heartbeat.
func (m *Member) sendRosterQueries() {
	inquiry, checkpoint := &m.rosterInquiry, m.topology.Groups[m.config.Group].Checkpoint
	if m.replica != nil || !m.isDue(&inquiry.queryAt, rosterQueryInterval) {
		return
	}
	if inquiry.verifier.Trusted != checkpoint {
		inquiry.verifier = rosterproof.Verifier{Scope: m.scope, Trusted: checkpoint}
	}
	inquiry.awaited = m.peers.getReachable()
	for peer := range inquiry.awaited.All() {
		m.sendMessage(peer, &Message{RosterQuery: &checkpoint.Keys[peer]})
	}
}

// answerRosterQuery sends only what the API gives to any caller.
func (m *Member) answerRosterQuery(from seat.Index, trustedKey roster.Key) {
	if m.replica == nil || !m.isDue(&m.rosterInquiry.answerAt[from], rosterQueryInterval/4) {
		return
	}
	if part, err := m.ProveRoster(trustedKey); err == nil {
		m.sendMessage(from, &Message{RosterAnswer: part})
	}
}

func (m *Member) receiveRosterAnswer(from seat.Index, part *rosterproof.Part) error {
	inquiry := &m.rosterInquiry
	if !inquiry.awaited.Has(from) {
		return nil
	}
	inquiry.awaited = inquiry.awaited.Without(from)
	isProven, err := inquiry.verifier.AddPart(from, part)
	if isProven {
		inquiry.proven = part.Roster
	}
	return err
}

// isHeldByProvenQuorum reports whether 4 peers with their keys of the proven roster hold the topology.
func (m *Member) isHeldByProvenQuorum(id topology.ID) bool {
	return m.peers.getReachable().Filter(func(i seat.Index) bool {
		p := &m.peers.rows[i]
		return p.TopologyID == id && m.rosterInquiry.proven.Keys[i].IsProvenBy(p.provenKeys)
	}).GetSize() >= seat.Threshold
}
