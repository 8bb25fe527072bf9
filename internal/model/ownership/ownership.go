// Package ownership checks the owners' signatures of a request, on every signer and
// in the log. It is separate from auth so that clients do not link the WebAuthn library.
package ownership

import (
	"errors"
	"slices"
	"strings"

	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

var errInvalidSignature = errors.New("the signature does not match the public key")

// Rules selects the verdicts on passkey assertions. The zero value is the current rules.
type Rules struct {
	// HasStrictEncoding refuses a userHandle that is not base64url, and client data after a byte order mark.
	HasStrictEncoding bool
	// IgnoresBackupFlags accepts an assertion that has the backup state without backup eligibility.
	IgnoresBackupFlags bool
}

// VerifyOwner is Rules.VerifyOwner under the current rules.
func VerifyOwner(r *auth.Request, clusterID string, owner auth.Owner) error {
	return Rules{}.VerifyOwner(r, clusterID, owner)
}

// VerifyNewOwner is Rules.VerifyNewOwner under the current rules.
func VerifyNewOwner(r *auth.Request, t *topology.Topology, currentOwner auth.Owner) error {
	return Rules{}.VerifyNewOwner(r, t, currentOwner)
}

func (rules Rules) verifySignature(signer auth.Owner, statement, signature []byte) error {
	if !signer.IsPublicKey() {
		return rules.verifyAssertion(signer, statement, signature)
	}
	if !signer.VerifySignature(statement, signature) {
		return errInvalidSignature
	}
	return nil
}

// findSigner returns the first of signers that made one of signatures, and otherwise the distinct reasons.
func (rules Rules) findSigner(signers [][]byte, statement []byte, signatures ...[]byte) (auth.Owner, error) {
	var reasons []string
	for _, signer := range signers {
		for _, signature := range signatures {
			err := rules.verifySignature(signer, statement, signature)
			if err == nil {
				return signer, nil
			}
			if !slices.Contains(reasons, err.Error()) {
				reasons = append(reasons, err.Error())
			}
		}
	}
	return nil, errors.New(strings.Join(reasons, "; "))
}

func newDenial(format string, args ...any) error {
	return apierror.New(apierror.PermissionDenied, format, args...)
}

// VerifyOwner checks OwnerSignature against owner, the key's current owner. StartRecovery needs the recovery
// owner. Any other request succeeds if the key has no owner or the operation does not require one.
func (rules Rules) VerifyOwner(r *auth.Request, clusterID string, owner auth.Owner) error {
	_, err := rules.findOwner(r, clusterID, owner)
	return err
}

// findOwner is VerifyOwner, and also returns the public key or passkey that has signed, if one is required.
func (rules Rules) findOwner(r *auth.Request, clusterID string, owner auth.Owner) (auth.Owner, error) {
	if !r.Operation.RequiresOwner() || len(owner) == 0 && r.Operation != auth.StartRecovery {
		return nil, nil
	}
	set, err := owner.DecodeSet()
	if err != nil {
		return nil, err
	}
	signers, role := set.Owners, "current owner"
	if r.Operation == auth.StartRecovery {
		if len(set.RecoveryOwner) == 0 {
			return nil, newDenial("key %v has no recovery owner", r.KeyID)
		}
		signers, role = [][]byte{set.RecoveryOwner}, "recovery owner"
	}
	if len(r.OwnerSignature) == 0 {
		return nil, newDenial("key %v has an owner, so %v requires owner_signature", r.KeyID, r.Operation)
	}
	// Earlier releases let such an authenticator become an owner, so it must be able to keep its key, and to transfer it.
	rules.IgnoresBackupFlags = rules.IgnoresBackupFlags || r.Operation.HasNewOwner() || r.Operation.ProtectsOwner() || r.Operation == auth.CancelDeletion
	signer, err := rules.findSigner(signers, r.BuildStatement(clusterID), r.OwnerSignature)
	if err != nil {
		if r.HasSessionCertificate() {
			return nil, newDenial("a session key may only sign, and %v needs the %s of key %v", r.Operation, role, r.KeyID)
		}
		return nil, newDenial("owner_signature is not a signature of this request by the %s of key %v: %v", role, r.KeyID, err)
	}
	return signer, nil
}

// VerifyNewOwner checks that an authenticated request cannot lock its key: each public key or passkey
// that it adds must have signed it, and so must one of the resulting owners. A first owner needs the operate role.
func (rules Rules) VerifyNewOwner(r *auth.Request, t *topology.Topology, currentOwner auth.Owner) error {
	if !r.Operation.HasNewOwner() {
		return nil
	}
	if err := CheckFirstOwnerRole(r, t, currentOwner); err != nil {
		return err
	}
	current, currentErr := currentOwner.DecodeSet()
	next, nextErr := r.Owner.DecodeSet()
	if err := errors.Join(currentErr, nextErr); err != nil {
		return err
	}
	statement := r.BuildStatement(t.ClusterID)
	for _, signer := range next.ListSigners() {
		if auth.ContainsOwner(current.ListSigners(), signer) {
			continue
		}
		if len(r.NewOwnerSignatures) == 0 {
			return newDenial("%v requires new_owner_signatures, which proves that each new owner has its private key", r.Operation)
		}
		if _, err := rules.findSigner([][]byte{signer}, statement, r.NewOwnerSignatures...); err != nil {
			return newDenial("new_owner_signatures holds no signature of this request by the new owner %.34x, whose type is %q: %v", signer, auth.Owner(signer).GetType(), err)
		}
	}
	// A retained owner may be lost, or may never have signed, because its signature of the creation is optional.
	if _, err := rules.findSigner(next.Owners, statement, append(slices.Clip(r.NewOwnerSignatures), r.OwnerSignature)...); err != nil {
		return newDenial("none of the resulting owners has signed this request; add the signature of one to new_owner_signatures")
	}
	return nil
}

// CheckFirstOwnerRole is the part of VerifyNewOwner that reads no signature.
func CheckFirstOwnerRole(r *auth.Request, t *topology.Topology, currentOwner auth.Owner) error {
	if credential := t.FindCredential(r.CredentialID); r.Operation.HasNewOwner() && len(currentOwner) == 0 && (credential == nil || !slices.Contains(credential.Roles, topology.RoleOperate)) {
		return newDenial("key %v has no owner, so %v also requires the role %q, which credential %q lacks", r.KeyID, r.Operation, topology.RoleOperate, r.CredentialID)
	}
	return nil
}

// VerifyCreation checks that each of a valid creation's NewOwnerSignatures is by an owner or the recovery owner of its keys.
func (rules Rules) VerifyCreation(r *auth.Request, clusterID string) error {
	if len(r.NewOwnerSignatures) == 0 {
		return nil
	}
	set, err := r.Owner.DecodeSet()
	if err != nil {
		return err
	}
	statement := r.BuildStatement(clusterID)
	for index, signature := range r.NewOwnerSignatures {
		if _, err := rules.findSigner(set.ListSigners(), statement, signature); err != nil {
			return newDenial("new_owner_signatures[%d] is no signature of this request by any element of owner: %v", index, err)
		}
	}
	return nil
}
