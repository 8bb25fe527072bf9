package format4

import (
	"fmt"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// A refresh request makes earlier copies of the members useless, in three steps:
//
//  1. Each member rotates to a member key that it generated after the request,
//     so that a copy can no longer ask for repair.
//  2. It reports this in a KeyOrigin, which starts a new revision of every shard.
//     A member offers a new update key in each revision.
//  3. It takes part in a record, which sets its entry in Shard.HealedIndexes.

// KeyOrigin states when a member generated its current member key, which signs it.
type KeyOrigin struct {
	_    struct{} `cbor:",toarray"`
	Seat seat.Index
	// Index is an entry that the member had applied by then.
	Index     uint64
	Signature []byte
}

// ComputeDigest returns the value to sign.
func (o *KeyOrigin) ComputeDigest(scope roster.Scope) [32]byte {
	return codec.ComputeDigest("key-origin", scope, o.Seat, o.Index)
}

func (s *State) requestRefresh(shard *Shard) {
	if !s.isEntryBefore(formatWithGroupKeys) {
		s.RefreshRequestIndex = s.Index
		if shard.Urgency != UrgencyRequested {
			shard.RequestIndex = s.Index
		}
	}
	shard.Urgency = UrgencyRequested
}

// prepareKeyOrigin accepts one statement per member key, so that a member cannot void exchanges at will.
func (s *State) prepareKeyOrigin(origin *KeyOrigin) (func(), error) {
	if err := s.verifySeatSignature(&s.Roster, origin.Seat, origin.ComputeDigest(s.Scope), origin.Signature); err != nil {
		return nil, err
	}
	member, key := &s.Seats[origin.Seat], s.Roster.Keys[origin.Seat]
	if member.OriginKey == key || origin.Index <= member.KeyOriginIndex || origin.Index > s.RefreshRequestIndex {
		return nil, fmt.Errorf("key origin: the member key of seat %d has one already, or index %d is outside %d to %d",
			origin.Seat, origin.Index, member.KeyOriginIndex+1, s.RefreshRequestIndex)
	}
	return func() {
		member.OriginKey, member.KeyOriginIndex = key, origin.Index
		for _, shard := range s.Shards {
			shard.Revision++
		}
	}, nil
}

// recordHealing skips a key generation, which in format 2 stays at revision 0 and so may use older offers.
func (s *State) recordHealing(shard *Shard, plan *Plan) {
	if plan.Subject.IsKeygen() {
		return
	}
	for participant := range plan.Participants.All() {
		shard.HealedIndexes[participant] = s.Seats[participant].KeyOriginIndex
	}
}
