package groupstate

import (
	"bytes"
	"maps"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/storage/chunkstore"
)

// maxSegmentOutcomeCount is part of the format. A full segment has about 256 KiB, and a new outcome rewrites only the last one.
const maxSegmentOutcomeCount = 4096

// outcomeRecord supersedes the earlier ones of its key, all of which have a lower ForgetAtMS.
type outcomeRecord struct {
	_       struct{} `cbor:",toarray"`
	Key     RequestKey
	Outcome Outcome
}

// outcomeSegment is a run of the values that State.Outcomes has had, in order of application. A snapshot shares records, so only append to it.
type outcomeSegment struct {
	records []outcomeRecord
	// earliestForgetMS is the lowest Outcome.ForgetAtMS of the records.
	earliestForgetMS int64
	// chunk is nil if no snapshot has all records.
	chunk *chunkstore.Chunk
}

func (g *outcomeSegment) appendRecord(record outcomeRecord) {
	if len(g.records) == 0 || record.Outcome.ForgetAtMS < g.earliestForgetMS {
		g.earliestForgetMS = record.Outcome.ForgetAtMS
	}
	g.records, g.chunk = append(g.records, record), nil
}

// setOutcome is the only rule that adds to State.Outcomes.
func (s *State) setOutcome(key RequestKey, outcome Outcome) {
	if s.Outcomes[key] = &outcome; !s.splitsSnapshotCore() {
		return
	}
	if count := len(s.outcomeSegments); count == 0 || len(s.outcomeSegments[count-1].records) >= maxSegmentOutcomeCount {
		s.outcomeSegments = append(s.outcomeSegments, outcomeSegment{})
	}
	s.outcomeSegments[len(s.outcomeSegments)-1].appendRecord(outcomeRecord{Key: key, Outcome: outcome})
}

// segmentOutcomes runs at the barrier.
func (s *State) segmentOutcomes() {
	for _, key := range slices.SortedFunc(maps.Keys(s.Outcomes), func(a, b RequestKey) int { return bytes.Compare(a[:], b[:]) }) {
		s.setOutcome(key, *s.Outcomes[key])
	}
}

// forgetExpiredOutcomes reads only the segments that have such an outcome.
func (s *State) forgetExpiredOutcomes() {
	isExpired := func(outcome *Outcome) bool { return outcome.ForgetAtMS != 0 && outcome.ForgetAtMS < s.TimeMS }
	if !s.splitsSnapshotCore() {
		maps.DeleteFunc(s.Outcomes, func(_ RequestKey, outcome *Outcome) bool { return isExpired(outcome) })
		return
	}
	for i, segment := range s.outcomeSegments {
		if segment.earliestForgetMS >= s.TimeMS {
			continue
		}
		var remaining outcomeSegment
		for _, record := range segment.records {
			if !isExpired(&record.Outcome) {
				remaining.appendRecord(record)
			} else if current := s.Outcomes[record.Key]; current != nil && isExpired(current) {
				delete(s.Outcomes, record.Key)
			}
		}
		s.outcomeSegments[i] = remaining
	}
	s.outcomeSegments = slices.DeleteFunc(s.outcomeSegments, func(segment outcomeSegment) bool { return len(segment.records) == 0 })
}

func (s *State) captureOutcomes() (chunks []*chunkstore.Chunk) {
	for i := range s.outcomeSegments {
		segment := &s.outcomeSegments[i]
		if segment.chunk == nil {
			segment.chunk = chunkstore.NewChunk(encodeLater(segment.records))
		}
		chunks = append(chunks, segment.chunk)
	}
	return chunks
}

func (s *State) loadOutcomes(l *snapshotLoader, m *manifest) error {
	for _, ref := range m.Outcomes {
		var records []outcomeRecord
		if _, err := l.decodeChunk(ref, &records); err != nil {
			return err
		}
		var segment outcomeSegment
		for _, record := range records {
			segment.appendRecord(record)
			s.Outcomes[record.Key] = &record.Outcome
		}
		segment.chunk = l.addChunk(ref, encodeLater(segment.records))
		s.outcomeSegments = append(s.outcomeSegments, segment)
	}
	return nil
}
