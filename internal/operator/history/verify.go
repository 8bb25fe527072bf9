package history

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"

	"github.com/btcsuite/btcd/btcec/v2"
	"github.com/btcsuite/btcd/btcec/v2/ecdsa"
	"github.com/btcsuite/btcd/btcec/v2/schnorr"

	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
)

const (
	// SignatureSize is the size in bytes of a signature of any scheme.
	SignatureSize = 64
	// DigestSize is the size in bytes of a BIP-340 or ECDSA message.
	DigestSize = 32
	// compactHeader is the first byte of btcec's compact signature for a compressed key and recovery ID 0.
	compactHeader = 27 + 4
)

var errMismatch = errors.New("the signature does not match the public key and the message")

// VerifySignature checks a signature with crypto/ed25519 or btcec. An ECDSA
// signature must have a low s, and recoveryID must recover publicKey; the other
// schemes ignore recoveryID.
func VerifySignature(scheme keyid.Scheme, publicKey, message, signature []byte, recoveryID byte) error {
	if len(signature) != SignatureSize {
		return fmt.Errorf("the signature has %d bytes, expected %d", len(signature), SignatureSize)
	}
	switch {
	case scheme == keyid.Ed25519:
		return verifyEd25519(publicKey, message, signature)
	case len(message) != DigestSize:
		return fmt.Errorf("the message has %d bytes, expected %d", len(message), DigestSize)
	case scheme == keyid.BIP340:
		return verifyBIP340(publicKey, message, signature)
	case scheme == keyid.ECDSA:
		return verifyECDSA(publicKey, message, signature, recoveryID)
	default:
		return fmt.Errorf("scheme %d is unknown", scheme)
	}
}

func verifyEd25519(publicKey, message, signature []byte) error {
	if len(publicKey) != ed25519.PublicKeySize {
		return fmt.Errorf("the public key has %d bytes, expected %d", len(publicKey), ed25519.PublicKeySize)
	}
	if !ed25519.Verify(publicKey, message, signature) {
		return errMismatch
	}
	return nil
}

func verifyBIP340(publicKey, digest, signature []byte) error {
	key, err := schnorr.ParsePubKey(publicKey)
	if err != nil {
		return err
	}
	parsed, err := schnorr.ParseSignature(signature)
	if err != nil {
		return err
	}
	if !parsed.Verify(digest, key) {
		return errMismatch
	}
	return nil
}

// verifyECDSA relies on SEC 1, section 4.1.6: a signature is valid under the key that it recovers.
func verifyECDSA(publicKey, digest, signature []byte, recoveryID byte) error {
	var s btcec.ModNScalar
	if overflow := s.SetByteSlice(signature[32:]); overflow || s.IsOverHalfOrder() {
		return errors.New("s exceeds half of the group order")
	}
	if recoveryID > 3 {
		return fmt.Errorf("recovery_id is %d, expected 0 to 3", recoveryID)
	}
	recovered, _, err := ecdsa.RecoverCompact(append([]byte{compactHeader + recoveryID}, signature...), digest)
	if err != nil {
		return err
	}
	if !bytes.Equal(recovered.SerializeCompressed(), publicKey) {
		return errMismatch
	}
	return nil
}
