package startup

import (
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/migration"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// Evidence is what the disk of a member that has lost its log still shows of the group's progress.
type Evidence struct {
	_ struct{} `cbor:",toarray"`
	// CertifiedIndex is that of a stored log that does not match the keystore.
	CertifiedIndex uint64
	// Epochs holds the epoch of each shard file that opens.
	Epochs map[uint32]uint64
}

// FindLaterStates returns the members whose stored log, and those whose shard
// files, are beyond state and beyond the entries of all answers. It omits the epochs that 4 members can claim.
func FindLaterStates(state *groupstate.State, answers [seat.Count]*Answer) (withLaterLog, withLaterShard seat.Set) {
	lastIndex, epochs := state.Index, map[uint32]uint64{}
	for number, shard := range state.Shards {
		epochs[uint32(number)] = shard.Epoch
	}
	answered := seat.Full.Filter(func(i seat.Index) bool { return answers[i] != nil })
	for i := range answered.All() {
		tail := &answers[i].Tail
		lastIndex = max(lastIndex, tail.Certified.Index+uint64(len(tail.Entries)))
		for _, stored := range tail.Entries {
			if entry, err := migration.DecodeEntry(stored.Data); err == nil && entry.Record != nil {
				subject := entry.Record.Plan.Subject
				epochs[subject.Shard] = max(epochs[subject.Shard], subject.Epoch+1)
			}
		}
	}
	withLog := answered.Filter(func(i seat.Index) bool { return answers[i].Tail.Certified.Index > 0 })
	for number := range uint32(len(state.Shards)) {
		for i := range withLog.All() {
			epoch := answers[i].Evidence.Epochs[number]
			if epoch > epochs[number] && withLog.Filter(func(j seat.Index) bool { return answers[j].Evidence.Epochs[number] == epoch }).GetSize() >= seat.Threshold {
				epochs[number] = epoch
			}
		}
	}
	for i := range answered.All() {
		if answers[i].Evidence.CertifiedIndex > lastIndex {
			withLaterLog = withLaterLog.With(i)
		}
		for number, epoch := range answers[i].Evidence.Epochs {
			if epoch > epochs[number] {
				withLaterShard = withLaterShard.With(i)
			}
		}
	}
	return withLaterLog, withLaterShard
}
