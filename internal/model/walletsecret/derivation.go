package walletsecret

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha512"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/btcsuite/btcd/btcutil/v2/hdkeychain"
	"github.com/btcsuite/btcd/chaincfg/v2"
	bip39 "github.com/cosmos/go-bip39"
	"golang.org/x/text/unicode/norm"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/bip32"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
)

var errSecondChainCode = errors.New("chain_code is set, but a mnemonic or an xprv has its own")

// privateVersions are those of extended private keys in BIP-32 and SLIP-0132, and that of Dogecoin.
var privateVersions = []uint32{
	0x0488ade4, 0x049d7878, 0x04b2430c, 0x0295b005, 0x02aa7a99, // xprv, yprv, zprv, Yprv, Zprv
	0x04358394, 0x044a4e28, 0x045f18bc, 0x024285b5, 0x02575048, // tprv, uprv, vprv, Uprv, Vprv
	0x019d9cfe, 0x01b26792, 0x0436ef7d, 0x02fac398, // Ltpv, Mtpv, ttpv, dgpv
}

// parsePath accepts hardened indexes, unlike bip32.ParsePath. "" and "m" are the empty path.
func parsePath(text string) (path []uint32, err error) {
	components := strings.Split(strings.ToLower(strings.TrimSpace(text)), "/")
	if components[0] == "m" || text == "" {
		components = components[1:]
	}
	if len(components) > bip32.MaxPathLength {
		return nil, fmt.Errorf("path has %d components, expected at most %d", len(components), bip32.MaxPathLength)
	}
	for position, component := range components {
		var offset uint32
		if strings.HasSuffix(component, "'") || strings.HasSuffix(component, "h") {
			component, offset = component[:len(component)-1], bip32.FirstHardenedIndex
		}
		index, err := strconv.ParseUint(component, 10, 31)
		if err != nil {
			return nil, fmt.Errorf("component %d of path is no index from 0 to %d with an optional ' or h; write a path such as m/44'/60'/0'/0/0", position+1, bip32.FirstHardenedIndex-1)
		}
		path = append(path, uint32(index)+offset)
	}
	return path, nil
}

func parseExtendedKey(text string, export Export) (*Secret, error) {
	key, err := hdkeychain.NewKeyFromString(text)
	switch {
	case err != nil:
		return nil, errors.New("private_key has the size of an xprv, but a wrong checksum or an invalid key; check it for a typing error")
	case !key.IsPrivate():
		return nil, errors.New("private_key is an extended public key, expected an xprv")
	}
	defer key.Zero()
	switch {
	case !slices.Contains(privateVersions, binary.BigEndian.Uint32(key.Version())):
		return nil, errors.New("private_key has the size of an xprv, but not the version of one; expected a prefix such as xprv, yprv, zprv or tprv")
	case key.Depth() == 0 && (key.ParentFingerprint() != 0 || key.ChildIndex() != 0):
		return nil, errors.New("private_key has depth 0, but a parent fingerprint or a child index, which BIP-32 forbids; export it again")
	}
	return deriveSecp256k1(key, export)
}

// checkPathStart refuses a path that may start at the master key, unless the key is one. Wallets export an
// account's xprv beside such a path, also without the m, and appending it would give a key that holds no funds.
func checkPathStart(depth int, text string, path []uint32) error {
	if depth == 0 || len(path) == 0 {
		return nil
	}
	if strings.HasPrefix(strings.ToLower(strings.TrimSpace(text)), "m") || path[0] >= bip32.FirstHardenedIndex && len(path) >= depth {
		return fmt.Errorf("path starts like one from the master key, but the xprv has depth %d; omit path to import the xprv itself, "+
			"give a relative path such as 0/5, or import the master key with the whole path", depth)
	}
	return nil
}

// normalizePassphrase returns the form NFKD, which BIP-39 prescribes. Any passphrase gives a valid key, so no later check finds a changed one.
func normalizePassphrase(passphrase string) (string, error) {
	const graphemeJoiner = "\u034f"
	normalized := norm.NFKD.String(passphrase)
	switch {
	case strings.ContainsRune(passphrase, utf8.RuneError):
		return "", errors.New("passphrase is not UTF-8, or has the replacement character U+FFFD; check the encoding of its source")
	// Package norm produces the Stream-Safe Text Format, which inserts the joiner after 30 non-starters.
	case strings.Count(normalized, graphemeJoiner) != strings.Count(passphrase, graphemeJoiner):
		return "", errors.New("passphrase has more than 30 consecutive combining characters, which wallets normalize differently; import the wallet's xprv or private key")
	}
	return normalized, nil
}

// deriveSecp256k1 erases key.
func deriveSecp256k1(key *hdkeychain.ExtendedKey, export Export) (*Secret, error) {
	defer key.Zero()
	if len(export.ChainCode) > 0 {
		return nil, errSecondChainCode
	}
	path, err := parsePath(export.Path)
	if err := cmp.Or(err, checkPathStart(int(key.Depth()), export.Path, path)); err != nil {
		return nil, err
	}
	for position, index := range path {
		if key, err = key.Derive(index); err != nil {
			return nil, fmt.Errorf("component %d of path: %w", position+1, err)
		}
		defer key.Zero()
	}
	privateKey, err := key.ECPrivKey()
	if err != nil {
		return nil, err
	}
	defer privateKey.Zero()
	if chainCode := key.ChainCode(); [ChainCodeSize]byte(chainCode) != [ChainCodeSize]byte{} {
		encoding := privateKey.Key.Bytes()
		defer clear(encoding[:])
		return newSecp256k1Secret(encoding[:], chainCode, bip32.NewOrigin(key.Depth(), key.ParentFingerprint(), key.ChildIndex()))
	}
	return nil, errors.New("the chain code of the xprv is 0")
}

func parseMnemonic(text string, export Export) (*Secret, error) {
	words := strings.Fields(strings.ToLower(norm.NFKD.String(text)))
	mnemonic := strings.Join(words, " ")
	if len(words) < 12 || len(words) > 24 || len(words)%3 != 0 {
		return nil, fmt.Errorf("private_key has %d words, expected one, or a mnemonic of 12, 15, 18, 21 or 24", len(words))
	}
	for position, word := range words {
		if _, isListed := bip39.ReverseWordMap[word]; !isListed {
			return nil, fmt.Errorf("word %d of the mnemonic is not in the English list of BIP-39", position+1)
		}
	}
	if export.Path == "" {
		return nil, errors.New("a mnemonic needs the path that its wallet uses, such as m/44'/60'/0'/0/0 for Ethereum, m/84'/0'/0' for a Bitcoin account or m/44'/501'/0'/0' for Solana")
	}
	passphrase, err := normalizePassphrase(export.Passphrase)
	if err != nil {
		return nil, err
	}
	seed, err := bip39.NewSeedWithErrorChecking(mnemonic, passphrase)
	if err != nil {
		return nil, errors.New("the mnemonic has a wrong checksum; check its words and their order")
	}
	defer clear(seed)
	if export.Scheme == keyid.Ed25519 {
		return deriveEd25519(seed, export.Path)
	}
	master, err := hdkeychain.NewMaster(seed, &chaincfg.MainNetParams)
	if err != nil {
		return nil, err
	}
	return deriveSecp256k1(master, export)
}

// deriveEd25519 follows SLIP-0010. It refuses the empty path, for which that standard and solana-keygen give different keys.
func deriveEd25519(seed []byte, pathText string) (*Secret, error) {
	path, err := parsePath(pathText)
	if err != nil {
		return nil, err
	}
	if len(path) == 0 || slices.Min(path) < bip32.FirstHardenedIndex {
		return nil, errors.New("the path of an Ed25519 key needs one or more indexes that are all hardened, such as m/44'/501'/0'/0'")
	}
	computeNode := func(key []byte, parts ...[]byte) []byte {
		mac := hmac.New(sha512.New, key)
		for _, part := range parts {
			mac.Write(part)
		}
		return mac.Sum(nil)
	}
	node := computeNode([]byte("ed25519 seed"), seed)
	for _, index := range path {
		parent := node
		node = computeNode(parent[32:], []byte{0}, parent[:32], binary.BigEndian.AppendUint32(nil, index))
		clear(parent)
	}
	defer clear(node)
	return newEd25519Secret(node[:32]), nil
}
