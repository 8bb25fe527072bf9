// Package repair rebuilds one member's shares of a shard from 4 helpers,
// without any of the five learning another's share.
//
// The recipient relays all messages, in rounds:
//
//	keys      each helper signs an ephemeral key
//	parts     each helper sends its weighted shares, masked under the pairwise
//	          ephemeral secrets and encrypted to a one-time key of the recipient
//	checksum  every reachable member answers under weights drawn after the parts arrived
package repair

import (
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/upke"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/storage/shardstore"
)

// Round numbers the steps of an attempt.
type Round uint8

// The rounds, in order.
const (
	RoundKeys Round = iota + 1
	RoundParts
	RoundChecksum
)

// Session identifies one attempt. Masks are bound to all of it, because a mask
// that serves two attempts reveals the keys.
type Session struct {
	_         struct{} `cbor:",toarray"`
	Shard     uint32
	Epoch     uint64
	Recipient seat.Index
	Helpers   seat.Set
	// RecipientKey is new for each attempt.
	RecipientKey upke.PublicKey
}

// computeDigest binds a value to the session, a purpose and a seat.
func (s Session) computeDigest(scope roster.Scope, purpose string, member seat.Index, value any) [32]byte {
	return codec.ComputeDigest("repair-"+purpose, scope, s, member, value)
}

// ComputeKeyDigest returns what a helper signs. It covers the private keys that the shares interpolate to: on two
// branches of a forked log those can differ in one epoch, and a sum of parts from both reveals the difference.
func (s Session) ComputeKeyDigest(state *groupstate.State, helper seat.Index, key upke.PublicKey) [32]byte {
	shard := state.Shards[s.Shard]
	return s.computeDigest(state.Scope, "key", helper, []any{key, shard.PublicKeysHash, shard.ListErasedSlots(s.Epoch)})
}

// HelperKey is a helper's ephemeral key. It is signed because the recipient,
// which relays it, could otherwise substitute its own and remove the masks.
type HelperKey struct {
	_         struct{} `cbor:",toarray"`
	Key       upke.PublicKey
	Signature []byte
}

// Request goes from the recipient to a peer.
type Request struct {
	Round      Round                  `cbor:"1,keyasint"`
	Session    Session                `cbor:"2,keyasint"`
	HelperKeys *[seat.Count]HelperKey `cbor:"3,keyasint,omitempty"`
	WeightSeed [32]byte               `cbor:"4,keyasint,omitzero"`
}

// Response answers the Request of the same round and session.
type Response struct {
	Round     Round     `cbor:"1,keyasint"`
	Session   Session   `cbor:"2,keyasint"`
	IsRefusal bool      `cbor:"3,keyasint,omitempty"`
	HelperKey HelperKey `cbor:"4,keyasint,omitzero"`
	// Data is the encrypted part, or the checksum.
	Data []byte `cbor:"5,keyasint,omitempty"`
}

// Host is what both sides need from their member.
type Host interface {
	GetState() *groupstate.State
	GetUptime() time.Duration
	// LoadShard returns a copy of the shard's secrets at the subject's epoch.
	LoadShard(subject groupstate.Subject) (*shardstore.Shard, error)
	// SignAsMember signs with the member key in the state's roster.
	SignAsMember(digest [32]byte) []byte
	SendRepairRequest(to seat.Index, request *Request)
	// IsProven is false while the disk may have been restored, with a roster from any earlier time.
	IsProven() bool
	// RecordServedRepair is called once for each part that a helper sends.
	RecordServedRepair(Session)
}
