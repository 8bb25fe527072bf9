// Package sharestore brings a member's secret shares to the epochs of the public state.
//
// It is the only writer of shard files and of the key ring's shares. Each step
// is one atomic file replacement and is derived from the files and the log
// alone, so a crash resumes where it stopped.
//
// Secrets are handled only inside erase.Call, which the callers of ReadShard, LoadShard and
// OfferUpdateKey must have entered.
package sharestore

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/base/erase"
	"github.com/dilmun-keyvault/dilmun/internal/base/processors"
	"github.com/dilmun-keyvault/dilmun/internal/control/exchange"
	"github.com/dilmun-keyvault/dilmun/internal/control/grouplog"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/migration"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/sharing"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/upke"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/storage/shardstore"
	"github.com/dilmun-keyvault/dilmun/internal/storage/vfs"
)

// These bound the work of one ApplyNextShard. A node has 2 cores.
const maxEpochsPerStep, maxShardsPerStep = 128, 2

// Config holds the parameters of Open.
type Config struct {
	Seat  seat.Index
	State *groupstate.State
	// Log supplies the records. It also keeps the first I/O error of the shard files.
	Log    *grouplog.Store
	Shards *shardstore.Store
	Ring   *keyring.Ring
	Logger *slog.Logger
}

// localShard is the public summary of a shard file.
type localShard struct {
	hasFile   bool
	epoch     uint64
	updateKey upke.PublicKey
}

// Store tracks each shard of the state as current, pending or missing.
type Store struct {
	Config
	// local is indexed by shard, and has no element for the shards beyond the last file.
	local []localShard
	// pending holds the shards that have records to apply, and missing those
	// that only a repair can bring to the current epoch.
	pending, missing shardSet
	// unreadable holds the missing shards whose file or sealing key the device could not read, in the order of their retries.
	unreadable []uint32
	// foreignKeys holds the shards whose update key differs from the log's. It is valid for comparedOverview.
	foreignKeys      shardSet
	comparedOverview *groupstate.ShardOverview
	// held has the deadlines of the pending shards whose previous shares still serve.
	held map[uint32]time.Duration
	// unknownShardError is the last result of CheckUnknownShard, for the shard unknownShardNumber.
	unknownShardError  error
	unknownShardNumber int
	// AppliedEpochs counts the epochs applied since Open.
	AppliedEpochs uint64
}

// Open reads the shard files and gives the current ones to the key ring.
func Open(config Config) *Store {
	s := &Store{Config: config, held: map[uint32]time.Duration{}}
	erase.Call(s.readShards)
	return s
}

func (s *Store) readShards() {
	for i, shard := range s.State.Shards {
		number := uint32(i)
		secrets, err := s.ReadShard(number)
		if err != nil {
			continue
		}
		s.publishShard(number, secrets)
		if secrets.Epoch != shard.Epoch {
			s.pending.addShard(number)
			s.Ring.DropShares(number)
		}
		secrets.Erase()
	}
}

// Close zeroes the shares in the key ring. It first rewrites the files that were lost since their last scrub, including that of a key generation.
func (s *Store) Close() {
	erase.Call(func() {
		for number := range uint32(len(s.State.Shards) + 1) {
			// After an error, the next Open finds the shard missing.
			_ = s.checkFile(number)
			s.Ring.DropShares(number)
		}
	})
}

// ReadShard reads a shard file. A lost, damaged or foreign file marks an existing shard as missing.
func (s *Store) ReadShard(number uint32) (*shardstore.Shard, error) {
	secrets, err := s.Shards.Load(number)
	if shardstore.IsLost(err) {
		secrets, err = s.restoreShard(number, err)
	}
	// Unless the log has its update key, a file of the current epoch may be from a discarded branch of the log.
	if shard := s.State.GetShard(number); err == nil && shard != nil && secrets.Epoch == shard.Epoch && shard.Checksums != nil && !s.isRegistered(shard, secrets) {
		if err = s.verifyShares(shard, *shard.Checksums, secrets); err != nil {
			secrets.Erase()
			secrets, err = nil, fmt.Errorf("%w: %w", shardstore.ErrCorrupt, err)
		}
	}
	if err != nil && !shardstore.IsLost(err) {
		s.Log.RecordError(err)
	} else if err != nil && s.State.GetShard(number) != nil {
		s.markMissing(number, err)
		if errors.Is(err, vfs.ErrUnreadable) && !slices.Contains(s.unreadable, number) {
			s.unreadable = append(s.unreadable, number)
		}
	}
	return secrets, err
}

// isRegistered reports whether the log has the update key of secrets. That key depends on every record.
func (s *Store) isRegistered(shard *groupstate.Shard, secrets *shardstore.Shard) bool {
	return upke.PrivateKey(secrets.UpdateKey).GetPublicKey() == shard.UpdateKeys[s.Seat]
}

func (s *Store) getLocal(number uint32) localShard {
	if int(number) >= len(s.local) {
		return localShard{}
	}
	return s.local[number]
}

// markMissing keeps the file: a share that opens is replaced only by a verified one.
func (s *Store) markMissing(number uint32, cause error) {
	if !s.missing.hasShard(number) {
		s.Logger.Warn("the shard needs repair", "shard", number, "cause", cause)
	}
	s.missing.addShard(number)
	s.pending.removeShard(number)
	s.Ring.DropShares(number)
}

// publishShard records the summary of a shard, and signs with it if it is current.
func (s *Store) publishShard(number uint32, secrets *shardstore.Shard) {
	for len(s.local) <= int(number) {
		s.local = append(s.local, localShard{})
	}
	s.local[number] = localShard{hasFile: true, epoch: secrets.Epoch, updateKey: upke.PrivateKey(secrets.UpdateKey).GetPublicKey()}
	s.comparedOverview = nil
	if secrets.Epoch == s.State.Shards[number].Epoch {
		s.Ring.InstallShares(number, secrets.Epoch, secrets.Shares)
		s.pending.removeShard(number)
		s.missing.removeShard(number)
	}
}

// ReplaceShard switches signing to verified secrets, stores them and erases the
// previous ones. The member acknowledges nothing if the store fails.
func (s *Store) ReplaceShard(number uint32, secrets *shardstore.Shard) {
	erase.Call(func() {
		s.publishShard(number, secrets)
		if !s.saveShard(number, secrets) {
			// restoreShard must not store them under the previous epoch's sealing key.
			s.Ring.DropShares(number)
		}
	})
}

// saveShard reports whether it has stored secrets. It stores nothing after a storage
// error, because secrets may then derive from a failed read.
func (s *Store) saveShard(number uint32, secrets *shardstore.Shard) bool {
	if !s.Log.HasFailed() {
		s.Log.RecordError(s.Shards.Save(number, secrets))
	}
	return !s.Log.HasFailed()
}

// ObserveRecord reports that the state has moved a shard to its next epoch. If
// ApplyNextShard follows at once, the old shares serve until then; otherwise they stop now.
func (s *Store) ObserveRecord(number uint32, isApplyImminent bool) {
	// A file is ahead of the log if the member lost its log after it had applied this record.
	if s.missing.hasShard(number) && s.getLocal(number).epoch < s.State.Shards[number].Epoch {
		return
	}
	s.missing.removeShard(number)
	delete(s.held, number)
	if s.pending.hasShard(number) || !isApplyImminent {
		s.Ring.DropShares(number)
	}
	s.pending.addShard(number)
}

// IsSettled reports whether every record that can be applied has been.
func (s *Store) IsSettled() bool { return len(s.pending) == 0 }

// IsCurrent reports whether the member holds the shard's current epoch.
func (s *Store) IsCurrent(number uint32) bool {
	return s.State.GetShard(number) != nil && !s.pending.hasShard(number) && !s.missing.hasShard(number)
}

// IsMissing reports whether the shard needs repair.
func (s *Store) IsMissing(number uint32) bool { return s.missing.hasShard(number) }

// HasMissing reports whether any shard needs repair.
func (s *Store) HasMissing() bool { return len(s.missing) > 0 }

// ListMissing returns the shards that need repair, in ascending order.
func (s *Store) ListMissing() []uint32 { return slices.Clone(s.missing) }

// ListUnregistered returns the current shards whose update key the log does not
// have. They were repaired, and could not yet follow a refresh in the member's absence.
func (s *Store) ListUnregistered() []uint32 {
	if overview := s.State.GetShardOverview(); overview != s.comparedOverview {
		s.comparedOverview, s.foreignKeys = overview, s.foreignKeys[:0]
		for i, shard := range s.State.Shards {
			if number := uint32(i); s.getLocal(number).updateKey != shard.UpdateKeys[s.Seat] {
				s.foreignKeys = append(s.foreignKeys, number)
			}
		}
	}
	return slices.DeleteFunc(slices.Clone(s.foreignKeys), func(number uint32) bool { return !s.IsCurrent(number) })
}

// GetUpdateKey returns the standing update key of a current shard.
func (s *Store) GetUpdateKey(number uint32) upke.PublicKey { return s.getLocal(number).updateKey }

func (s *Store) getLag(number uint32) uint64 {
	epoch := s.State.Shards[number].Epoch
	return epoch - min(epoch, s.getLocal(number).epoch)
}

// CountPendingEpochs returns the number of records to apply, without those of held shards.
func (s *Store) CountPendingEpochs() int {
	count := 0
	for _, number := range s.pending {
		if !s.isHeld(number) {
			count += int(s.getLag(number))
		}
	}
	return count
}

// LoadShard returns a copy of a shard's secrets at the subject's epoch.
func (s *Store) LoadShard(subject groupstate.Subject) (*shardstore.Shard, error) {
	secrets, err := s.ReadShard(subject.Shard)
	if err == nil && secrets.Epoch != subject.Epoch {
		secrets.Erase()
		return nil, fmt.Errorf("shard %d is not at epoch %d", subject.Shard, subject.Epoch)
	}
	return secrets, err
}

// OfferUpdateKey implements exchange.ParticipantHost.
func (s *Store) OfferUpdateKey(subject groupstate.Subject) (upke.PublicKey, error) {
	if s.missing.hasShard(subject.Shard) || s.pending.hasShard(subject.Shard) && s.getLag(subject.Shard) > 1 {
		return upke.PublicKey{}, fmt.Errorf("shard %d awaits repair or catch-up", subject.Shard)
	}
	if s.State.CheckSubject(subject) != nil || s.pending.hasShard(subject.Shard) {
		return upke.PublicKey{}, exchange.ErrNotReady
	}
	secrets, err := s.LoadShard(subject)
	if subject.IsKeygen() && shardstore.IsLost(err) {
		secrets, err = &shardstore.Shard{}, nil
	}
	if err != nil {
		return upke.PublicKey{}, err
	}
	defer secrets.Erase()
	// A record of an earlier revision cannot take effect any more, so nothing needs its key.
	var offerRevision uint64
	s.Log.LoadRow(grouplog.TableOfferRevisions, uint64(subject.Shard), &offerRevision)
	if secrets.OfferedKey == [32]byte{} || offerRevision != subject.Revision {
		secrets.OfferedKey = upke.GenerateKey()
		if !s.saveShard(subject.Shard, secrets) {
			return upke.PublicKey{}, fmt.Errorf("the update key for shard %d was not stored, because the storage has failed", subject.Shard)
		}
		// The row is durable before the offer is sent.
		if offerRevision != subject.Revision {
			s.Log.PutRow(grouplog.TableOfferRevisions, uint64(subject.Shard), codec.Marshal(subject.Revision))
		}
		s.Ring.PrepareShard(subject.Shard)
	}
	return upke.PrivateKey(secrets.OfferedKey).GetPublicKey(), nil
}

// ApplyNextShard applies the records of the pending shard that has the fewest, so that a running refresh
// does not wait for a catch-up. If that has several, a further shard uses the core that cannot sign meanwhile.
func (s *Store) ApplyNextShard() {
	numbers := slices.DeleteFunc(slices.Clone(s.pending), s.isHeld)
	if len(numbers) == 0 {
		return
	}
	slices.SortStableFunc(numbers, func(a, b uint32) int { return cmp.Compare(s.getLag(a), s.getLag(b)) })
	count := 1
	if s.getLag(numbers[0]) > 1 {
		count = min(len(numbers), maxShardsPerStep)
	}
	erase.Call(func() { s.advanceShards(numbers[:count]) })
}

// shardUpdate holds a shard's secrets and the records that follow them.
type shardUpdate struct {
	number  uint32
	secrets *shardstore.Shard
	records []*groupstate.Record
	err     error
}

func (s *Store) advanceShards(numbers []uint32) {
	var updates []shardUpdate
	for _, number := range numbers {
		secrets, err := s.ReadShard(number)
		if err != nil {
			continue
		}
		defer secrets.Erase()
		// ReadShard has compared an unregistered file with the checksums.
		if shard := s.State.Shards[number]; secrets.Epoch == shard.Epoch && (shard.Checksums != nil || s.isRegistered(shard, secrets)) {
			s.publishShard(number, secrets)
		} else if records, err := s.ListRecords(shard, secrets.Epoch, maxEpochsPerStep); err != nil {
			s.markMissing(number, err)
		} else {
			updates = append(updates, shardUpdate{number: number, secrets: secrets, records: records})
		}
	}
	processors.RunInParallel(len(updates), func(i int) {
		u := &updates[i]
		erase.Call(func() { u.err = s.applyRecords(s.State.Shards[u.number], u.records, u.secrets) })
	})
	for _, u := range updates {
		if u.err != nil {
			s.markMissing(u.number, u.err)
			continue
		}
		s.ReplaceShard(u.number, u.secrets)
		s.AppliedEpochs += uint64(len(u.records))
	}
}

// applyRecords applies records to secrets in memory, and verifies the result. It changes nothing else.
func (s *Store) applyRecords(shard *groupstate.Shard, records []*groupstate.Record, secrets *shardstore.Shard) error {
	for _, record := range records {
		key := secrets.UpdateKey
		if record.Plan.Participants.Has(s.Seat) {
			key = secrets.OfferedKey
		}
		shares, nextKey, err := exchange.ApplyRecord(s.State, s.Seat, record, key, secrets.Shares)
		clear(key[:])
		if err != nil {
			return fmt.Errorf("record for epoch %d: %w", secrets.Epoch+1, err)
		}
		*secrets = shardstore.Shard{Epoch: secrets.Epoch + 1, Shares: shares, UpdateKey: nextKey}
		clear(nextKey[:])
	}
	return s.verifyShares(shard, records[len(records)-1].GetChecksums(), secrets)
}

// verifyShares compares secrets with the checksums of the record that made their epoch.
func (s *Store) verifyShares(shard *groupstate.Shard, checksums [seat.Count][]byte, secrets *shardstore.Shard) error {
	checksum, err := sharing.ComputeChecksum(shard.Curve, shard.DeriveWeights(), secrets.Shares)
	if err != nil {
		return err
	}
	expected, err := sharing.InterpolateChecksum(shard.Curve, checksums, s.Seat)
	if err == nil && !bytes.Equal(checksum, expected) {
		err = fmt.Errorf("the shares of epoch %d do not match their checksum", secrets.Epoch)
	}
	return err
}

// ListRecords returns the first records that follow an epoch, from 1 to maxCount. It
// follows the parent indexes backwards, so it visits only records that took effect.
func (s *Store) ListRecords(shard *groupstate.Shard, epoch, maxCount uint64) ([]*groupstate.Record, error) {
	if epoch >= shard.Epoch {
		return nil, fmt.Errorf("the file has epoch %d and the log has epoch %d", epoch, shard.Epoch)
	}
	var records []*groupstate.Record
	index := shard.RecordIndex
	for remaining := shard.Epoch - epoch; remaining > 0; remaining-- {
		if index <= s.Log.GetBaseIndex() {
			return nil, fmt.Errorf("the record for epoch %d is no longer retained", epoch+remaining)
		}
		entry, err := migration.DecodeEntry(s.Log.GetEntry(index).Data)
		// An epoch that share claims have made has no record.
		if err != nil || entry.Record == nil || s.State.GetShard(entry.Record.Plan.Subject.Shard) != shard || entry.Record.Plan.Subject.Epoch+1 != epoch+remaining {
			return nil, errors.Join(fmt.Errorf("log entry %d has no record for epoch %d", index, epoch+remaining), err)
		}
		if remaining <= maxCount {
			records = append(records, entry.Record)
		}
		index = entry.Record.Plan.Subject.ParentIndex
	}
	slices.Reverse(records)
	return records, nil
}
