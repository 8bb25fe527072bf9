package frost

import (
	"crypto/ed25519"
	"slices"

	"gitlab.com/yawning/secp256k1-voi/secec/bitcoin"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
)

// Key is a threshold public key with its tweaks: the tweak context of BIP-445.
type Key struct {
	curve curve.ID
	// point is Q = gacc * P + tacc * G, where P is the untweaked key.
	point encodedPoint
	// isNegated is gacc = -1.
	isNegated bool
	// tweak is tacc.
	tweak curve.Scalar
}

// NewKey returns the untweaked key with the given compressed encoding. It does
// not decompress the point, which signing does not need; Verify fails for an
// invalid one.
func NewKey(c curve.ID, compressed []byte) (Key, error) {
	if c.Validate() != nil || len(compressed) != c.GetPointSize() || c == curve.Secp256k1 && compressed[0]&^1 != 2 {
		return Key{}, ErrInvalidKey
	}
	key := Key{curve: c}
	copy(key.point.getCompressed(c), compressed)
	key.tweak.SetUint64(c, 0)
	return key, nil
}

// AddPlainTweak adds tweak * G to a secp256k1 key, as BIP-32 derivation does.
func (k *Key) AddPlainTweak(tweak []byte) error { return k.addTweak(tweak, false) }

// AddTaprootTweak turns a secp256k1 key into the output key of BIP-341. The
// merkleRoot is empty if there is no script tree.
func (k *Key) AddTaprootTweak(merkleRoot []byte) error {
	tweak := computeTaggedHash(taprootTag, k.point.getXOnly(), merkleRoot)
	return k.addTweak(tweak[:], true)
}

// addTweak is ApplyTweak of BIP-445. It leaves k unchanged on failure.
func (k *Key) addTweak(encodedTweak []byte, isXOnly bool) error {
	var tweak curve.Scalar
	if k.curve != curve.Secp256k1 || tweak.Decode(k.curve, encodedTweak) != nil {
		return ErrInvalidTweak
	}
	var point, offset curve.Point
	if point.Decode(k.curve, k.point[:]) != nil {
		return ErrInvalidKey
	}
	tweaked := *k
	if isXOnly && k.point.needsNegation() {
		point.Negate(&point)
		tweaked.tweak.Negate(&k.tweak)
		tweaked.isNegated = !k.isNegated
	}
	if point.Add(&point, offset.MultiplyBaseVarTime(&tweak)).IsIdentity() {
		return ErrInvalidTweak
	}
	tweaked.point = encodePoint(&point)
	tweaked.tweak.Add(&tweaked.tweak, &tweak)
	*k = tweaked
	return nil
}

// GetPublicKey returns the 32 bytes under which signatures verify.
func (k *Key) GetPublicKey() []byte { return slices.Clone(k.point.getXOnly()) }

func (k *Key) computeChallenge(result *curve.Scalar, nonce, message []byte) {
	hashToScalar(result, k.curve, challengeTag, nonce, k.point.getXOnly(), message)
}

// Verify reports whether signature is valid under RFC 8032 or BIP-340. It calls libraries, so
// that a fault in package curve cannot both produce a wrong signature and accept it.
func (k *Key) Verify(message, signature []byte) bool {
	if k.curve == curve.Ed25519 {
		return ed25519.Verify(k.point.getXOnly(), message, signature)
	}
	publicKey, err := bitcoin.NewSchnorrPublicKey(k.point.getXOnly())
	return err == nil && publicKey.Verify(message, signature)
}
