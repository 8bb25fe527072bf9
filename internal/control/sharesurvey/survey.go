// Package sharesurvey finds the members whose shard files are of use to a log. A recovery order needs 4 of them for each shard.
//
// An epoch does not show that: two branches of a log reach equal epochs, and a restored file may lack the key that opens a later record.
// So each member describes its files by their public values, which needs no log, and a member with the log judges them. Start with Survey.
package sharesurvey

import (
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/control/deadline"
	"github.com/dilmun-keyvault/dilmun/internal/control/grouplog"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/sharestore"
	"github.com/dilmun-keyvault/dilmun/internal/model/recovery"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// FileVersion changes when a member's files may have. It is zero for an unreachable member.
type FileVersion struct {
	BootID       uint64
	MissingCount int
	IsSettled    bool
}

type seatProgress struct {
	version FileVersion
	// nextShard is the first shard without a result. nonce is that of its query.
	nextShard int
	nonce     uint64
	queryAt   time.Duration
}

// Survey holds the results for one state of the log.
type Survey struct {
	shareStore  *sharestore.Store
	tailRecords map[uint32][]*groupstate.Record
	nextNonce   func() uint64
	seats       [seat.Count]seatProgress
	// followers holds, by shard, the seats that can reach the log's sharing, and claimants those that can claim a later one.
	followers, claimants []seat.Set
	laterFiles           map[uint32]*[seat.Count]*File
}

// Start returns a survey for the state and log of shares, and for the uncertified entries that would follow. Discard it when one of them changes.
func Start(shares *sharestore.Store, tail []grouplog.Entry, nextNonce func() uint64) *Survey {
	shardCount := len(shares.State.Shards)
	return &Survey{
		shareStore: shares, tailRecords: listTailRecords(shares.State, tail), nextNonce: nextNonce,
		followers: make([]seat.Set, shardCount), claimants: make([]seat.Set, shardCount), laterFiles: map[uint32]*[seat.Count]*File{},
	}
}

// Advance returns the query that is due for a seat, or nil. A new version discards the seat's results.
func (s *Survey) Advance(index seat.Index, version FileVersion, now time.Duration) *Query {
	progress := &s.seats[index]
	if version != progress.version {
		*progress = seatProgress{version: version, nonce: s.nextNonce()}
	}
	if version.BootID == 0 || progress.nextShard == len(s.followers) || !deadline.AdvanceIfDue(&progress.queryAt, now, deadline.ResendInterval) {
		return nil
	}
	query := &Query{Nonce: progress.nonce, FirstShard: uint32(progress.nextShard)}
	for _, shard := range s.shareStore.State.Shards[progress.nextShard:][:s.getBatchSize(progress)] {
		query.Shards = append(query.Shards, ShardParameters{Curve: shard.Curve, WeightSeed: shard.WeightSeed})
	}
	return query
}

func (s *Survey) getBatchSize(progress *seatProgress) int {
	return min(maxBatchSize, len(s.followers)-progress.nextShard)
}

// ReceiveReply ignores all but the reply to the seat's last query.
func (s *Survey) ReceiveReply(from seat.Index, reply *Reply) {
	progress := &s.seats[from]
	if reply.Nonce != progress.nonce || reply.BootID != progress.version.BootID || len(reply.Files) != s.getBatchSize(progress) {
		return
	}
	for i := range reply.Files {
		s.recordFile(uint32(progress.nextShard+i), from, &reply.Files[i])
	}
	*progress = seatProgress{version: progress.version, nextShard: progress.nextShard + len(reply.Files), nonce: s.nextNonce()}
}

func (s *Survey) recordFile(number uint32, holder seat.Index, file *File) {
	if s.followers[number] = s.followers[number].Without(holder); s.canReachLog(number, holder, file) {
		s.followers[number] = s.followers[number].With(holder)
	}
	shard, files := s.shareStore.State.Shards[number], s.laterFiles[number]
	// The lengths also bound the memory that a peer can occupy.
	if file.Epoch <= shard.Epoch+uint64(len(s.tailRecords[number])) || len(file.ErasedSlots) != (shard.SlotCount+7)/8 || len(file.Checksum) != shard.Curve.GetPointSize() {
		file = nil
	} else if file = new(*file); files == nil {
		files = &[seat.Count]*File{}
		s.laterFiles[number] = files
	}
	if files != nil {
		files[holder] = file
		s.claimants[number] = findClaimants(shard, files)
	}
}

// GetResult covers the seats that have described all their files. All of them count for a shard that is declared lost.
func (s *Survey) GetResult() *recovery.ShareSurvey {
	result := &recovery.ShareSurvey{Holders: slices.Clone(s.followers)}
	var surveyed seat.Set
	for i := range seat.Full.All() {
		if progress := &s.seats[i]; progress.version.BootID != 0 && progress.nextShard == len(s.followers) {
			result.BootIDs[i], surveyed = topology.BootID(progress.version.BootID), surveyed.With(i)
		}
	}
	for number, claimants := range s.claimants {
		if (claimants & surveyed).GetSize() >= seat.Threshold {
			result.Holders[number] = claimants
		}
		// The operators have given up a lost shard, so it needs no silent member. A record would show that it has 4 shares again.
		if s.shareStore.State.Shards[number].IsLost() && len(s.tailRecords[uint32(number)]) == 0 {
			result.Holders[number] = seat.Full
		}
		result.Holders[number] &= surveyed
	}
	return result
}
