package auth

import (
	"cmp"
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"

	"filippo.io/edwards25519"
	"filippo.io/nistec"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/p256"
)

const (
	p256OwnerSize = p256.PublicKeySize
	// maxSignatureSize is the size of the longest P-256 signature in DER.
	maxSignatureSize = 72
	// maxAssertionSize bounds the signature of a passkey, and maxProofSize all NewOwnerSignatures together.
	maxAssertionSize = 1 << 10
	maxProofSize     = 4 << 10

	passkeyTag, setTag = 1, 2
)

// Owner is a key's owner: 32 bytes of Ed25519, a compressed P-256 point of 33
// bytes, or a longer encoding whose first byte names a Passkey or an OwnerSet. An
// empty Owner means that there is none. The key ring and attestations treat it as opaque.
type Owner []byte

// NewOwner encodes an ed25519.PublicKey, an *ecdsa.PublicKey on P-256, or a Passkey.
func NewOwner(publicKey crypto.PublicKey) (Owner, error) {
	switch key := publicKey.(type) {
	case Passkey:
		return key.encodeOwner()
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

// Validate checks that o is empty or a usable owner.
func (o Owner) Validate() error {
	if len(o) == 0 {
		return nil
	}
	if len(o) > MaxOwnerSize {
		return newInvalidArgument("owner has %d bytes, expected at most %d", len(o), MaxOwnerSize)
	}
	switch o.GetType() {
	case OwnerPasskey:
		_, passkey, err := o.SplitPasskey()
		return cmp.Or(err, passkey.validateNames())
	case OwnerTypeSet:
		set, err := o.DecodeSet()
		return cmp.Or(err, set.validateFields())
	case OwnerEd25519:
		// Anyone can sign under a point of small order.
		point, err := new(edwards25519.Point).SetBytes(o)
		if err != nil || point.MultByCofactor(point).Equal(edwards25519.NewIdentityPoint()) == 1 {
			return newInvalidArgument("owner is not a valid Ed25519 public key")
		}
		return nil
	case OwnerP256:
		if _, err := p256.ParsePublicKey(o); err != nil {
			return newInvalidArgument("owner is not a valid compressed P-256 public key")
		}
		return nil
	default:
		return newInvalidArgument("owner has %d bytes, expected %d (Ed25519), %d (compressed P-256), a passkey or an owner set", len(o), ed25519.PublicKeySize, p256OwnerSize)
	}
}

// VerifySignature applies to an owner that is a public key. It accepts a P-256 signature
// in DER, as OpenSSL and phone keystores make it, or as r || s, as WebCrypto does.
func (o Owner) VerifySignature(statement, signature []byte) bool {
	if len(o) == ed25519.PublicKeySize {
		return ed25519.Verify(ed25519.PublicKey(o), statement, signature)
	}
	key, err := p256.ParsePublicKey(o)
	if err != nil {
		return false
	}
	digest := sha256.Sum256(statement)
	return key.VerifyASN1(digest, signature) || len(signature) == 2*p256.ScalarSize && key.Verify(digest, signature[:p256.ScalarSize], signature[p256.ScalarSize:])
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
