package format4

import (
	"maps"
	"slices"
)

// maxHomePassSize bounds the bytes that AddKeyImport adds for one creation of format 1, and again for one element of FirstBatches.
const maxHomePassSize = 48 + len(RequestKey{}) + 8

// reportHomeConflicts reports the keys of each imported pass and later batch whose request ID this home group has given its own keys, or routed to another group.
func (s *State) reportHomeConflicts(exported *exportedKeys, report *ImportReport) {
	keyCounts := map[int]int{}
	for key, position := range exported.PassPositions {
		pass, present := exported.Placements[key], s.Placements[key]
		own := s.Placements[pass.Outcome.BodyDigest]
		if present != nil && (present.NextGroup != pass.NextGroup || own != nil && own.Outcome.Index < present.Outcome.Index) {
			keyCounts[position] = max(keyCounts[position], int(pass.BatchSize))
		}
	}
	for _, batch := range exported.LaterBatches {
		if s.hasReusedRequestID(batch.First) {
			keyCounts[batch.FirstPosition] = max(keyCounts[batch.FirstPosition], batch.KeyCount)
		}
	}
	for _, position := range slices.Sorted(maps.Keys(keyCounts)) {
		report.FailedKeyCount += keyCounts[position]
		report.Failures = append(report.Failures, ImportFailure{FirstPosition: position, Count: keyCounts[position], Reason: ImportHasNameConflict})
	}
}
