package groupstate

import (
	"github.com/dilmun-keyvault/dilmun/internal/storage/chunkstore"
)

// recordsPerNameSegment is part of the format. A new name rewrites only the last segment.
const recordsPerNameSegment = 2048

// nameRecord is one change of State.Placements. It supersedes the earlier records of its key, and removes the key if Placement is nil.
type nameRecord struct {
	_         struct{} `cbor:",toarray"`
	Key       RequestKey
	Placement *Placement
}

// nameSegment is a run of records in order of application. Only the last one grows.
type nameSegment struct {
	records []nameRecord
	// chunk is nil if no snapshot has all records.
	chunk *chunkstore.Chunk
}

// SetPlacement is the only writer of State.Placements. A nil placement removes the key, and any other is never modified afterwards.
// The order of the calls is part of the state, so it must not depend on that of a map.
func (s *State) SetPlacement(key RequestKey, placement *Placement) {
	if s.Placements[key] == nil && placement == nil {
		return
	}
	if count := len(s.nameSegments); count == 0 || len(s.nameSegments[count-1].records) >= recordsPerNameSegment {
		s.nameSegments = append(s.nameSegments, nameSegment{})
	}
	record, last := nameRecord{Key: key, Placement: placement}, &s.nameSegments[len(s.nameSegments)-1]
	last.records, last.chunk = append(last.records, record), nil
	s.indexName(record)
}

func (s *State) indexName(record nameRecord) {
	if s.Placements == nil {
		s.Placements = map[RequestKey]*Placement{}
	}
	if record.Placement == nil {
		delete(s.Placements, record.Key)
	} else {
		s.Placements[record.Key] = record.Placement
	}
}

// CountNameRecords returns a number that grows with each change of State.Placements.
func (s *State) CountNameRecords() int {
	count := len(s.nameSegments)
	if count == 0 {
		return 0
	}
	return (count-1)*recordsPerNameSegment + len(s.nameSegments[count-1].records)
}

func (s *State) captureNames() []*chunkstore.Chunk {
	chunks := make([]*chunkstore.Chunk, len(s.nameSegments))
	for i := range s.nameSegments {
		segment := &s.nameSegments[i]
		if segment.chunk == nil {
			segment.chunk = chunkstore.NewChunk(encodeLater(segment.records))
		}
		chunks[i] = segment.chunk
	}
	return chunks
}

func (s *State) loadNames(l *snapshotLoader, m *manifest) error {
	s.Placements = make(map[RequestKey]*Placement)
	for _, ref := range m.Names {
		var records []nameRecord
		if _, err := l.decodeChunk(ref, &records); err != nil {
			return err
		}
		for _, record := range records {
			s.indexName(record)
		}
		s.nameSegments = append(s.nameSegments, nameSegment{records: records, chunk: l.addChunk(ref, encodeLater(records))})
	}
	return nil
}
