package sharesurvey

import (
	"bytes"
	"math"

	"github.com/dilmun-keyvault/dilmun/internal/control/grouplog"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/migration"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/sharing"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/upke"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// listTailRecords returns, by shard, the records in the uncertified entries that may take effect after state.
func listTailRecords(state *groupstate.State, tail []grouplog.Entry) map[uint32][]*groupstate.Record {
	records := map[uint32][]*groupstate.Record{}
	for _, stored := range tail {
		entry, err := migration.DecodeEntry(stored.Data)
		if err != nil || entry.Record == nil || !entry.Record.HasAllParts() {
			continue
		}
		subject := entry.Record.Plan.Subject
		shard, chain := state.GetShard(subject.Shard), records[subject.Shard]
		if shard == nil || subject.Epoch < shard.Epoch || subject.Revision < state.GetSubject(subject.Shard).Revision {
			continue
		}
		// A record of a later revision follows an entry that has voided the earlier one.
		if rank := subject.Epoch - shard.Epoch; rank == uint64(len(chain)) || rank < uint64(len(chain)) && subject.Revision > chain[rank].Plan.Subject.Revision {
			records[subject.Shard] = append(chain[:rank], entry.Record)
		}
	}
	return records
}

// canReachLog reports whether holder can bring file to the shard's last sharing in the log, including its tail.
func (s *Survey) canReachLog(number uint32, holder seat.Index, file *File) bool {
	shard, tail := s.shareStore.State.Shards[number], s.tailRecords[number]
	var records []*groupstate.Record
	switch {
	case file.Epoch == 0 || file.Epoch > shard.Epoch+uint64(len(tail)):
		return false
	case file.Epoch < shard.Epoch:
		retained, err := s.shareStore.ListRecords(shard, file.Epoch, math.MaxUint64)
		if err != nil {
			return false
		}
		records = append(retained, tail...)
	default:
		records = tail[file.Epoch-shard.Epoch:]
	}
	expected := shard.UpdateKeys[holder]
	for _, record := range tail {
		expected, _ = record.AdvanceUpdateKey(holder, expected) // An invalid record yields the zero key.
	}
	// An update key depends on every record since it was offered or registered, so it identifies the sharing.
	hasKey := expected != upke.PublicKey{} && advanceFileKey(holder, file, records) == expected
	if file.Epoch != shard.Epoch || shard.Checksums == nil {
		return hasKey
	}
	// The log lacks the key of a share that has just been repaired, which matters only to a further record.
	checksum, err := sharing.InterpolateChecksum(shard.Curve, *shard.Checksums, holder)
	return err == nil && bytes.Equal(checksum, file.Checksum) && (hasKey || len(tail) == 0)
}

// advanceFileKey returns the update key that file has after records, or zero if it cannot open them.
func advanceFileKey(holder seat.Index, file *File, records []*groupstate.Record) upke.PublicKey {
	key, offered := file.UpdateKey, file.OfferedKey
	for _, record := range records {
		if plan := &record.Plan; plan.Participants.Has(holder) && plan.Offers[plan.GetRank(holder)] != offered {
			return upke.PublicKey{}
		}
		key, _ = record.AdvanceUpdateKey(holder, key) // An invalid key yields the zero key.
		offered = upke.PublicKey{}
	}
	return key
}

// findClaimants returns the seats whose files, which are ahead of the log, are at least 4 shares of one sharing.
func findClaimants(shard *groupstate.Shard, files *[seat.Count]*File) seat.Set {
	for _, first := range files {
		var checksums [seat.Count][]byte
		matching := seat.Full.Filter(func(i seat.Index) bool {
			return first != nil && files[i] != nil && files[i].Epoch == first.Epoch && bytes.Equal(files[i].ErasedSlots, first.ErasedSlots)
		})
		if matching.GetSize() >= seat.Threshold {
			for i := range matching.All() {
				checksums[i] = files[i].Checksum
			}
			return shard.FindClaimants(first.ErasedSlots, checksums)
		}
	}
	return 0
}
