package groupstate

import (
	"bytes"
	"crypto/subtle"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/sharing"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/upke"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// ShareClaim states that a member has shares of a later epoch than the log, which has lost their records.
// Four matching claims move the shard to that epoch. At most 3 honest members then hold the epoch that it leaves.
type ShareClaim struct {
	_       struct{} `cbor:",toarray"`
	Seat    seat.Index
	Subject Subject
	Epoch   uint64
	// ErasedSlots has bit i%8 of byte i/8 set if the share in slot i is 0.
	ErasedSlots []byte
	Checksum    []byte
	Signature   []byte
}

// ComputeDigest returns the value to sign.
func (c *ShareClaim) ComputeDigest(scope roster.Scope) [32]byte {
	return codec.ComputeDigest("share-claim", scope, c.Seat, c.Subject, c.Epoch, c.ErasedSlots, c.Checksum)
}

// FindErasedSlots returns ShareClaim.ErasedSlots for shares.
func FindErasedSlots(shares []byte) []byte {
	var zero [keyring.ShareSize]byte
	slotCount := len(shares) / len(zero)
	bitmap := make([]byte, (slotCount+7)/8)
	for slot := range slotCount {
		bitmap[slot/8] |= byte(subtle.ConstantTimeCompare(shares[slot*len(zero):][:len(zero)], zero[:])) << (slot % 8)
	}
	return bitmap
}

func (shard *Shard) listMarkedSlots(bitmap []byte) (slots []int) {
	for slot := range shard.SlotCount {
		if bitmap[slot/8]>>(slot%8)&1 == 1 {
			slots = append(slots, slot)
		}
	}
	return slots
}

// ShareClaims holds, by seat, the claims for one subject. They count for no other.
type ShareClaims struct {
	_       struct{} `cbor:",toarray"`
	Subject Subject
	// Digests covers Epoch and ErasedSlots.
	Digests   [seat.Count][32]byte
	Checksums [seat.Count][]byte
}

// NewShareClaim returns the unsigned claim for holder's shares of an existing shard.
func (s *State) NewShareClaim(holder seat.Index, number uint32, epoch uint64, shares []byte) (*ShareClaim, error) {
	shard := s.Shards[number]
	checksum, err := sharing.ComputeChecksum(shard.Curve, shard.DeriveWeights(), shares)
	if err != nil {
		return nil, err
	}
	return &ShareClaim{Seat: holder, Subject: s.GetSubject(number), Epoch: epoch, ErasedSlots: FindErasedSlots(shares), Checksum: checksum}, nil
}

// HasShareClaim reports whether a claim of holder counts for the shard's present subject.
func (s *State) HasShareClaim(holder seat.Index, number uint32) bool {
	claims := s.Shards[number].ShareClaims
	return claims != nil && claims.Subject == s.GetSubject(number) && len(claims.Checksums[holder]) > 0
}

func (s *State) prepareShareClaim(claim *ShareClaim) (func(), error) {
	subject := claim.Subject
	if err := errors.Join(s.CheckSubject(subject), s.verifySeatSignature(&s.Roster, claim.Seat, claim.ComputeDigest(s.Scope), claim.Signature)); err != nil {
		return nil, err
	}
	if subject.IsKeygen() || claim.Epoch <= subject.Epoch || claim.Epoch > math.MaxInt64 || s.HasShareClaim(claim.Seat, subject.Shard) {
		return nil, fmt.Errorf("share claim: epoch %d cannot follow epoch %d of shard %d, or seat %d has a claim already", claim.Epoch, subject.Epoch, subject.Shard, claim.Seat)
	}
	if len(claim.ErasedSlots) != (subject.SlotCount+7)/8 || len(claim.Checksum) != subject.Curve.GetPointSize() {
		return nil, fmt.Errorf("share claim: %d bytes of erased slots or %d bytes of checksum do not fit shard %d", len(claim.ErasedSlots), len(claim.Checksum), subject.Shard)
	}
	return func() { s.addShareClaim(claim) }, nil
}

func (s *State) addShareClaim(claim *ShareClaim) {
	shard := s.Shards[claim.Subject.Shard]
	claims := &ShareClaims{Subject: claim.Subject}
	if shard.ShareClaims != nil && shard.ShareClaims.Subject == claim.Subject {
		*claims = *shard.ShareClaims
	}
	shard.ShareClaims = claims
	digest := codec.ComputeDigest("claimed-epoch", claim.Epoch, claim.ErasedSlots)
	claims.Digests[claim.Seat], claims.Checksums[claim.Seat] = digest, claim.Checksum
	var candidates [seat.Count][]byte
	for i := range seat.Full.Filter(func(i seat.Index) bool { return claims.Digests[i] == digest }).All() {
		candidates[i] = claims.Checksums[i]
	}
	erasedSlots := shard.listMarkedSlots(claim.ErasedSlots)
	checksums, claimedKeys := shard.verifyClaims(erasedSlots, candidates)
	if checksums == nil {
		return
	}
	// The log erases these slots, and the claimed shares still have them.
	var pendingSlots []int
	for _, slot := range shard.ListErasedSlots(math.MaxUint64) {
		if !slices.Contains(erasedSlots, slot) {
			pendingSlots = append(pendingSlots, slot)
		}
	}
	keptKeys, err := sharing.SubtractKeys(shard.Curve, shard.DeriveWeights(), claimedKeys, shard.PublicKeys, pendingSlots)
	if err != nil {
		s.effects.Errors = append(s.effects.Errors, fmt.Errorf("share claim for shard %d: %w", claim.Subject.Shard, err))
		return
	}
	shard.Checksums, shard.KeyChecksum = checksums, keptKeys
	s.setClaimedEpoch(claim.Subject.Shard, claim.Epoch, erasedSlots, pendingSlots)
}

// verifyClaims returns 4 of candidates that match the public keys outside erasedSlots, or nil, and the checksum of those keys.
// It tries each 4, so that a false claim blocks nothing.
func (shard *Shard) verifyClaims(erasedSlots []int, candidates [seat.Count][]byte) (valid *[seat.Count][]byte, keyChecksum []byte) {
	present := seat.Full.Filter(func(i seat.Index) bool { return len(candidates[i]) > 0 })
	if present.GetSize() < seat.Threshold || shard.HasGroupKey && slices.Contains(erasedSlots, shard.SlotCount-1) {
		return nil, nil
	}
	if keyChecksum = shard.KeyChecksum; !slices.Equal(erasedSlots, shard.ListErasedSlots(math.MaxUint64)) {
		// An error leaves no checksum, which nothing matches.
		weights := shard.DeriveWeights()
		keyChecksum, _ = sharing.ComputeKeyChecksum(shard.Curve, weights, shard.PublicKeys)
		keyChecksum, _ = sharing.SubtractKeys(shard.Curve, weights, keyChecksum, shard.PublicKeys, erasedSlots)
	}
	for holders := range seat.Full + 1 {
		if holders.GetSize() != seat.Threshold || holders&^present != 0 {
			continue
		}
		var checksums [seat.Count][]byte
		for holder := range holders.All() {
			checksums[holder] = candidates[holder]
		}
		if sharing.VerifyChecksums(shard.Curve, keyChecksum, checksums) == nil {
			return &checksums, keyChecksum
		}
	}
	return nil, nil
}

// FindClaimants returns the seats whose claims of one epoch would move the shard to their sharing, or none. erasedSlots is as in a valid ShareClaim.
func (shard *Shard) FindClaimants(erasedSlots []byte, checksums [seat.Count][]byte) seat.Set {
	valid, _ := shard.verifyClaims(shard.listMarkedSlots(erasedSlots), checksums)
	if valid == nil {
		return 0
	}
	return seat.Full.Filter(func(i seat.Index) bool {
		expected, err := sharing.InterpolateChecksum(shard.Curve, *valid, i)
		return err == nil && bytes.Equal(checksums[i], expected)
	})
}

func (s *State) setClaimedEpoch(number uint32, epoch uint64, erasedSlots, pendingSlots []int) {
	shard := s.Shards[number]
	for i := range seat.Full.All() {
		shard.setUpdateKey(i, upke.PublicKey{})
		// The former machine may have taken part in the lost refreshes.
		if shard.ReplacedEpochs[i] == shard.Epoch {
			shard.ReplacedEpochs[i] = epoch
		}
	}
	shard.Epoch, shard.RecordIndex, shard.IsClosed, shard.ShareClaims = epoch, s.Index, true, nil
	shard.ErasureEpochs = map[int]uint64{}
	for _, slot := range pendingSlots {
		shard.ErasureEpochs[slot] = epoch + 1
	}
	for _, slot := range erasedSlots {
		shard.ErasureEpochs[slot] = epoch
	}
	for index, record := range shard.Slots.All() {
		if slot, _ := shard.Bindings.LocateRecord(index); shard.ErasureEpochs[slot] == epoch && record.State != keyring.KeyDeleted {
			record.State = keyring.KeyDeleted
			s.replaceSlot(number, index, record)
			s.replaceRecovery(number, index, nil)
			s.recordDeletion(number, index)
			delete(s.DeletionDelays, getDeletionKey(number, index))
			delete(s.RecentDeletions, getDeletionKey(number, index))
		}
	}
	s.effects.ChangedShards, s.effects.ClaimedShards = append(s.effects.ChangedShards, number), append(s.effects.ClaimedShards, number)
}
