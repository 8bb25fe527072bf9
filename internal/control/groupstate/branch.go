package groupstate

import (
	"bytes"
	"cmp"
	"crypto/subtle"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// These methods read the state of a lost branch of the log, for the rules in restore.go.

const (
	// MaxRestorePartSize leaves room for the rest of a topology document, which holds the part in base64.
	MaxRestorePartSize = topology.MaxSize / 2
	// maxItemNameCount keeps a key with any number of request IDs within MaxRestorePartSize.
	maxItemNameCount = 1024
)

// ListRestoreItems returns every key and name. The keys ascend by index, so that each can take the index of its slot, which keeps the shard open.
func (s *State) ListRestoreItems() (items []RestoreItem) {
	var names []BranchName
	// The group makes its own shortcuts. Beside another pass, one would redirect its name.
	for key, placement := range s.Placements.Filter(func(p *Placement) bool { return !p.IsShortcut }) {
		names = append(names, BranchName{Key: key, Placement: *placement})
	}
	slices.SortFunc(names, func(a, b BranchName) int {
		return cmp.Or(cmp.Compare(a.Placement.Outcome.Index, b.Placement.Outcome.Index), bytes.Compare(a.Key[:], b.Key[:]))
	})
	// These are indexed by the first key of a batch, like RecentDeletions.
	batchSlots, batchNames := map[uint64][]SlotRange{}, map[uint64][]BranchName{}
	for _, name := range names {
		if slots := name.Placement.Outcome.Slots; len(slots) == 0 {
			// A pass precedes the keys, because findRecordedStep ignores one that is newer than they are.
			items = append(items, RestoreItem{Names: []BranchName{name}})
		} else {
			first := getDeletionKey(slots[0].Shard, int(slots[0].FirstSlot))
			name.Placement.Outcome.Slots = nil
			batchSlots[first], batchNames[first] = slots, append(batchNames[first], name)
		}
	}
	isNamed := map[uint64]bool{}
	for _, ranges := range batchSlots {
		for _, slots := range ranges {
			for offset := range int(slots.Count) {
				isNamed[getDeletionKey(slots.Shard, int(slots.FirstSlot)+offset)] = true
			}
		}
	}
	for number, shard := range s.Shards {
		for index := range shard.Slots.Len() {
			key := getDeletionKey(uint32(number), index)
			if !isNamed[key] {
				items = append(items, RestoreItem{Records: s.listBranchRecords([]SlotRange{{Shard: uint32(number), FirstSlot: uint16(index), Count: 1}})})
			}
			for chunk := range slices.Chunk(batchNames[key], maxItemNameCount) {
				// Each item has the oldest name, by which the group recognizes a key without a tweak.
				if oldest := batchNames[key][0]; chunk[0].Key != oldest.Key {
					chunk = append(chunk, oldest)
				}
				items = append(items, RestoreItem{Records: s.listBranchRecords(batchSlots[key]), Names: chunk})
			}
		}
	}
	return items
}

func (s *State) listBranchRecords(ranges []SlotRange) (records []BranchRecord) {
	for _, slots := range ranges {
		shard := s.Shards[slots.Shard]
		for index := int(slots.FirstSlot); index < int(slots.FirstSlot)+int(slots.Count); index++ {
			slot, digest := shard.Bindings.LocateRecord(index)
			records = append(records, BranchRecord{
				Shard: slots.Shard, PublicKeysHash: shard.PublicKeysHash, Slot: uint16(slot), Digest: digest, Record: shard.Slots.Get(index), Recovery: shard.Recoveries[index],
			})
		}
	}
	return records
}

// SplitRestoreItems returns items in parts of about maxPartSize bytes. A larger item has a part of its own.
func (s *State) SplitRestoreItems(items []RestoreItem, maxPartSize int) (parts []RestorePart) {
	size, unlinkedDigest := 0, s.summarizeRoutes().unlinkedDigest
	for _, item := range items {
		itemSize := len(codec.Marshal(item))
		if len(parts) == 0 || size+itemSize > maxPartSize {
			parts, size = append(parts, RestorePart{UnlinkedDigest: unlinkedDigest}), 0
		}
		last := &parts[len(parts)-1]
		last.Items, size = append(last.Items, item), size+itemSize
	}
	return parts
}

// GetRecordID returns the ID of a key in a result of ListRestoreItems.
func (s *State) GetRecordID(record BranchRecord) keyid.ID {
	keys := s.GetShardKeys(record.Shard)
	keys.Slots, keys.Bindings, keys.Cache = keyring.NewSlots(record.Record), keyring.Bindings{{Digest: record.Digest, FirstSlot: record.Slot, Count: 1}}, nil
	return keys.GetKey(0).ID
}

// routeSummary describes the placements that pass a name to another group.
type routeSummary struct {
	// passedNames holds the keys in State.Placements that the keys of those names would have.
	passedNames map[RequestKey]bool
	// unlinkedDigest covers the passes of the log formats before 4, which do not tell their name.
	unlinkedDigest [16]byte
}

func (s *State) summarizeRoutes() *routeSummary {
	summary := &routeSummary{passedNames: map[RequestKey]bool{}}
	for key, placement := range s.Placements.Filter(func(p *Placement) bool { return !p.hasKeys() && (p.BatchSize > 0 || p.IsShortcut) }) {
		if placement.IsIndependent {
			digest := codec.ComputeDigest("unlinked-pass", key, placement.NextGroup)
			subtle.XORBytes(summary.unlinkedDigest[:], summary.unlinkedDigest[:], digest[:])
		} else {
			summary.passedNames[placement.Outcome.BodyDigest] = true
		}
	}
	return summary
}

// ListUndoneRevocations returns the credentials of current that a single operator or an order has revoked in this log.
func (s *State) ListUndoneRevocations(current *topology.Topology) (ids []string) {
	logged := s.GetLoggedTopology()
	for _, id := range s.RevokedCredentials {
		if credential := current.FindCredential(id); credential != nil && credential.AddedVersion <= logged.ApprovedID.Version {
			ids = append(ids, id)
		}
	}
	if logged != nil {
		ids = append(ids, logged.ListRevokedCredentials(current)...)
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}
