package groupstate

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/recovery"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// These are the rules for a topology.KeyRestore. It only adds records and unused names, and ends sessions, so
// its parts can apply in any order and any number of times. branch.go makes the parts.

// RestorePart is the content of topology.KeyRestore.Data.
type RestorePart struct {
	Items []RestoreItem `cbor:"1,keyasint"`
	// UnlinkedDigest is the branch's routeSummary.unlinkedDigest.
	UnlinkedDigest [16]byte `cbor:"2,keyasint"`
}

// RestoreItem is a batch of keys with names that each cover all of them. It has no records for a name whose keys are elsewhere.
type RestoreItem struct {
	Records []BranchRecord `cbor:"1,keyasint,omitempty"`
	Names   []BranchName   `cbor:"2,keyasint,omitempty"`
}

// BranchRecord is the record of a key on another branch of the log. Shard, Slot and Digest determine the private key.
type BranchRecord struct {
	Shard          uint32       `cbor:"1,keyasint"`
	PublicKeysHash [32]byte     `cbor:"2,keyasint"`
	Slot           uint16       `cbor:"3,keyasint"`
	Digest         [32]byte     `cbor:"4,keyasint,omitzero"`
	Record         keyring.Slot `cbor:"5,keyasint"`
	// Recovery is nil unless one is pending. It is only compared.
	Recovery *keyring.Recovery `cbor:"6,keyasint,omitempty"`
}

// BranchName is a placement without Outcome.Slots.
type BranchName struct {
	Key       RequestKey `cbor:"1,keyasint"`
	Placement Placement  `cbor:"2,keyasint"`
}

// RestoreComparison says what a RestorePart would do. Its positions are those in RestorePart.Items and RestoreItem.Records.
type RestoreComparison struct {
	// MissingItems lists the items of which something would be added.
	MissingItems []int               `cbor:"1,keyasint,omitempty"`
	Differences  []RestoreDifference `cbor:"2,keyasint,omitempty"`
	// RevokedItems lists the other items that have a key whose sessions would end.
	RevokedItems []int `cbor:"3,keyasint,omitempty"`
}

// RestoreDifference has the Record 0 for an item without records. A record can have one each for its names, its changes and its sessions.
type RestoreDifference struct {
	_            struct{} `cbor:",toarray"`
	Item, Record int
	Reason       recovery.Difference
}

// restorePlan is the effect of one RestoreItem.
type restorePlan struct {
	// indexes holds each record's index in its shard, or notFound.
	indexes []int
	// reasons is indexed like indexes, and has at least one element.
	reasons []recovery.Difference
	// addedRecords holds positions in RestoreItem.Records.
	// So does revokedRecords, which has the present records whose sessions end.
	addedRecords, revokedRecords []int
	addedNames                   []BranchName
}

const notFound = -1

// markAll gives reason to each record that has no graver one.
func (p *restorePlan) markAll(reason recovery.Difference) {
	for i, present := range p.reasons {
		if present == 0 || reason < present {
			p.reasons[i] = reason
		}
	}
}

// listSlots returns the ranges of the item's records, all of which must exist.
func (p *restorePlan) listSlots(item *RestoreItem) (ranges []SlotRange) {
	for i, index := range p.indexes {
		if last := len(ranges) - 1; last >= 0 && ranges[last].Shard == item.Records[i].Shard && int(ranges[last].FirstSlot+ranges[last].Count) == index {
			ranges[last].Count++
		} else {
			ranges = append(ranges, SlotRange{Shard: item.Records[i].Shard, FirstSlot: uint16(index), Count: 1})
		}
	}
	return ranges
}

// findRecord returns the index of the record with the same private key, or notFound. canHold is false if the group lacks its shares.
func (s *State) findRecord(source *BranchRecord) (index int, canHold bool) {
	shard, slot := s.GetShard(source.Shard), int(source.Slot)
	if shard == nil || source.PublicKeysHash != shard.PublicKeysHash || !source.Record.Scheme.IsValid() || source.Record.Scheme.GetCurve() != shard.Curve ||
		slot >= shard.SlotCount || shard.HasGroupKey && slot == shard.SlotCount-1 || !shard.fitsImport(source) {
		return notFound, false
	}
	for index := range s.GetShardKeys(source.Shard).ListRecords(slot) {
		if _, digest := shard.Bindings.LocateRecord(index); digest == source.Digest && shard.Slots.Get(index).Import == source.Record.Import {
			return index, true
		} else if shard.Imports != nil {
			// A second tweak could reach the first record's key.
			return notFound, false
		}
	}
	return notFound, shard.Slots.Len() < math.MaxUint16-topology.MaxShardSize
}

func (s *State) planRestore(item *RestoreItem) *restorePlan {
	plan := &restorePlan{indexes: make([]int, len(item.Records)), reasons: make([]recovery.Difference, max(len(item.Records), 1))}
	for i := range item.Records {
		source := &item.Records[i]
		index, canHold := s.findRecord(source)
		switch plan.indexes[i] = index; {
		case !canHold, len(item.Records) > 1 && s.Shards[source.Shard].Imports != nil:
			plan.reasons[i] = recovery.LacksShard
		case index != notFound:
			if plan.reasons[i] = s.findRecordLoss(source, index); s.lacksRevocation(source, index) {
				plan.revokedRecords = append(plan.revokedRecords, i)
			}
		default:
			if plan.addedRecords = append(plan.addedRecords, i); s.Shards[source.Shard].ErasureEpochs[int(source.Slot)] != 0 && source.Record.State != keyring.KeyDeleted {
				plan.reasons[i] = recovery.IsDeleted
			}
		}
	}
	s.planNames(item, plan)
	return plan
}

// findRecordLoss returns why the group's record at index cannot serve the clients of source, or 0.
func (s *State) findRecordLoss(source *BranchRecord, index int) recovery.Difference {
	switch present := s.Shards[source.Shard].Slots.Get(index); {
	case present.Scheme != source.Record.Scheme, present.Namespace != source.Record.Namespace:
		return recovery.IsReassigned
	case present.State == keyring.KeyDeleted && source.Record.State != keyring.KeyDeleted && !isPendingDeletion(source.Record):
		return recovery.IsDeleted
	}
	return 0
}

// lacksRevocation reports whether the branch may have ended sessions that the group's record at index still permits.
// Anchors have no order, so an older one than the group's counts too. That only makes the owner certify its sessions again.
func (s *State) lacksRevocation(source *BranchRecord, index int) bool {
	present := s.Shards[source.Shard].Slots.Get(index)
	return present.State != keyring.KeyDeleted && !slices.Contains([]keyring.SessionAnchor{{}, present.SessionAnchor, present.RestoredAnchor}, source.Record.SessionAnchor)
}

// compareRecord compares all of source with the group's record at index and its pending recovery, so a new field counts unless it is excluded here.
func (s *State) compareRecord(source *BranchRecord, index int) (difference recovery.Difference) {
	shard := s.Shards[source.Shard]
	present, pending := shard.Slots.Get(index), *cmp.Or(shard.Recoveries[index], &keyring.Recovery{})
	branch, branchPending := source.Record, *cmp.Or(source.Recovery, &keyring.Recovery{})
	// lacksRevocation compares the sessions, and each branch has its own indexes.
	present.SessionAnchor, present.RestoredAnchor, pending.RecentIndex = branch.SessionAnchor, branch.RestoredAnchor, branchPending.RecentIndex
	// An outage postpones a deadline, so only an earlier one than the branch's is a difference. A deleted key's has no meaning.
	pending.RecoverAtMS, present.DeleteAtMS = min(pending.RecoverAtMS, branchPending.RecoverAtMS), min(present.DeleteAtMS, branch.DeleteAtMS)
	if present.State == keyring.KeyDeleted {
		present.DeleteAtMS = branch.DeleteAtMS
	}
	if present.State == keyring.KeyDisabled && branch.State == keyring.KeyEnabled {
		present.State, difference = branch.State, recovery.IsDisabled
	}
	if !bytes.Equal(codec.Marshal([]any{present, pending}), codec.Marshal([]any{branch, branchPending})) {
		return recovery.HasOtherRecord
	}
	return difference
}

func (s *State) planNames(item *RestoreItem, plan *restorePlan) {
	hasAllRecords := !slices.Contains(plan.indexes, notFound)
	hasCommonName := false
	for _, name := range item.Names {
		switch present := s.Placements.Find(name.Key); {
		case len(item.Records) == 0 && present != nil:
			if present.hasKeys() || present.NextGroup != name.Placement.NextGroup || name.Placement.BatchSize == 0 && present.Outcome.BodyDigest != name.Placement.Outcome.BodyDigest {
				plan.markAll(recovery.HasOtherRoute)
			}
		// A pass must not lead a name away from its keys.
		case len(item.Records) == 0 && s.Placements.Find(name.Placement.Outcome.BodyDigest) != nil:
			plan.markAll(recovery.HasOtherRoute)
		case present == nil:
			plan.addedNames = append(plan.addedNames, name)
		case hasAllRecords && slices.Equal(present.Outcome.Slots, plan.listSlots(item)):
			hasCommonName = true
		default:
			plan.markAll(recovery.LacksName)
		}
	}
	for i, index := range plan.indexes {
		// Without a tweak, two creations in one slot have the same key, and only a common name shows that they are one creation.
		if index != notFound && item.Records[i].Digest == [32]byte{} && len(item.Names) > 0 && !hasCommonName {
			plan.reasons[i] = recovery.IsReassigned
		}
	}
	if len(plan.addedNames) > 0 && (slices.Contains(plan.reasons, recovery.LacksShard) || slices.Contains(plan.reasons, recovery.IsReassigned)) {
		plan.addedNames = nil
		plan.markAll(recovery.LacksName)
	}
}

// CompareBranch returns what part would add, and the differences that would remain. It changes nothing.
func (s *State) CompareBranch(part *RestorePart) (comparison RestoreComparison) {
	var routes *routeSummary
	for position := range part.Items {
		item := &part.Items[position]
		plan := s.planRestore(item)
		if len(plan.addedRecords)+len(plan.addedNames) > 0 {
			comparison.MissingItems = append(comparison.MissingItems, position)
		} else if len(plan.revokedRecords) > 0 {
			comparison.RevokedItems = append(comparison.RevokedItems, position)
		}
		for _, name := range plan.addedNames {
			if routes == nil {
				routes = s.summarizeRoutes()
			}
			switch {
			case routes.passedNames[name.Key]:
				plan.markAll(recovery.LacksName)
			case len(s.topology.Groups) > 1 && (routes.unlinkedDigest != part.UnlinkedDigest || len(item.Records) > 0 && item.Records[0].Digest == [32]byte{}):
				plan.markAll(recovery.HasUnsureRoute)
			case len(item.Records) > 0 && len(plan.addedRecords) == 0:
				plan.markAll(recovery.GainsName)
			}
		}
		for record, reason := range plan.reasons {
			var change, sessions recovery.Difference
			if slices.Contains(plan.revokedRecords, record) {
				sessions = recovery.HasEndedSessions
			}
			if record < len(plan.indexes) && plan.indexes[record] != notFound && reason != recovery.IsDeleted && reason != recovery.IsReassigned {
				change = s.compareRecord(&item.Records[record], plan.indexes[record])
			}
			for _, found := range []recovery.Difference{reason, change, sessions} {
				if found != 0 {
					comparison.Differences = append(comparison.Differences, RestoreDifference{Item: position, Record: record, Reason: found})
				}
			}
		}
	}
	return comparison
}

// restoreKeys applies an order, which may be nil.
func (s *State) restoreKeys(order *topology.KeyRestore) {
	var part RestorePart
	if order == nil {
		return
	}
	// The operators have signed the data.
	if err := codec.UnmarshalTrusted(order.Data, &part); err != nil {
		s.effects.Errors = append(s.effects.Errors, fmt.Errorf("restore keys: %w", err))
		return
	}
	for position := range part.Items {
		item := &part.Items[position]
		plan := s.planRestore(item)
		for _, i := range plan.revokedRecords {
			if source := &item.Records[i]; s.restoresRevocations() {
				s.replaceSlot(source.Shard, plan.indexes[i], s.endSessions(s.Shards[source.Shard].Slots.Get(plan.indexes[i]), source))
			}
		}
		for _, i := range plan.addedRecords {
			plan.indexes[i] = s.addRecord(&item.Records[i])
		}
		for _, name := range plan.addedNames {
			// No later order may withdraw the name, which a client of the branch has used.
			name.Placement.HasUnboundKeys = false
			name.Placement.Outcome.Index, name.Placement.Outcome.Slots = s.Index, plan.listSlots(item)
			s.SetPlacement(name.Key, &name.Placement)
		}
		s.recordRestore(item, plan)
	}
}

// recordRestore adds to Effects.KeyChanges each record that plan has added or named.
func (s *State) recordRestore(item *RestoreItem, plan *restorePlan) {
	change := KeyChange{IsRestored: true}
	for i, index := range plan.indexes {
		if _, isAdded := slices.BinarySearch(plan.addedRecords, i); isAdded || len(plan.addedNames) > 0 && index != notFound {
			change.Keys = append(change.Keys, s.GetShardKeys(item.Records[i].Shard).GetKey(index))
		}
	}
	if len(change.Keys) > 0 {
		s.effects.KeyChanges = append(s.effects.KeyChanges, change)
	}
}

// endSessions returns record with a new anchor. That of source could be an earlier one of this log, and would then revive its sessions.
func (s *State) endSessions(record keyring.Slot, source *BranchRecord) keyring.Slot {
	if record.SessionAnchor = s.entryAnchor; s.restoresRevocations() {
		record.RestoredAnchor = source.Record.SessionAnchor
	}
	return record
}

// addRecord returns the index of the new record. It may share its slot with others.
func (s *State) addRecord(source *BranchRecord) int {
	shard, record := s.Shards[source.Shard], source.Record
	// The branch may lack a later change of the key, so an operator decides whether it signs.
	if record.State != keyring.KeyDeleted && shard.ErasureEpochs[int(source.Slot)] == 0 {
		record.State, record.DeleteAtMS = keyring.KeyDisabled, 0
	} else {
		record.State = keyring.KeyDeleted
		s.markDeletion(shard)
	}
	index := shard.Slots.Len()
	// A creation takes the slot with the next index, and an import the next unreserved one, which may now be in use.
	shard.IsClosed = shard.IsClosed || shard.Imports != nil || index != int(source.Slot)
	shard.Slots = shard.Slots.Append(s.endSessions(record, source), 1)
	shard.Bindings = append(shard.Bindings, keyring.Binding{Digest: source.Digest, FirstIndex: uint16(index), FirstSlot: source.Slot, Count: 1})
	if !slices.Contains(s.effects.ChangedShards, source.Shard) {
		s.effects.ChangedShards = append(s.effects.ChangedShards, source.Shard)
	}
	return index
}
