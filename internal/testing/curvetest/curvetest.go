// Package curvetest has math/big reference arithmetic and edge-case points for
// tests. Nothing in it is constant time.
package curvetest

import (
	"encoding/hex"
	"math/big"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// RunOnEachCurve runs test as one subtest per curve.
func RunOnEachCurve(t *testing.T, test func(t *testing.T, c curve.ID)) {
	t.Helper()
	for _, c := range curve.IDs {
		t.Run(c.String(), func(t *testing.T) { test(t, c) })
	}
}

// GetOrder returns the prime group order of c.
func GetOrder(c curve.ID) *big.Int {
	order, _ := new(big.Int).SetString(map[curve.ID]string{
		curve.Ed25519:   "1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed",
		curve.Secp256k1: "fffffffffffffffffffffffffffffffebaaedce6af48a03bbfd25e8cd0364141",
	}[c], 16)
	return order
}

// EncodeScalar returns the canonical encoding of value modulo the order of c.
func EncodeScalar(c curve.ID, value *big.Int) []byte {
	encoding := new(big.Int).Mod(value, GetOrder(c)).FillBytes(make([]byte, curve.ScalarSize))
	if c == curve.Ed25519 {
		slices.Reverse(encoding)
	}
	return encoding
}

// DecodeInteger reads an integer of any length in the scalar byte order of c.
func DecodeInteger(c curve.ID, encoding []byte) *big.Int {
	encoding = slices.Clone(encoding)
	if c == curve.Ed25519 {
		slices.Reverse(encoding)
	}
	return new(big.Int).SetBytes(encoding)
}

// ComputeLagrange returns the coefficient of member's share in the
// interpolation at x of the shares of members.
func ComputeLagrange(c curve.ID, members seat.Set, member seat.Index, x int64) *big.Int {
	order, coefficient := GetOrder(c), big.NewInt(1)
	for other := range members.Without(member).All() {
		coefficient.Mul(coefficient, big.NewInt(x-int64(other)-1))
		coefficient.Mul(coefficient, new(big.Int).ModInverse(big.NewInt(int64(member)-int64(other)), order))
	}
	return coefficient.Mod(coefficient, order)
}

// ListTorsionPoints returns the 7 Ed25519 points of order 2, 4 and 8.
func ListTorsionPoints(t testing.TB) []curve.Point {
	t.Helper()
	orderEightPoint, err := hex.DecodeString("26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05")
	require.NoError(t, err)
	points := make([]curve.Point, 7)
	require.NoError(t, points[0].Decode(curve.Ed25519, orderEightPoint))
	for i := 1; i < len(points); i++ {
		points[i].Add(&points[i-1], &points[0])
	}
	return points
}
