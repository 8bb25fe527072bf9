package roster

import (
	"crypto/ed25519"
	"crypto/sha256"
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/edverify"
)

// rememberedSignatureCount covers the seals of one page of the log.
const rememberedSignatureCount = 1 << 14

// validSignatures holds the hash of key, signature and message for the last successful verifications. A member meets most
// signatures again: a seal in its exchange and in the log, a tick's report in the proposal and in the entry, a link in each chain, a change in the API and in the log.
var validSignatures, _ = lru.New[[sha256.Size]byte, struct{}](rememberedSignatureCount) // Only a size below 1 fails.

// Verify reports whether signature is this key's signature of digest.
func (k Key) Verify(digest [32]byte, signature []byte) bool {
	return k.VerifyMessage(digest[:], signature)
}

// VerifyMessage is Verify for a message of any length.
func (k Key) VerifyMessage(message, signature []byte) bool {
	if len(signature) != ed25519.SignatureSize {
		return false
	}
	hash := sha256.Sum256(slices.Concat(k[:], signature, message))
	if _, isFound := validSignatures.Get(hash); isFound {
		return true
	}
	isValid := edverify.Verify(k, message, signature)
	if isValid {
		validSignatures.Add(hash, struct{}{})
	}
	return isValid
}
