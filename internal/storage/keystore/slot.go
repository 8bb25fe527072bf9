package keystore

import (
	"bytes"
	"crypto/ed25519"
	"crypto/subtle"
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"github.com/dilmun-keyvault/dilmun/internal/base/release"
	"github.com/dilmun-keyvault/dilmun/internal/storage/vfs"
)

// The file is an array of records. Record r has two slots, in blocks 2r and 2r+1,
// so a torn write damages only the slot being written. A slot is all zeros, or
// (integers are big-endian)
//
//	0       4         8        12         20               124      128     4096
//	| DLMK | version | record | sequence | payload, padded | CRC-32C | zeros |
//
// The valid slot with the higher sequence is the newer one. The payloads are
//
//	record 0          counter key (32) | ignored (16) | identity of the node, or zeros (32)
//	record 1          current seed (32) | pending seed (32) | 1 if there is a pending key
//	record 2          counter (8)
//	record 3 + shard  sealing key (32)
const (
	metadataRecord = iota
	memberKeyRecord
	counterRecord
	firstShardRecord
)

// The two versions have the same layout. The releases that wrote version 1 exit only for a keystore that they cannot open.
const firstFormatVersion, formatVersion = 1, 2

const (
	slotMagic      = "DLMK"
	payloadOffset  = 20
	checksumOffset = 124
	recordSize     = 2 * vfs.BlockSize
	maxRecordCount = firstShardRecord + MaxShardCount

	counterKeySize    = 32
	identityOffset    = counterKeySize + 16
	pendingFlagOffset = 2 * ed25519.SeedSize
)

var (
	castagnoliTable = crc32.MakeTable(crc32.Castagnoli)
	zeroBlock       [vfs.BlockSize]byte
)

type slotState uint8

const (
	// slotEmpty means that the block is zero on the device.
	slotEmpty slotState = iota
	// slotValid means that the block was durably written with sequence and payload.
	slotValid
	// slotUnknown means that the block is torn, damaged or the target of a failed
	// write. It may contain a key.
	slotUnknown
	// slotUnreadable means that Open could not read the block. It may hold the newest payload, so only an update overwrites it.
	slotUnreadable
)

type payload [checksumOffset - payloadOffset]byte

type slot struct {
	state    slotState
	sequence uint64
	payload  payload
}

type record [2]slot

// findNewestSlot returns the index of the newest valid slot, or -1. It compares
// sequences modulo 2^64, so an update is newer even if the sequence overflows.
func (r *record) findNewestSlot() int {
	switch {
	case r[1].state == slotValid && (r[0].state != slotValid || int64(r[1].sequence-r[0].sequence) > 0):
		return 1
	case r[0].state == slotValid:
		return 0
	}
	return -1
}

func (r *record) countSlots(state slotState) (count int) {
	for slotIndex := range r {
		if r[slotIndex].state == state {
			count++
		}
	}
	return count
}

func getSlotOffset(recordIndex, slotIndex int) int64 {
	return int64(recordIndex)*recordSize + int64(slotIndex)*vfs.BlockSize
}

// encodeSlot writes a valid slot into block, which must be zero.
func encodeSlot(block []byte, recordIndex int, source *slot) {
	copy(block, slotMagic)
	binary.BigEndian.PutUint32(block[4:], formatVersion)
	binary.BigEndian.PutUint32(block[8:], uint32(recordIndex))
	binary.BigEndian.PutUint64(block[12:], source.sequence)
	copy(block[payloadOffset:], source.payload[:])
	binary.BigEndian.PutUint32(block[checksumOffset:], crc32.Checksum(block[:checksumOffset], castagnoliTable))
}

// decodeSlot parses one block. It fails only for an intact slot of another
// version, which must not be mistaken for damage and erased.
func decodeSlot(block []byte, recordIndex int) (slot, error) {
	if !bytes.HasPrefix(block, []byte(slotMagic)) {
		if bytes.Equal(block, zeroBlock[:]) {
			return slot{state: slotEmpty}, nil
		}
		return slot{state: slotUnknown}, nil
	}
	if binary.BigEndian.Uint32(block[checksumOffset:]) != crc32.Checksum(block[:checksumOffset], castagnoliTable) {
		return slot{state: slotUnknown}, nil
	}
	if version := binary.BigEndian.Uint32(block[4:]); version < firstFormatVersion || version > formatVersion {
		return slot{}, fmt.Errorf("format version is %d, expected %d to %d; %w", version, firstFormatVersion, formatVersion, release.ErrUnknownFormat)
	}
	if binary.BigEndian.Uint32(block[8:]) != uint32(recordIndex) {
		return slot{state: slotUnknown}, nil
	}
	return slot{state: slotValid, sequence: binary.BigEndian.Uint64(block[12:]), payload: payload(block[payloadOffset:])}, nil
}

func (s *slot) hasSealingKey(key *SealingKey) bool {
	return s.state == slotValid && subtle.ConstantTimeCompare(s.payload[:len(key)], key[:]) == 1
}
