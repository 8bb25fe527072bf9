package member

import (
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/control/deadline"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/rosterproof"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// This file has the root's part of a new version of the topology. Its log accepts one candidate per version,
// and its members then sign that candidate until one of them has a certificate. So no operator needs to stay.

// certification collects the signatures of the log's candidate.
type certification struct {
	candidateID topology.ID
	signatures  rosterproof.Certificate
	sendAt      time.Duration
	// verifyAt bounds the work that each peer can cause.
	verifyAt [seat.Count]time.Duration
}

// ProposeCandidate sends the leader a verified candidate once. The receipts show whether the log has accepted it.
func (m *Member) ProposeCandidate(candidate *topology.Signed) {
	if m.replica != nil && m.getRefusal() == "" && m.state.CheckCandidate(candidate) == nil {
		m.sendCommand(&groupstate.Command{Candidate: candidate.Document})
	}
}

func (m *Member) receiveCandidate(from seat.Index, document []byte) error {
	l := m.leadership
	if l == nil || l.candidate != nil || len(m.state.Candidate) > 0 {
		return nil
	}
	candidate, err := m.parsePeerDocument(from, document)
	if candidate != nil {
		l.candidate, l.hasInput = candidate, true
	}
	return err
}

// proposeCandidate reports whether it has proposed an entry.
func (m *Member) proposeCandidate() bool {
	candidate := m.leadership.candidate
	if m.leadership.candidate = nil; candidate == nil || m.state.CheckCandidate(candidate) != nil {
		return false
	}
	m.log.ProposeEntry(groupstate.EncodeEntry(nil, []groupstate.Command{{Candidate: candidate.Document}}))
	return true
}

// findOpenCandidate returns the log's candidate, unless this member has a successor of its parent. A lost log may have accepted another.
func (m *Member) findOpenCandidate() *topology.Signed {
	candidate := m.state.GetCandidate()
	if candidate == nil || candidate.Parent != m.topology.ApprovedID && m.topology.Root.Term != "" || candidate.CheckCandidateOf(m.topology.Signed) != nil {
		return nil
	}
	if m.certification.candidateID != candidate.ApprovedID {
		m.certification = certification{candidateID: candidate.ApprovedID}
	}
	return candidate
}

// signCandidate repeats its signature, because one of another epoch does not fit the others.
func (m *Member) signCandidate() {
	candidate := m.findOpenCandidate()
	if candidate == nil || !m.isConfirmed() || !m.isDue(&m.certification.sendAt, deadline.ResendInterval) {
		return
	}
	var signature rosterproof.ShareSignature
	if m.useGroupKeyShare(func(share []byte) (err error) {
		signature, err = rosterproof.SignWithShare(candidate.ComputeCertifiedDigest(), share)
		return err
	}) == nil {
		m.multicastMessage(m.authority.getIntactPeers().With(m.config.Seat), &Message{CandidateSignature: &signature})
	}
}

func (m *Member) receiveCandidateSignature(from seat.Index, signature *rosterproof.ShareSignature) error {
	candidate, c := m.findOpenCandidate(), &m.certification
	if candidate == nil || !m.isDue(&c.verifyAt[from], deadline.ResendInterval/2) || !signature.Verify(candidate.ComputeCertifiedDigest()) {
		return nil
	}
	c.signatures[from] = *signature
	certificate := c.signatures.SelectQuorum(candidate.Root.GroupKey, from)
	if certificate == nil {
		return nil
	}
	certified, err := candidate.AddCertificate(certificate)
	if err != nil {
		return err
	}
	return m.AdoptSignedTopology(certified)
}
