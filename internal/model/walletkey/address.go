package walletkey

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"slices"

	"github.com/btcsuite/btcd/address/v2/bech32"
	"github.com/mr-tron/base58"
	"gitlab.com/yawning/secp256k1-voi/secec"
	"golang.org/x/crypto/ripemd160" //nolint:staticcheck // P2WPKH is defined with RIPEMD-160.
	"golang.org/x/crypto/sha3"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/bip32"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
)

// bitcoinPrefixes lists the human-readable parts of mainnet, testnet and regtest.
var bitcoinPrefixes = []string{"bc", "tb", "bcrt"}

// Addresses holds a key's address on each chain that its scheme serves.
type Addresses struct {
	Solana, Ethereum, Bitcoin string
}

// AddressOptions select the key and the network of an address.
type AddressOptions struct {
	Path       []uint32
	MerkleRoot []byte
	// BitcoinPrefix is "bc" (the default), "tb" or "bcrt".
	BitcoinPrefix string
}

func (o AddressOptions) getBitcoinPrefix() (string, error) {
	prefix := cmp.Or(o.BitcoinPrefix, bitcoinPrefixes[0])
	if !slices.Contains(bitcoinPrefixes, prefix) {
		return "", apierror.New(apierror.InvalidArgument, "the Bitcoin prefix is %q, expected one of %v", prefix, bitcoinPrefixes)
	}
	return prefix, nil
}

// DeriveXpub returns the extended public key at options.Path: an xpub for mainnet, and otherwise a tpub.
func (r Root) DeriveXpub(options AddressOptions) (string, error) {
	prefix, err := options.getBitcoinPrefix()
	if err != nil {
		return "", err
	}
	child, err := r.deriveChild(options.Path)
	if err != nil {
		return "", err
	}
	if prefix == bitcoinPrefixes[0] {
		return child.FormatXpub(bip32.Mainnet), nil
	}
	return child.FormatXpub(bip32.Testnet), nil
}

// DeriveAddresses returns the Solana address of an Ed25519 key, the P2TR address
// of a BIP-340 key, or the Ethereum and P2WPKH addresses of an ECDSA key.
func (r Root) DeriveAddresses(options AddressOptions) (addresses Addresses, err error) {
	prefix, err := options.getBitcoinPrefix()
	if err != nil {
		return Addresses{}, err
	}
	publicKey, err := r.DerivePublicKey(Derivation{Path: options.Path, Taproot: r.Scheme == keyid.BIP340, MerkleRoot: options.MerkleRoot})
	if err != nil {
		return Addresses{}, err
	}
	switch r.Scheme {
	case keyid.Ed25519:
		addresses.Solana = base58.Encode(publicKey)
	case keyid.BIP340:
		addresses.Bitcoin, err = formatWitnessAddress(prefix, 1, publicKey)
	case keyid.ECDSA:
		if addresses.Ethereum, err = formatEthereumAddress(publicKey); err != nil {
			return Addresses{}, err
		}
		inner, outer := sha256.Sum256(publicKey), ripemd160.New()
		outer.Write(inner[:])
		addresses.Bitcoin, err = formatWitnessAddress(prefix, 0, outer.Sum(nil))
	}
	return addresses, err
}

// formatWitnessAddress follows BIP-173 for version 0, and BIP-350 for later versions.
func formatWitnessAddress(prefix string, version byte, program []byte) (string, error) {
	data, err := bech32.ConvertBits(program, 8, 5, true)
	if err != nil {
		return "", err
	}
	if data = append([]byte{version}, data...); version == 0 {
		return bech32.Encode(prefix, data)
	}
	return bech32.EncodeM(prefix, data)
}

func computeKeccak256(data []byte) []byte {
	hash := sha3.NewLegacyKeccak256()
	hash.Write(data)
	return hash.Sum(nil)
}

// formatEthereumAddress writes the checksum of EIP-55: a letter is upper case
// if the same digit of the hash of the lower-case address is at least 8.
func formatEthereumAddress(compressed []byte) (string, error) {
	key, err := secec.NewPublicKey(compressed)
	if err != nil {
		return "", apierror.New(apierror.InvalidArgument, "invalid secp256k1 public key: %v", err)
	}
	digits := hex.AppendEncode(nil, computeKeccak256(key.Bytes()[1:])[12:])
	checksum := hex.EncodeToString(computeKeccak256(digits))
	for i, digit := range digits {
		if digit >= 'a' && checksum[i] >= '8' {
			digits[i] = digit - 'a' + 'A'
		}
	}
	return "0x" + string(digits), nil
}
