// Package walletsecret parses private keys in the forms that wallets export. Only an importer
// runs it. Start with Parse. No error quotes any input, because a secret may be in the wrong field.
//
// The libraries for Base58, BIP-32 and BIP-39 are not constant time, and keep copies that this package cannot erase.
package walletsecret

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha512"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"

	"github.com/btcsuite/btcd/address/v2/base58"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/bip32"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
)

const (
	// MaxTextSize bounds Export.PrivateKey and Export.Passphrase. Decoding Base58 takes quadratic time.
	MaxTextSize = 1024
	// ChainCodeSize is the size of a BIP-32 chain code.
	ChainCodeSize = 32
	// extendedKeySize is the size of a decoded xprv, and checksumSize that of the checksum of Base58Check.
	extendedKeySize, checksumSize = 82, 4
)

// Export is a private key as a wallet exports it.
type Export struct {
	Scheme keyid.Scheme
	// PrivateKey is hex, a BIP-39 mnemonic, for secp256k1 also WIF or an xprv, and for Ed25519 also a Solana keypair in Base58 or JSON.
	PrivateKey string
	// Path selects the key of a mnemonic or an xprv, and Passphrase is that of a mnemonic.
	Path, Passphrase string
	// ChainCode accompanies a secp256k1 key in hex or WIF. It may be empty.
	ChainCode []byte
}

// Secret is a parsed private key.
type Secret struct {
	Scalar curve.Scalar
	// PublicKey is the compressed point.
	PublicKey []byte
	// ChainCode is empty if the export has none.
	ChainCode []byte
	// Origin is zero unless the key is below the master key of a mnemonic or an xprv.
	Origin bip32.Origin
}

// Parse returns the key that export describes. It refuses a field that would have no effect.
func Parse(export Export) (*Secret, error) {
	text := strings.TrimSpace(export.PrivateKey)
	isMnemonic := !strings.HasPrefix(text, "[") && strings.ContainsFunc(text, unicode.IsSpace)
	switch {
	case !export.Scheme.IsValid():
		return nil, fmt.Errorf("scheme is missing or unknown, expected one of %v", keyid.Schemes)
	case text == "":
		return nil, errors.New("private_key is missing or empty")
	case max(len(text), len(export.Passphrase)) > MaxTextSize:
		return nil, fmt.Errorf("private_key has %d bytes and passphrase %d, expected at most %d each", len(text), len(export.Passphrase), MaxTextSize)
	case export.Passphrase != "" && !isMnemonic:
		return nil, errors.New("passphrase is set, but private_key is no mnemonic")
	case len(export.ChainCode) > 0 && export.Scheme == keyid.Ed25519:
		return nil, fmt.Errorf("chain_code is set, but the scheme %v derives no child keys", export.Scheme)
	case len(export.ChainCode) > 0 && (len(export.ChainCode) != ChainCodeSize || [ChainCodeSize]byte(export.ChainCode) == [ChainCodeSize]byte{}):
		return nil, fmt.Errorf("chain_code has %d bytes, expected %d that are not all 0", len(export.ChainCode), ChainCodeSize)
	}
	if export.Scheme != keyid.Ed25519 && !isMnemonic && len(base58.Decode(text)) == extendedKeySize {
		return parseExtendedKey(text, export)
	} else if isMnemonic {
		return parseMnemonic(text, export)
	} else if export.Path != "" {
		return nil, errors.New("path is set, but private_key is no mnemonic, and no xprv of a secp256k1 key")
	}
	if export.Scheme == keyid.Ed25519 {
		return parseEd25519(text)
	}
	return parseSecp256k1(text, export.ChainCode)
}

// decodeHex returns nil and no error for text that is not meant as hex.
func decodeHex(text string) ([]byte, error) {
	digits, hasPrefix := strings.CutPrefix(strings.ToLower(text), "0x")
	if isHex := strings.Trim(digits, "0123456789abcdef") == ""; !isHex && !hasPrefix {
		return nil, nil
	} else if !isHex {
		return nil, errors.New("private_key starts with 0x, but has a character that is no hex digit")
	}
	decoded, err := hex.DecodeString(digits)
	if err != nil || len(decoded) == 0 {
		return nil, fmt.Errorf("private_key has %d hex digits, expected 64; check that no leading 0 was dropped", len(digits))
	}
	return decoded, nil
}

func parseSecp256k1(text string, chainCode []byte) (*Secret, error) {
	encoding, err := decodeHex(text)
	if encoding == nil && err == nil {
		encoding, err = decodeWIF(text)
	}
	if err != nil {
		return nil, err
	}
	defer clear(encoding)
	return newSecp256k1Secret(encoding, chainCode, bip32.Origin{})
}

// wifVersions are those of Bitcoin, its test networks, Litecoin, Dogecoin, its test network, and Dash.
// Other Base58Check text of that size may be public, such as a compressed point, whose import would give a key that anybody can compute.
var wifVersions = []byte{0x80, 0xef, 0xb0, 0x9e, 0xf1, 0xcc}

// decodeWIF accepts a key with or without the flag of a compressed public key.
func decodeWIF(text string) ([]byte, error) {
	const compressionFlag = 1
	payload, version, err := base58.CheckDecode(text)
	switch size := len(base58.Decode(text)) - 1 - checksumSize; {
	case size != curve.ScalarSize && size != curve.ScalarSize+1:
		return nil, errors.New("private_key is none of hex, WIF, xprv and mnemonic, which are the forms of a secp256k1 key; check the scheme")
	case err != nil:
		return nil, errors.New("private_key has the size of WIF, but a wrong checksum; check it for a typing error")
	case !slices.Contains(wifVersions, version):
		return nil, errors.New("private_key has the size of WIF, but not the version byte of Bitcoin, Litecoin, Dogecoin or Dash; check that it is a private key, and give it in hex")
	case len(payload) > curve.ScalarSize && payload[curve.ScalarSize] != compressionFlag:
		return nil, errors.New("private_key has the size of WIF, but an invalid compression flag")
	}
	return payload[:curve.ScalarSize], nil
}

func newSecp256k1Secret(encoding, chainCode []byte, origin bip32.Origin) (*Secret, error) {
	secret := &Secret{ChainCode: bytes.Clone(chainCode), Origin: origin}
	if len(encoding) != curve.ScalarSize {
		return nil, fmt.Errorf("private_key has %d bytes, expected %d for a secp256k1 key", len(encoding), curve.ScalarSize)
	}
	if secret.Scalar.Decode(curve.Secp256k1, encoding) != nil || secret.Scalar.IsZero() {
		return nil, errors.New("private_key is 0, or not below the order of secp256k1")
	}
	secret.PublicKey = new(curve.Point).MultiplyBase(&secret.Scalar).Encode()
	return secret, nil
}

func parseEd25519(text string) (*Secret, error) {
	encoding, err := decodeHex(text)
	defer func() { clear(encoding) }()
	switch {
	case err != nil:
		return nil, err
	case len(encoding) == ed25519.SeedSize:
		return newEd25519Secret(encoding), nil
	case encoding != nil:
	case strings.HasPrefix(text, "["):
		if json.Unmarshal([]byte(text), &encoding) != nil {
			return nil, errors.New("private_key starts with [, but is no JSON array of numbers from 0 to 255")
		}
	default:
		if encoding = base58.Decode(text); len(encoding) == 0 {
			return nil, errors.New("private_key is none of hex, Base58, JSON array and mnemonic, which are the forms of an Ed25519 key")
		}
	}
	// In Base58, 32 bytes are usually an address, whose import would give a key that anybody can compute.
	if len(encoding) != ed25519.PrivateKeySize {
		return nil, fmt.Errorf("private_key has %d bytes, expected a keypair of %d, or a seed of %d in hex; check the scheme, and that it is no address",
			len(encoding), ed25519.PrivateKeySize, ed25519.SeedSize)
	}
	secret := newEd25519Secret(encoding[:ed25519.SeedSize])
	if !bytes.Equal(secret.PublicKey, encoding[ed25519.SeedSize:]) {
		return nil, errors.New("the last 32 bytes of private_key are not the public key of its first 32; check it for a typing error")
	}
	return secret, nil
}

// newEd25519Secret expands a seed as RFC 8032, section 5.1.5 does. Threshold signing needs no nonce prefix.
func newEd25519Secret(seed []byte) *Secret {
	expanded := sha512.Sum512(seed)
	defer clear(expanded[:])
	expanded[0], expanded[31] = expanded[0]&248, expanded[31]&63|64
	clear(expanded[32:])
	secret := &Secret{}
	secret.PublicKey = new(curve.Point).MultiplyBase(secret.Scalar.SetWideBytes(curve.Ed25519, &expanded)).Encode()
	return secret
}
