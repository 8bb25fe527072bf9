package topology

import (
	"cmp"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/rosterproof"
)

// Root names the group whose log serializes the versions of one term. That log accepts one successor of its last version, and its members certify it.
type Root struct {
	// Term is random.
	Term  string `json:"term"`
	Group uint16 `json:"group"`
	// AfterVersion is the last approved version of any other term that this term supersedes.
	AfterVersion uint64 `json:"after_version"`
	// GroupKey verifies the certificates. The first version with a Parent sets it for the whole term.
	GroupKey roster.Key `json:"group_key,omitzero"`
}

// ErrConflict reports a document that neither succeeds nor precedes the present one.
var ErrConflict = errors.New("does not succeed the present version")

// DraftSuccessor returns the next body after s. It covers the revocations and the orders of s.
func (s *Signed) DraftSuccessor() *Topology {
	next := s.Clone()
	next.Version, next.Parent, next.Ancestors, next.Transfers = s.getLastRevocationVersion()+1, s.ApprovedID, nil, nil
	next.CoveredRevocations, next.ReplacedNodes = s.ListRevocations(), nil
	for i := range next.Groups {
		next.Groups[i].KeyRestore, next.Groups[i].KeyImport = nil, nil
	}
	return next
}

// StartTerm makes a draft the first version of a term, with group as the root. It supersedes its
// parent and each of superseded, and needs no certificate unless the caller sets Parent again.
func (t *Topology) StartTerm(group uint16, superseded ...*Signed) {
	t.SupersededTerms = t.buildHistory(t.Parent.Version)
	t.Root, t.Parent = Root{Term: rand.Text(), Group: group, AfterVersion: t.Parent.Version}, ID{}
	for _, other := range superseded {
		t.SupersededTerms.includeVersions(other.getHistory())
		t.Root.AfterVersion, t.Version = max(t.Root.AfterVersion, other.ApprovedID.Version), max(t.Version, other.getLastRevocationVersion()+1)
	}
}

// Succeeds reports whether the versions of s and other let a holder of other prefer the body of s. Log format 5 requires no more; see Supersedes.
func (s *Signed) Succeeds(other *Signed) bool {
	own, conflicting := s.ApprovedID, other.ApprovedID
	switch {
	case own == conflicting:
		// Nothing can merge the revocations of release 5de5922.
		return len(s.envelope.ChainedRevocations) > len(other.envelope.ChainedRevocations)
	case s.Root.Term == "":
		return other.Root.Term == "" && s.descendsFrom(conflicting)
	case s.Root.Term != other.Root.Term:
		return conflicting.Version <= s.Root.AfterVersion
	}
	// Only a forked root certifies two bodies with one version.
	return cmp.Or(cmp.Compare(own.Version, conflicting.Version), cmp.Compare(conflicting.Digest, own.Digest)) > 0
}

// CheckSuccessorOf returns an error unless a holder of present may adopt the body of s.
func (s *Signed) CheckSuccessorOf(present *Signed) error {
	return cmp.Or(s.CheckCandidateOf(present), s.CheckCertificate())
}

// CheckCandidateOf is CheckSuccessorOf without the certificate.
func (s *Signed) CheckCandidateOf(present *Signed) error {
	if err := s.CheckAuthority(present.Authority); err != nil {
		return err
	}
	hasOtherKey := s.Root.Term == present.Root.Term && present.Root.GroupKey != roster.Key{} && s.Root.GroupKey != present.Root.GroupKey
	if s.ClusterID != present.ClusterID || !s.Succeeds(present) || hasOtherKey {
		return fmt.Errorf("topology version %d %w %d; `dilmun fleet move-root` supersedes both", s.Version, ErrConflict, present.Version)
	}
	return nil
}

// CheckCertificate returns an error if s needs the root's certificate, and lacks it.
func (s *Signed) CheckCertificate() error {
	if s.Parent != (ID{}) && s.certificate == nil {
		return fmt.Errorf("topology version %d lacks the certificate of group %d", s.Version, s.Root.Group)
	}
	return nil
}

// ComputeCertifiedDigest returns what the root's members sign with their shares of the group key.
func (s *Signed) ComputeCertifiedDigest() [32]byte {
	return codec.ComputeDigest("topology-certificate", s.approvedDigest)
}

// AddCertificate returns s with a certificate, which CheckCertificate then verifies.
func (s *Signed) AddCertificate(certificate *rosterproof.Certificate) (*Signed, error) {
	certified := *s
	certified.certificate = certificate
	return certified.encodeWith(s.Orders, s.envelope.Revocations)
}

func (s *Signed) loadCertificate() {
	var certificate rosterproof.Certificate
	if json.Unmarshal(s.envelope.Certificate, &certificate) == nil && certificate.Verify(s.Root.GroupKey, s.ComputeCertifiedDigest()) {
		s.certificate = &certificate
	}
}
