// Package rosterproof lets a verifier that trusts an old roster learn the
// current one in constant time, instead of following every link between them.
//
// Each group has a group key: a threshold Ed25519 key that is refreshed like any
// other, and that no client can use. Each member key endorses its public key. A member
// then signs its current roster with its share as the private key. If 4 such public shares
// interpolate to the group key, the signers together know its private key. A false roster
// thus needs 4 member keys of the trusted roster, or 4 shares of one epoch.
// journal/roster-proof.md has the argument and the other options.
package rosterproof

import (
	"crypto/sha512"
	"errors"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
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

// Sign sets PublicShare and Signature. It is RFC 8032, section 5.1.6, for a
// private key that has no seed, so the nonce is derived from the share itself.
func (p *Part) Sign(scope roster.Scope, encodedShare []byte) error {
	var share, nonce, response curve.Scalar
	defer share.Erase()
	defer nonce.Erase()
	if err := share.Decode(curve.Ed25519, encodedShare); err != nil {
		return err
	}
	digest := p.computeDigest(scope)
	hashToScalar(&nonce, []byte("dilmun/v1/roster-proof-nonce"), encodedShare, digest[:])
	p.PublicShare = roster.Key(new(curve.Point).MultiplyBase(&share).Encode())
	commitment := new(curve.Point).MultiplyBase(&nonce).Encode()
	hashToScalar(&response, commitment, p.PublicShare[:], digest[:])
	encoded := response.MultiplyAdd(&response, &share, &nonce).Encode()
	p.Signature = append(commitment, encoded[:]...)
	return nil
}

func hashToScalar(result *curve.Scalar, parts ...[]byte) {
	input := slices.Concat(parts...)
	hash := sha512.Sum512(input)
	result.SetWideBytes(curve.Ed25519, &hash)
	clear(input)
	clear(hash[:])
}

// Verifier collects the parts of one proof. Set both exported fields first.
type Verifier struct {
	Scope   roster.Scope
	Trusted roster.Roster

	parts        [seat.Count]*Part
	publicShares [seat.Count]curve.Point
}

// AddPart checks the untrusted part of a seat, and reports whether part.Roster is now proven.
// Parts of different epochs, and those of corrupt members, only fail to complete a proof.
func (v *Verifier) AddPart(index seat.Index, part *Part) (isProven bool, err error) {
	var groupKey, publicShare curve.Point
	if err := errors.Join(groupKey.Decode(curve.Ed25519, part.GroupKey[:]), publicShare.Decode(curve.Ed25519, part.PublicShare[:])); err != nil {
		return false, err
	}
	if !v.Trusted.Keys[index].Verify(ComputeEndorsementDigest(v.Scope, part.GroupKey), part.Endorsement) ||
		!part.PublicShare.Verify(part.computeDigest(v.Scope), part.Signature) {
		return false, errors.New("a part of a roster proof has an invalid signature")
	}
	v.parts[index], v.publicShares[index] = part, publicShare
	agreeing := seat.Full.Filter(func(i seat.Index) bool {
		return v.parts[i] != nil && v.parts[i].Roster == part.Roster && v.parts[i].GroupKey == part.GroupKey
	})
	for signers := range agreeing + 1 {
		if signers&^agreeing == 0 && signers.GetSize() == seat.Threshold && signers.Has(index) && v.interpolateKey(signers).IsEqual(&groupKey) {
			return true, nil
		}
	}
	return false, nil
}

func (v *Verifier) interpolateKey(signers seat.Set) *curve.Point {
	var coefficients []curve.Scalar
	var points []curve.Point
	for i := range signers.All() {
		coefficients, points = append(coefficients, *new(curve.Scalar).SetLagrange(curve.Ed25519, signers, i)), append(points, v.publicShares[i])
	}
	return new(curve.Point).SumProductsVarTime(curve.Ed25519, coefficients, points)
}
