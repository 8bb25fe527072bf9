package grouplog

import (
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// checkTimeout is the time after which a peer that ignores checks counts as unreachable.
const checkTimeout = 2 * time.Second

// CheckReply answers Message.Check.
type CheckReply struct {
	_           struct{} `cbor:",toarray"`
	Position    roster.Position
	HasConflict bool
	// Highest ends the sender's candidate, or else its certified log. If it is
	// before Position, only the requester can tell whether the two conflict.
	Highest Anchor
}

// candidate is a run of entries with valid certificates that is not yet accepted.
// Two sets of 4 can overlap in one corrupt member alone, so a certificate of 4
// is accepted only after every reachable peer has been asked for a conflict.
// A member asks only while it holds its candidate, so of two members with
// conflicting ones, the second to ask learns of the first's.
type candidate struct {
	// anchors run from the certified index to the index of the last certificate.
	anchors []Anchor
	// entries is empty if the store has committed them.
	entries []Entry
	// links holds each certificate with the roster after it, in order.
	links []roster.Link

	agreeing               seat.Set
	createdAt, nextCheckAt time.Duration
}

func (c *candidate) getCertificate() *roster.Certificate { return &c.links[len(c.links)-1].Certificate }

// contradictsHash reports whether the candidate has another hash at index.
func (c *candidate) contradictsHash(index uint64, hash [32]byte) bool {
	first := c.anchors[0].Index
	return index > first && index-first < uint64(len(c.anchors)) && c.anchors[index-first].Hash != hash
}

func (c *candidate) isConclusive() bool {
	return c.getCertificate().Signatures.GetSigners().GetSize() >= conclusiveSigners
}

func (l *Log) setCandidate(next *candidate) {
	next.createdAt = l.Host.GetUptime()
	if previous := l.candidate; previous != nil && previous.getCertificate().Position == next.getCertificate().Position {
		next.createdAt, next.agreeing = previous.createdAt, previous.agreeing
	} else {
		// A signer of next has reported a conflict only with the previous candidate. It is asked again if it is reachable.
		l.conflictingPeers &^= next.getCertificate().Signatures.GetSigners()
	}
	l.candidate = next
}

func (l *Log) getAwaitedPeers() seat.Set {
	awaited, now := l.conflictingPeers, l.Host.GetUptime()
	if now-l.candidate.createdAt < checkTimeout {
		// A peer in a crash loop stays reachable, and would otherwise delay every entry by checkTimeout.
		awaited |= l.Host.GetReachable() &^ l.unansweredPeers.Filter(func(i seat.Index) bool { return now-l.askedAt[i] >= checkTimeout })
	}
	return awaited &^ l.candidate.agreeing &^ l.Host.GetDismissedSeats()
}

// mustAwaitAgain reports whether a message ends the silence of a peer. Each process of a crash loop may send one, and then cost checkTimeout.
// So a peer that has just returned must show that it may hold another certificate. It asks about one before it accepts it, and replies with one afterwards.
func (l *Log) mustAwaitAgain(peer seat.Index, message *Message) bool {
	switch check, reply := message.Check, message.CheckReply; {
	case !l.Host.GetUnstable().Has(peer):
		return true
	case check != nil:
		return l.mayConflict(check.Index, check.LogHash)
	case reply != nil:
		return reply.HasConflict || l.mayConflict(reply.Highest.Index, reply.Highest.Hash)
	}
	return false
}

// mayConflict is false for a position of the certified log or of the candidate.
func (l *Log) mayConflict(index uint64, hash [32]byte) bool {
	if c := l.candidate; c != nil && index > l.Store.header.Certified {
		return index > c.getCertificate().Position.Index || c.contradictsHash(index, hash)
	}
	return index > l.Store.header.Certified || l.ContradictsHash(index, hash)
}

func (l *Log) sendChecks() {
	now, asked := l.Host.GetUptime(), (l.conflictingPeers|l.Host.GetReachable())&^l.candidate.agreeing
	for peer := range (asked &^ l.unansweredPeers).All() {
		l.askedAt[peer] = now
	}
	l.candidate.nextCheckAt, l.unansweredPeers = now+resendInterval, l.unansweredPeers|asked
	l.multicastMessage(asked, &Message{Check: &l.candidate.getCertificate().Position})
}

// ContradictsHash reports whether the certified log has another hash at index.
func (l *Log) ContradictsHash(index uint64, hash [32]byte) bool {
	return index >= l.Store.GetBaseIndex() && index <= l.Store.header.Certified && l.Store.GetAnchor(index).Hash != hash
}

func (l *Log) answerCheck(from seat.Index, position roster.Position) {
	reply := &CheckReply{
		Position: position, HasConflict: l.ContradictsHash(position.Index, position.LogHash), Highest: l.Store.GetAnchor(l.Store.header.Certified),
	}
	if c := l.candidate; c != nil {
		reply.HasConflict, reply.Highest = reply.HasConflict || c.contradictsHash(position.Index, position.LogHash), c.anchors[len(c.anchors)-1]
	}
	l.Host.SendLogMessage(from, &Message{CheckReply: reply})
}

func (l *Log) recordCheckReply(from seat.Index, reply *CheckReply) {
	if l.candidate == nil || reply.Position != l.candidate.getCertificate().Position || l.candidate.agreeing.Has(from) {
		return
	}
	if reply.HasConflict || l.candidate.contradictsHash(reply.Highest.Index, reply.Highest.Hash) {
		l.conflictingPeers = l.conflictingPeers.With(from)
	} else {
		l.conflictingPeers, l.candidate.agreeing = l.conflictingPeers.Without(from), l.candidate.agreeing.With(from)
	}
}

// GetConflicts returns the peers whose certificates halt this log.
func (l *Log) GetConflicts() seat.Set { return l.conflictingPeers }

// HasCandidate reports whether certified entries are waiting for the peers' answers.
func (l *Log) HasCandidate() bool { return l.candidate != nil }

// acceptCandidate advances the certified index, if no peer can hold a conflicting certificate.
func (l *Log) acceptCandidate() bool {
	c := l.candidate
	if c == nil || !c.isConclusive() && l.getAwaitedPeers() != 0 {
		return false
	}
	h, last := &l.Store.header, c.anchors[len(c.anchors)-1]
	if hasTruncated := l.mergeEntries(c.anchors, c.entries); hasTruncated || h.Commit < last.Index {
		h.Commit = last.Index
		if last.Term > h.Term {
			h.Term, h.Vote = last.Term, getRaftID(l.Seat)
		}
		if l.IsVoting() {
			l.restartRaft()
		}
	}
	for i := range c.links {
		next := &c.links[i]
		l.Store.PutCertificate(&next.Certificate)
		if next.Roster != l.Roster {
			l.Roster = next.Roster
			l.Store.PutRosterLink(next)
			l.forgetVerification()
		}
	}
	h.Certified = last.Index
	l.candidate, l.conflictingPeers, l.frontier = nil, 0, 0
	l.certifiedAt = l.Host.GetUptime()
	l.progressAt = l.certifiedAt
	return true
}

func (l *Log) forgetVerification() {
	for _, votes := range l.votes {
		for i := range votes {
			votes[i].isVerified = false
		}
	}
}
