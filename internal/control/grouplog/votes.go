package grouplog

import (
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

const (
	// keptVoteCount is the number of recent votes kept per seat.
	keptVoteCount = 4
	// resendInterval separates repetitions of a vote or check that has had no effect.
	resendInterval = 200 * time.Millisecond
	// conclusiveSigners is the size of a certificate that excludes any conflicting
	// one while at most one member is corrupt.
	conclusiveSigners = seat.Threshold + 1
)

// Vote is a member's signature of a position in its committed log.
type Vote struct {
	_         struct{} `cbor:",toarray"`
	Position  roster.Position
	Signature []byte
	// isVerified is true once the signature has been checked under Log.Roster.
	isVerified bool
}

type certification struct {
	votes [seat.Count][]Vote
	// frontier is the last committed index that Log.Roster can certify: it stops
	// at the first entry that changes the roster or needs a certificate. frontierRoster holds after it.
	frontier       uint64
	frontierRoster roster.Roster
	voteSentAt     time.Duration

	candidate *candidate
	// certifiedAt is when the certified index last advanced, or the log was opened.
	certifiedAt time.Duration
	// conflictingPeers have reported a conflicting certificate and not withdrawn the report.
	conflictingPeers seat.Set
	// unansweredPeers were sent a check at askedAt, and have sent no vote, check or reply since. A peer
	// that holds a conflicting candidate is not among them once it has asked this member.
	unansweredPeers seat.Set
	askedAt         [seat.Count]time.Duration
}

// getPosition returns the position at an index from the certified index to the frontier.
func (l *Log) getPosition(index uint64) (roster.Position, roster.Roster) {
	after := l.Roster
	if index == l.frontier {
		after = l.frontierRoster
	}
	return roster.Position{Index: index, LogHash: l.Store.GetAnchor(index).Hash, RosterDigest: after.ComputeDigest()}, after
}

// castVote moves the frontier over newly committed entries and signs it. It stops before this member's own replacement.
func (l *Log) castVote() {
	if l.frontier <= l.Store.header.Certified {
		l.frontier, l.frontierRoster = l.Store.header.Certified, l.Roster
	}
	previous := l.frontier
	for l.IsVoting() && l.frontier < l.Store.header.Commit && l.frontierRoster == l.Roster && !l.Host.EndsInEarlierFormat(l.Store.header.Commit) {
		if l.frontier > l.Store.header.Certified && l.Store.needsCertificate(l.frontier) {
			break
		}
		data := l.Store.GetEntry(l.frontier + 1).Data
		after := l.Host.AdvanceRoster(l.Roster, data, l.Store.GetAnchor(l.frontier+1).Hash, l.Host.IsPastBarrier(l.frontier+1))
		if after != l.Roster && l.Host.HasForeignOrder(data) || after.Serials[l.Seat] > l.Roster.RecoverKeys(l.KeyRecoveries).Serials[l.Seat] {
			break
		}
		l.frontier, l.frontierRoster = l.frontier+1, after
	}
	if l.frontier == previous {
		return
	}
	position, _ := l.getPosition(l.frontier)
	if signature := l.Host.SignWith(l.Roster.RecoverKeys(l.KeyRecoveries).Keys[l.Seat], position.ComputeDigest(l.Scope)); signature != nil {
		l.recordVote(l.Seat, Vote{Position: position, Signature: signature, isVerified: true})
		l.sendOwnVote()
	}
}

// SetKeyRecoveries makes the member verify the pending votes and cast its own again, if recoveries are new.
func (l *Log) SetKeyRecoveries(recoveries []roster.KeyRecovery) {
	if !slices.Equal(l.KeyRecoveries, recoveries) {
		l.KeyRecoveries, l.frontier, l.votes[l.Seat] = recoveries, 0, nil
		l.forgetVerification()
	}
}

func (l *Log) sendOwnVote() {
	if own := l.votes[l.Seat]; len(own) > 0 && own[len(own)-1].Position.Index > l.Store.header.Certified {
		l.voteSentAt = l.Host.GetUptime()
		l.multicastMessage(seat.Full, &Message{Vote: &own[len(own)-1]})
	}
}

func (l *Log) recordVote(from seat.Index, vote Vote) {
	isKnown := slices.ContainsFunc(l.votes[from], func(known Vote) bool { return known.Position == vote.Position })
	if isKnown || vote.Position.Index <= l.Store.header.Certified {
		return
	}
	l.votes[from] = append(l.votes[from], vote)
	l.votes[from] = l.votes[from][max(0, len(l.votes[from])-keptVoteCount):]
}

// collectVotes makes a candidate of the highest position that a quorum has signed.
func (l *Log) collectVotes() {
	for index := l.frontier; index > l.Store.header.Certified && index+keptVoteCount > l.frontier; index-- {
		position, after := l.getPosition(index)
		certificate := roster.Certificate{Position: position, Signatures: l.gatherSignatures(position)}
		signerCount := certificate.Signatures.GetSigners().GetSize()
		if signerCount < seat.Threshold {
			continue
		}
		if l.candidate == nil || signerCount >= conclusiveSigners {
			next := &candidate{links: []roster.Link{{Roster: after, Certificate: certificate}}}
			for i := l.Store.header.Certified; i <= index; i++ {
				next.anchors = append(next.anchors, l.Store.GetAnchor(i))
			}
			l.setCandidate(next)
			// While a fifth vote can still arrive, the checks wait for the next tick.
			if !next.isConclusive() && l.getAwaitedPeers()&^certificate.Signatures.GetSigners() == 0 {
				l.sendChecks()
			}
		}
		return
	}
}

// gatherSignatures returns up to conclusiveSigners valid signatures of position.
// It verifies none until a quorum has voted.
func (l *Log) gatherSignatures(position roster.Position) (signatures roster.Signatures) {
	findVote := func(voter seat.Index) int {
		return slices.IndexFunc(l.votes[voter], func(vote Vote) bool { return vote.Position == position })
	}
	voters := seat.Full.Filter(func(voter seat.Index) bool { return findVote(voter) >= 0 })
	if voters.GetSize() < seat.Threshold {
		return signatures
	}
	digest, keys := position.ComputeDigest(l.Scope), l.Roster.RecoverKeys(l.KeyRecoveries).Keys
	for voter := range voters.All() {
		i := findVote(voter)
		vote := &l.votes[voter][i]
		if !vote.isVerified && !keys[voter].Verify(digest, vote.Signature) {
			l.votes[voter] = slices.Delete(l.votes[voter], i, i+1)
			continue
		}
		vote.isVerified, signatures[voter] = true, vote.Signature
		if signatures.GetSigners().GetSize() == conclusiveSigners {
			break
		}
	}
	return signatures
}

func (l *Log) tickCertification() {
	now := l.Host.GetUptime()
	if now-l.voteSentAt >= resendInterval {
		l.sendOwnVote()
	}
	if l.candidate != nil && now >= l.candidate.nextCheckAt {
		l.sendChecks()
	}
}
