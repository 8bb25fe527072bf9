package client

import (
	"testing"

	"github.com/btcsuite/btcd/btcec/v2"
	"github.com/btcsuite/btcd/btcec/v2/schnorr"
	"github.com/stretchr/testify/require"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
)

// A corrupt coordinator answers with a valid signature under a key of its own, or under the root instead of the child.
func TestSignatureUnderAnotherKeyIsRefused(t *testing.T) {
	key, _ := btcec.PrivKeyFromBytes([]byte{1})
	otherKey, _ := btcec.PrivKeyFromBytes([]byte{2})
	id, message := keyid.New(0, 1, 0, BIP340, key.PubKey().SerializeCompressed()), make([]byte, 32)
	verify := func(signer *btcec.PrivateKey, path ...uint32) error {
		signature, err := schnorr.Sign(signer, message)
		require.NoError(t, err)
		response := &dilmunv1.SignResponse{RootPublicKey: signer.PubKey().SerializeCompressed(), ChainCode: make([]byte, 32)}
		return verifySignature(&auth.Request{KeyID: id, Message: message, Path: path}, response, &Signature{Scheme: BIP340, Bytes: signature.Serialize()})
	}
	require.NoError(t, verify(key))
	require.ErrorContains(t, verify(otherKey), "does not match the key ID")
	require.ErrorContains(t, verify(key, 1), "is invalid")
}
