package format4

import (
	"bytes"
	"cmp"
	"maps"
	"math"
	"slices"
	"sort"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

const (
	// MaxImportPartSize leaves room for the rest of a topology document, which holds the part in base64.
	MaxImportPartSize = topology.MaxDocumentSize / 2
	// maxItemNameCount keeps a key with any number of request IDs within MaxImportPartSize.
	maxItemNameCount = 1024
)

// PartID locates one order of a key import.
type PartID struct {
	_ struct{} `cbor:",toarray"`
	// ExportDigest covers all parts. It is zero, like Count, in an order of release 6f5d503.
	ExportDigest [32]byte
	Index, Count int
}

// exportedKeys is the content of topology.KeyImport.Data. It has the records of all its placements.
type exportedKeys struct {
	Shards     []exportedShard          `cbor:"1,keyasint"`
	Placements map[RequestKey]Placement `cbor:"2,keyasint"`
	// Format1Outcomes holds the entries of State.Outcomes that created any of the keys.
	Format1Outcomes map[RequestKey]Outcome `cbor:"3,keyasint,omitempty"`
	Part            PartID                 `cbor:"4,keyasint,omitzero"`
	// Changes holds the keys that the branch has changed. It is indexed like State.RecentDeletions.
	Changes map[uint64]recordDigest `cbor:"5,keyasint,omitempty"`
	// Delays holds the pending deletions and recoveries of all keys in Shards.
	Delays map[uint64]pendingDelay `cbor:"6,keyasint,omitempty"`
	// DeletionIDs holds Shard.DeletionIDs of the same keys.
	DeletionIDs map[uint64][]DeletionID `cbor:"7,keyasint,omitempty"`
	// Omission is in the last part only.
	Omission *omission `cbor:"8,keyasint,omitempty"`
	// LegacySteps maps the key of a pass at a step of format 2 or 3 to that of a placement with the same name's keys.
	LegacySteps map[RequestKey]RequestKey `cbor:"9,keyasint,omitempty"`
	// PassPositions is in the import of a home group. It maps each pass to the position of its first key in the part that has the keys.
	PassPositions map[RequestKey]int `cbor:"10,keyasint,omitempty"`
	// Cancellations holds the keys in Shards whose deletion the branch may have cancelled. It is indexed like Changes.
	Cancellations map[uint64]bool `cbor:"11,keyasint,omitempty"`
	// CancellationProof is in every part, or in none.
	CancellationProof *cancellationProof `cbor:"12,keyasint,omitempty"`
	// FirstBatches maps each later batch of a creation in Format1Outcomes to its batch 0, which any part may have.
	FirstBatches map[RequestKey]firstBatch `cbor:"13,keyasint,omitempty"`
	// LaterBatches is in the import of the home group of each batch 0.
	LaterBatches []laterBatch `cbor:"14,keyasint,omitempty"`
}

// exportedShard is a run of records. FirstSlot is the index of the first.
type exportedShard struct {
	_              struct{} `cbor:",toarray"`
	Number         uint32
	PublicKeysHash [32]byte
	FirstSlot      uint16
	Slots          []keyring.Slot
	Bindings       keyring.Bindings
}

// ExportPart is one order of a key import.
type ExportPart struct {
	ID    PartID
	Order topology.KeyImport
	// Keys is indexed by the positions of ImportFailure.
	Keys []keyring.Key
}

// namedKeys is a batch of keys with the placements and the creation of format 1 that name it.
type namedKeys struct {
	slots []SlotRange
	// names ascends by the index of the placement.
	names           []RequestKey
	format1Outcomes map[RequestKey]Outcome
	isNew           bool
}

// recordID is a shard and an index in its Slots.
type recordID [2]int

func listRecordIDs(ranges []SlotRange) (ids []recordID) {
	for _, slots := range ranges {
		for offset := range int(slots.Count) {
			ids = append(ids, recordID{int(slots.Shard), int(slots.FirstSlot) + offset})
		}
	}
	return ids
}

// groupPasses returns the keys of the placements that pass a batch on, by the key that a placement of its keys has.
// Those of earlier formats, and label records, are under keys that no placement has.
func (s *State) groupPasses() map[RequestKey][]RequestKey {
	passes := map[RequestKey][]RequestKey{}
	for key, placement := range s.Placements {
		if !placement.hasKeys() {
			passes[placement.Outcome.BodyDigest] = append(passes[placement.Outcome.BodyDigest], key)
		}
	}
	return passes
}

// ExportKeys is ExportParts for a single order of any size.
func (s *State) ExportKeys(afterIndex uint64) (order topology.KeyImport, keys []keyring.Key) {
	part := s.ExportParts(afterIndex, math.MaxInt)[0]
	return part.Order, part.Keys
}

// ExportParts returns the orders that give the keys and names recorded or changed after afterIndex to another
// branch of this log. There is at least one, and they depend only on the state and the arguments.
func (s *State) ExportParts(afterIndex uint64, maxPartSize int) []ExportPart {
	var contents []*exportedKeys
	size, proof := 0, s.buildCancellationProof()
	if proof != nil {
		maxPartSize -= len(codec.Marshal(proof))
	}
	startPart := func() {
		contents, size = append(contents, &exportedKeys{
			Placements: map[RequestKey]Placement{}, Format1Outcomes: map[RequestKey]Outcome{}, Changes: map[uint64]recordDigest{},
			Delays: map[uint64]pendingDelay{}, DeletionIDs: map[uint64][]DeletionID{}, LegacySteps: map[RequestKey]RequestKey{},
			Cancellations: map[uint64]bool{}, CancellationProof: proof, FirstBatches: map[RequestKey]firstBatch{},
		}), 0
	}
	startPart()
	isChanged, isCancelled := s.findChangedRecords(afterIndex), s.findPossibleCancellations()
	items := s.listExportItems(afterIndex, isChanged)
	s.addLegacySteps(items)
	for _, item := range items {
		s.addChanges(&item, isChanged, isCancelled)
		s.addFirstBatches(&item)
		itemSize := len(codec.Marshal(item)) + (len(item.Format1Outcomes)+len(item.FirstBatches))*maxHomePassSize
		if size > 0 && itemSize > maxPartSize-size {
			startPart()
		}
		last := contents[len(contents)-1]
		last.Shards, size = append(last.Shards, item.Shards...), size+itemSize
		maps.Copy(last.Placements, item.Placements)
		maps.Copy(last.Format1Outcomes, item.Format1Outcomes)
		maps.Copy(last.Changes, item.Changes)
		maps.Copy(last.Delays, item.Delays)
		maps.Copy(last.DeletionIDs, item.DeletionIDs)
		maps.Copy(last.LegacySteps, item.LegacySteps)
		maps.Copy(last.Cancellations, item.Cancellations)
		maps.Copy(last.FirstBatches, item.FirstBatches)
	}
	contents[len(contents)-1].Omission = s.describeOmission(afterIndex)
	parts, digest := make([]ExportPart, len(contents)), codec.ComputeDigest("key-export", contents)
	for i, content := range contents {
		content.Part = PartID{ExportDigest: digest, Index: i, Count: len(contents)}
		var outcome Outcome
		for _, run := range content.Shards {
			outcome.Slots = append(outcome.Slots, SlotRange{Shard: run.Number, FirstSlot: run.FirstSlot, Count: uint16(len(run.Slots))})
		}
		keys := s.ListKeys(&outcome)
		parts[i] = ExportPart{content.Part, topology.KeyImport{Index: s.Index, TimeMS: s.TimeMS, KeyCount: len(keys), Data: codec.Marshal(content)}, keys}
	}
	return parts
}

// listExportItems returns the pieces that no part may divide. Placements without keys come
// first, because findPlacement ignores one that is newer than the keys of its name.
func (s *State) listExportItems(afterIndex uint64, isChanged map[recordID]bool) (items []exportedKeys) {
	batches := map[recordID]*namedKeys{}
	getBatch := func(slots []SlotRange) *namedKeys {
		id := recordID{int(slots[0].Shard), int(slots[0].FirstSlot)}
		batches[id] = cmp.Or(batches[id], &namedKeys{slots: slots})
		return batches[id]
	}
	for _, key := range slices.SortedFunc(maps.Keys(s.Placements), func(a, b RequestKey) int {
		return cmp.Or(cmp.Compare(s.Placements[a].Outcome.Index, s.Placements[b].Outcome.Index), bytes.Compare(a[:], b[:]))
	}) {
		placement := s.Placements[key]
		// A label record of format 3 has the index 0.
		isNew := placement.Outcome.Index > afterIndex || placement.Outcome.Index == 0 && s.isBeforeFormat4(afterIndex)
		if placement.hasKeys() {
			batch := getBatch(placement.Outcome.Slots)
			batch.names, batch.isNew = append(batch.names, key), isNew
		} else if isNew {
			items = append(items, exportedKeys{Placements: map[RequestKey]Placement{key: *placement}})
		}
	}
	for key, outcome := range s.Outcomes {
		if outcome.isFormat1Creation() {
			batch := getBatch(outcome.Slots)
			batch.format1Outcomes, batch.isNew = map[RequestKey]Outcome{key: *outcome}, batch.isNew || outcome.Index > afterIndex
		}
	}
	isNamed, passes := map[recordID]bool{}, s.groupPasses()
	for _, batch := range batches {
		for _, id := range listRecordIDs(batch.slots) {
			isNamed[id], batch.isNew = true, batch.isNew || isChanged[id]
		}
	}
	// Ascending indexes let each imported record take the index of its slot, which keeps the shard open.
	for number, shard := range s.Shards {
		for index := range shard.Slots {
			if id := (recordID{number, index}); !isNamed[id] {
				// An earlier import or adoption has left the key without a name.
				items = append(items, exportedKeys{Shards: s.exportRecords([]SlotRange{{Shard: uint32(number), FirstSlot: uint16(index), Count: 1}})})
			} else if batch := batches[id]; batch != nil && batch.isNew {
				items = append(items, s.exportBatch(batch, passes)...)
			}
		}
	}
	return items
}

// exportBatch gives each item the oldest name, by which the other branch recognizes a key without a tweak.
// It adds the passes of each name, so that the other branch can tell which of its own lead elsewhere.
func (s *State) exportBatch(batch *namedKeys, passes map[RequestKey][]RequestKey) (items []exportedKeys) {
	if len(batch.names) == 0 {
		return []exportedKeys{{Shards: s.exportRecords(batch.slots), Format1Outcomes: batch.format1Outcomes}}
	}
	for names := range slices.Chunk(batch.names, maxItemNameCount) {
		item := exportedKeys{Shards: s.exportRecords(batch.slots), Placements: map[RequestKey]Placement{}, Format1Outcomes: batch.format1Outcomes}
		for _, key := range append(names, batch.names[0]) {
			for _, key := range append(passes[key], key) {
				item.Placements[key] = *s.Placements[key]
			}
		}
		items = append(items, item)
	}
	return items
}

func (s *State) exportRecords(ranges []SlotRange) (runs []exportedShard) {
	for _, slots := range ranges {
		shard, first, end := s.Shards[slots.Shard], slots.FirstSlot, slots.FirstSlot+slots.Count
		bindings := shard.Bindings[:sort.Search(len(shard.Bindings), func(i int) bool { return shard.Bindings[i].FirstIndex >= end })]
		bindings = bindings[sort.Search(len(bindings), func(i int) bool { return bindings[i].FirstIndex+bindings[i].Count > first }):]
		runs = append(runs, exportedShard{Number: slots.Shard, PublicKeysHash: shard.PublicKeysHash, FirstSlot: first, Slots: shard.Slots[first:end], Bindings: bindings})
	}
	return runs
}

// DecodePartID returns the position of an order among the parts of its import.
func DecodePartID(order *topology.KeyImport) (PartID, error) {
	var exported exportedKeys
	err := codec.UnmarshalTrusted(order.Data, &exported)
	return exported.Part, err
}
