package format4

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// ImportReason says why an import has not restored a key. The numbers are stored in snapshots.
type ImportReason uint8

// The reasons.
const (
	// ImportLacksShard is for a key whose shares the group does not have.
	ImportLacksShard ImportReason = iota + 1
	// ImportIsDeleted is for a key that the group has deleted, or whose slot it has erased.
	ImportIsDeleted
	// ImportIsReassigned is for a key without a tweak that the group gave to another request.
	ImportIsReassigned
	// ImportHasNameConflict is for a key with a label or request ID that names other keys in the group.
	ImportHasNameConflict
	// ImportHasOtherRecord is for a key that the other branch changed, and that has another state, owner or pending recovery in the group.
	ImportHasOtherRecord
	// ImportHasOtherLabel is for a key to which each branch may have given another label.
	ImportHasOtherLabel
	// ImportLacksBatch is for a key that has lost its request ID, because another key of its batch is missing.
	ImportLacksBatch
)

// ImportFailure concerns consecutive keys of a part.
type ImportFailure struct {
	_                    struct{} `cbor:",toarray"`
	FirstPosition, Count int
	Reason               ImportReason
}

// ImportReport describes the last key import. Its parts apply in sequence.
type ImportReport struct {
	_ struct{} `cbor:",toarray"`
	// Part is the last part that was applied.
	Part PartID
	// FailedKeyCount and RouteConflictCount cover all parts through Part. The latter counts
	// the placements without keys for which the group has another next group or label.
	FailedKeyCount, RouteConflictCount int
	// Failures is that of Part, for as long as the log's topology has that order.
	Failures []ImportFailure
	// HasLabelConflict is true if a part through Part has another label than the group for some request ID.
	HasLabelConflict bool
	// IsIncomplete is true after the last part if the group may lack something that only an export after index 0 has.
	IsIncomplete bool
}

// importKeys adds unknown keys and unknown names. Apart from restoreCancellations, it changes no key and no earlier answer.
func (s *State) importKeys(next *topology.Signed) {
	order := next.Groups[s.Scope.Group].KeyImport
	s.encodedImportReport = ""
	var err error
	switch {
	case order == nil && s.ImportReport != nil:
		s.ImportReport.Failures = nil
	case order == nil:
	case !s.isEntryBefore(formatWithShareClaims):
		err = s.importPart(order)
	// Before format 4, a revocation removed the order from the topology.
	case !s.isEntryBefore(formatWithKeyTweaks) && len(next.ListRevocations()) == 0:
		s.importFormat3Keys(order)
	}
	if err != nil {
		s.effects.Errors = append(s.effects.Errors, fmt.Errorf("key import: %w", err))
	}
}

// importedRecord is the result of importing one record.
type importedRecord struct {
	// index is that of the group's record with the same private key.
	index  int
	reason ImportReason
	// isAmbiguous holds for a key without a tweak that the group has too, until a common name shows that it is from the same creation.
	isAmbiguous bool
}

type importedRecords map[recordID]*importedRecord

// mapSlots returns the group's ranges for those of the other branch, or nil if a key is missing.
func (r importedRecords) mapSlots(source []SlotRange) (ranges []SlotRange) {
	for _, id := range listRecordIDs(source) {
		record, last := r[id], len(ranges)-1
		switch {
		case record == nil || record.index < 0:
			return nil
		case last >= 0 && int(ranges[last].Shard) == id[0] && int(ranges[last].FirstSlot+ranges[last].Count) == record.index:
			ranges[last].Count++
		default:
			ranges = append(ranges, SlotRange{Shard: uint32(id[0]), FirstSlot: uint16(record.index), Count: 1})
		}
	}
	return ranges
}

// confirmName records that a name has the slots source on the other branch, and present here.
func (r importedRecords) confirmName(source, present []SlotRange) {
	if slices.Equal(r.mapSlots(source), present) && len(present) > 0 {
		for _, id := range listRecordIDs(source) {
			r[id].isAmbiguous = false
		}
	}
}

func (s *State) importPart(order *topology.KeyImport) error {
	var exported exportedKeys
	// The operators have signed the data, and a part has more than codec.MaxElementCount placements.
	if err := codec.UnmarshalTrusted(order.Data, &exported); err != nil {
		return err
	}
	if exported.Placements == nil {
		exported.Placements = map[RequestKey]Placement{}
	}
	report := &ImportReport{Part: exported.Part}
	if part, last := exported.Part, s.ImportReport; part.Index != 0 {
		if last != nil && last.Part == part {
			// A revocation repeats the order.
			return nil
		}
		if part.Index--; last == nil || last.Part != part {
			return fmt.Errorf("part %d of %d does not follow the last applied part", exported.Part.Index+1, part.Count)
		}
		report.FailedKeyCount, report.RouteConflictCount, report.HasLabelConflict = last.FailedKeyCount, last.RouteConflictCount, last.HasLabelConflict
	}
	records, inOrder := s.importRecords(exported.Shards)
	for key, outcome := range exported.Format1Outcomes {
		if slots, present := outcome.Slots, s.Outcomes[key]; present != nil && present.isFormat1Creation() {
			if records.confirmName(slots, present.Slots); !slices.Equal(records.mapSlots(slots), present.Slots) {
				records.markFailure(slots, ImportHasNameConflict)
			}
		} else {
			s.convertFormat1Creation(auth.IDHash(key), outcome, &exported, records)
		}
	}
	for key, placement := range exported.Placements {
		if present := s.Placements[key]; present != nil {
			records.confirmName(placement.Outcome.Slots, present.Outcome.Slots)
			report.HasLabelConflict = report.HasLabelConflict || placement.hasOtherLabelThan(present)
		}
	}
	for _, record := range inOrder {
		if record.isAmbiguous {
			record.index, record.reason = -1, ImportIsReassigned
		}
	}
	s.restoreCancellations(&exported, order.Index, records)
	s.reportUndoneChanges(&exported, records)
	if report.HasLabelConflict {
		s.reportSecondLabels(&exported, records)
	}
	for key, placement := range exported.Placements {
		s.importPlacement(key, placement, records, report)
	}
	s.reportDivergedRoutes(&exported, records, report)
	s.reportLaterBatches(&exported, records)
	for position, record := range inOrder {
		report.addFailure(position, record.reason)
	}
	s.reportHomeConflicts(&exported, report)
	report.IsIncomplete = exported.Omission != nil && s.mayLackOmitted(exported.Omission)
	s.ImportReport = report
	return nil
}

// convertFormat1Creation adds to exported a placement for a request ID of format 1, because the
// group's list of those is final. AddKeyImport leads the ID here from another home group.
func (s *State) convertFormat1Creation(idHash auth.IDHash, source Outcome, exported *exportedKeys, records importedRecords) {
	if len(records.mapSlots(source.Slots)) == 0 {
		records.markFailure(source.Slots, ImportLacksBatch)
		return
	}
	placement := Placement{Outcome: source, NextGroup: s.Scope.Group}
	placement.BatchSize = placement.countKeys()
	exported.Placements[computePlacementKey(idHash, nil, 0, finalStep)] = placement
}

// hasOtherLabelThan compares label records, which have no BatchSize, and the label's digest as their BodyDigest.
func (p *Placement) hasOtherLabelThan(other *Placement) bool {
	return p.BatchSize == 0 && p.Outcome.BodyDigest != other.Outcome.BodyDigest
}

// reportSecondLabels marks each key that both branches may have labelled. It keeps both labels, which were acknowledged.
// The hashes do not tell a label from a request ID. But a key without a label has one name, and gets further ones only through a label.
func (s *State) reportSecondLabels(exported *exportedKeys, records importedRecords) {
	sharedNameCounts, hasOwnName := map[SlotRange]int{}, map[SlotRange]bool{}
	for key, present := range s.Placements {
		if !present.hasKeys() {
			continue
		}
		if slots := present.Outcome.Slots; slices.Equal(records.mapSlots(exported.Placements[key].Outcome.Slots), slots) {
			sharedNameCounts[slots[0]]++
		} else {
			hasOwnName[slots[0]] = true
		}
	}
	for key, placement := range exported.Placements {
		if slots := records.mapSlots(placement.Outcome.Slots); s.Placements[key] == nil && len(slots) > 0 && hasOwnName[slots[0]] && sharedNameCounts[slots[0]] <= 1 {
			records.markFailure(placement.Outcome.Slots, ImportHasOtherLabel)
		}
	}
}

// reportDivergedRoutes reports each name for which one branch has keys here, and the other a pass to another group.
func (s *State) reportDivergedRoutes(exported *exportedKeys, records importedRecords, report *ImportReport) {
	isOlder := func(first, second RequestKey) bool {
		return s.Placements[first] != nil && s.Placements[second] != nil && s.Placements[first].Outcome.Index < s.Placements[second].Outcome.Index
	}
	imported, passes := exported.Placements, s.groupPasses()
	for pass, name := range exported.LegacySteps {
		passes[name] = append(passes[name], pass)
	}
	for key, placement := range imported {
		if !placement.hasKeys() && isOlder(cmp.Or(exported.LegacySteps[key], placement.Outcome.BodyDigest), key) {
			report.RouteConflictCount++
		}
		if slices.ContainsFunc(passes[key], func(pass RequestKey) bool {
			other, isShared := imported[pass]
			return isOlder(pass, key) && (!isShared || other.NextGroup != s.Placements[pass].NextGroup)
		}) {
			records.markFailure(placement.Outcome.Slots, ImportHasNameConflict)
		}
	}
}

func (r importedRecords) markFailure(source []SlotRange, reason ImportReason) {
	for _, id := range listRecordIDs(source) {
		if record := r[id]; record != nil {
			record.reason = cmp.Or(record.reason, reason)
		}
	}
}

func (s *State) importRecords(runs []exportedShard) (records importedRecords, inOrder []*importedRecord) {
	records = importedRecords{}
	for _, run := range runs {
		for offset, source := range run.Slots {
			id := recordID{int(run.Number), int(run.FirstSlot) + offset}
			if records[id] == nil {
				index, isAdded := s.importKey(&run, offset)
				_, digest := run.Bindings.LocateRecord(id[1])
				records[id] = &importedRecord{index: index, isAmbiguous: index >= 0 && !isAdded && digest == [32]byte{}}
				if index < 0 {
					records[id].reason = ImportLacksShard
				} else if present := s.Shards[run.Number].Slots[index]; present.Scheme != source.Scheme {
					records[id] = &importedRecord{index: -1, reason: ImportIsReassigned}
				} else if present.State == keyring.KeyDeleted && source.State != keyring.KeyDeleted {
					records[id].reason = ImportIsDeleted
				}
			}
			inOrder = append(inOrder, records[id])
		}
	}
	return records, inOrder
}

func (s *State) importPlacement(key RequestKey, placement Placement, records importedRecords, report *ImportReport) {
	source, present := placement.Outcome.Slots, s.Placements[key]
	placement.Outcome.Slots = records.mapSlots(source)
	switch {
	case len(source) > 0 && !placement.hasKeys():
		records.markFailure(source, ImportLacksBatch)
	case present == nil:
		if s.Placements == nil {
			s.Placements = map[RequestKey]*Placement{}
		}
		placement.Outcome.Index, s.Placements[key] = s.Index, &placement
	case placement.hasKeys() && !slices.Equal(present.Outcome.Slots, placement.Outcome.Slots):
		records.markFailure(source, ImportHasNameConflict)
	case present.NextGroup != placement.NextGroup || placement.hasOtherLabelThan(present):
		report.RouteConflictCount++
	}
}

// addFailure ignores the reason 0.
func (r *ImportReport) addFailure(position int, reason ImportReason) {
	if reason == 0 {
		return
	}
	r.FailedKeyCount++
	if last := len(r.Failures) - 1; last >= 0 && r.Failures[last].Reason == reason && r.Failures[last].FirstPosition+r.Failures[last].Count == position {
		r.Failures[last].Count++
	} else {
		r.Failures = append(r.Failures, ImportFailure{FirstPosition: position, Count: 1, Reason: reason})
	}
}

// importFormat3Keys is importKeys for an entry of format 3. It imports only the placements of the keys that it adds.
func (s *State) importFormat3Keys(order *topology.KeyImport) {
	var exported struct {
		Shards     []exportedShard          `cbor:"1,keyasint"`
		Placements map[RequestKey]Placement `cbor:"2,keyasint"`
	}
	if err := codec.Unmarshal(order.Data, &exported); err != nil {
		s.effects.Errors = append(s.effects.Errors, fmt.Errorf("key import: %w", err))
		return
	}
	// indexes maps the shard and the index of each added key on its branch to its index here.
	indexes := map[[2]int]int{}
	for _, source := range exported.Shards {
		for offset := range source.Slots {
			if index, isAdded := s.importKey(&source, offset); isAdded {
				indexes[[2]int{int(source.Number), int(source.FirstSlot) + offset}] = index
			}
		}
	}
	moveRange := func(slots *SlotRange) bool {
		first := indexes[[2]int{int(slots.Shard), int(slots.FirstSlot)}]
		for offset := range max(int(slots.Count), 1) {
			if index, isAdded := indexes[[2]int{int(slots.Shard), int(slots.FirstSlot) + offset}]; !isAdded || index != first+offset {
				return false
			}
		}
		slots.FirstSlot = uint16(first)
		return true
	}
	for key, placement := range exported.Placements {
		isAdded := s.Placements[key] == nil && len(placement.Outcome.Slots) > 0
		for i := range placement.Outcome.Slots {
			isAdded = isAdded && moveRange(&placement.Outcome.Slots[i])
		}
		if isAdded {
			if s.Placements == nil {
				s.Placements = map[RequestKey]*Placement{}
			}
			placement.Outcome.Index, s.Placements[key] = s.Index, &placement
		}
	}
}

// importKey appends a record, unless the shard has one with that private key. Two records may share a slot.
// The index is that of the new or the present record, or -1 if the group cannot hold the key.
func (s *State) importKey(source *exportedShard, offset int) (index int, isAdded bool) {
	shard, record := s.GetShard(source.Number), source.Slots[offset]
	slot, digest := source.Bindings.LocateRecord(int(source.FirstSlot) + offset)
	if shard == nil || source.PublicKeysHash != shard.PublicKeysHash || !record.Scheme.IsValid() || record.Scheme.GetCurve() != shard.Curve ||
		slot >= shard.SlotCount || shard.HasGroupKey && slot == shard.SlotCount-1 || len(shard.Slots) >= math.MaxUint16 {
		return -1, false
	}
	for other := range s.GetShardKeys(source.Number).ListRecords(slot) {
		if _, otherDigest := shard.Bindings.LocateRecord(other); otherDigest == digest {
			return other, false
		}
	}
	if shard.ErasureEpochs[slot] != 0 {
		record.State = keyring.KeyDeleted
	} else if record.State == keyring.KeyPendingDeletion {
		// The source may lack the cancellation, and a deletion that is due would complete at the next tick.
		record.State, record.DeleteAtMS = keyring.KeyDisabled, 0
	}
	index = len(shard.Slots)
	// A creation takes the slot with the next index, which may now be in use.
	shard.IsClosed = shard.IsClosed || index != slot
	shard.Slots = append(shard.Slots, record)
	shard.Bindings = append(shard.Bindings, keyring.Binding{Digest: digest, FirstIndex: uint16(index), FirstSlot: uint16(slot), Count: 1})
	if !slices.Contains(s.effects.ChangedShards, source.Number) {
		s.effects.ChangedShards = append(s.effects.ChangedShards, source.Number)
	}
	return index, true
}
