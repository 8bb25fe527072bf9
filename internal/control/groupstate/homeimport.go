package groupstate

import (
	"maps"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// maxHomePassSize bounds the bytes that AddKeyImport adds for one creation of format 1.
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
	passPositions := map[uint16]map[RequestKey]int{}
	passes := map[uint16]map[RequestKey]Placement{}
	for key, outcome := range exported.Format1Outcomes {
		idHash := auth.IDHash(key)
		home := idHash.GetHomeGroup(next)
		if passes[home] == nil {
			passes[home], passPositions[home] = map[RequestKey]Placement{}, map[RequestKey]int{}
		}
		pass := computePlacementKey(idHash, nil, 0, 0)
		passPositions[home][pass] = keyPositions[recordID{int(outcome.Slots[0].Shard), int(outcome.Slots[0].FirstSlot)}]
		passes[home][pass] = Placement{
			Outcome: Outcome{BodyDigest: computePlacementKey(idHash, nil, 0, finalStep)}, BatchSize: (&Placement{Outcome: outcome}).countKeys(), NextGroup: group,
		}
	}
	for home, placements := range passes {
		content := exportedKeys{Placements: placements, PassPositions: passPositions[home], Part: PartID{ExportDigest: codec.ComputeDigest("home-export", placements), Count: 1}}
		next.Groups[home].KeyImport = &topology.KeyImport{Index: order.Index, TimeMS: order.TimeMS, Data: codec.Marshal(content)}
	}
	next.Groups[group].KeyImport = &order
	return nil
}

// reportHomeConflicts reports the keys of each imported pass whose request ID this home group has given its own keys, or routed to another group.
func (s *State) reportHomeConflicts(exported *exportedKeys, report *ImportReport) {
	keyCounts := map[int]int{}
	for key, position := range exported.PassPositions {
		pass, present := exported.Placements[key], s.Placements[key]
		own := s.Placements[pass.Outcome.BodyDigest]
		if present != nil && (present.NextGroup != pass.NextGroup || own != nil && own.Outcome.Index < present.Outcome.Index) {
			keyCounts[position] = max(keyCounts[position], int(pass.BatchSize))
		}
	}
	for _, position := range slices.Sorted(maps.Keys(keyCounts)) {
		report.FailedKeyCount += keyCounts[position]
		report.Failures = append(report.Failures, ImportFailure{FirstPosition: position, Count: keyCounts[position], Reason: ImportHasNameConflict})
	}
}
