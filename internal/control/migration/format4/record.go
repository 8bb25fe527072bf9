package format4

import (
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/sharing"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/upke"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// Subject names the shard epoch that an exchange starts from. Epoch 0 is key generation.
type Subject struct {
	_               struct{} `cbor:",toarray"`
	Shard           uint32
	Curve           curve.ID
	SlotCount       int
	Epoch, Revision uint64
	// ParentIndex is the index of the record that made Epoch.
	ParentIndex uint64
}

// IsKeygen reports whether the exchange creates the shard.
func (s Subject) IsKeygen() bool { return s.Epoch == 0 }

// ListSeedSets returns, per seed, the seats that do not hold it.
func (s Subject) ListSeedSets() []seat.Set {
	if s.IsKeygen() {
		return sharing.KeygenSets
	}
	return sharing.RefreshSets
}

// ListSharedSeeds returns the numbers of the seeds that both seats hold. The seats may be equal.
func (s Subject) ListSharedSeeds(a, b seat.Index) []int {
	numbers := make([]int, 0, len(sharing.KeygenSets))
	for number, excluded := range s.ListSeedSets() {
		if !excluded.Has(a) && !excluded.Has(b) {
			numbers = append(numbers, number)
		}
	}
	return numbers
}

// Plan fixes one attempt at an exchange. Every participant signs it in its
// seal, which authenticates the offers and deals that the leader relayed.
type Plan struct {
	_            struct{} `cbor:",toarray"`
	Subject      Subject
	Attempt      [16]byte
	Participants seat.Set
	// Offers holds each participant's fresh update key, in order of seat.
	Offers []upke.PublicKey
}

// ComputeDigest binds messages and ciphertexts to the plan.
func (p *Plan) ComputeDigest(scope roster.Scope) [32]byte {
	return codec.ComputeDigest("plan", scope, p)
}

// GetRank returns a participant's index in Offers and Record.Seals.
func (p *Plan) GetRank(participant seat.Index) int {
	return (p.Participants & (seat.NewSet(participant) - 1)).GetSize()
}

// Seal is one participant's signed result.
type Seal struct {
	_       struct{} `cbor:",toarray"`
	ClockMS int64
	// Checksum covers the participant's new shares.
	Checksum []byte
	// Ciphertexts holds the shared seeds for the participant itself and for each
	// absent member that has an update key. Other participants have their own.
	Ciphertexts [seat.Count][]byte
	Signature   []byte
}

// ComputeDigest returns the value to sign. commitments covers the seeds that signer holds.
func (s *Seal) ComputeDigest(planDigest [32]byte, signer seat.Index, commitments []upke.Commitment, keyVector []byte) [32]byte {
	return codec.ComputeDigest("seal", planDigest, signer, commitments, sha256.Sum256(keyVector), s.ClockMS, s.Checksum, s.Ciphertexts)
}

// Record moves a shard to its next epoch, or creates it.
type Record struct {
	_    struct{} `cbor:",toarray"`
	Plan Plan
	// Commitments holds one commitment per seed.
	Commitments []upke.Commitment
	// KeyVector gives the public keys of a new shard.
	KeyVector []byte
	// Seals holds each participant's seal, in order of seat.
	Seals []Seal
	// isLegacy is set by DecodeEntry for an entry of format 1 or 2.
	isLegacy bool
}

// ScalesUpdateKey reports whether a seat's update key is scaled before it is advanced.
// A participant signs its own commitments, but those of an absent member may all be signed by corrupt ones.
func (r *Record) ScalesUpdateKey(holder seat.Index) bool {
	return !r.isLegacy && !r.Plan.Participants.Has(holder)
}

// ListCommitments returns the commitments of the seeds that a seat holds.
func (r *Record) ListCommitments(holder seat.Index) []upke.Commitment {
	var commitments []upke.Commitment
	for _, number := range r.Plan.Subject.ListSharedSeeds(holder, holder) {
		commitments = append(commitments, r.Commitments[number])
	}
	return commitments
}

// GetChecksums returns the participants' checksums by seat.
func (r *Record) GetChecksums() (checksums [seat.Count][]byte) {
	for participant := range r.Plan.Participants.All() {
		checksums[participant] = r.Seals[r.Plan.GetRank(participant)].Checksum
	}
	return checksums
}

// DeriveWeightSeed returns the seed of a shard's checksum weights.
func DeriveWeightSeed(keyVector []byte) [32]byte { return codec.ComputeDigest("weights", keyVector) }

// getGroupRevision is the part of Subject.Revision that all shards share. It grows with each rotation and
// rejoin, so that neither an offered update key nor a sealed record outlives a member key or a data directory.
func (s *State) getGroupRevision() uint64 {
	if s.isEntryBefore(formatWithKeyTweaks) {
		return 0
	}
	revision := s.Roster.Version
	for i := range s.Seats {
		revision += s.Seats[i].Incarnation
	}
	return revision
}

// GetKeygenSubject returns the subject of the next new shard.
func (s *State) GetKeygenSubject(c curve.ID, slotCount int) Subject {
	return Subject{Shard: uint32(len(s.Shards)), Curve: c, SlotCount: slotCount, Revision: s.getGroupRevision()}
}

// GetSubject returns the subject of an existing shard's next refresh.
func (s *State) GetSubject(number uint32) Subject {
	shard := s.Shards[number]
	return Subject{
		Shard: number, Curve: shard.Curve, SlotCount: shard.SlotCount,
		Epoch: shard.Epoch, Revision: shard.Revision + s.getGroupRevision(), ParentIndex: shard.RecordIndex,
	}
}

// CheckSubject returns an error unless an exchange on subject can follow this state.
func (s *State) CheckSubject(subject Subject) error {
	if s.GetShard(subject.Shard) != nil {
		if subject != s.GetSubject(subject.Shard) {
			return fmt.Errorf("shard %d is not at epoch %d, revision %d", subject.Shard, subject.Epoch, subject.Revision)
		}
		return nil
	}
	expected := s.GetKeygenSubject(subject.Curve, subject.SlotCount)
	if subject != expected || subject.Shard >= MaxShardCount || subject.SlotCount < 1 || subject.SlotCount > s.getMaxShardSize(subject.Curve) {
		return fmt.Errorf("shard %d with %d slots at revision %d cannot be the next new shard", subject.Shard, subject.SlotCount, subject.Revision)
	}
	return subject.Curve.Validate()
}

// CheckPlan returns an error unless a record with this plan can follow this state.
func (s *State) CheckPlan(plan *Plan) error {
	// With fewer than all members, one participant could create keys that no quorum can sign with.
	minCount := seat.Threshold
	if plan.Subject.IsKeygen() {
		minCount = seat.Count
	}
	if count := plan.Participants.GetSize(); !plan.Participants.IsValid() || count < minCount || len(plan.Offers) != count {
		return fmt.Errorf("the plan has %d participants and %d offers, expected at least %d of each", count, len(plan.Offers), minCount)
	}
	return s.CheckSubject(plan.Subject)
}

// GetRecipientKey returns the update key under which a checked plan seals to a
// seat. It is zero for an absent member that awaits repair.
func (s *State) GetRecipientKey(plan *Plan, recipient seat.Index) upke.PublicKey {
	if plan.Participants.Has(recipient) {
		return plan.Offers[plan.GetRank(recipient)]
	}
	return s.Shards[plan.Subject.Shard].UpdateKeys[recipient]
}

// GetRecipients returns the seats that a participant of a checked plan seals to.
func (s *State) GetRecipients(plan *Plan, sender seat.Index) seat.Set {
	absent := seat.Full &^ plan.Participants
	return absent.Filter(func(i seat.Index) bool { return s.GetRecipientKey(plan, i) != upke.PublicKey{} }).With(sender)
}

func (r *Record) hasAllParts() bool {
	return len(r.Seals) == len(r.Plan.Offers) && len(r.Commitments) == len(r.Plan.Subject.ListSeedSets())
}

func (r *Record) computeSealDigest(planDigest [32]byte, signer seat.Index) [32]byte {
	return r.Seals[r.Plan.GetRank(signer)].ComputeDigest(planDigest, signer, r.ListCommitments(signer), r.KeyVector)
}

func (s *State) verifySeals(record *Record) error {
	plan := &record.Plan
	if !record.hasAllParts() {
		return fmt.Errorf("the record has %d seals and %d commitments", len(record.Seals), len(record.Commitments))
	}
	planDigest := plan.ComputeDigest(s.Scope)
	for signer := range plan.Participants.All() {
		seal, recipients := &record.Seals[plan.GetRank(signer)], s.GetRecipients(plan, signer)
		for recipient := range seat.Full.All() {
			expected := 0
			if recipients.Has(recipient) {
				expected = len(plan.Subject.ListSharedSeeds(signer, recipient))*len(sharing.Seed{}) + upke.Overhead
			}
			if size := len(seal.Ciphertexts[recipient]); size != expected {
				return fmt.Errorf("the ciphertext from seat %d to seat %d has %d bytes, expected %d", signer, recipient, size, expected)
			}
		}
		if len(seal.Checksum) == 0 {
			return fmt.Errorf("the seal of seat %d has no checksum", signer)
		}
		digest := record.computeSealDigest(planDigest, signer)
		if err := s.verifySeatSignature(&s.Roster, signer, digest, seal.Signature); err != nil {
			return err
		}
	}
	return nil
}

// buildShard returns the shard that a key generation record describes, at epoch 0.
func buildShard(record *Record) (*Shard, error) {
	subject := record.Plan.Subject
	if expected := subject.SlotCount * subject.Curve.GetPointSize(); len(record.KeyVector) != expected {
		return nil, fmt.Errorf("the key vector has %d bytes, expected %d", len(record.KeyVector), expected)
	}
	publicKeys, err := sharing.ExpandKeyVector(subject.Curve, record.KeyVector)
	if err != nil {
		return nil, err
	}
	shard := &Shard{
		Curve: subject.Curve, SlotCount: subject.SlotCount, WeightSeed: DeriveWeightSeed(record.KeyVector),
		PublicKeys: publicKeys, PublicKeysHash: sha256.Sum256(publicKeys), ChainSeed: codec.ComputeDigest("chain-seed", record.Commitments),
		keyCache: make([]keyring.CachedKey, subject.SlotCount),
	}
	shard.KeyChecksum, err = sharing.ComputeKeyChecksum(shard.Curve, shard.DeriveWeights(), publicKeys)
	return shard, err
}

// DeriveWeights returns the weights of the checksums in the shard's records.
func (shard *Shard) DeriveWeights() sharing.Weights {
	return sharing.DeriveWeights(shard.Curve, shard.WeightSeed, shard.SlotCount)
}

func (s *State) advanceUpdateKeys(record *Record) (keys [seat.Count]upke.PublicKey, err error) {
	for member := range seat.Full.All() {
		key := s.GetRecipientKey(&record.Plan, member)
		if key == (upke.PublicKey{}) && !record.Plan.Participants.Has(member) {
			continue
		}
		commitments := record.ListCommitments(member)
		if record.ScalesUpdateKey(member) {
			key = upke.ScalePublicKey(key, commitments)
		}
		if keys[member], err = upke.AdvancePublicKey(key, commitments); err != nil {
			return keys, fmt.Errorf("update key of seat %d: %w", member, err)
		}
	}
	return keys, nil
}

func (s *State) prepareRecord(record *Record) (func(), error) {
	if record.isLegacy && !s.isEntryBefore(formatWithKeyTweaks) {
		return nil, fmt.Errorf("the record has a format before 3, and the log has format %d", s.Format)
	}
	if err := s.CheckPlan(&record.Plan); err != nil {
		return nil, err
	}
	if err := s.verifySeals(record); err != nil {
		return nil, err
	}
	updateKeys, err := s.advanceUpdateKeys(record)
	if err != nil {
		return nil, err
	}
	subject := record.Plan.Subject
	shard := s.GetShard(subject.Shard)
	if subject.IsKeygen() {
		shard, err = buildShard(record)
	} else if len(record.KeyVector) > 0 {
		err = errors.New("a refresh record has a key vector")
	}
	if err != nil {
		return nil, err
	}
	if err := sharing.VerifyChecksums(shard.Curve, shard.KeyChecksum, record.GetChecksums()); err != nil {
		return nil, err
	}
	return func() {
		if subject.IsKeygen() {
			s.Shards = append(s.Shards, shard)
			if s.topology != nil && shard.SlotCount > s.topology.Settings.ShardSize {
				s.reserveGroupKey(shard)
			}
		}
		var clocks []int64
		for _, seal := range record.Seals {
			clocks = append(clocks, seal.ClockMS)
		}
		shard.Epoch++
		shard.ShareClaims = nil
		shard.RecordIndex, shard.UpdateKeys, shard.RefreshedAtMS, shard.Urgency = s.Index, updateKeys, getMedian(clocks), UrgencyNone
		if !s.isEntryBefore(formatWithKeyTweaks) {
			shard.Checksums = new(record.GetChecksums())
		}
		s.recordEntryTime(shard.RefreshedAtMS)
		for absent := range (seat.Full &^ record.Plan.Participants).All() {
			s.markBehind(absent, shard.RefreshedAtMS)
			s.Seats[absent].MissedEpochs++
		}
		s.recordHealing(shard, &record.Plan)
		s.effects.Record = record
		s.effects.ChangedShards = append(s.effects.ChangedShards, subject.Shard)
	}, nil
}
