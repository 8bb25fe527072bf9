// Package keyid defines key IDs. An ID names the group, shard and slot of a
// key, so routing needs no directory, and it is bound to the public key, so
// its holder can check any public key that a server returns.
package keyid

import (
	"crypto/sha256"
	"encoding/base32"
	"encoding/binary"
	"hash/crc32"
	"strings"

	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
)

// The text form is "key_" followed by 30 bytes in lower-case base 32 (RFC 4648),
// with big-endian integers:
//
//	| format 1 | scheme 1 | group 2 | shard 4 | slot 2 | binding 16 | CRC-32 4 |
const (
	prefix        = "key_"
	formatVersion = 1
	locationSize  = 10
	bindingSize   = 16
	payloadSize   = locationSize + bindingSize
	binarySize    = payloadSize + crc32.Size
	textSize      = len(prefix) + binarySize*8/5
	bindingDomain = "dilmun/v1/key-id"
)

var encoding = base32.NewEncoding("abcdefghijklmnopqrstuvwxyz234567").WithPadding(base32.NoPadding)

// ID identifies a key. The zero value identifies none.
type ID struct {
	_      struct{} `cbor:",toarray"`
	Group  uint16
	Shard  uint32
	Slot   uint16
	Scheme Scheme
	// Binding is a truncated SHA-256 hash of the other fields and the public key.
	Binding [bindingSize]byte
}

// New returns the ID of a key. compressedPublicKey has 32 bytes for Ed25519,
// and 33 bytes for both secp256k1 schemes.
func New(group uint16, shard uint32, slot uint16, scheme Scheme, compressedPublicKey []byte) ID {
	id := ID{Group: group, Shard: shard, Slot: slot, Scheme: scheme}
	input := append(make([]byte, 0, 64), bindingDomain...)
	digest := sha256.Sum256(append(id.appendLocation(input), compressedPublicKey...))
	copy(id.Binding[:], digest[:])
	return id
}

// IsZero reports whether id is the zero value.
func (id ID) IsZero() bool { return id == ID{} }

// MatchesPublicKey reports whether id is bound to compressedPublicKey.
func (id ID) MatchesPublicKey(compressedPublicKey []byte) bool {
	return id == New(id.Group, id.Shard, id.Slot, id.Scheme, compressedPublicKey)
}

func (id ID) appendLocation(buffer []byte) []byte {
	buffer = append(buffer, formatVersion, byte(id.Scheme))
	buffer = binary.BigEndian.AppendUint16(buffer, id.Group)
	buffer = binary.BigEndian.AppendUint32(buffer, id.Shard)
	return binary.BigEndian.AppendUint16(buffer, id.Slot)
}

// String returns the text form of id.
func (id ID) String() string { return string(id.AppendString(make([]byte, 0, textSize))) }

// AppendString appends the text form of id to text.
func (id ID) AppendString(text []byte) []byte {
	payload := append(id.appendLocation(make([]byte, 0, binarySize)), id.Binding[:]...)
	payload = binary.BigEndian.AppendUint32(payload, crc32.ChecksumIEEE(payload))
	return encoding.AppendEncode(append(text, prefix...), payload)
}

// Parse decodes the text form. Every error has the code InvalidArgument.
func Parse(text string) (ID, error) {
	encoded, hasPrefix := strings.CutPrefix(text, prefix)
	if !hasPrefix || len(text) != textSize {
		return ID{}, apierror.New(apierror.InvalidArgument,
			"key ID %.64q is malformed, expected %d characters that start with %q", text, textSize, prefix)
	}
	data, err := encoding.DecodeString(encoded)
	if err != nil || len(data) != binarySize ||
		crc32.ChecksumIEEE(data[:payloadSize]) != binary.BigEndian.Uint32(data[payloadSize:]) {
		return ID{}, apierror.New(apierror.InvalidArgument, "key ID %q has an invalid checksum; check it for a typing error", text)
	}
	id := ID{
		Scheme:  Scheme(data[1]),
		Group:   binary.BigEndian.Uint16(data[2:]),
		Shard:   binary.BigEndian.Uint32(data[4:]),
		Slot:    binary.BigEndian.Uint16(data[8:]),
		Binding: [bindingSize]byte(data[locationSize:payloadSize]),
	}
	if data[0] != formatVersion || !id.Scheme.IsValid() {
		return ID{}, apierror.New(apierror.InvalidArgument,
			"key ID %q has format %d and scheme %d, which this version does not support", text, data[0], data[1])
	}
	return id, nil
}

// MarshalText implements encoding.TextMarshaler. The zero value gives the empty text.
func (id ID) MarshalText() ([]byte, error) {
	if id.IsZero() {
		return []byte{}, nil
	}
	return []byte(id.String()), nil
}

// UnmarshalText implements encoding.TextUnmarshaler. The empty text gives the zero value.
func (id *ID) UnmarshalText(text []byte) error {
	if len(text) == 0 {
		*id = ID{}
		return nil
	}
	parsed, err := Parse(string(text))
	if err == nil {
		*id = parsed
	}
	return err
}
