package auth

import (
	"crypto"
	"crypto/ed25519"
	"slices"

	"github.com/decred/dcrd/dcrec/secp256k1/v4"

	"github.com/dilmun-keyvault/dilmun/internal/api/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// OwnerType names the algorithm of an owner.
type OwnerType string

// The owner types.
const (
	OwnerEd25519 OwnerType = "ed25519"
	OwnerP256    OwnerType = "p256"
)

// GetType returns the type of a valid owner, or "" if there is none.
func (o Owner) GetType() OwnerType {
	switch len(o) {
	case ed25519.PublicKeySize:
		return OwnerEd25519
	case p256OwnerSize:
		return OwnerP256
	}
	return ""
}

// validateOwner checks Owner, and OwnerType if it is set.
func (r *Request) validateOwner() error {
	switch {
	case r.OwnerType == "":
	case r.OwnerType != OwnerEd25519 && r.OwnerType != OwnerP256:
		return newInvalidArgument("owner_type is %.32q, expected %q or %q", r.OwnerType, OwnerEd25519, OwnerP256)
	case r.OwnerType != r.Owner.GetType():
		return newInvalidArgument("owner_type is %q, but owner has %d bytes; expected %d for %q or %d for %q",
			r.OwnerType, len(r.Owner), ed25519.PublicKeySize, OwnerEd25519, p256OwnerSize, OwnerP256)
	}
	return r.Owner.Validate()
}

// CheckOwnerType refuses a valid creation whose owner has no type and may be a
// secp256k1 key, compressed or x-only. Nobody could sign as such an owner.
func (r *Request) CheckOwnerType() error {
	if r.Operation != CreateKey || r.OwnerType != "" {
		return nil
	}
	compressed := []byte(r.Owner)
	if r.Owner.GetType() == OwnerEd25519 {
		compressed = append([]byte{secp256k1.PubKeyFormatCompressedEven}, r.Owner...)
	}
	if _, err := secp256k1.ParsePubKey(compressed); err == nil {
		return newInvalidArgument("owner is ambiguous: its bytes are a public key of type %[1]q and also one of secp256k1, which cannot be an owner; "+
			"if the key has the type %[1]q, set owner_type to that", r.Owner.GetType())
	}
	return nil
}

// SignAsNewOwner adds to NewOwnerSignatures. The statement must be final.
func (r *Request) SignAsNewOwner(clusterID string, owner crypto.Signer) error {
	signature, err := signStatement(owner, r.BuildStatement(clusterID))
	if err == nil {
		r.NewOwnerSignatures = append(r.NewOwnerSignatures, signature)
	}
	return err
}

func (r *Request) validateNewOwnerSignatures() error {
	switch count := len(r.NewOwnerSignatures); {
	case count > 0 && r.Operation != SetOwner:
		return newInvalidArgument("%v does not accept new_owner_signatures", r.Operation)
	case count > 1 || count == 1 && len(r.NewOwnerSignatures[0]) > maxSignatureSize:
		return newInvalidArgument("new_owner_signatures must hold one signature of at most %d bytes", maxSignatureSize)
	}
	return nil
}

// VerifyNewOwner checks that an authenticated SetOwner request cannot lock its key:
// the new owner must have signed it, and a first owner needs the operate role.
func (r *Request) VerifyNewOwner(t *topology.Topology, currentOwner Owner) error {
	if r.Operation != SetOwner {
		return nil
	}
	credential, err := findCredential(t, r.CredentialID)
	switch {
	case err != nil:
		return err
	case len(currentOwner) == 0 && !slices.Contains(credential.Roles, topology.RoleOperate):
		return apierror.New(apierror.PermissionDenied, "key %v has no owner, so %v also requires the role %q, but credential %q has the roles %v",
			r.KeyID, r.Operation, topology.RoleOperate, credential.ID, credential.Roles)
	case len(r.NewOwnerSignatures) == 0:
		return apierror.New(apierror.PermissionDenied, "%v requires new_owner_signatures, which proves that the new owner has its private key", r.Operation)
	case !r.Owner.verifySignature(r.BuildStatement(t.ClusterID), r.NewOwnerSignatures[0]):
		return apierror.New(apierror.PermissionDenied, "new_owner_signatures holds no signature of this request by the new owner, whose type is %q", r.Owner.GetType())
	}
	return nil
}
