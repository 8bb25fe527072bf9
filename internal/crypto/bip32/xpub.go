package bip32

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/mr-tron/base58"
)

// An xpub is the Base58 encoding of
//
//	version (4) | depth (1) | parent fingerprint (4) | child index (4) | chain code (32) | key (33) | checksum (4)
const xpubChecksumSize = 4

// Version is the first field of an xpub, which names its network.
type Version uint32

// The versions of BIP-32. Signet and regtest use that of testnet.
const (
	Mainnet Version = 0x0488b21e
	Testnet Version = 0x043587cf
)

// Origin is the position of an extended key in its wallet, which its xpub states. It is zero for a master key.
type Origin struct {
	Depth             uint8   `cbor:"1,keyasint,omitzero"`
	ParentFingerprint [4]byte `cbor:"2,keyasint,omitzero"`
	ChildIndex        uint32  `cbor:"3,keyasint,omitzero"`
}

// NewOrigin takes the fingerprint as a big-endian number.
func NewOrigin(depth uint8, parentFingerprint, childIndex uint32) Origin {
	return Origin{Depth: depth, ParentFingerprint: [4]byte(binary.BigEndian.AppendUint32(nil, parentFingerprint)), ChildIndex: childIndex}
}

// FormatXpub returns the serialization of k.
func (k ExtendedKey) FormatXpub(version Version) string {
	data := binary.BigEndian.AppendUint32(nil, uint32(version))
	data = append(data, k.Depth)
	data = append(data, k.ParentFingerprint[:]...)
	data = binary.BigEndian.AppendUint32(data, k.ChildIndex)
	data = append(data, k.ChainCode[:]...)
	data = append(data, k.PublicKey[:]...)
	digest := sha256.Sum256(data)
	digest = sha256.Sum256(digest[:])
	return base58.Encode(append(data, digest[:xpubChecksumSize]...))
}
