// Package walletkey does what a wallet does with a public key: it derives
// child and Taproot keys, verifies signatures and formats addresses. It handles
// no secret, and shares no protocol code with the signers.
package walletkey

import (
	"crypto/ed25519"
	"crypto/sha256"

	secp256k1 "gitlab.com/yawning/secp256k1-voi"
	"gitlab.com/yawning/secp256k1-voi/secec"
	"gitlab.com/yawning/secp256k1-voi/secec/bitcoin"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/bip32"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
)

// Root is a stored key.
type Root struct {
	Scheme keyid.Scheme
	// PublicKey is the compressed point.
	PublicKey []byte
	// ChainCode is needed for a path and for the xpub.
	ChainCode []byte
	// Origin changes only the xpub.
	Origin bip32.Origin
}

// Derivation selects a BIP-32 child, and then its BIP-341 output key.
type Derivation struct {
	Path       []uint32
	Taproot    bool
	MerkleRoot []byte
}

func (r Root) deriveChild(path []uint32) (bip32.ExtendedKey, error) {
	if r.Scheme == keyid.Ed25519 || len(r.ChainCode) != sha256.Size {
		return bip32.ExtendedKey{}, apierror.New(apierror.InvalidArgument, "BIP-32 requires a secp256k1 key with a chain code, but the key's scheme is %v", r.Scheme)
	}
	key, err := bip32.NewRoot(r.PublicKey, [sha256.Size]byte(r.ChainCode))
	if err == nil {
		key.Depth, key.ParentFingerprint, key.ChildIndex = r.Origin.Depth, r.Origin.ParentFingerprint, r.Origin.ChildIndex
		key, _, err = key.Derive(path)
	}
	if err != nil {
		return bip32.ExtendedKey{}, apierror.New(apierror.InvalidArgument, "%v", err)
	}
	return key, nil
}

// DerivePublicKey returns the selected key in the scheme's own format.
func (r Root) DerivePublicKey(derivation Derivation) ([]byte, error) {
	if !r.Scheme.IsValid() || len(r.PublicKey) != r.Scheme.GetCurve().GetPointSize() {
		return nil, apierror.New(apierror.InvalidArgument, "a public key of %d bytes is not valid for scheme %v", len(r.PublicKey), r.Scheme)
	}
	if err := auth.ValidateDerivation(r.Scheme, derivation.Path, derivation.Taproot, derivation.MerkleRoot); err != nil {
		return nil, err
	}
	compressed := r.PublicKey
	if len(derivation.Path) > 0 {
		child, err := r.deriveChild(derivation.Path)
		if err != nil {
			return nil, err
		}
		compressed = child.PublicKey[:]
	}
	publicKey := r.Scheme.FormatPublicKey(compressed)
	if derivation.Taproot {
		return tweakPublicKey(publicKey, derivation.MerkleRoot)
	}
	return publicKey, nil
}

var tapTweakTag = sha256.Sum256([]byte("TapTweak"))

// tweakPublicKey is taproot_tweak_pubkey of BIP-341.
func tweakPublicKey(internalKey, merkleRoot []byte) ([]byte, error) {
	key, err := bitcoin.NewSchnorrPublicKey(internalKey)
	if err != nil {
		return nil, apierror.New(apierror.InvalidArgument, "invalid Taproot internal key: %v", err)
	}
	hash := sha256.New()
	for _, part := range [][]byte{tapTweakTag[:], tapTweakTag[:], internalKey, merkleRoot} {
		hash.Write(part)
	}
	tweak, wasReduced := secp256k1.NewScalarFromBytes((*[sha256.Size]byte)(hash.Sum(nil)))
	point := secp256k1.NewIdentityPoint().ScalarBaseMult(tweak)
	outputKey, err := point.Add(point, key.Point()).XBytes()
	if err != nil || wasReduced == 1 {
		return nil, apierror.New(apierror.InvalidArgument, "BIP-341 defines no output key for this key and merkle_root")
	}
	return outputKey, nil
}

// VerifySignature reports whether signature is valid for message under
// publicKey, which is in the scheme's own format. For ECDSA it also requires a
// low s, and that recoveryID recovers publicKey.
func VerifySignature(scheme keyid.Scheme, publicKey, message, signature []byte, recoveryID byte) bool {
	switch scheme {
	case keyid.Ed25519:
		return len(publicKey) == ed25519.PublicKeySize && ed25519.Verify(publicKey, message, signature)
	case keyid.BIP340:
		key, err := bitcoin.NewSchnorrPublicKey(publicKey)
		return err == nil && key.Verify(message, signature)
	case keyid.ECDSA:
		r, s, err := secec.ParseCompactSignature(signature)
		if err != nil || s.IsGreaterThanHalfN() == 1 {
			return false
		}
		recovered, err := secec.RecoverPublicKey(message, r, s, recoveryID)
		return err == nil && string(recovered.CompressedBytes()) == string(publicKey)
	default:
		return false
	}
}
