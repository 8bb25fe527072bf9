package groupstate

import (
	"errors"
	"fmt"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/upke"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// Seat.RetiredKeys keeps the maxRetiredKeyCount oldest keys, which a thief cannot rotate out
// of the list, and as many of the newest, because each refresh request retires a key.
// By default 840 keys are retired within the absence limit.
const maxRetiredKeyCount = 1024

// Rotation replaces a member key. It is signed with the key that it replaces.
type Rotation struct {
	_         struct{} `cbor:",toarray"`
	Seat      seat.Index
	NewKey    roster.Key
	Signature []byte
}

// ComputeDigest returns the value to sign. anchor is the seat's entry in Roster.KeyAnchors. Without
// it, a thief could replay rotations on a branch of the log, and add later stolen keys to an old roster.
func (r *Rotation) ComputeDigest(scope roster.Scope, anchor [32]byte) [32]byte {
	return codec.ComputeDigest("rotation", scope, r.Seat, r.NewKey, anchor)
}

func (s *State) verifyRotation(r *Rotation, members *roster.Roster) error {
	// Another seat may hold NewKey: it could otherwise block the rotation by taking the key first.
	if !r.Seat.IsValid() || r.NewKey == (roster.Key{}) || r.NewKey == members.Keys[r.Seat] {
		return errors.New("rotation: the seat is invalid, or the new member key is zero or unchanged")
	}
	return s.verifySeatSignature(members, r.Seat, r.ComputeDigest(s.Scope, members.KeyAnchors[r.Seat]), r.Signature)
}

// Rejoin starts a new incarnation of a member whose disk is empty or old.
// Whatever the earlier one voted for or acknowledged is decided before this
// entry commits, so the seat can keep its Raft ID.
type Rejoin struct {
	_    struct{} `cbor:",toarray"`
	Seat seat.Index
	// Incarnation is the one that ends.
	Incarnation uint64
	Nonce       [16]byte
	Signature   []byte
}

// ComputeDigest returns the value to sign. previousNonce is the seat's RejoinNonce. Without it,
// a leader could obtain a command for a future incarnation, and fence the seat with it after the rejoin.
func (r *Rejoin) ComputeDigest(scope roster.Scope, previousNonce [16]byte) [32]byte {
	if previousNonce == [16]byte{} {
		return codec.ComputeDigest("rejoin", scope, r.Seat, r.Incarnation, r.Nonce)
	}
	return codec.ComputeDigest("rejoin", scope, r.Seat, r.Incarnation, r.Nonce, previousNonce)
}

// Fence reports that two machines use one seat. Key signs it. It is either the
// current key, and equal to SupersedingKey, or one that SupersedingKey replaced.
type Fence struct {
	_                   struct{} `cbor:",toarray"`
	Seat                seat.Index
	Key, SupersedingKey roster.Key
	Signature           []byte
}

// ComputeDigest returns the value to sign.
func (f *Fence) ComputeDigest(scope roster.Scope) [32]byte {
	return codec.ComputeDigest("freeze", scope, f.Seat, f.Key, f.SupersedingKey)
}

// Repaired registers the update key of a rebuilt share.
type Repaired struct {
	_               struct{} `cbor:",toarray"`
	Seat            seat.Index
	Shard           uint32
	Epoch, Revision uint64
	UpdateKey       upke.PublicKey
	Signature       []byte
}

// ComputeDigest returns the value to sign.
func (r *Repaired) ComputeDigest(scope roster.Scope) [32]byte {
	return codec.ComputeDigest("repaired", scope, r.Seat, r.Shard, r.Epoch, r.Revision, r.UpdateKey)
}

func (s *State) advanceRoster(before roster.Roster, entry Entry, logHash [32]byte) roster.Roster {
	after := before
	for _, command := range entry.Commands {
		keys := after.Keys
		if len(command.Topology) > 0 {
			s.addReplacements(&after, &command)
		} else if command.Rotation != nil && s.verifyRotation(command.Rotation, &after) == nil {
			after.Keys[command.Rotation.Seat] = command.Rotation.NewKey
		}
		for i := range keys {
			if after.Keys[i] != keys[i] {
				after.KeyAnchors[i] = logHash
			}
		}
	}
	if after != before {
		after.Version++
	}
	return after
}

// applyRoster makes the changes that follow from rotations and replace orders.
// The machine of a replacement that a key recovery restores has already joined, so its seat is not vacant.
func (s *State) applyRoster(after roster.Roster, isKeyRecovery bool) {
	for i := range seat.Full.All() {
		member := &s.Seats[i]
		switch {
		case after.Serials[i] != s.Roster.Serials[i]:
			settledIndex, wasAbandoned := member.SettledIndex, s.Abandonment.Awaited.Has(i)
			s.observeLostLog(i)
			*member = Seat{ReplacedKeys: s.listReplacedKeys(i, after.Serials[i], isKeyRecovery), Incarnation: member.Incarnation, ReadmitSerial: member.ReadmitSerial, IsVacant: !isKeyRecovery, WasAbandoned: wasAbandoned, KeySetAtMS: s.TimeMS}
			// The order can be reversed, and the former machine then needs the records that it lacks.
			if isKeyRecovery || s.topology != nil && s.topology.Groups[s.Scope.Group].Members[i].Replacement.SkipsShareCheck {
				member.SettledIndex = max(settledIndex, 1)
			}
			// The old machine's update keys may be compromised: seal nothing more to them.
			for number, shard := range s.Shards {
				shard.setUpdateKey(i, upke.PublicKey{})
				shard.ReplacedEpochs[i] = shard.Epoch
				s.effects.ChangedShards = append(s.effects.ChangedShards, uint32(number))
			}
		case after.Keys[i] != s.Roster.Keys[i]:
			if len(member.RetiredKeys) == 2*maxRetiredKeyCount {
				member.RetiredKeys = slices.Delete(member.RetiredKeys, maxRetiredKeyCount, maxRetiredKeyCount+1)
			}
			member.RetiredKeys = append(member.RetiredKeys, RetiredKey{Key: s.Roster.Keys[i], RetiredAtMS: s.TimeMS})
			member.KeySetAtMS = s.TimeMS
		}
	}
	s.Roster, s.Authority, s.KeyAnchors, s.WithdrawnSerials = after, after.Authority, after.KeyAnchors, after.WithdrawnSerials
}

// listReplacedKeys returns Seat.ReplacedKeys after the replacement with the given serial. Before a key recovery, the roster may lack the machine's last rotations.
func (s *State) listReplacedKeys(index seat.Index, serial uint64, isKeyRecovery bool) []topology.ReplacedKey {
	keys := s.Seats[index].ReplacedKeys
	if isKeyRecovery || !s.recordsReplacedKeys() {
		return keys
	}
	keys = append(slices.Clip(keys), topology.ReplacedKey{PreviousSerial: s.Roster.Serials[index], Serial: serial, Key: s.Roster.Keys[index]})
	return keys[max(0, len(keys)-topology.MaxFormerMachineCount):]
}

func (shard *Shard) setUpdateKey(member seat.Index, key upke.PublicKey) {
	shard.UpdateKeys[member] = key
	shard.Revision++
	shard.Urgency = max(shard.Urgency, UrgencyRepaired)
}

func (s *State) prepareRejoin(rejoin *Rejoin) (func(), error) {
	var previousNonce [16]byte
	if rejoin.Seat.IsValid() {
		previousNonce = s.Seats[rejoin.Seat].RejoinNonce
	}
	if err := s.verifySeatSignature(&s.Roster, rejoin.Seat, rejoin.ComputeDigest(s.Scope, previousNonce), rejoin.Signature); err != nil {
		return nil, err
	}
	member := &s.Seats[rejoin.Seat]
	// Wrong clocks can set IsExpired. The leader and the members that serve the snapshot measure the absence themselves.
	if member.IsFenced {
		return nil, fmt.Errorf("rejoin: seat %d is frozen", rejoin.Seat)
	}
	if rejoin.Incarnation != member.Incarnation || rejoin.Nonce == member.RejoinNonce {
		return nil, fmt.Errorf("rejoin: incarnation %d of seat %d has already ended", rejoin.Incarnation, rejoin.Seat)
	}
	return func() {
		// A machine that has lost its log may still have shard files, which need the retained records.
		if !member.needsRecords() {
			member.SettledIndex = s.Index
		}
		s.observeLostLog(rejoin.Seat)
		member.Incarnation++
		member.RejoinNonce, member.IsVacant = rejoin.Nonce, false
		s.endExpiry(member)
		member.BehindIndex, member.MissedEpochs = 0, 0
		s.effects.Rejoined = s.effects.Rejoined.With(rejoin.Seat)
	}, nil
}

func (s *State) prepareFence(fence *Fence) (func(), error) {
	if !fence.Seat.IsValid() || !fence.Key.Verify(fence.ComputeDigest(s.Scope), fence.Signature) {
		return nil, errors.New("fence: invalid seat or signature")
	}
	member, current := &s.Seats[fence.Seat], s.Roster.Keys[fence.Seat]
	findRetired := func(key roster.Key) int {
		return slices.IndexFunc(member.RetiredKeys, func(retired RetiredKey) bool { return retired.Key == key })
	}
	signerIndex := findRetired(fence.Key)
	isProven := fence.SupersedingKey == current && (fence.Key == current || signerIndex >= 0) ||
		signerIndex >= 0 && findRetired(fence.SupersedingKey) > signerIndex
	if !isProven || member.IsFenced || !s.canExclude() {
		return nil, fmt.Errorf("fence: no new conflict is proven for seat %d, or only a quorum remains", fence.Seat)
	}
	return func() { member.IsFenced = true }, nil
}

func (s *State) prepareRepaired(repaired *Repaired) (func(), error) {
	shard := s.GetShard(repaired.Shard)
	if shard == nil || shard.Epoch != repaired.Epoch || shard.Revision != repaired.Revision {
		return nil, fmt.Errorf("repaired: shard %d is not at epoch %d, revision %d", repaired.Shard, repaired.Epoch, repaired.Revision)
	}
	err := errors.Join(repaired.UpdateKey.Validate(),
		s.verifySeatSignature(&s.Roster, repaired.Seat, repaired.ComputeDigest(s.Scope), repaired.Signature))
	return func() { shard.setUpdateKey(repaired.Seat, repaired.UpdateKey) }, err
}
