// Package rosterproof lets a verifier that trusts an old roster learn the
// current one in constant time, instead of following every link between them.
//
// Each group has a group key: a threshold Ed25519 key that is refreshed like any
// other, and that no client can use. Each member key endorses its public key. A member
// then signs its current roster with its share as the private key. If 4 such public shares
// interpolate to the group key, the signers together know its private key. A false roster
// thus needs 4 member keys of the trusted roster, or 4 shares of one epoch.
// The root group certifies a topology in the same way. journal/roster-proof.md has the argument and the other options.
package rosterproof

import (
	"errors"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// Part is one member's part of a proof.
type Part struct {
	_        struct{} `cbor:",toarray"`
	Roster   roster.Roster
	GroupKey roster.Key
	// Endorsement is the signature of GroupKey by the member key that the verifier trusts.
	Endorsement []byte
	// Signature is the Ed25519 signature of Roster under PublicShare.
	PublicShare roster.Key
	Signature   []byte
}

// ComputeEndorsementDigest returns what a member key signs.
func ComputeEndorsementDigest(scope roster.Scope, groupKey roster.Key) [32]byte {
	return codec.ComputeDigest("group-key", scope, groupKey)
}

func (p *Part) computeDigest(scope roster.Scope) [32]byte {
	return codec.ComputeDigest("roster-proof", scope, &p.Roster)
}

// Sign sets PublicShare and Signature.
func (p *Part) Sign(scope roster.Scope, encodedShare []byte) error {
	signed, err := SignWithShare(p.computeDigest(scope), encodedShare)
	p.PublicShare, p.Signature = signed.PublicShare, signed.Signature
	return err
}

// Verifier collects the parts of one proof. Set both exported fields first.
type Verifier struct {
	Scope   roster.Scope
	Trusted roster.Roster

	parts [seat.Count]*Part
}

// AddPart checks the untrusted part of a seat, and reports whether part.Roster is now proven.
// Parts of different epochs, and those of corrupt members, only fail to complete a proof.
func (v *Verifier) AddPart(index seat.Index, part *Part) (isProven bool, err error) {
	signed := ShareSignature{PublicShare: part.PublicShare, Signature: part.Signature}
	if !v.Trusted.Keys[index].Verify(ComputeEndorsementDigest(v.Scope, part.GroupKey), part.Endorsement) || !signed.Verify(part.computeDigest(v.Scope)) {
		return false, errors.New("a part of a roster proof has an invalid signature")
	}
	v.parts[index] = part
	var agreeing Certificate
	for i, other := range v.parts {
		if other != nil && other.Roster == part.Roster && other.GroupKey == part.GroupKey {
			agreeing[i] = ShareSignature{PublicShare: other.PublicShare, Signature: other.Signature}
		}
	}
	return agreeing.SelectQuorum(part.GroupKey, index) != nil, nil
}
