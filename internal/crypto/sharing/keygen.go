package sharing

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// Public shares and key vectors carry P/8 on Ed25519, and ExpandKeyVector
// multiplies by 8. Three doublings thus put every public key in the prime-order
// subgroup, where a subgroup check would cost a full scalar multiplication.
var cofactorInverses = [...]*curve.Scalar{
	curve.Ed25519:   new(curve.Scalar).Invert(new(curve.Scalar).SetUint64(curve.Ed25519, 8)),
	curve.Secp256k1: new(curve.Scalar).SetUint64(curve.Secp256k1, 1),
}

// firstSeatFactors are the Lagrange coefficients at 0 for x = 1..4.
var firstSeatFactors = [seat.Threshold]int64{4, -6, 4, -1}

// DeriveShares returns self's shares of slotCount new keys. seeds is indexed
// like KeygenSets; the entries that self does not hold are ignored.
func DeriveShares(c curve.ID, self seat.Index, seeds []Seed, slotCount int) ([]byte, error) {
	if err := validateShape(c, slotCount); err != nil {
		return nil, err
	}
	terms, err := buildTerms("keygen", c, self, KeygenSets, seeds, 1)
	if err != nil {
		return nil, err
	}
	scalars := make([]curve.Scalar, slotCount)
	defer clear(scalars)
	for slot := range scalars {
		scalars[slot].SetUint64(c, 0)
	}
	addTerms(c, terms, scalars)
	return encodeShares(scalars), nil
}

// ComputePublicShares returns the point vector (share / cofactor) * G. Seats 0
// to 3 send it during key generation.
func ComputePublicShares(c curve.ID, shares []byte) ([]byte, error) {
	scalars, err := decodeShares(c, shares)
	if err != nil {
		return nil, err
	}
	defer clear(scalars)
	points := make([]curve.Point, len(scalars))
	for slot := range scalars {
		scalars[slot].Multiply(&scalars[slot], cofactorInverses[c])
	}
	curve.MultiplyBases(points, scalars)
	return encodePoints(c, points), nil
}

// CombinePublicShares interpolates the public shares of seats 0 to 3, in that
// order, into the key vector. The result is unverified: all 7 checksums must
// pass VerifyChecksums, with weights that depend on it.
func CombinePublicShares(c curve.ID, vectors [seat.Threshold][]byte) (keyVector []byte, err error) {
	var publicShares [seat.Threshold][]curve.Point
	for i, vector := range vectors {
		if len(vector) != len(vectors[0]) {
			return nil, newMalformedError("public shares of seat %d have %d bytes, those of seat 0 have %d", i, len(vector), len(vectors[0]))
		}
		if publicShares[i], err = decodePoints(c, vector); err != nil {
			return nil, fmt.Errorf("public shares of seat %d: %w", i, err)
		}
	}
	keys := publicShares[0]
	return slices.Concat(mapChunks(len(keys), func(first, end int) []byte {
		for slot := first; slot < end; slot++ {
			var column [seat.Threshold]curve.Point
			for i := range column {
				column[i] = publicShares[i][slot]
			}
			keys[slot].SumSmallProductsVarTime(c, firstSeatFactors[:], column[:])
		}
		return encodePoints(c, keys[first:end])
	})...), nil
}

// ExpandKeyVector returns the compressed public keys of a key vector. Each has
// prime order: a slot that would give the identity is an error.
func ExpandKeyVector(c curve.ID, keyVector []byte) (publicKeys []byte, err error) {
	keys, err := decodePoints(c, keyVector)
	if err != nil {
		return nil, err
	}
	for slot := range keys {
		if keys[slot].ClearCofactor(&keys[slot]).IsIdentity() {
			return nil, newMalformedError("slot %d of the key vector is the identity or has small order", slot)
		}
	}
	if c == curve.Secp256k1 {
		// The cofactor is 1 and the encodings are canonical: skip one inversion per key.
		return bytes.Clone(keyVector), nil
	}
	return encodePoints(c, keys), nil
}
