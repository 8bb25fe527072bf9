package groupstate

import (
	"encoding/binary"
	"fmt"
	"iter"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/storage/chunkstore"
)

const (
	// maxNameSegmentSize is part of the format. With its CBOR header, a segment has at most 256 KiB. A new name rewrites only the last one.
	maxNameSegmentSize = 1<<nameOffsetBits - 8
	nameOffsetBits     = 18
	// maxNameSegmentCount is twice what creations can fill.
	maxNameSegmentCount = 1 << (32 - nameOffsetBits)
)

// NameTable holds the placements as append-only segments of records, which have no pointer for the garbage collector to follow:
//
//	key (16 bytes) | size of body (uvarint) | body
//	body = Outcome.BodyDigest (16 bytes) | flags | Outcome.Index | BatchSize | NextGroup | { Shard | FirstSlot | Count } (uvarints)
//
// A record supersedes the earlier ones of its key, and removes the key if its body is empty. The zero value is an empty table.
type NameTable struct {
	segments    []nameSegment
	recordCount int
	// index is nil until the first record.
	index *nameIndex
}

// nameSegment is a run of records in order of application. Only the last one grows.
type nameSegment struct {
	data []byte
	// chunk is nil if no snapshot has all records.
	chunk *chunkstore.Chunk
}

// namePosition is the number of a segment, and the offset of a record in its low nameOffsetBits bits.
type namePosition uint32

func getNamePosition(segment, offset int) namePosition {
	return namePosition(segment<<nameOffsetBits | offset)
}

// listFlags returns the flags of a record, from the lowest bit.
func (p *Placement) listFlags() [3]*bool {
	return [...]*bool{&p.IsIndependent, &p.HasUnboundKeys, &p.IsShortcut}
}

// encodeBody omits Outcome.Epoch and Outcome.ForgetAtMS, which are 0 for a creation.
func (p *Placement) encodeBody() []byte {
	var flags uint64
	for bit, isSet := range p.listFlags() {
		if *isSet {
			flags |= 1 << bit
		}
	}
	values := []uint64{flags, p.Outcome.Index, uint64(p.BatchSize), uint64(p.NextGroup)}
	for _, slots := range p.Outcome.Slots {
		values = append(values, uint64(slots.Shard), uint64(slots.FirstSlot), uint64(slots.Count))
	}
	body := slices.Clone(p.Outcome.BodyDigest[:])
	for _, value := range values {
		body = binary.AppendUvarint(body, value)
	}
	return body
}

// decodeBody reuses the memory of Outcome.Slots. It reports whether body is whole.
func (p *Placement) decodeBody(body []byte) bool {
	reader := codec.NewReader(body)
	copy(p.Outcome.BodyDigest[:], reader.ReadBytes(uint64(len(p.Outcome.BodyDigest))))
	flags := reader.ReadUvarint()
	for bit, isSet := range p.listFlags() {
		*isSet = flags>>bit&1 == 1
	}
	p.Outcome.Index, p.BatchSize, p.NextGroup = reader.ReadUvarint(), uint32(reader.ReadUvarint()), uint16(reader.ReadUvarint())
	for p.Outcome.Slots = p.Outcome.Slots[:0]; reader.Len() > 0; {
		p.Outcome.Slots = append(p.Outcome.Slots, SlotRange{Shard: uint32(reader.ReadUvarint()), FirstSlot: uint16(reader.ReadUvarint()), Count: uint16(reader.ReadUvarint())})
	}
	return !reader.HasFailed()
}

// readNameBody returns the body of the next record.
func readNameBody(reader *codec.Reader) []byte {
	reader.ReadBytes(uint64(len(RequestKey{})))
	return reader.ReadBytes(reader.ReadUvarint())
}

func (t *NameTable) getData(position namePosition) []byte {
	return t.segments[position>>nameOffsetBits].data[position&(1<<nameOffsetBits-1):]
}

func (t *NameTable) getKey(position namePosition) RequestKey { return RequestKey(t.getData(position)) }

func (t *NameTable) getBody(position namePosition) []byte {
	reader := codec.NewReader(t.getData(position))
	return readNameBody(&reader)
}

// Find returns a copy of the placement of key, or nil.
func (t *NameTable) Find(key RequestKey) *Placement {
	if t.index == nil {
		return nil
	}
	position, isFound := t.index.findPosition(key, t.getKey)
	if !isFound {
		return nil
	}
	placement := &Placement{}
	if isPresent := placement.decodeBody(t.getBody(position)); !isPresent {
		return nil
	}
	return placement
}

// listPositions yields the position of each record, superseded or not.
func (t *NameTable) listPositions() iter.Seq[namePosition] {
	return func(yield func(namePosition) bool) {
		for number, segment := range t.segments {
			for reader := codec.NewReader(segment.data); reader.Len() > 0; readNameBody(&reader) {
				if !yield(getNamePosition(number, len(segment.data)-reader.Len())) {
					return
				}
			}
		}
	}
}

// Filter yields, in the order of their last changes, the placements for which isSelected is true. It reads all names, so no tick or request may call it.
// isSelected also gets superseded placements, and must not keep its argument.
func (t *NameTable) Filter(isSelected func(*Placement) bool) iter.Seq2[RequestKey, *Placement] {
	return func(yield func(RequestKey, *Placement) bool) {
		placement := &Placement{}
		for position := range t.listPositions() {
			if !placement.decodeBody(t.getBody(position)) || !isSelected(placement) {
				continue
			}
			key := t.getKey(position)
			if lastPosition, _ := t.index.findPosition(key, t.getKey); lastPosition == position && !yield(key, t.Find(key)) {
				return
			}
		}
	}
}

// SetPlacement is the only writer of State.Placements. A nil placement removes key.
// The order of the calls is part of the state, so it must not depend on that of a map.
func (s *State) SetPlacement(key RequestKey, placement *Placement) {
	s.Placements.appendRecord(key, placement)
}

func (t *NameTable) appendRecord(key RequestKey, placement *Placement) {
	var body []byte
	if placement != nil {
		body = placement.encodeBody()
	} else if t.Find(key) == nil {
		return
	}
	record := append(binary.AppendUvarint(key[:], uint64(len(body))), body...)
	if t.index == nil {
		t.index, t.segments = buildNameIndex(t.listPositions(), 0, t.getKey), []nameSegment{{}}
	}
	if last := &t.segments[len(t.segments)-1]; len(last.data) > 0 && len(last.data)+len(record) > maxNameSegmentSize {
		if len(t.segments) == maxNameSegmentCount {
			panic("groupstate: the names have filled 4 GiB")
		}
		// The copy has no spare capacity.
		*last = nameSegment{data: slices.Clone(last.data)}
		t.segments = append(t.segments, nameSegment{})
	}
	last := &t.segments[len(t.segments)-1]
	position := getNamePosition(len(t.segments)-1, len(last.data))
	*last = nameSegment{data: append(last.data, record...)}
	t.index.setPosition(position, t.getKey)
	t.recordCount++
}

// CountRecords returns a number that grows with each change.
func (t *NameTable) CountRecords() int { return t.recordCount }

// getSize returns about the number of bytes that the table takes in memory. It is the same on every member.
func (t *NameTable) getSize() int {
	return len(t.segments)*maxNameSegmentSize + t.recordCount*indexSizePerName
}

// IsZero reports whether the table has no record.
func (t NameTable) IsZero() bool { return len(t.segments) == 0 }

// MarshalBinary returns all records, so that the encodings of two states differ if their names do. A snapshot has one chunk per segment instead.
func (t NameTable) MarshalBinary() (data []byte, err error) {
	for _, segment := range t.segments {
		data = append(data, segment.data...)
	}
	return data, nil
}

func (t *NameTable) captureSegments() []*chunkstore.Chunk {
	chunks := make([]*chunkstore.Chunk, len(t.segments))
	for i := range t.segments {
		segment := &t.segments[i]
		if segment.chunk == nil {
			segment.chunk = chunkstore.NewChunk(encodeLater(segment.data))
		}
		chunks[i] = segment.chunk
	}
	return chunks
}

// countNameRecords returns an error unless data is a segment.
func countNameRecords(data []byte) (count int, err error) {
	var placement Placement
	for reader := codec.NewReader(data); reader.Len() > 0; count++ {
		offset, body := len(data)-reader.Len(), readNameBody(&reader)
		if offset >= maxNameSegmentSize || reader.HasFailed() || len(body) > 0 && !placement.decodeBody(body) {
			return 0, fmt.Errorf("the name record at offset %d is truncated or beyond %d bytes", offset, maxNameSegmentSize)
		}
	}
	return count, nil
}

func (t *NameTable) loadSegments(l *snapshotLoader, m *manifest) error {
	if len(m.Names) == 0 {
		return nil
	} else if len(m.Names) > maxNameSegmentCount {
		return fmt.Errorf("the snapshot has %d segments of names, expected at most %d", len(m.Names), maxNameSegmentCount)
	}
	for _, ref := range m.Names {
		var data []byte
		if _, err := l.decodeChunk(ref, &data); err != nil {
			return err
		}
		count, err := countNameRecords(data)
		if err != nil {
			return fmt.Errorf("decode chunk %s: %w", ref.GetFileName(), err)
		}
		t.segments, t.recordCount = append(t.segments, nameSegment{data, l.addChunk(ref, encodeLater(data))}), t.recordCount+count
	}
	t.index = buildNameIndex(t.listPositions(), t.recordCount, t.getKey)
	return nil
}
