package topology

import (
	"crypto/ed25519"
	"fmt"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
)

// revocation is the one order that a single member of an OperatorSet can give.
// Each makes the next version of the approved topology, without one credential.
type revocation struct {
	CredentialID string `json:"credential_id"`
	Signature
}

func (s *Signed) digestRevocation(credentialID string) [32]byte {
	return codec.ComputeDigest("revocation", s.digest, credentialID)
}

func (s *Signed) applyRevocations() error {
	for _, order := range s.envelope.Revocations {
		digest := s.digestRevocation(order.CredentialID)
		if s.FindCredential(order.CredentialID) == nil || !s.Operators.HasKey(order.PublicKey) || !order.PublicKey.Verify(digest, order.Bytes) {
			return fmt.Errorf("the revocation of credential %q names no credential, or is not signed by one of this cluster's operators", order.CredentialID)
		}
		s.Topology, s.digest = s.DraftSuccessor(), digest
		s.RemoveCredentials(order.CredentialID)
		s.setID()
	}
	return nil
}

// RemoveCredentials deletes the credentials with the given IDs from a draft.
func (t *Topology) RemoveCredentials(ids ...string) {
	t.Credentials = slices.DeleteFunc(t.Credentials, func(credential Credential) bool { return slices.Contains(ids, credential.ID) })
}

// ListRevocations returns the IDs of the credentials that single operators have revoked since the last approved order.
func (s *Signed) ListRevocations() (ids []string) {
	for _, order := range s.envelope.Revocations {
		ids = append(ids, order.CredentialID)
	}
	return ids
}

// RevokeCredential returns the successor of s without a credential. key is that of any
// member of s.Operators. Repeating it on the result returns that result.
func (s *Signed) RevokeCredential(id string, key ed25519.PrivateKey) (*Signed, error) {
	if slices.Contains(s.ListRevocations(), id) {
		return s, nil
	}
	outer := s.envelope
	outer.Revocations = append(slices.Clone(outer.Revocations), s.signRevocation(id, key))
	return outer.encodeAndParse(s.rootKey)
}

func (s *Signed) signRevocation(id string, key ed25519.PrivateKey) revocation {
	digest := s.digestRevocation(id)
	return revocation{id, Signature{roster.GetPublicKey(key), ed25519.Sign(key, digest[:])}}
}
