package format4

import (
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

const (
	// MaxImportPartSize leaves room for the rest of a topology document, which holds the part in base64.
	MaxImportPartSize = topology.MaxSize / 2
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
	Slots          []Slot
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

// observedLog holds what the retained entries of a log say beyond its state. Only exports read it.
type observedLog struct {
	// baseIndex is the last entry that was not observed.
	baseIndex uint64
	// cancelledIDs holds the key of each CancelDeletion, whether or not the log applied it.
	cancelledIDs map[keyid.ID]bool
	// firstBatches maps a request ID "ID#n" of format 1 to "ID".
	firstBatches map[RequestKey]RequestKey
}
