package topology

import (
	"encoding/json"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
)

// maxConsentsSize bounds the encoded consents of one document, which anybody can add.
const maxConsentsSize = 32 << 10

// LastHandover identifies the operators at the end of a chain of handovers.
type LastHandover struct {
	Operators      OperatorSet `json:"operators,omitzero"`
	AfterVersion   uint64      `json:"after_version"`
	PreviousDigest roster.Key  `json:"previous_digest"`
}

// ComputeChainDigest returns the ChainDigest of those operators' authority.
func (h LastHandover) ComputeChainDigest(rootKey roster.Key) roster.Key {
	return handover{Operators: h.Operators, AfterVersion: h.AfterVersion}.computeDigest(rootKey, h.PreviousDigest)
}

// consent is the approval of a term's first version by the operators of a document that it supersedes. Their holders then follow its chain of handovers.
type consent struct {
	LastHandover
	Approvals []Signature `json:"approvals"`
}

func (s *Signed) listConsents() (consents []consent) {
	if s.Root.Term == "" || s.Parent != (ID{}) || len(s.envelope.Consents) > maxConsentsSize || json.Unmarshal(s.envelope.Consents, &consents) != nil {
		return nil
	}
	return consents
}

func (s *Signed) hasConsentOf(present roster.Authority) bool {
	return present.Version <= s.Root.AfterVersion && slices.ContainsFunc(s.listConsents(), func(c consent) bool {
		return c.ComputeChainDigest(s.rootKey) == present.ChainDigest && c.Operators.Validate() == nil && c.Operators.VerifyQuorum(s.approvedDigest, c.Approvals) == nil
	})
}

// AddConsents returns s with the consent of the operators of each of conflictingBodies whose holders would refuse it, if approvals has their quorum.
func (s *Signed) AddConsents(approvals []Approval, conflictingBodies ...*Signed) (*Signed, error) {
	var signatures []Signature
	for _, approval := range approvals {
		signatures = append(signatures, Signature{approval.PublicKey, approval.Topology})
	}
	var consents []consent
	for _, conflicting := range conflictingBodies {
		if last := len(conflicting.envelope.Chain) - 1; s.CheckAuthority(conflicting.Authority) != nil && last >= 0 {
			consents = append(consents, consent{
				LastHandover{conflicting.Operators, conflicting.envelope.Chain[last].AfterVersion, conflicting.chainDigests[last]}, conflicting.Operators.selectSignatures(signatures),
			})
		}
	}
	if len(consents) == 0 {
		return s, nil
	}
	outer := s.envelope
	outer.Consents, _ = json.Marshal(consents) // The types always encode.
	return outer.encodeAndParse(s.rootKey)
}
