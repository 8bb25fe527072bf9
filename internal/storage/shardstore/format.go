package shardstore

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"github.com/dilmun-keyvault/dilmun/internal/base/release"
	"github.com/dilmun-keyvault/dilmun/internal/storage/keystore"
)

// The identity file is one header. A shard file is a header and a ciphertext.
// Integers are big-endian.
//
//	header           DLMS | version (4) | SHA-256 of the identity (32) | CRC-32C (4)
//	ciphertext       nonce (12) | AES-256-GCM of the plaintext | tag (16)
//	plaintext        epoch (8) | update key (32) | offered key (32) | shares
//	additional data  header | shard number (4)
const (
	headerMagic      = "DLMS"
	formatVersion    = 1
	digestOffset     = 8
	checksumOffset   = digestOffset + 32
	headerSize       = checksumOffset + 4
	updateKeyOffset  = 8
	offeredKeyOffset = updateKeyOffset + 32
	sharesOffset     = offeredKeyOffset + 32
	sealOverhead     = 12 + 16
	maxFileSize      = headerSize + sealOverhead + sharesOffset + MaxSharesSize
)

// MaxSharesSize is the maximum length of Shard.Shares in bytes.
const MaxSharesSize = 1 << 20

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// Shard is one member's secret state of one shard at one epoch.
type Shard struct {
	Epoch uint64
	// Shares holds 32 bytes per slot.
	Shares []byte
	// UpdateKey opens the update from Epoch to the next epoch.
	UpdateKey [32]byte
	// OfferedKey is the fresh update key of a refresh in progress, or zero.
	OfferedKey [32]byte
}

// Erase zeroes the secrets of s in memory. A nil s is allowed.
func (s *Shard) Erase() {
	if s != nil {
		clear(s.Shares)
		clear(s.UpdateKey[:])
		clear(s.OfferedKey[:])
	}
}

func encodeHeader(version uint32, identityDigest [32]byte) []byte {
	header := append(binary.BigEndian.AppendUint32([]byte(headerMagic), version), identityDigest[:]...)
	return binary.BigEndian.AppendUint32(header, crc32.Checksum(header, castagnoliTable))
}

// decodeHeader returns the identity digest at the start of data. It returns
// ErrCorrupt for damage, and a different error for an intact header of another version.
func decodeHeader(data []byte) (identityDigest [32]byte, err error) {
	if len(data) < headerSize {
		return identityDigest, fmt.Errorf("%w: the file has only %d bytes", ErrCorrupt, len(data))
	}
	version, digest := binary.BigEndian.Uint32(data[len(headerMagic):]), [32]byte(data[digestOffset:])
	if !bytes.HasPrefix(data, encodeHeader(version, digest)) {
		return identityDigest, fmt.Errorf("%w: the header is invalid", ErrCorrupt)
	}
	if version != formatVersion {
		return identityDigest, fmt.Errorf("format version is %d, expected %d; %w", version, formatVersion, release.ErrUnknownFormat)
	}
	return digest, nil
}

func newCipher(key *keystore.SealingKey) cipher.AEAD {
	block, err := aes.NewCipher(key[:])
	if err != nil {
		panic(err) // A SealingKey has a valid AES key size.
	}
	aead, err := cipher.NewGCMWithRandomNonce(block)
	if err != nil {
		panic(err) // block is from aes.NewCipher.
	}
	return aead
}

func buildAdditionalData(header []byte, shard uint32) []byte {
	return binary.BigEndian.AppendUint32(bytes.Clone(header), shard)
}

// sealShard returns the content of a shard file.
func sealShard(key *keystore.SealingKey, header []byte, shard uint32, content *Shard) []byte {
	plaintext := make([]byte, sharesOffset+len(content.Shares))
	defer clear(plaintext)
	binary.BigEndian.PutUint64(plaintext, content.Epoch)
	copy(plaintext[updateKeyOffset:], content.UpdateKey[:])
	copy(plaintext[offeredKeyOffset:], content.OfferedKey[:])
	copy(plaintext[sharesOffset:], content.Shares)
	file := append(make([]byte, 0, headerSize+sealOverhead+len(plaintext)), header...)
	return newCipher(key).Seal(file, nil, plaintext, buildAdditionalData(header, shard))
}

// unsealShard returns the content of file, or nil if key does not open it. It
// authenticates the expected header, so damage to the stored one loses no share.
func unsealShard(key *keystore.SealingKey, header []byte, shard uint32, file []byte) *Shard {
	if len(file) < headerSize+sealOverhead+sharesOffset {
		return nil
	}
	plaintext, err := newCipher(key).Open(nil, nil, file[headerSize:], buildAdditionalData(header, shard))
	if err != nil {
		return nil
	}
	defer clear(plaintext[:sharesOffset])
	return &Shard{
		Epoch:      binary.BigEndian.Uint64(plaintext),
		UpdateKey:  [32]byte(plaintext[updateKeyOffset:]),
		OfferedKey: [32]byte(plaintext[offeredKeyOffset:]),
		Shares:     plaintext[sharesOffset:],
	}
}
