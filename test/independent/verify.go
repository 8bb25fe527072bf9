package main

import (
	"bytes"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/base32"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"strings"

	"github.com/btcsuite/btcd/btcec/v2"
	"github.com/btcsuite/btcd/btcec/v2/ecdsa"
	"github.com/btcsuite/btcd/btcec/v2/schnorr"
)

type shardID struct{ group, shard int }

// decodeKeyID returns the 30 bytes of a key ID, or zeros if it is malformed.
func decodeKeyID(keyID string) []byte {
	raw, err := base32.StdEncoding.DecodeString(strings.ToUpper(strings.TrimPrefix(keyID, "key_")))
	if err != nil || len(raw) != 30 {
		return make([]byte, 30)
	}
	return raw
}

func getShardID(keyID string) shardID {
	raw := decodeKeyID(keyID)
	return shardID{int(binary.BigEndian.Uint16(raw[2:])), int(binary.BigEndian.Uint32(raw[4:]))}
}

func getSlot(keyID string) int { return int(binary.BigEndian.Uint16(decodeKeyID(keyID)[8:])) }

// encodeKeyID builds a key ID from its first 10 bytes and the compressed public key, as docs/api.md specifies.
func encodeKeyID(prefix, publicKey []byte) string {
	binding := sha256.Sum256(slices.Concat([]byte("dilmun/v1/key-id"), prefix, publicKey))
	raw := slices.Concat(prefix, binding[:16])
	raw = binary.BigEndian.AppendUint32(raw, crc32.ChecksumIEEE(raw))
	return "key_" + strings.ToLower(base32.StdEncoding.EncodeToString(raw))
}

// findRootPublicKey returns the compressed point to which the key ID is bound, or nil.
func findRootPublicKey(key keyRecord) []byte {
	candidates := [][]byte{key.PublicKey}
	if key.Scheme == "bip340" {
		candidates = [][]byte{append([]byte{2}, key.PublicKey...), append([]byte{3}, key.PublicKey...)}
	}
	for _, candidate := range candidates {
		if encodeKeyID(decodeKeyID(key.KeyID)[:10], candidate) == key.KeyID {
			return candidate
		}
	}
	return nil
}

func addTweak(publicKey *btcec.PublicKey, tweak []byte) *btcec.PublicKey {
	var scalar btcec.ModNScalar
	var point, offset, sum btcec.JacobianPoint
	scalar.SetByteSlice(tweak)
	publicKey.AsJacobian(&point)
	btcec.ScalarBaseMultNonConst(&scalar, &offset)
	btcec.AddNonConst(&point, &offset, &sum)
	sum.ToAffine()
	return btcec.NewPublicKey(&sum.X, &sum.Y)
}

// derivePublicKey applies the request's BIP-32 path and BIP-341 tweak to a secp256k1 key.
func derivePublicKey(key keyRecord, request event) (*btcec.PublicKey, error) {
	publicKey, err := btcec.ParsePubKey(findRootPublicKey(key))
	if err != nil {
		return nil, err
	}
	chainCode := key.ChainCode
	for _, index := range request.Path {
		mac := hmac.New(sha512.New, chainCode)
		mac.Write(binary.BigEndian.AppendUint32(publicKey.SerializeCompressed(), index))
		digest := mac.Sum(nil)
		publicKey, chainCode = addTweak(publicKey, digest[:32]), digest[32:]
	}
	if !request.Taproot {
		return publicKey, nil
	}
	internalKey := schnorr.SerializePubKey(publicKey)
	if publicKey, err = schnorr.ParsePubKey(internalKey); err != nil {
		return nil, err
	}
	tag := sha256.Sum256([]byte("TapTweak"))
	tweak := sha256.Sum256(slices.Concat(tag[:], tag[:], internalKey, request.MerkleRoot))
	return addTweak(publicKey, tweak[:]), nil
}

// verifySignature verifies a sign event under the key as its creation returned it.
func verifySignature(key keyRecord, e event) error {
	if len(e.Signature) != 64 {
		return fmt.Errorf("signature has %d bytes, expected 64", len(e.Signature))
	}
	if key.Scheme == "ed25519" {
		if !bytes.Equal(e.PublicKey, key.PublicKey) || len(key.PublicKey) != 32 || !ed25519.Verify(key.PublicKey, e.Message, e.Signature) {
			return errors.New("invalid Ed25519 signature or public_key")
		}
		return nil
	}
	publicKey, err := derivePublicKey(key, e)
	if err != nil {
		return err
	}
	if key.Scheme == "bip340" {
		signature, err := schnorr.ParseSignature(e.Signature)
		if err != nil || !signature.Verify(e.Message, publicKey) || !bytes.Equal(e.PublicKey, schnorr.SerializePubKey(publicKey)) {
			return errors.New("invalid BIP-340 signature or public_key")
		}
		return nil
	}
	var r, s btcec.ModNScalar
	if r.SetByteSlice(e.Signature[:32]) || s.SetByteSlice(e.Signature[32:]) || s.IsOverHalfOrder() {
		return errors.New("ECDSA r or s is out of range, or s is high")
	}
	if !ecdsa.NewSignature(&r, &s).Verify(e.Message, publicKey) || !bytes.Equal(e.PublicKey, publicKey.SerializeCompressed()) {
		return errors.New("invalid ECDSA signature or public_key")
	}
	recovered, _, err := ecdsa.RecoverCompact(append([]byte{byte(31 + e.RecoveryID)}, e.Signature...), e.Message)
	if err != nil || !recovered.IsEqual(publicKey) {
		return fmt.Errorf("recovery_id %d does not recover the public key", e.RecoveryID)
	}
	return nil
}
