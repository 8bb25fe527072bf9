package auth

import (
	"crypto"
	"crypto/ed25519"

	"github.com/decred/dcrd/dcrec/secp256k1/v4"
)

// OwnerType names the kind of an owner.
type OwnerType string

// The owner types.
const (
	OwnerEd25519 OwnerType = "ed25519"
	OwnerP256    OwnerType = "p256"
	OwnerPasskey OwnerType = "passkey"
	OwnerTypeSet OwnerType = "set"
)

// GetType returns the type of a valid owner, or "" if there is none.
func (o Owner) GetType() OwnerType {
	switch size := len(o); {
	case size == ed25519.PublicKeySize:
		return OwnerEd25519
	case size == p256OwnerSize:
		return OwnerP256
	case size > p256OwnerSize && o[0] == passkeyTag:
		return OwnerPasskey
	case size > p256OwnerSize && o[0] == setTag:
		return OwnerTypeSet
	}
	return ""
}

// IsPublicKey reports whether o has the size of a single Ed25519 or P-256 key.
func (o Owner) IsPublicKey() bool { return len(o) == ed25519.PublicKeySize || len(o) == p256OwnerSize }

// validateOwner checks Owner, and OwnerType if it is set.
func (r *Request) validateOwner() error {
	switch r.OwnerType {
	case "", r.Owner.GetType():
	case OwnerEd25519, OwnerP256, OwnerPasskey, OwnerTypeSet:
		return newInvalidArgument("owner_type is %q, but owner has %d bytes and the type %q", r.OwnerType, len(r.Owner), r.Owner.GetType())
	default:
		return newInvalidArgument("owner_type is %.32q, expected %q, %q, %q or %q", r.OwnerType, OwnerEd25519, OwnerP256, OwnerPasskey, OwnerTypeSet)
	}
	if err := r.Owner.Validate(); err != nil {
		return err
	}
	// Each key's record repeats the owner.
	if r.Count > MaxCreateCount && len(r.Owner) > p256OwnerSize {
		return newInvalidArgument("count is %d, expected at most %d for an owner of the type %q", r.Count, MaxCreateCount, r.Owner.GetType())
	}
	if r.Operation == StartRecovery {
		if set, _ := r.Owner.DecodeSet(); len(set.RecoveryOwner) > 0 {
			return newInvalidArgument("owner has a recovery owner, but %v replaces only the owners", r.Operation)
		}
	}
	return nil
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

// CheckRecoveryOwner refuses a valid SetOwner that would remove the recovery owner of current without saying so.
func (r *Request) CheckRecoveryOwner(current Owner) error {
	before, _ := current.DecodeSet()
	if after, _ := r.Owner.DecodeSet(); len(before.RecoveryOwner) == 0 || len(after.RecoveryOwner) > 0 || r.RemoveRecoveryOwner {
		return nil
	}
	return newInvalidArgument("key %v has the recovery owner %x with a delay of %v, and owner has none; include a recovery owner, or set remove_recovery_owner",
		r.KeyID, before.RecoveryOwner, before.RecoveryDelay)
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
	count, size := len(r.NewOwnerSignatures), 0
	for _, signature := range r.NewOwnerSignatures {
		size += len(signature)
	}
	switch {
	case count > 0 && !r.Operation.HasNewOwner() && (r.Operation != CreateKey || len(r.Owner) == 0):
		return newInvalidArgument("%v does not accept new_owner_signatures without a new owner", r.Operation)
	case count > MaxOwnerCount+1 || size > maxProofSize:
		return newInvalidArgument("new_owner_signatures has %d signatures of %d bytes in all, expected at most %d and %d", count, size, MaxOwnerCount+1, maxProofSize)
	}
	return nil
}
