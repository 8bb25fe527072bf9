package format4

import (
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"slices"
)

// maxOmittedChangeCount bounds omission.Changes.
const maxOmittedChangeCount = 16

// omission describes what an export leaves out, so that the group can tell whether the fork precedes AfterIndex.
type omission struct {
	_          struct{} `cbor:",toarray"`
	AfterIndex uint64
	NameDigest [32]byte
	// Changes holds, newest first, the last changes between the last name with keys and AfterIndex.
	Changes []omittedChange
	// HasUnknownChanges is true if entries before format 4 follow AfterIndex.
	HasUnknownChanges bool
}

type omittedChange struct {
	_           struct{} `cbor:",toarray"`
	Index       uint64
	Shard       uint32
	RecordIndex int
	Digest      recordDigest
}

// digestNames covers the names that got keys through maxIndex, in any order. lastIndex is the entry of the newest.
func (s *State) digestNames(maxIndex uint64) (sum [32]byte, lastIndex uint64) {
	addName := func(key RequestKey, outcome *Outcome) {
		if len(outcome.Slots) == 0 || outcome.ForgetAtMS != 0 || outcome.Index > maxIndex {
			return
		}
		data := binary.BigEndian.AppendUint64(slices.Concat(key[:], outcome.BodyDigest[:]), outcome.Index)
		digest := sha256.Sum256(binary.BigEndian.AppendUint64(data, getDeletionKey(outcome.Slots[0].Shard, int(outcome.Slots[0].FirstSlot))))
		subtle.XORBytes(sum[:], sum[:], digest[:])
		lastIndex = max(lastIndex, outcome.Index)
	}
	for key, placement := range s.Placements {
		addName(key, &placement.Outcome)
	}
	for key, outcome := range s.Outcomes {
		addName(key, outcome)
	}
	return sum, lastIndex
}

// mayLackOmitted reports whether the group may lack a key, a name or a change that an export has left out.
func (s *State) mayLackOmitted(omitted *omission) bool {
	if digest, _ := s.digestNames(omitted.AfterIndex); digest != omitted.NameDigest || omitted.HasUnknownChanges && s.holdsLegacyDeletion() {
		return true
	}
	for _, change := range omitted.Changes {
		shard := s.GetShard(change.Shard)
		if shard == nil || shard.ChangeIndexes[change.RecordIndex] == 0 || shard.digestRecord(change.RecordIndex) != change.Digest {
			return true
		}
		// A later change of the group hides whether it had this one.
		if index := shard.ChangeIndexes[change.RecordIndex]; index <= change.Index {
			return index < change.Index
		}
	}
	return len(omitted.Changes) == maxOmittedChangeCount
}

// holdsLegacyDeletion reports whether a deletion from before format 4 has a DeletionHold.
func (s *State) holdsLegacyDeletion() bool {
	for _, shard := range s.Shards {
		for index := range shard.DeletionHolds {
			if getLastDeletionID(shard.DeletionIDs[index]).Index == 0 {
				return true
			}
		}
	}
	return false
}
