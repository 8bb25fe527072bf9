package keyring

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/bip32"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
)

// Slot is the assignment of one generated key pair to a client. A further property of keys is another field with omitempty.
type Slot struct {
	Scheme keyid.Scheme `cbor:"1,keyasint,omitempty"`
	State  KeyState     `cbor:"2,keyasint,omitempty"`
	// DeleteAtMS is the Unix time at which a pending deletion becomes final.
	DeleteAtMS int64 `cbor:"3,keyasint,omitempty"`
	// Owner is the encoding of auth.Owner; empty if the key has none.
	Owner []byte `cbor:"4,keyasint,omitempty"`
	// Namespace is empty for the default one. It never changes.
	Namespace string `cbor:"242,keyasint,omitempty"`
	// Import is set for each record of a shard for imports, and for no other.
	Import Import `cbor:"240,keyasint,omitzero"`
	// SessionAnchor is the log's hash at the last entry that ended the key's sessions, or zero.
	SessionAnchor SessionAnchor `cbor:"241,keyasint,omitzero"`
	// RestoredAnchor is the SessionAnchor of the last lost branch for which a restore ended the key's sessions, so that a repetition ends none.
	RestoredAnchor SessionAnchor `cbor:"243,keyasint,omitzero"`
	// Origin is zero unless the key was imported as an extended key below a master key.
	Origin bip32.Origin `cbor:"244,keyasint,omitzero"`
}

// SessionAnchor is the start of a hash of the log, so nobody can certify a session key for the time after the next one.
type SessionAnchor [16]byte

// Import holds what an imported key has in place of derived values.
type Import struct {
	// Tweak is the private key minus the slot's generated one. It is canonical, and not 0.
	Tweak [32]byte `cbor:"1,keyasint"`
	// ChainCode is zero if the import had none.
	ChainCode [32]byte `cbor:"2,keyasint,omitzero"`
}

// Slots is an immutable list of a shard's records. It keeps them in their stored encoding, which has no pointer for the garbage collector to follow:
//
//	Scheme (1 byte) | State (1 byte) | size of extras (uvarint) | size of Owner (uvarint) | extras | Owner | size of Namespace (uvarint) | Namespace
//
// The last two are present only if State has namespaceFlag. extras is the CBOR of the other fields, or empty if all are zero. The zero value is an empty list.
type Slots struct {
	data    []byte
	offsets []uint32
	// pendingDeletions holds the indexes of the records with KeyPendingDeletion, in ascending order.
	pendingDeletions []int
	// schemeMask has the bit of each record's scheme.
	schemeMask uint64
}

const namespaceFlag = 0x80

// NewSlots returns the list of slots.
func NewSlots(slots ...Slot) (s Slots) {
	for _, slot := range slots {
		s = s.Append(slot, 1)
	}
	return s
}

func encodeSlot(slot Slot) []byte {
	others := slot
	others.Scheme, others.State, others.Owner, others.Namespace = 0, 0, nil, ""
	extras := codec.Marshal(&others)
	if isEmptyMap := len(extras) == 1; isEmptyMap {
		extras = nil
	}
	header := binary.AppendUvarint([]byte{byte(slot.Scheme), byte(slot.State)}, uint64(len(extras)))
	var namespace []byte
	if slot.Namespace != "" {
		header[1] |= namespaceFlag
		namespace = append(binary.AppendUvarint(nil, uint64(len(slot.Namespace))), slot.Namespace...)
	}
	return slices.Concat(binary.AppendUvarint(header, uint64(len(slot.Owner))), extras, slot.Owner, namespace)
}

var errTruncatedSlot = errors.New("the record is truncated")

// splitSlot returns the parts of the first record of data, and its size. That is 0 if the record is truncated.
func splitSlot(data []byte) (header, extras, owner, namespace []byte, size int) {
	reader := codec.NewReader(data)
	header, extrasSize, ownerSize := reader.ReadBytes(2), reader.ReadUvarint(), reader.ReadUvarint()
	extras, owner = reader.ReadBytes(extrasSize), reader.ReadBytes(ownerSize)
	if !reader.HasFailed() && header[1]&namespaceFlag != 0 {
		namespace = reader.ReadBytes(reader.ReadUvarint())
	}
	if !reader.HasFailed() {
		size = len(data) - reader.Len()
	}
	return header, extras, owner, namespace, size
}

// decodeSlot returns the first record of data, and its size. Owner is a part of data.
func decodeSlot(data []byte) (slot Slot, size int, err error) {
	header, extras, owner, namespace, size := splitSlot(data)
	if size == 0 {
		return slot, 0, errTruncatedSlot
	}
	if len(extras) > 0 {
		var others Slot
		err = codec.Unmarshal(extras, &others)
		slot = others
	}
	slot.Scheme, slot.State, slot.Owner, slot.Namespace = keyid.Scheme(header[0]), KeyState(header[1]&^namespaceFlag), owner, string(namespace)
	return slot, size, err
}

// Len returns the number of records.
func (s Slots) Len() int { return len(s.offsets) }

// GetSize returns the number of bytes that the records take in memory.
func (s Slots) GetSize() int { return len(s.data) + 4*len(s.offsets) }

// Get returns the record at index. Its slices must not be modified.
func (s Slots) Get(index int) Slot {
	slot, _, _ := decodeSlot(s.data[s.offsets[index]:]) // Append has encoded it, or UnmarshalBinary has decoded it.
	return slot
}

// GetState returns the State of the record at index, and decodes nothing else.
func (s Slots) GetState(index int) KeyState {
	return KeyState(s.data[s.offsets[index]+1] &^ namespaceFlag)
}

// IsInNamespaces reports whether the record at index is in one of namespaces. It decodes nothing else, because a list may pass over millions.
func (s Slots) IsInNamespaces(index int, namespaces map[string]bool) bool {
	_, _, _, namespace, _ := splitSlot(s.data[s.offsets[index]:])
	return namespaces[string(namespace)]
}

// All yields each record with its index.
func (s Slots) All() iter.Seq2[int, Slot] {
	return func(yield func(int, Slot) bool) {
		for index := range s.offsets {
			if !yield(index, s.Get(index)) {
				return
			}
		}
	}
}

// ListPendingDeletions returns the indexes of the records with KeyPendingDeletion, in ascending order. The caller must not modify them.
func (s Slots) ListPendingDeletions() []int { return s.pendingDeletions }

// HasScheme reports whether a record has scheme.
func (s Slots) HasScheme(scheme keyid.Scheme) bool { return s.schemeMask&(1<<scheme) != 0 }

// IsIdentical reports whether other is a copy of s. It reads no record.
func (s Slots) IsIdentical(other Slots) bool {
	return len(s.data) == len(other.data) && (len(s.data) == 0 || &s.data[0] == &other.data[0])
}

// indexRecord registers the next record, which starts at offset.
func (s *Slots) indexRecord(offset int) {
	if KeyState(s.data[offset+1]&^namespaceFlag) == KeyPendingDeletion {
		s.pendingDeletions = append(s.pendingDeletions, len(s.offsets))
	}
	s.offsets, s.schemeMask = append(s.offsets, uint32(offset)), s.schemeMask|1<<s.data[offset]
}

func (s *Slots) appendRecord(record []byte) {
	s.data = append(s.data, record...)
	s.indexRecord(len(s.data) - len(record))
}

// Append returns s with count copies of slot. Like the built-in append it uses spare capacity, so call it at most once on a list and its copies.
func (s Slots) Append(slot Slot, count int) Slots {
	record := encodeSlot(slot)
	for range count {
		s.appendRecord(record)
	}
	return s
}

// Clip returns s without its spare capacity, so that an Append to the result leaves s and its successors alone.
func (s Slots) Clip() Slots {
	s.data, s.offsets, s.pendingDeletions = slices.Clip(s.data), slices.Clip(s.offsets), slices.Clip(s.pendingDeletions)
	return s
}

// Replace returns a copy of s with the given records by index. Without any, it only frees the spare capacity.
func (s Slots) Replace(replacements map[int]Slot) Slots {
	size, records := len(s.data), make(map[int][]byte, len(replacements))
	for index, slot := range replacements {
		records[index] = encodeSlot(slot)
		size += len(records[index]) - len(s.getEncoding(index))
	}
	replaced := Slots{data: make([]byte, 0, size), offsets: make([]uint32, 0, len(s.offsets))}
	for index := range s.offsets {
		if record, isReplaced := records[index]; isReplaced {
			replaced.appendRecord(record)
		} else {
			replaced.appendRecord(s.getEncoding(index))
		}
	}
	return replaced
}

func (s Slots) getEncoding(index int) []byte {
	if index+1 == len(s.offsets) {
		return s.data[s.offsets[index]:]
	}
	return s.data[s.offsets[index]:s.offsets[index+1]]
}

// MarshalBinary returns the concatenated records. The caller must not modify them.
func (s Slots) MarshalBinary() ([]byte, error) { return s.data, nil }

// UnmarshalBinary sets s to a copy of the records in data.
func (s *Slots) UnmarshalBinary(data []byte) error {
	decoded := Slots{data: bytes.Clone(data)}
	for offset := 0; offset < len(data); {
		_, size, err := decodeSlot(data[offset:])
		if err != nil {
			return fmt.Errorf("key record %d: %w", decoded.Len(), err)
		}
		decoded.indexRecord(offset)
		offset += size
	}
	decoded.offsets = slices.Clone(decoded.offsets)
	*s = decoded
	return nil
}
