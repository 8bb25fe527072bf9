package client

import (
	"fmt"
	"slices"
	"time"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/internal/api/apiwire"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/bip32"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/model/walletkey"
)

// Scheme is a signature scheme. Its text form is its name.
type Scheme = keyid.Scheme

// The signature schemes.
const (
	// Ed25519 ("ed25519") signs a message of up to 64 KiB.
	Ed25519 = keyid.Ed25519
	// BIP340 ("bip340") signs 32 bytes with Schnorr on secp256k1.
	BIP340 = keyid.BIP340
	// ECDSA ("ecdsa-secp256k1") signs a digest of 32 bytes.
	ECDSA = keyid.ECDSA
)

// ParseScheme returns the scheme with the given name.
func ParseScheme(name string) (Scheme, error) { return keyid.ParseScheme(name) }

// ParsePath parses a non-hardened BIP-32 path such as "0/5" or "m/0/5".
func ParsePath(text string) ([]uint32, error) {
	path, err := bip32.ParsePath(text)
	if err != nil {
		return nil, apierror.New(apierror.InvalidArgument, "%v", err)
	}
	return path, nil
}

// KeyState is a key's position in its lifecycle. Only an enabled key signs.
type KeyState string

// The states of a key.
const (
	KeyEnabled         KeyState = "enabled"
	KeyDisabled        KeyState = "disabled"
	KeyPendingDeletion KeyState = "pending_deletion"
	KeyDeleted         KeyState = "deleted"
)

// Key is the public record of a key.
type Key struct {
	ID     string
	Scheme Scheme
	// IsConfirmed reports that 4 members attested the owner, the state and the
	// chain code. Scheme and PublicKey are always verified against ID.
	IsConfirmed bool
	// PublicKey has 32 bytes, or 33 for ECDSA.
	PublicKey []byte
	// Epoch is the epoch of the key's shard. It is informational and unverified.
	Epoch uint64
	State KeyState
	// DeleteAt is the time at which a pending deletion becomes final, or zero.
	DeleteAt time.Time
	// Owner is empty, or the result of EncodeOwner or OwnerSet.Encode.
	Owner     []byte
	OwnerType OwnerType
	// Recovery is nil unless a recovery is pending.
	Recovery *Recovery
	// Namespace is empty for the namespace "default".
	Namespace string
	// IsImported reports that the key comes from ImportKeys, and so has existed whole.
	IsImported bool
	// LacksOrigin is set only by an import. The key was imported earlier without its position in the wallet, so its xpub
	// has depth 0, unlike the wallet's. The addresses are the same.
	LacksOrigin bool
	// UnhealedNodes is set only by RefreshKey. It lists the nodes that took no part with new keys, so that an earlier copy
	// of them still gives their shares. UnhealedRunningNodes lists those of them that are not down or refused.
	UnhealedNodes, UnhealedRunningNodes []int

	root              walletkey.Root
	sessionGeneration []byte
}

// decodeNodes returns, in order, the nodes of a group that numbers has.
func decodeNodes(group uint16, numbers []uint32) (nodes []int) {
	for i := range seat.Full.All() {
		if node := topology.GetNodeNumber(group, i); slices.Contains(numbers, uint32(node)) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

func encodeNodes(nodes []int) (numbers []uint32) {
	for _, node := range nodes {
		numbers = append(numbers, uint32(node))
	}
	return numbers
}

func decodeKeys(group uint16, messages []*dilmunv1.Key) ([]Key, error) {
	keys := make([]Key, len(messages))
	for i, message := range messages {
		id, root, err := apiwire.DecodeRoot(message)
		if err != nil {
			return nil, err
		}
		if id.Group != group {
			return nil, fmt.Errorf("key %v is in group %d, expected %d", id, id.Group, group)
		}
		keys[i] = Key{
			ID: message.GetKeyId(), Scheme: id.Scheme, PublicKey: id.Scheme.FormatPublicKey(root.PublicKey),
			Epoch: message.GetEpoch(), State: KeyState(message.GetState()), Owner: message.GetOwner(), OwnerType: auth.Owner(message.GetOwner()).GetType(),
			UnhealedNodes: decodeNodes(group, message.GetUnhealedNodes()), UnhealedRunningNodes: decodeNodes(group, message.GetUnhealedRunningNodes()),
			Namespace: message.GetNamespace(), IsImported: message.GetIsImported(), sessionGeneration: message.GetSessionGeneration(),
			root: root,
		}
		if len(message.GetPendingOwner()) > 0 {
			keys[i].Recovery = &Recovery{Owner: message.GetPendingOwner(), RecoverAt: time.UnixMilli(message.GetRecoverAtMs())}
		}
		if message.GetDeleteAtMs() != 0 {
			keys[i].DeleteAt = time.UnixMilli(message.GetDeleteAtMs())
		}
	}
	return keys, nil
}

// Derivation selects a key that is derived from a stored one. The zero value
// selects the stored key itself.
type Derivation struct {
	// Path is a non-hardened BIP-32 path, for BIP340 and ECDSA.
	Path []uint32
	// Taproot selects the BIP-341 output key of the key at Path, for BIP340.
	Taproot bool
	// MerkleRoot is the root of the Taproot script tree, if there is one.
	MerkleRoot []byte
}

// checkDerivable refuses to derive from a Key that the SDK did not make, or from a chain
// code that one server chose: nobody could sign for the resulting addresses.
func (k *Key) checkDerivable(usesChainCode bool) error {
	if k == nil || len(k.root.PublicKey) == 0 {
		return apierror.New(apierror.InvalidArgument, "the key is not a result of CreateKey, GetKey or ListKeys; store its ID, and load it with GetKey")
	}
	if usesChainCode && !k.IsConfirmed {
		return apierror.New(apierror.NoQuorum, "4 members have not confirmed the chain code of key %s; call GetKey while its group has a quorum", k.ID)
	}
	return nil
}

// checkReceivable is checkDerivable for a result to which funds may be sent.
func (k *Key) checkReceivable(usesChainCode bool) error {
	if k != nil && k.State == KeyDeleted {
		return apierror.New(apierror.KeyDeleted, "key %s is deleted, so funds at its addresses cannot be spent; create a key with a new label", k.ID)
	}
	return k.checkDerivable(usesChainCode)
}

// DerivePublicKey returns the public key under which Sign signs with derivation.
func (k *Key) DerivePublicKey(derivation Derivation) ([]byte, error) {
	if err := k.checkDerivable(len(derivation.Path) > 0); err != nil {
		return nil, err
	}
	return k.root.DerivePublicKey(walletkey.Derivation(derivation))
}

// FormatXpub is DeriveXpub for mainnet.
func (k *Key) FormatXpub(path []uint32) (string, error) {
	return k.DeriveXpub(AddressOptions{Path: path})
}

// DeriveXpub returns the extended public key of a BIP340 or ECDSA key at
// options.Path, which may be empty. For a test network it starts with "tpub".
func (k *Key) DeriveXpub(options AddressOptions) (string, error) {
	if err := k.checkReceivable(true); err != nil {
		return "", err
	}
	return k.root.DeriveXpub(walletkey.AddressOptions(options))
}

// Addresses holds a key's address on each chain that its scheme serves. The others are empty.
type Addresses struct {
	// Solana is set for Ed25519.
	Solana string `json:"solana,omitempty"`
	// Ethereum is set for ECDSA, with the checksum of EIP-55.
	Ethereum string `json:"ethereum,omitempty"`
	// Bitcoin is P2WPKH for ECDSA. For BIP340 it is P2TR, which is spent by signing with Taproot set.
	Bitcoin string `json:"bitcoin,omitempty"`
}

// AddressOptions select the key and the network of an address.
type AddressOptions struct {
	// Path is a non-hardened BIP-32 path.
	Path []uint32
	// MerkleRoot is the root of the Taproot script tree, if there is one.
	MerkleRoot []byte
	// BitcoinPrefix is "bc" (mainnet, the default), "tb" (testnet, signet) or "bcrt" (regtest).
	BitcoinPrefix string
}

// DeriveAddresses returns the key's addresses, or CodeKeyDeleted.
func (k *Key) DeriveAddresses(options AddressOptions) (Addresses, error) {
	if err := k.checkReceivable(len(options.Path) > 0); err != nil {
		return Addresses{}, err
	}
	addresses, err := k.root.DeriveAddresses(walletkey.AddressOptions(options))
	return Addresses(addresses), err
}
