package topology

import (
	"cmp"
	"crypto/ed25519"
	"encoding/json"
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
	slices.SortFunc(s.envelope.Revocations, func(a, b revocation) int { return cmp.Compare(a.CredentialID, b.CredentialID) })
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

// canApplyRevocation accepts former operators too. CheckSuccessor limits them.
func (s *Signed) canApplyRevocation(order revocation) bool {
	credential := s.FindCredential(order.CredentialID)
	return credential != nil && s.envelope.Chain.hasKey(order.PublicKey) && order.PublicKey.Verify(s.digestRevocation(credential), order.Bytes)
}

func (s *Signed) removeRevoked(id string) {
	s.revoked = append(s.revoked, *s.FindCredential(id))
	next := s.DraftSuccessor()
	for i := range next.Groups {
		// The log may never get the document without this revocation.
		next.Groups[i].KeyRestore, next.Groups[i].KeyImport = s.Groups[i].KeyRestore, s.Groups[i].KeyImport
	}
	s.Topology, s.digest = next, codec.ComputeDigest("revocation", s.digest, id)
	s.RemoveCredentials(id)
	s.setID()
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

// RevokeCredential returns the successor of s without a credential. key is that of any
// member of s.Operators. Repeating it on the result returns that result.
func (s *Signed) RevokeCredential(id string, key ed25519.PrivateKey) (*Signed, error) {
	if slices.Contains(s.ListRevocations(), id) {
		return s, nil
	}
	order, credential := revocation{id, Signature{PublicKey: roster.GetPublicKey(key)}}, s.FindCredential(id)
	if credential == nil || !s.Operators.HasKey(order.PublicKey) {
		return nil, newRevocationError(order)
	}
	digest := s.digestRevocation(credential)
	order.Bytes = ed25519.Sign(key, digest[:])
	return s.addRevocations(order)
}

func (s *Signed) addRevocations(orders ...revocation) (*Signed, error) {
	if len(orders) == 0 {
		return s, nil
	}
	outer, err := s.removePadding()
	if err != nil {
		return nil, err
	}
	outer.Revocations = slices.Concat(outer.Revocations, orders)
	return outer.encodeAndParse(s.rootKey)
}

// removePadding returns the envelope without the signatures that no check reads. Anybody can add those until no revocation fits.
func (s *Signed) removePadding() (outer envelope, err error) {
	outer = s.envelope
	outer.Signature, outer.TransferApprovals = nil, nil
	outer.Approvals, outer.Chain = s.Operators.selectSignatures(outer.Approvals), slices.Clone(outer.Chain)
	signers := OperatorSet{}.getSigners(s.rootKey)
	for index, link := range outer.Chain {
		outer.Chain[index].Approvals, signers = signers.selectSignatures(link.Approvals), link.Operators
	}
	if len(s.Transfers) > 0 && len(s.Transfers) <= maxTransferCount {
		all, selected := s.getTransferApprovals(), map[roster.Key][]Signature{}
		for _, transfer := range s.Transfers {
			digest := transfer.computeDigest(s.rootKey, s.ClusterID)
			selected[digest] = transfer.Operators.selectSignatures(all[digest])
		}
		outer.TransferApprovals, err = json.Marshal(selected)
	}
	return outer, err
}

// selectSignatures returns the signatures that verifyQuorum can count.
func (s OperatorSet) selectSignatures(signatures []Signature) (selected []Signature) {
	for _, member := range s.Members {
		index := slices.IndexFunc(signatures, func(signature Signature) bool { return signature.PublicKey == member.PublicKey })
		if index >= 0 && len(signatures[index].Bytes) == ed25519.SignatureSize {
			selected = append(selected, signatures[index])
		}
	}
	return selected
}

// MergeRevocations returns s with those revocations of others that apply to it. It skips a nil document.
func (s *Signed) MergeRevocations(others ...*Signed) (merged *Signed, err error) {
	for _, other := range others {
		if other == nil {
			continue
		}
		applicable := slices.DeleteFunc(slices.Clone(other.envelope.Revocations), func(order revocation) bool { return !s.canApplyRevocation(order) })
		if s, err = s.addRevocations(applicable...); err != nil {
			return nil, err
		}
	}
	return s, nil
}

// Supersedes reports whether s has the effect of every order and revocation in other.
func (s *Signed) Supersedes(other *Signed) bool {
	return s.Includes(other.ID) || s.Version > other.Version && s.Includes(other.ApprovedID) &&
		!slices.ContainsFunc(other.revoked, func(revoked Credential) bool {
			credential := s.FindCredential(revoked.ID)
			return credential != nil && credential.AddedVersion <= revoked.AddedVersion
		})
}

// CheckSuccessor is CheckAuthority for a holder whose topology has the revocations of revokedIDs.
// It also refuses any other revocation by an operator whom that topology has replaced.
func (s *Signed) CheckSuccessor(present roster.Authority, revokedIDs []string) error {
	if err := s.CheckAuthority(present); err != nil {
		return err
	}
	if ids := s.ListRefusedRevocations(present, revokedIDs); len(ids) > 0 {
		return fmt.Errorf("credential %q is revoked by an operator who has been replaced", ids[0])
	}
	return nil
}

// MergeSuccessor returns the document that a holder of s keeps after it has received next: s
// itself, s with present operators' signatures from next, or next with the revocations of both. It returns ErrConflict if next lacks an order of s.
func (s *Signed) MergeSuccessor(next *Signed, loggedRevocations ...string) (*Signed, error) {
	if s.Supersedes(next) {
		return s.replaceFormerSignatures(next)
	}
	if err := next.CheckSuccessor(s.Authority, append(s.ListRevocations(), loggedRevocations...)); err != nil {
		return nil, err
	}
	if slices.ContainsFunc(next.Transfers, next.lacksApprovals) {
		return nil, fmt.Errorf("topology version %d lacks the approvals of a transfer that it lists", next.Version)
	}
	merged, err := next.MergeRevocations(s)
	if err != nil {
		return nil, err
	}
	if !merged.Supersedes(s) {
		return nil, fmt.Errorf("topology version %d %w %d; `dilmun fleet push` resolves the conflict", next.Version, ErrConflict, s.Version)
	}
	return merged.replaceFormerSignatures(s)
}

// ErrConflict is returned by MergeSuccessor.
var ErrConflict = errors.New("was signed without knowledge of this node's version")
