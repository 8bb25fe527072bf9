package rosterproof

import (
	"crypto/sha512"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// ShareSignature is an Ed25519 signature under the public key of one share of the group key.
type ShareSignature struct {
	_           struct{}   `cbor:",toarray"`
	PublicShare roster.Key `json:"public_share,omitzero"`
	Signature   []byte     `json:"signature,omitempty"`
}

// SignWithShare is RFC 8032, section 5.1.6, for a private key that has no seed, so the nonce is derived from the share itself.
func SignWithShare(digest [32]byte, encodedShare []byte) (ShareSignature, error) {
	var share, nonce, response curve.Scalar
	defer share.Erase()
	defer nonce.Erase()
	if err := share.Decode(curve.Ed25519, encodedShare); err != nil {
		return ShareSignature{}, err
	}
	hashToScalar(&nonce, []byte("dilmun/v1/roster-proof-nonce"), encodedShare, digest[:])
	publicShare := roster.Key(new(curve.Point).MultiplyBase(&share).Encode())
	commitment := new(curve.Point).MultiplyBase(&nonce).Encode()
	hashToScalar(&response, commitment, publicShare[:], digest[:])
	encoded := response.MultiplyAdd(&response, &share, &nonce).Encode()
	return ShareSignature{PublicShare: publicShare, Signature: append(commitment, encoded[:]...)}, nil
}

func hashToScalar(result *curve.Scalar, parts ...[]byte) {
	input := slices.Concat(parts...)
	hash := sha512.Sum512(input)
	result.SetWideBytes(curve.Ed25519, &hash)
	clear(input)
	clear(hash[:])
}

// Verify reports whether the public share is a valid point, and has signed digest.
func (s *ShareSignature) Verify(digest [32]byte) bool {
	return new(curve.Point).Decode(curve.Ed25519, s.PublicShare[:]) == nil && s.PublicShare.Verify(digest, s.Signature)
}

// Certificate holds one signature per seat; a missing one is zero.
type Certificate [seat.Count]ShareSignature

func (c *Certificate) getSigners() seat.Set {
	return seat.Full.Filter(func(i seat.Index) bool { return len(c[i].Signature) > 0 })
}

// Verify reports whether exactly 4 shares of one epoch of groupKey have signed digest.
func (c *Certificate) Verify(groupKey roster.Key, digest [32]byte) bool {
	signers := c.getSigners()
	return signers.GetSize() == seat.Threshold && signers.Filter(func(i seat.Index) bool { return c[i].Verify(digest) }) == signers && c.isSharingOf(groupKey, signers)
}

// SelectQuorum returns 4 of the verified signatures in c, among them that of required, whose shares interpolate to groupKey. It returns nil if there are none.
func (c *Certificate) SelectQuorum(groupKey roster.Key, required seat.Index) *Certificate {
	all := c.getSigners()
	for signers := range all + 1 {
		if signers&^all == 0 && signers.GetSize() == seat.Threshold && signers.Has(required) && c.isSharingOf(groupKey, signers) {
			selected := &Certificate{}
			for i := range signers.All() {
				selected[i] = c[i]
			}
			return selected
		}
	}
	return nil
}

func (c *Certificate) isSharingOf(groupKey roster.Key, signers seat.Set) bool {
	var coefficients []curve.Scalar
	var points []curve.Point
	var point curve.Point
	for i := range signers.All() {
		if point.Decode(curve.Ed25519, c[i].PublicShare[:]) != nil {
			return false
		}
		coefficients, points = append(coefficients, *new(curve.Scalar).SetLagrange(curve.Ed25519, signers, i)), append(points, point)
	}
	return point.Decode(curve.Ed25519, groupKey[:]) == nil && new(curve.Point).SumProductsVarTime(curve.Ed25519, coefficients, points).IsEqual(&point)
}
