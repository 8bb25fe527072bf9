package sharing

import (
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// weightSize makes a wrong vector pass with probability 2^-128, provided that
// the vector was fixed before the weights were known.
const weightSize = 16

// Weights holds one public 128-bit weight per slot. It is immutable and safe
// for concurrent use. Every function rejects the zero value.
type Weights struct {
	curveID curve.ID
	values  []curve.Scalar
}

// DeriveWeights expands seed into slotCount weights. It returns the zero value
// if c or slotCount is invalid.
//
// For key generation and refresh, seed must be a hash of the shard's keys. To
// check a repair it must be random and drawn after the parts arrived, because
// a helper that knows the weights can add an error that they cancel.
func DeriveWeights(c curve.ID, seed [32]byte, slotCount int) Weights {
	if validateShape(c, slotCount) != nil {
		return Weights{}
	}
	buffer := make([]byte, slotCount*weightSize)
	newStream("weights", c, (*Seed)(&seed)).XORKeyStream(buffer, buffer)
	values := make([]curve.Scalar, slotCount)
	for slot := range values {
		var encoding [curve.ScalarSize]byte
		copy(encoding[:weightSize], buffer[slot*weightSize:])
		if c == curve.Secp256k1 {
			slices.Reverse(encoding[:])
		}
		_ = values[slot].Decode(c, encoding[:]) // A 128-bit value is below both orders.
	}
	return Weights{curveID: c, values: values}
}

func (w Weights) validateFor(c curve.ID, slotCount int) error {
	if w.curveID != c || len(w.values) != slotCount {
		return newMalformedError("weights are for %d slots on %v, the vector has %d slots on %v", len(w.values), w.curveID, slotCount, c)
	}
	return nil
}

// ComputeChecksum returns the compressed point (sum of weight * share) * G.
func ComputeChecksum(c curve.ID, w Weights, shares []byte) ([]byte, error) {
	return computeChecksum(c, w, shares, (*curve.Scalar).Decode)
}

// ComputeReducedChecksum is ComputeChecksum for a caller that cannot verify c. Neither
// its error nor its time shows whether the shares are below the order of c.
func ComputeReducedChecksum(c curve.ID, w Weights, shares []byte) ([]byte, error) {
	return computeChecksum(c, w, shares, func(s *curve.Scalar, c curve.ID, encoding []byte) error {
		var wide [curve.WideScalarSize]byte
		defer clear(wide[:])
		if c == curve.Secp256k1 {
			copy(wide[curve.ScalarSize:], encoding) // It is big-endian.
		} else {
			copy(wide[:], encoding)
		}
		s.SetWideBytes(c, &wide)
		return nil
	})
}

func computeChecksum(c curve.ID, w Weights, shares []byte, decode func(*curve.Scalar, curve.ID, []byte) error) ([]byte, error) {
	scalars, err := decodeVector(c, shares, curve.ScalarSize, decode)
	if err != nil {
		return nil, err
	}
	defer clear(scalars)
	if err := w.validateFor(c, len(scalars)); err != nil {
		return nil, err
	}
	var sum curve.Scalar
	defer sum.Erase()
	sum.SetUint64(c, 0)
	for slot := range scalars {
		sum.MultiplyAdd(&w.values[slot], &scalars[slot], &sum)
	}
	return new(curve.Point).MultiplyBase(&sum).Encode(), nil
}

// ComputeKeyChecksum returns the sum of weight * public key, the value at 0 of
// the members' checksums. publicKeys is the result of ExpandKeyVector. It costs
// tens of microseconds per key, so store the result with the shard.
func ComputeKeyChecksum(c curve.ID, w Weights, publicKeys []byte) ([]byte, error) {
	keys, err := decodePoints(c, publicKeys)
	if err != nil {
		return nil, err
	}
	if err := w.validateFor(c, len(keys)); err != nil {
		return nil, err
	}
	sum := new(curve.Point).SetIdentity(c)
	for _, part := range mapChunks(len(keys), func(first, end int) *curve.Point {
		return new(curve.Point).SumProductsVarTime(c, w.values[first:end], keys[first:end])
	}) {
		sum.Add(sum, part)
	}
	return sum.Encode(), nil
}

// checksumList holds the checksums that are present, in ascending seat order.
type checksumList struct {
	seats  []seat.Index
	points []curve.Point
}

// decodeChecksum multiplies by the cofactor, so that a torsion component has no
// effect on any result.
func decodeChecksum(c curve.ID, checksum []byte, point *curve.Point) error {
	if err := point.Decode(c, checksum); err != nil {
		return err
	}
	point.ClearCofactor(point)
	return nil
}

// decodeChecksums decodes the first maxCount checksums that are present.
func decodeChecksums(c curve.ID, checksums *[seat.Count][]byte, maxCount int) (checksumList, error) {
	list := checksumList{make([]seat.Index, 0, maxCount), make([]curve.Point, 0, maxCount)}
	for index := range seat.Full.All() {
		if len(checksums[index]) == 0 || len(list.seats) == maxCount {
			continue
		}
		var point curve.Point
		if err := decodeChecksum(c, checksums[index], &point); err != nil {
			return checksumList{}, newMalformedError("checksum of seat %d: %w", index, err)
		}
		list.seats, list.points = append(list.seats, index), append(list.points, point)
	}
	if len(list.seats) < seat.Threshold {
		return checksumList{}, newMalformedError("%d checksums are present, expected at least %d", len(list.seats), seat.Threshold)
	}
	return list, nil
}

// interpolate returns denominator times the value at x of the polynomial
// through the 4 checksums from list index start. Clearing the denominator
// leaves factors of a few bits in place of 256-bit Lagrange coefficients.
func (list checksumList) interpolate(c curve.ID, start int, x int64) (scaled curve.Point, denominator int64) {
	seats := list.seats[start:][:seat.Threshold]
	var factors [seat.Threshold]int64
	divisor := int64(curve.LagrangeDenominator)
	for i, index := range seats {
		factors[i] = curve.ComputeLagrangeNumerator(seat.NewSet(seats...), index, x)
		divisor = computeGCD(divisor, factors[i])
	}
	for i := range factors {
		factors[i] /= divisor
	}
	scaled.SumSmallProductsVarTime(c, factors[:], list.points[start:][:seat.Threshold])
	return scaled, curve.LagrangeDenominator / divisor
}

func computeGCD(a, b int64) int64 {
	for b != 0 {
		a, b = b, a%b
	}
	return max(a, -a)
}

// VerifyChecksums checks that at least 4 checksums are present, and that all of
// them lie on one degree-3 polynomial whose value at 0 is keyChecksum. An empty
// entry is absent. Ed25519 points are compared in the prime-order subgroup, so
// an accepted checksum may differ from the honest one by a torsion component.
func VerifyChecksums(c curve.ID, keyChecksum []byte, checksums [seat.Count][]byte) error {
	var expected curve.Point
	if err := decodeChecksum(c, keyChecksum, &expected); err != nil {
		return newMalformedError("key checksum: %w", err)
	}
	list, err := decodeChecksums(c, &checksums, seat.Count)
	if err != nil {
		return err
	}
	// Each run of 4 checksums must give the point before it. Consecutive runs
	// of 5 points have 4 in common, so they all lie on the same polynomial.
	var x int64
	for start := range len(list.seats) - seat.Threshold + 1 {
		scaled, denominator := list.interpolate(c, start, x)
		expected.SumSmallProductsVarTime(c, []int64{denominator}, []curve.Point{expected})
		if !scaled.IsEqual(&expected) {
			return ErrChecksumMismatch
		}
		expected, x = list.points[start], curve.GetX(list.seats[start])
	}
	return nil
}

// InterpolateChecksum returns the bytes that ComputeChecksum must give for the
// shares of target, even if checksums have torsion components. It reads only
// the first 4 that are present, so they must have passed VerifyChecksums.
func InterpolateChecksum(c curve.ID, checksums [seat.Count][]byte, target seat.Index) ([]byte, error) {
	if err := validateSeat("target", target); err != nil {
		return nil, err
	}
	list, err := decodeChecksums(c, &checksums, seat.Threshold)
	if err != nil {
		return nil, err
	}
	result, denominator := list.interpolate(c, 0, curve.GetX(target))
	var factor curve.Scalar
	factor.SetLagrangeNumerator(c, curve.LagrangeDenominator/denominator).Multiply(&factor, cofactorInverses[c])
	return result.MultiplyVarTime(&factor, &result).Encode(), nil
}
