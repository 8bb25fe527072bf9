package apitest

import (
	"crypto/ed25519"
	"fmt"

	"github.com/btcsuite/btcd/btcec/v2"
	"github.com/btcsuite/btcd/btcec/v2/ecdsa"
	"github.com/btcsuite/btcd/btcec/v2/schnorr"
	"github.com/btcsuite/btcd/chainhash/v2"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/bip32"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/ownership"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing"
)

// compactHeaderOffset is what btcec adds to the recovery ID of a compressed key.
const compactHeaderOffset = 27 + 4

func deriveSlotKeys(id keyid.ID) (ed25519.PrivateKey, *btcec.PrivateKey) {
	edwardsKey := DeriveKey(fmt.Sprint("slot", id.Group, id.Slot))
	secp256k1Key, _ := btcec.PrivKeyFromBytes(edwardsKey.Seed())
	return edwardsKey, secp256k1Key
}

func derivePublicKey(id keyid.ID) []byte {
	edwardsKey, secp256k1Key := deriveSlotKeys(id)
	if id.Scheme == keyid.Ed25519 {
		return edwardsKey.Public().(ed25519.PublicKey)
	}
	return secp256k1Key.PubKey().SerializeCompressed()
}

func addTweak(key *btcec.PrivateKey, tweak [32]byte) {
	var scalar btcec.ModNScalar
	scalar.SetBytes(&tweak)
	key.Key.Add(&scalar)
}

func signRequest(key keyring.Key, request *auth.Request) (*signing.Result, error) {
	if key.State != keyring.KeyEnabled {
		return nil, apierror.New(apierror.KeyDisabled, "the key is disabled")
	}
	if err := ownership.VerifyOwner(request, ClusterID, key.Owner); err != nil {
		return nil, err
	}
	result := &signing.Result{Epoch: key.Epoch, Signers: seat.NewSet(0, 2, 4, 6), PublicKey: key.PublicKey}
	edwardsKey, privateKey := deriveSlotKeys(key.ID)
	if key.ID.Scheme == keyid.Ed25519 {
		result.Signature = ed25519.Sign(edwardsKey, request.Message)
		return result, nil
	}
	_, tweak, err := bip32.ExtendedKey{PublicKey: [33]byte(key.PublicKey), ChainCode: key.GetChainCode()}.Derive(request.Path)
	if err != nil {
		return nil, err
	}
	addTweak(privateKey, tweak)
	if key.ID.Scheme == keyid.ECDSA {
		compact := ecdsa.SignCompact(privateKey, request.Message, true)
		result.Signature, result.RecoveryID, result.PublicKey = compact[1:], compact[0]-compactHeaderOffset, privateKey.PubKey().SerializeCompressed()
		return result, nil
	}
	if request.Taproot {
		if privateKey.PubKey().Y().Bit(0) == 1 {
			privateKey.Key.Negate()
		}
		addTweak(privateKey, *chainhash.TaggedHash(chainhash.TagTapTweak, schnorr.SerializePubKey(privateKey.PubKey()), request.MerkleRoot))
	}
	signature, err := schnorr.Sign(privateKey, request.Message)
	if err != nil {
		return nil, err
	}
	result.Signature, result.PublicKey = signature.Serialize(), schnorr.SerializePubKey(privateKey.PubKey())
	return result, nil
}
