package topology

import (
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
)

// A revocation that is concurrent with its operator's replacement is valid only in the groups whose log had it first.

// GetRootKey returns the key under which s was verified.
func (s *Signed) GetRootKey() roster.Key { return s.rootKey }

// ListFormerRevocations returns the IDs of the credentials whose revocation is signed by none of s.Operators.
func (s *Signed) ListFormerRevocations() (ids []string) {
	for _, order := range s.envelope.Revocations {
		if !s.Operators.HasKey(order.PublicKey) {
			ids = append(ids, order.CredentialID)
		}
	}
	return ids
}

// ListRefusedRevocations returns the IDs of the credentials for which CheckSuccessor refuses s.
func (s *Signed) ListRefusedRevocations(present roster.Authority, revokedIDs []string) (ids []string) {
	linkCount := slices.Index(s.chainDigests, present.ChainDigest)
	if linkCount < 0 {
		// Only a transfer leads from present to s.
		linkCount = len(s.envelope.Chain)
	}
	unreplaced := s.envelope.Chain[max(0, linkCount-1):]
	for _, order := range s.envelope.Revocations {
		if !unreplaced.hasKey(order.PublicKey) && !slices.Contains(revokedIDs, order.CredentialID) {
			ids = append(ids, order.CredentialID)
		}
	}
	return ids
}

// RemoveRevocations returns s without the revocations of the given credentials. Each lowers the version by 1.
func (s *Signed) RemoveRevocations(ids ...string) (*Signed, error) {
	if len(ids) == 0 {
		return s, nil
	}
	outer := s.envelope
	outer.Revocations = slices.DeleteFunc(slices.Clone(outer.Revocations), func(order revocation) bool { return slices.Contains(ids, order.CredentialID) })
	return outer.encodeAndParse(s.rootKey)
}

// replaceFormerSignatures takes from other each revocation that s has from a former operator and other from a present one. The ID stays.
func (s *Signed) replaceFormerSignatures(other *Signed) (*Signed, error) {
	formerIDs := s.ListFormerRevocations()
	var replacedIDs []string
	var replacements []revocation
	for _, order := range other.envelope.Revocations {
		index := slices.IndexFunc(s.revoked, func(credential Credential) bool { return credential.ID == order.CredentialID })
		if slices.Contains(formerIDs, order.CredentialID) && s.Operators.HasKey(order.PublicKey) && order.PublicKey.Verify(s.digestRevocation(&s.revoked[index]), order.Bytes) {
			replacedIDs, replacements = append(replacedIDs, order.CredentialID), append(replacements, order)
		}
	}
	base, err := s.RemoveRevocations(replacedIDs...)
	if err != nil {
		return nil, err
	}
	return base.addRevocations(replacements...)
}
