package auth

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"math/big"

	"filippo.io/edwards25519"
	"filippo.io/nistec"

	"github.com/dilmun-keyvault/dilmun/internal/api/apierror"
)

const (
	p256ScalarSize = 32
	p256OwnerSize  = 1 + p256ScalarSize
	// maxSignatureSize is the size of the longest P-256 signature in DER.
	maxSignatureSize = 72
)

// Owner is the public key of a key's owner: 32 bytes of Ed25519, or a
// compressed P-256 point of 33 bytes. An empty Owner means that there is none.
//
// The log, the key ring and attestations treat it as opaque. Every other length is
// reserved for encodings whose first byte names their type, such as a set of owners.
type Owner []byte

// NewOwner encodes an ed25519.PublicKey, or an *ecdsa.PublicKey on P-256.
func NewOwner(publicKey crypto.PublicKey) (Owner, error) {
	switch key := publicKey.(type) {
	case ed25519.PublicKey:
		if len(key) == ed25519.PublicKeySize {
			return Owner(key), Owner(key).Validate()
		}
	case *ecdsa.PublicKey:
		// Bytes panics without the coordinates.
		if key == nil || key.Curve != elliptic.P256() || key.X == nil || key.Y == nil { //nolint:staticcheck // No other API shows that they are unset.
			break
		}
		if uncompressed, err := key.Bytes(); err == nil {
			if point, err := nistec.NewP256Point().SetBytes(uncompressed); err == nil {
				return point.BytesCompressed(), nil
			}
		}
	}
	return nil, newInvalidArgument("the owner key of type %T is not an Ed25519 or P-256 public key", publicKey)
}

// Validate checks that o is empty or a usable public key.
func (o Owner) Validate() error {
	switch len(o) {
	case 0:
		return nil
	case ed25519.PublicKeySize:
		// Anyone can sign under a point of small order.
		point, err := new(edwards25519.Point).SetBytes(o)
		if err != nil || point.MultByCofactor(point).Equal(edwards25519.NewIdentityPoint()) == 1 {
			return newInvalidArgument("owner is not a valid Ed25519 public key")
		}
		return nil
	case p256OwnerSize:
		if _, err := o.parseP256(); err != nil {
			return newInvalidArgument("owner is not a valid compressed P-256 public key")
		}
		return nil
	default:
		return newInvalidArgument("owner has %d bytes, expected %d (Ed25519) or %d (compressed P-256)", len(o), ed25519.PublicKeySize, p256OwnerSize)
	}
}

func (o Owner) parseP256() (*ecdsa.PublicKey, error) {
	point, err := nistec.NewP256Point().SetBytes(o)
	if err != nil {
		return nil, err
	}
	return ecdsa.ParseUncompressedPublicKey(elliptic.P256(), point.Bytes())
}

// verifySignature accepts a P-256 signature in DER, as OpenSSL and phone
// keystores make it, or as r || s, as WebCrypto does.
func (o Owner) verifySignature(statement, signature []byte) bool {
	if len(o) == ed25519.PublicKeySize {
		return ed25519.Verify(ed25519.PublicKey(o), statement, signature)
	}
	key, err := o.parseP256()
	if err != nil {
		return false
	}
	digest := sha256.Sum256(statement)
	if ecdsa.VerifyASN1(key, digest[:], signature) {
		return true
	}
	return len(signature) == 2*p256ScalarSize &&
		ecdsa.Verify(key, digest[:], new(big.Int).SetBytes(signature[:p256ScalarSize]), new(big.Int).SetBytes(signature[p256ScalarSize:]))
}

// SignAsOwner sets OwnerSignature. Call it after Sign, because the statement
// names the credential.
func (r *Request) SignAsOwner(clusterID string, owner crypto.Signer) (err error) {
	r.OwnerSignature, err = signStatement(owner, r.BuildStatement(clusterID))
	return err
}

func signStatement(owner crypto.Signer, statement []byte) ([]byte, error) {
	hash := crypto.SHA256
	if _, isEd25519 := owner.Public().(ed25519.PublicKey); isEd25519 {
		hash = 0
	}
	return crypto.SignMessage(owner, rand.Reader, statement, hash)
}

// VerifyOwner checks the signature of owner, the key's current owner. It
// succeeds if the key has no owner or the operation does not require one.
func (r *Request) VerifyOwner(clusterID string, owner Owner) error {
	switch {
	case len(owner) == 0 || !r.Operation.RequiresOwner():
		return nil
	case len(r.OwnerSignature) == 0:
		return apierror.New(apierror.PermissionDenied, "key %v has an owner, so %v requires owner_signature", r.KeyID, r.Operation)
	case !owner.verifySignature(r.BuildStatement(clusterID), r.OwnerSignature):
		return apierror.New(apierror.PermissionDenied, "owner_signature is not a signature of this request by the current owner of key %v", r.KeyID)
	}
	return nil
}
