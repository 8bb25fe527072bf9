package format4

import (
	"cmp"
	"maps"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// maxHomePassSize bounds the bytes that AddKeyImport adds for one creation of format 1, and again for one element of FirstBatches.
const maxHomePassSize = 48 + len(RequestKey{}) + 8

// AddKeyImport makes next import order into group. Each other home group of a request ID of format 1 in it
// imports a pass to group, because the lists from which a home learns of such IDs are final.
func AddKeyImport(next *topology.Topology, group uint16, order topology.KeyImport) error {
	var exported exportedKeys
	if err := codec.UnmarshalTrusted(order.Data, &exported); err != nil {
		return err
	}
	keyPositions, position := map[recordID]int{}, 0
	for _, run := range exported.Shards {
		keyPositions[recordID{int(run.Number), int(run.FirstSlot)}] = position
		position += len(run.Slots)
	}
	contents := map[uint16]*exportedKeys{}
	getContent := func(idHash auth.IDHash) *exportedKeys {
		home := idHash.GetHomeGroup(next)
		if contents[home] == nil {
			contents[home] = &exportedKeys{Placements: map[RequestKey]Placement{}, PassPositions: map[RequestKey]int{}}
		}
		return contents[home]
	}
	for key, outcome := range exported.Format1Outcomes {
		idHash, keyCount := auth.IDHash(key), (&Placement{Outcome: outcome}).countKeys()
		content, pass := getContent(idHash), computePlacementKey(idHash, nil, 0, 0)
		content.PassPositions[pass] = keyPositions[recordID{int(outcome.Slots[0].Shard), int(outcome.Slots[0].FirstSlot)}]
		content.Placements[pass] = Placement{Outcome: Outcome{BodyDigest: computePlacementKey(idHash, nil, 0, finalStep)}, BatchSize: keyCount, NextGroup: group}
		if first, isLater := exported.FirstBatches[key]; isLater {
			firstContent := getContent(first.IDHash)
			firstContent.LaterBatches = append(firstContent.LaterBatches, laterBatch{First: first, FirstPosition: content.PassPositions[pass], KeyCount: int(keyCount)})
		}
	}
	for home, content := range contents {
		slices.SortFunc(content.LaterBatches, func(a, b laterBatch) int { return cmp.Compare(a.FirstPosition, b.FirstPosition) })
		content.Part = PartID{ExportDigest: codec.ComputeDigest("home-export", content.Placements), Count: 1}
		next.Groups[home].KeyImport = &topology.KeyImport{Index: order.Index, TimeMS: order.TimeMS, Data: codec.Marshal(content)}
	}
	next.Groups[group].KeyImport = &order
	return nil
}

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
