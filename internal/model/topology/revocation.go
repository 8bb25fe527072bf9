package topology

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
)

// revocation is the one order that a single member of an OperatorSet can give. Each makes the next
// version of the approved topology, without one credential. Its signature covers no other part
// of the topology, so it also applies to an order that was approved concurrently.
type revocation struct {
	CredentialID string `json:"credential_id"`
	Signature
}

func (t *Topology) digestRevocation(credential *Credential) [32]byte {
	return codec.ComputeDigest("credential-revocation", t.ClusterID, credential.ID, credential.AddedVersion)
}

func compareRevocations(a, b revocation) int { return cmp.Compare(a.CredentialID, b.CredentialID) }

// applyRevocations gives a result that depends only on the set of revoked credentials.
func (s *Signed) applyRevocations() error {
	if len(s.envelope.ChainedRevocations) > 0 && s.Operators.IsBound() {
		return errors.New("the revocation has the format of release 5de5922; use the current binary")
	}
	for _, order := range s.envelope.ChainedRevocations {
		digest := codec.ComputeDigest("revocation", s.digest, order.CredentialID)
		if s.FindCredential(order.CredentialID) == nil || !s.Operators.HasKey(order.PublicKey) || !order.PublicKey.Verify(digest, order.Bytes) {
			return newRevocationError(order)
		}
		s.removeRevoked(order.CredentialID)
	}
	slices.SortFunc(s.envelope.Revocations, compareRevocations)
	for _, order := range s.envelope.Revocations {
		if !s.canApplyRevocation(order) {
			return newRevocationError(order)
		}
		s.removeRevoked(order.CredentialID)
	}
	return nil
}

func newRevocationError(order revocation) error {
	return fmt.Errorf("the revocation of credential %q names no credential, or is not signed by one of this cluster's operators", order.CredentialID)
}

// canApplyRevocation accepts former operators too. Admit limits them.
func (s *Signed) canApplyRevocation(order revocation) bool {
	credential := s.FindCredential(order.CredentialID)
	return credential != nil && s.envelope.Chain.hasKey(order.PublicKey) && order.PublicKey.Verify(s.digestRevocation(credential), order.Bytes)
}

func (s *Signed) removeRevoked(id string) {
	s.revoked = append(s.revoked, *s.FindCredential(id))
	s.Topology, s.digest = s.WithoutCredentials(id), codec.ComputeDigest("revocation", s.digest, id)
	s.Version++
	s.body = s.Topology
	s.setID()
}

// WithoutCredentials returns a copy of t that shares its groups.
func (t *Topology) WithoutCredentials(ids ...string) *Topology {
	result := *t
	result.Credentials = slices.Clone(t.Credentials)
	result.RemoveCredentials(ids...)
	return &result
}

// RemoveCredentials deletes the credentials with the given IDs from a draft.
func (t *Topology) RemoveCredentials(ids ...string) {
	t.Credentials = slices.DeleteFunc(t.Credentials, func(credential Credential) bool { return slices.Contains(ids, credential.ID) })
}

// ListRevocations returns the IDs of the credentials that single operators have removed from the last approved order.
func (s *Signed) ListRevocations() (ids []string) {
	for _, credential := range s.revoked {
		ids = append(ids, credential.ID)
	}
	return ids
}

// RevokeCredential returns s without a credential. key is that of any member of s.Operators.
// It replaces an earlier signature of that revocation, whose operator may have been replaced.
func (s *Signed) RevokeCredential(id string, key ed25519.PrivateKey) (*Signed, error) {
	order, credential := revocation{id, Signature{PublicKey: roster.GetPublicKey(key)}}, s.FindRevocable(id)
	if credential == nil && slices.Contains(s.ListRevocations(), id) {
		return s, nil
	} else if credential == nil || !s.Operators.HasKey(order.PublicKey) {
		return nil, newRevocationError(order)
	}
	digest := s.digestRevocation(credential)
	order.Bytes = ed25519.Sign(key, digest[:])
	others := slices.DeleteFunc(slices.Clone(s.envelope.Revocations), func(other revocation) bool { return other.CredentialID == id })
	return s.encodeWith(s.Orders, append(others, order))
}

// FindRevocable returns the credential that the envelope's list of revocations names or may name, or nil.
func (s *Signed) FindRevocable(id string) *Credential {
	listed := s.revoked[len(s.envelope.ChainedRevocations):]
	if index := slices.IndexFunc(listed, func(credential Credential) bool { return credential.ID == id }); index >= 0 {
		return &listed[index]
	}
	return s.FindCredential(id)
}

// appendRevocations adds to selected those of source that apply to s, and are signed by an operator after handoverCount links or more.
func (s *Signed) appendRevocations(selected []revocation, source *Signed, handoverCount int) []revocation {
	for _, order := range source.envelope.Revocations {
		credential := s.FindRevocable(order.CredentialID)
		// The signature is valid for the credential of source.
		if credential != nil && s.digestRevocation(credential) == source.digestRevocation(source.FindRevocable(order.CredentialID)) &&
			s.envelope.Chain[max(0, handoverCount-1):].hasKey(order.PublicKey) &&
			!slices.ContainsFunc(selected, func(other revocation) bool { return other.CredentialID == order.CredentialID }) {
			selected = append(selected, order)
		}
	}
	return selected
}

// ListFormerRevocations returns the IDs of the credentials whose revocation is signed by no operator of present, or a later one.
func (s *Signed) ListFormerRevocations(present roster.Authority) (ids []string) {
	unreplaced := s.envelope.Chain[max(0, s.countHandoversBefore(present)-1):]
	for _, order := range s.envelope.Revocations {
		if !unreplaced.hasKey(order.PublicKey) {
			ids = append(ids, order.CredentialID)
		}
	}
	return ids
}

// ListUndoneRevocations returns the IDs of the credentials that s has, and that other has revoked.
func (s *Signed) ListUndoneRevocations(other *Signed) (ids []string) {
	for _, revoked := range other.revoked {
		if credential := s.FindCredential(revoked.ID); credential != nil && credential.AddedVersion <= revoked.AddedVersion {
			ids = append(ids, revoked.ID)
		}
	}
	return ids
}

func (s *Signed) checkRevocationsOf(other *Signed) error {
	if ids := s.ListUndoneRevocations(other); ids != nil {
		return fmt.Errorf("topology version %d %w, which revokes credential %q", s.Version, ErrConflict, ids[0])
	}
	return nil
}

// getLastRevocationVersion returns the highest version that single operators can give t.
// The next body skips past it, because released SDKs compare only versions.
func (t *Topology) getLastRevocationVersion() uint64 {
	if t.Operators.IsZero() {
		return t.Version
	}
	return t.Version + uint64(len(t.Credentials))
}
