// Package exchange produces the record of a refresh or a key generation.
//
// The Raft leader runs a Driver, and every member a Participant. The driver
// relays all messages, in rounds:
//
//	invite   each member stores a fresh update key and offers the public half
//	deal     each participant encrypts its part of each seed to the other holders
//	combine  key generation only: seats 0 to 3 publish share * G
//	seal     each participant signs its commitments, checksum and ciphertexts
//
// Only seals are signed. A driver that alters an offer or a deal makes two
// participants sign different plans or commitments, and gets no valid record.
package exchange

import (
	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/upke"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// MaxConcurrency bounds the attempts that a leader runs at once; see journal/refresh-under-faults.md.
const MaxConcurrency = 8

// Round numbers the steps of an attempt.
type Round uint8

// The rounds, in order.
const (
	RoundInvite Round = iota + 1
	RoundDeal
	RoundCombine
	RoundSeal
)

// Request goes from the driver to one member. It is repeated until it is answered.
type Request struct {
	Round   Round    `cbor:"1,keyasint"`
	Attempt [16]byte `cbor:"2,keyasint"`
	// Subject is set in RoundInvite, and Plan in RoundDeal.
	Subject *groupstate.Subject `cbor:"3,keyasint,omitempty"`
	Plan    *groupstate.Plan    `cbor:"4,keyasint,omitempty"`
	// Deals holds the ciphertexts for the receiver by dealer, in the round after RoundDeal.
	Deals *[seat.Count][]byte `cbor:"5,keyasint,omitempty"`
	// DealDigests accompanies Deals, and holds the digest of each recipient's Deals.
	DealDigests [seat.Count][32]byte `cbor:"7,keyasint,omitzero"`
	// KeyVector is set in RoundSeal of a key generation.
	KeyVector []byte `cbor:"6,keyasint,omitempty"`
}

// Response answers the Request of the same round and attempt.
type Response struct {
	Round   Round    `cbor:"1,keyasint"`
	Attempt [16]byte `cbor:"2,keyasint"`
	// IsRefusal reports that the member cannot take part.
	IsRefusal bool           `cbor:"3,keyasint,omitempty"`
	Offer     upke.PublicKey `cbor:"4,keyasint,omitzero"`
	// Deals holds the sender's ciphertexts by recipient.
	Deals        [seat.Count][]byte `cbor:"5,keyasint,omitzero"`
	PublicShares []byte             `cbor:"6,keyasint,omitempty"`
	// Commitments covers the seeds that the sender holds.
	Commitments []upke.Commitment `cbor:"7,keyasint,omitempty"`
	Seal        groupstate.Seal   `cbor:"8,keyasint,omitzero"`
}

func computeDealDigest(deals *[seat.Count][]byte) [32]byte {
	return codec.ComputeDigest("deals", deals)
}

// buildContext binds a ciphertext to its purpose, plan, sender and recipient.
func buildContext(purpose string, planDigest [32]byte, sender, recipient seat.Index) []byte {
	digest := codec.ComputeDigest(purpose, planDigest, sender, recipient)
	return digest[:]
}
