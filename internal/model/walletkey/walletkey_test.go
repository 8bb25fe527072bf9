package walletkey_test

import (
	"encoding/hex"
	"encoding/json"
	"testing"

	"github.com/btcsuite/btcd/btcec/v2"
	"github.com/btcsuite/btcd/btcec/v2/ecdsa"
	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/walletkey"
	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

func decodeHex(t *testing.T, text string) []byte {
	data, err := hex.DecodeString(text)
	require.NoError(t, err)
	return data
}

func TestTaprootAddressesMatchBIP341Vectors(t *testing.T) {
	data := testenv.ReadVectors(t, "bip341-wallet.json")
	var vectors struct {
		ScriptPubKey []struct {
			Given        struct{ InternalPubkey string }
			Intermediary struct{ MerkleRoot string }
			Expected     struct{ Bip350Address string }
		}
	}
	require.NoError(t, json.Unmarshal(data, &vectors))
	require.NotEmpty(t, vectors.ScriptPubKey)
	for _, vector := range vectors.ScriptPubKey {
		for _, parity := range []string{"02", "03"} {
			root := walletkey.Root{Scheme: keyid.BIP340, PublicKey: decodeHex(t, parity+vector.Given.InternalPubkey)}
			addresses, err := root.DeriveAddresses(walletkey.AddressOptions{MerkleRoot: decodeHex(t, vector.Intermediary.MerkleRoot)})
			require.NoError(t, err)
			require.Equal(t, walletkey.Addresses{Bitcoin: vector.Expected.Bip350Address}, addresses)
		}
	}
}

func TestAddressesOfWellKnownKeys(t *testing.T) {
	// The generator is the public key of the private key 1, and the example of BIP-173.
	generator := walletkey.Root{Scheme: keyid.ECDSA, PublicKey: btcec.Generator().SerializeCompressed()}
	addresses, err := generator.DeriveAddresses(walletkey.AddressOptions{})
	require.NoError(t, err)
	require.Equal(t, walletkey.Addresses{Ethereum: "0x7E5F4552091A69125d5DfCb7b8C2659029395Bdf", Bitcoin: "bc1qw508d6qejxtdg4y5r3zarvary0c5xw7kv8f3t4"}, addresses)
	addresses, err = generator.DeriveAddresses(walletkey.AddressOptions{BitcoinPrefix: "tb"})
	require.NoError(t, err)
	require.Equal(t, "tb1qw508d6qejxtdg4y5r3zarvary0c5xw7kxpjzsx", addresses.Bitcoin)
	_, err = generator.DeriveAddresses(walletkey.AddressOptions{BitcoinPrefix: "ltc"})
	require.Error(t, err)

	addresses, err = walletkey.Root{Scheme: keyid.Ed25519, PublicKey: make([]byte, 32)}.DeriveAddresses(walletkey.AddressOptions{})
	require.NoError(t, err)
	require.Equal(t, walletkey.Addresses{Solana: "11111111111111111111111111111111"}, addresses)
}

func TestECDSARequiresLowSAndTheRecoveryID(t *testing.T) {
	privateKey, publicKey := btcec.PrivKeyFromBytes([]byte{42})
	digest := make([]byte, 32)
	compact := ecdsa.SignCompact(privateKey, digest, false)
	signature, recoveryID := compact[1:], compact[0]-27
	verify := func(recoveryID byte) bool {
		return walletkey.VerifySignature(keyid.ECDSA, publicKey.SerializeCompressed(), digest, signature, recoveryID)
	}
	require.True(t, verify(recoveryID))
	require.False(t, verify(recoveryID^1))
	require.False(t, verify(255))

	var s btcec.ModNScalar
	s.SetByteSlice(signature[32:])
	s.Negate().PutBytesUnchecked(signature[32:])
	require.False(t, verify(recoveryID^1))
}

// FuzzDerivePublicKey feeds in what a corrupt server controls.
func FuzzDerivePublicKey(f *testing.F) {
	for _, scheme := range keyid.Schemes {
		f.Add(uint8(scheme), btcec.Generator().SerializeCompressed(), make([]byte, 32), make([]byte, 64))
	}
	f.Fuzz(func(t *testing.T, scheme uint8, publicKey, chainCode, signature []byte) {
		root := walletkey.Root{Scheme: keyid.Scheme(scheme), PublicKey: publicKey, ChainCode: chainCode}
		if derived, err := root.DerivePublicKey(walletkey.Derivation{Path: []uint32{1}, Taproot: root.Scheme == keyid.BIP340}); err == nil {
			require.False(t, walletkey.VerifySignature(root.Scheme, derived, make([]byte, 32), signature, 0))
		}
	})
}
