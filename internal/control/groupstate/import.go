package groupstate

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/bip32"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
)

// These are the rules for imports. An importer learns the private keys of the slots that it reserves, so
// those are in shards that serve only imports. A creation then gives a reserved slot its only record.

// importMark is Subject.ParentIndex in the generation of a shard for imports. Every seed hashes it, so no branch has those keys in another shard.
const importMark = 1

// IsForImports reports whether the exchange creates a shard that serves only imports.
func (s Subject) IsForImports() bool { return s.IsKeygen() && s.ParentIndex == importMark }

// GetImportSubject is GetKeygenSubject for a shard that serves only imports.
func (s *State) GetImportSubject(c curve.ID, slotCount int) Subject {
	subject := s.GetKeygenSubject(c, slotCount)
	subject.ParentIndex = importMark
	return subject
}

// ImportSlots describes the slots of a shard for imports. It is immutable once published.
type ImportSlots struct {
	// ReservedCount is the number of slots that reservations have taken, from slot 0 on.
	ReservedCount int `cbor:"1,keyasint,omitempty"`
	// Reservations holds those that have not ended.
	Reservations []Reservation `cbor:"2,keyasint,omitempty"`
	// Unused holds the slots that had no record at the end of their reservation, until their erasure is scheduled.
	Unused []int `cbor:"3,keyasint,omitempty"`
}

// Reservation is the effect of a ReserveImport request.
type Reservation struct {
	_ struct{} `cbor:",toarray"`
	// BodyDigest is that of the request, which names the recipient of the shares.
	BodyDigest       [32]byte
	FirstSlot, Count int
	EndsAtMS         int64
}

func (r Reservation) hasSlot(slot int) bool { return slot >= r.FirstSlot && slot < r.FirstSlot+r.Count }

// FindImportShard returns the shard in which a ReserveImport request takes its slots, and the number of free ones. That is 0 if it needs a new shard.
func (s *State) FindImportShard(request *auth.Request) (number uint32, freeCount int) {
	for i, shard := range slices.Backward(s.Shards) {
		if shard.Imports != nil && shard.Curve == request.Scheme.GetCurve() {
			if shard.IsClosed || uint32(i) < request.MinShard {
				break
			}
			return uint32(i), shard.SlotCount - shard.Imports.ReservedCount
		}
	}
	return 0, 0
}

// IsReservationDue reports whether an untrusted request would reserve slots if a shard had any.
func (s *State) IsReservationDue(request *auth.Request) bool {
	return request.Operation == auth.ReserveImport && s.topology != nil && s.checkGroup(request) == nil && int64(request.MinShard) <= int64(len(s.Shards)) &&
		s.Outcomes[GetRequestKey(request)] == nil && request.Authenticate(s.topology) == nil && s.FindDecision(request) == nil && s.checkAttempt(request) == nil
}

func (s *State) prepareReservation(request *auth.Request, outcome *Outcome) (func(), error) {
	number, freeCount := s.FindImportShard(request)
	if freeCount == 0 {
		return nil, apierror.New(apierror.NoCapacity,
			"group %d has no free %s slot for imports from shard %d on; %s", s.Scope.Group, request.Scheme.GetCurve(), request.MinShard, s.explainShortage())
	}
	outcome.ForgetAtMS = request.ExpiresAtMS + retentionMS
	return func() {
		imports := *s.Shards[number].Imports
		reservation := Reservation{
			BodyDigest: request.GetBodyDigest(), FirstSlot: imports.ReservedCount, Count: min(int(request.Count), freeCount),
			EndsAtMS: request.ExpiresAtMS + auth.MaxLifetime.Milliseconds(),
		}
		imports.ReservedCount, imports.Reservations = imports.ReservedCount+reservation.Count, append(slices.Clip(imports.Reservations), reservation)
		s.Shards[number].Imports = &imports
	}, nil
}

// markAssignedSlots returns, by slot, whether that has a record.
func (shard *Shard) markAssignedSlots() []bool {
	isAssigned := make([]bool, shard.SlotCount)
	for _, binding := range shard.Bindings {
		isAssigned[binding.FirstSlot] = true // Each binding of an import has one record.
	}
	return isAssigned
}

// FindOpenReservation returns the slots of a ReserveImport request, unless its reservation has ended or one of them has a record.
func (s *State) FindOpenReservation(request *auth.Request) (slots SlotRange, isOpen bool) {
	digest := request.GetBodyDigest()
	for number, shard := range slices.Backward(s.Shards) {
		if shard.Imports == nil || shard.IsClosed {
			continue
		}
		for _, reservation := range shard.Imports.Reservations {
			if reservation.BodyDigest == digest {
				isUsed := slices.Contains(shard.markAssignedSlots()[reservation.FirstSlot:][:reservation.Count], true)
				return SlotRange{Shard: uint32(number), FirstSlot: uint16(reservation.FirstSlot), Count: uint16(reservation.Count)}, !isUsed
			}
		}
	}
	return slots, false
}

func (s *State) hasRecord(number uint32, slot int) bool {
	return len(slices.Collect(s.GetShardKeys(number).ListRecords(slot))) > 0
}

func newImportRecord(imported *auth.Import) (record keyring.Import) {
	copy(record.Tweak[:], imported.Tweak)
	copy(record.ChainCode[:], imported.ChainCode)
	return record
}

// prepareImport is prepareSlots for a creation that adopts an existing key.
func (s *State) prepareImport(request *auth.Request, outcome *Outcome) (func(), error) {
	if request.Group != s.Scope.Group {
		// The route is not signed, so this is no rejection.
		return nil, fmt.Errorf("import: the slot is in group %d, not group %d", request.Group, s.Scope.Group)
	}
	number, slot := request.Import.Shard, int(request.Import.Slot)
	shard := s.GetShard(number)
	if shard == nil || shard.Imports == nil || shard.IsClosed || shard.Curve != request.Scheme.GetCurve() ||
		!slices.ContainsFunc(shard.Imports.Reservations, func(r Reservation) bool { return r.hasSlot(slot) }) || s.hasRecord(number, slot) {
		return nil, apierror.New(apierror.NoCapacity, "slot %d of shard %d in group %d is not reserved for a %s key, or is in use; reserve another", slot, number, s.Scope.Group, request.Scheme.GetCurve())
	}
	size := shard.Curve.GetPointSize()
	slotKey := shard.PublicKeys[slot*size:][:size]
	if err := s.getVerdicts().verifyOnce(func() error { return request.VerifyImport(s.Scope.ClusterID, slotKey) }, "import", request, slotKey); err != nil {
		return nil, err
	}
	return func() {
		index := uint16(shard.Slots.Len())
		shard.AssignmentIndex, outcome.Slots = s.Index, []SlotRange{{Shard: number, FirstSlot: index, Count: 1}}
		shard.Slots = shard.Slots.Append(keyring.Slot{
			Scheme: request.Scheme, Owner: request.Owner, Namespace: request.GetNamespace(), Import: newImportRecord(request.Import), Origin: bip32.Origin(request.Import.Origin),
		}, 1)
		shard.Bindings = append(shard.Bindings, keyring.Binding{Digest: digestCreation(request), FirstIndex: index, FirstSlot: uint16(slot), Count: 1})
		s.GetShardKeys(number).CacheKey(int(index), request.Import.PublicKey)
		s.effects.ChangedShards = append(s.effects.ChangedShards, number)
	}, nil
}

// checkImportedKey returns a conflict unless the key of a placement is the one that request imports.
// A request without an origin states none, as those of earlier SDKs do.
func (s *State) checkImportedKey(request *auth.Request, placement *Placement) *apierror.Error {
	slots := placement.Outcome.Slots[0]
	key := s.GetShardKeys(slots.Shard).GetKey(int(slots.FirstSlot))
	if !key.IsImported() || !bytes.Equal(key.PublicKey, request.Import.PublicKey) || key.Import.ChainCode != newImportRecord(request.Import).ChainCode {
		return apierror.New(apierror.Conflict, "%s names another key, or this one with another chain code", request.DescribeID())
	}
	if origin := bip32.Origin(request.Import.Origin); origin != (bip32.Origin{}) && origin != key.Origin {
		return apierror.New(apierror.Conflict, "%s names this key with depth %d, parent fingerprint %x and child index %d, so its xpub differs from the wallet's, but not its addresses; use a new label for that xpub",
			request.DescribeID(), key.Origin.Depth, key.Origin.ParentFingerprint, key.Origin.ChildIndex)
	}
	return nil
}

// dropImportOrigins makes an entry what the rules of format 5 decode.
func (e *Entry) dropImportOrigins() {
	for _, request := range e.listRequests() {
		if request.Import != nil {
			request.Import.Origin = auth.ImportOrigin{}
		}
	}
}

// endReservations runs in a tick. The tweak of an unused slot may be public, so its shares are those of a key, and count as deleted.
func (s *State) endReservations() {
	hasEnded := func(r Reservation) bool { return r.EndsAtMS < s.TimeMS }
	for _, shard := range s.Shards {
		if shard.Imports == nil || !slices.ContainsFunc(shard.Imports.Reservations, hasEnded) {
			continue
		}
		imports, isAssigned := *shard.Imports, shard.markAssignedSlots()
		imports.Unused = slices.Clip(imports.Unused)
		for _, reservation := range imports.Reservations {
			for slot := reservation.FirstSlot; hasEnded(reservation) && reservation.hasSlot(slot); slot++ {
				if !isAssigned[slot] {
					imports.Unused = append(imports.Unused, slot)
					s.markDeletion(shard)
				}
			}
		}
		imports.Reservations = slices.DeleteFunc(slices.Clone(imports.Reservations), hasEnded)
		shard.Imports = &imports
	}
}

// listUnusedSlots returns the slots of ended reservations that are not erased, and to which no restore has added a record.
func (shard *Shard) listUnusedSlots() []int {
	if shard.Imports == nil || len(shard.Imports.Unused) == 0 {
		return nil
	}
	isAssigned := shard.markAssignedSlots()
	return slices.DeleteFunc(slices.Clone(shard.Imports.Unused), func(slot int) bool { return isAssigned[slot] || shard.ErasureEpochs[slot] != 0 })
}

// forgetUnusedSlots follows the scheduling of their erasure.
func (shard *Shard) forgetUnusedSlots() {
	if shard.Imports != nil {
		shard.Imports = &ImportSlots{ReservedCount: shard.Imports.ReservedCount, Reservations: shard.Imports.Reservations}
	}
}

// mayLackImports reports whether another branch of the log may have a record in a reserved slot that has none here.
func (shard *Shard) mayLackImports() bool {
	return shard.Imports != nil && len(shard.Imports.Reservations)+len(shard.Imports.Unused) > 0
}

// fitsImport reports whether a record of another branch has a valid tweak if the shard is for imports, and none otherwise.
func (shard *Shard) fitsImport(source *BranchRecord) bool {
	if shard.Imports == nil {
		return source.Record.Import == keyring.Import{}
	}
	var tweak curve.Scalar
	return source.Digest != [32]byte{} && tweak.Decode(shard.Curve, source.Record.Import.Tweak[:]) == nil && !tweak.IsZero()
}
