package curve_test

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/testing/curvetest"
)

// listTestIntegers returns the ends of the scalar range and seeded random values.
func listTestIntegers(c curve.ID) []*big.Int {
	order := curvetest.GetOrder(c)
	values := []*big.Int{big.NewInt(0), big.NewInt(1), new(big.Int).Sub(order, big.NewInt(1)), new(big.Int).Rsh(order, 1)}
	random := rand.NewChaCha8([32]byte{1})
	for range 6 {
		var buffer [48]byte
		_, _ = random.Read(buffer[:])
		values = append(values, new(big.Int).Mod(new(big.Int).SetBytes(buffer[:]), order))
	}
	return values
}

func newScalar(t testing.TB, c curve.ID, value *big.Int) *curve.Scalar {
	t.Helper()
	var scalar curve.Scalar
	require.NoError(t, scalar.Decode(c, curvetest.EncodeScalar(c, value)))
	return &scalar
}

func requireScalar(t *testing.T, expected *big.Int, actual *curve.Scalar) {
	t.Helper()
	encoding := actual.Encode()
	require.Equal(t, curvetest.EncodeScalar(actual.GetCurve(), expected), encoding[:])
}

func newPoint(t testing.TB, c curve.ID, logarithm *big.Int) *curve.Point {
	t.Helper()
	return new(curve.Point).MultiplyBase(newScalar(t, c, logarithm))
}

func requirePoint(t *testing.T, expectedLogarithm *big.Int, actual *curve.Point) {
	t.Helper()
	require.Equal(t, newPoint(t, actual.GetCurve(), expectedLogarithm).Encode(), actual.Encode())
}

func decodeHex(t testing.TB, text string) []byte {
	t.Helper()
	data, err := hex.DecodeString(text)
	require.NoError(t, err)
	return data
}

// Every receiver is also an operand, which tests aliasing.
func TestArithmeticMatchesBigIntegers(t *testing.T) {
	curvetest.RunOnEachCurve(t, func(t *testing.T, c curve.ID) {
		for _, a := range listTestIntegers(c) {
			for _, b := range listTestIntegers(c) {
				sum, difference, product := new(big.Int).Add(a, b), new(big.Int).Sub(a, b), new(big.Int).Mul(a, b)
				scalarB, pointB := newScalar(t, c, b), newPoint(t, c, b)
				var s curve.Scalar
				var p curve.Point
				resetScalar := func() *curve.Scalar { s = *newScalar(t, c, a); return &s }
				resetPoint := func() *curve.Point { return p.Set(newPoint(t, c, a)) }

				requireScalar(t, sum, s.Add(resetScalar(), scalarB))
				requireScalar(t, difference, s.Subtract(resetScalar(), scalarB))
				requireScalar(t, product, s.Multiply(resetScalar(), scalarB))
				requireScalar(t, new(big.Int).Add(product, a), s.MultiplyAdd(resetScalar(), scalarB, &s))
				requireScalar(t, new(big.Int).Neg(a), s.Negate(resetScalar()))
				require.Equal(t, a.Cmp(b) == 0, resetScalar().IsEqual(scalarB))
				require.Equal(t, a.Sign() == 0, s.IsZero())

				requirePoint(t, sum, p.Add(resetPoint(), pointB))
				requirePoint(t, difference, p.Subtract(resetPoint(), pointB))
				requirePoint(t, new(big.Int).Neg(a), p.Negate(resetPoint()))
				requirePoint(t, new(big.Int).Lsh(a, 1), p.Double(resetPoint()))
				requirePoint(t, product, p.Multiply(scalarB, resetPoint()))
				requirePoint(t, product, p.MultiplyVarTime(scalarB, resetPoint()))
				require.Equal(t, a.Cmp(b) == 0, resetPoint().IsEqual(pointB))
				require.Equal(t, a.Sign() == 0, p.IsIdentity())
			}
			inverse := new(big.Int)
			inverse.ModInverse(a, curvetest.GetOrder(c)) // Leaves 0 if a is 0.
			requireScalar(t, inverse, new(curve.Scalar).Invert(newScalar(t, c, a)))
		}
	})
}

func TestSumsOfProductsMatchBigIntegers(t *testing.T) {
	curvetest.RunOnEachCurve(t, func(t *testing.T, c curve.ID) {
		logarithms := listTestIntegers(c)
		factors := []int64{5, -6, 0, 1, -1, 720, -60480, 1 << 62, -1 << 63, 3}
		for termCount := range len(factors) + 1 {
			scalars, points, expected := make([]curve.Scalar, termCount), make([]curve.Point, termCount), new(big.Int)
			for i := range termCount {
				scalars[i].SetInt64(c, factors[i])
				points[i].Set(newPoint(t, c, logarithms[i]))
				expected.Add(expected, new(big.Int).Mul(big.NewInt(factors[i]), logarithms[i]))
			}
			requirePoint(t, expected, new(curve.Point).SumProductsVarTime(c, scalars, points))
			requirePoint(t, expected, new(curve.Point).SumSmallProductsVarTime(c, factors[:termCount], points))
			if c == curve.Secp256k1 && termCount >= 1 && termCount <= curve.MaxProductCount {
				for publicCount := range min(termCount, curve.MaxPublicProductCount) + 1 {
					requirePoint(t, expected, new(curve.Point).SumProducts(scalars, points, publicCount))
				}
			}
		}
	})
}

func TestLagrangeCoefficientsMatchBigIntegers(t *testing.T) {
	curvetest.RunOnEachCurve(t, func(t *testing.T, c curve.ID) {
		for members := range seat.Full + 1 {
			for member := range members.All() {
				for x := range int64(seat.Count + 1) {
					expected := curvetest.ComputeLagrange(c, members, member, x)
					requireScalar(t, expected, new(curve.Scalar).SetLagrangeAt(c, members, member, x))
				}
				requireScalar(t, curvetest.ComputeLagrange(c, members, member, 0), new(curve.Scalar).SetLagrange(c, members, member))
			}
		}
	})
}

func TestGeneratorsHaveStandardEncodings(t *testing.T) {
	for c, expected := range map[curve.ID]string{
		curve.Ed25519:   "5866666666666666666666666666666666666666666666666666666666666666",
		curve.Secp256k1: "0279be667ef9dcbbac55a06295ce870b07029bfcdb2dce28d959f2815b16f81798",
	} {
		require.Equal(t, decodeHex(t, expected), new(curve.Point).SetGenerator(c).Encode())
		requirePoint(t, big.NewInt(1), new(curve.Point).SetGenerator(c))
	}
}

func TestDecodePointRejectsNonCanonicalEncodings(t *testing.T) {
	for _, test := range []struct {
		name     string
		c        curve.ID
		encoding string
	}{
		{"empty", curve.Ed25519, ""},
		{"not on the curve", curve.Ed25519, "0200000000000000000000000000000000000000000000000000000000000000"},
		{"y = p", curve.Ed25519, "edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f"},
		{"y = p + 1", curve.Ed25519, "eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f"},
		{"x = -0, y = 1", curve.Ed25519, "0100000000000000000000000000000000000000000000000000000000000080"},
		{"x = -0, y = -1", curve.Ed25519, "ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff"},
		{"SEC 1 identity", curve.Secp256k1, "00"},
		{"not on the curve", curve.Secp256k1, "020000000000000000000000000000000000000000000000000000000000000005"},
		{"x = p + 1", curve.Secp256k1, "02fffffffffffffffffffffffffffffffffffffffffffffffffffffffefffffc30"},
		{"prefix 0", curve.Secp256k1, "0079be667ef9dcbbac55a06295ce870b07029bfcdb2dce28d959f2815b16f81798"},
	} {
		point := new(curve.Point).SetGenerator(test.c)
		require.ErrorIs(t, point.Decode(test.c, decodeHex(t, test.encoding)), curve.ErrInvalidPoint, "%v: %s", test.c, test.name)
		requirePoint(t, big.NewInt(1), point)
	}
}

func TestClearCofactorRemovesTorsion(t *testing.T) {
	for _, torsion := range curvetest.ListTorsionPoints(t) {
		require.False(t, torsion.IsIdentity())
		require.True(t, torsion.HasSmallOrder() && new(curve.Point).Double(&torsion).HasSmallOrder())
		require.False(t, new(curve.Point).Add(&torsion, new(curve.Point).SetGenerator(curve.Ed25519)).HasSmallOrder())
		point := newPoint(t, curve.Ed25519, big.NewInt(3))
		requirePoint(t, big.NewInt(24), point.ClearCofactor(point.Add(point, &torsion)))
	}
}

func TestMisusePanics(t *testing.T) {
	ed, secp := new(curve.Scalar).SetUint64(curve.Ed25519, 1), new(curve.Scalar).SetUint64(curve.Secp256k1, 1)
	require.Panics(t, func() { new(curve.Scalar).Add(ed, secp) })
	require.Panics(t, func() { ed.AsSecp256k1() })
	require.Panics(t, func() { new(curve.Point).Encode() })
	require.Panics(t, func() { new(curve.Scalar).SetLagrange(curve.Ed25519, 0b1111, 4) })
	ed.Erase()
	require.Equal(t, curve.Scalar{}, *ed)
	require.Panics(t, func() { ed.Encode() })
}

func TestRandomScalarsDifferAndAreNotPrinted(t *testing.T) {
	curvetest.RunOnEachCurve(t, func(t *testing.T, c curve.ID) {
		secret := new(curve.Scalar).SetRandom(c)
		require.False(t, secret.IsEqual(new(curve.Scalar).SetRandom(c)))
		for _, verb := range []string{"%v", "%#v", "%x"} {
			require.Equal(t, c.String()+" scalar (redacted)", fmt.Sprintf(verb, secret))
		}
	})
}

func TestArithmeticDoesNotAllocate(t *testing.T) {
	curvetest.RunOnEachCurve(t, func(t *testing.T, c curve.ID) {
		require.Zero(t, testing.AllocsPerRun(10, func() {
			var scalar curve.Scalar
			var point curve.Point
			var buffer [curve.MaxPointSize]byte
			encoding := scalar.SetLagrange(c, 0b1111, 2).MultiplyAdd(&scalar, &scalar, &scalar).Encode()
			point.MultiplyBase(&scalar).Add(&point, &point).Multiply(&scalar, &point).MultiplyVarTime(&scalar, &point)
			if scalar.Decode(c, encoding[:]) != nil || point.Decode(c, point.AppendEncoding(buffer[:0])) != nil {
				t.Error("an encoding did not decode")
			}
		}))
	})
}

func FuzzDecodeScalar(f *testing.F) {
	for _, c := range curve.IDs {
		largest := curvetest.EncodeScalar(c, big.NewInt(-1))
		order := curvetest.GetOrder(c).Bytes()
		if c == curve.Ed25519 {
			slices.Reverse(order)
		}
		for _, encoding := range [][]byte{nil, largest, order, bytes.Repeat([]byte{0xff}, curve.WideScalarSize)} {
			f.Add(uint8(c), encoding)
		}
	}
	f.Add(uint8(3), make([]byte, curve.ScalarSize))
	f.Fuzz(func(t *testing.T, id uint8, encoding []byte) {
		c := curve.ID(id)
		var scalar curve.Scalar
		err := scalar.Decode(c, encoding)
		if c.Validate() != nil {
			require.ErrorIs(t, err, curve.ErrUnknownCurve)
			return
		}
		value := curvetest.DecodeInteger(c, encoding)
		if len(encoding) == curve.ScalarSize && value.Cmp(curvetest.GetOrder(c)) < 0 {
			require.NoError(t, err)
			requireScalar(t, value, &scalar)
		} else {
			require.ErrorIs(t, err, curve.ErrInvalidScalar)
			require.Equal(t, curve.Scalar{}, scalar)
		}
		var wide [curve.WideScalarSize]byte
		copy(wide[:], encoding)
		requireScalar(t, curvetest.DecodeInteger(c, wide[:]), scalar.SetWideBytes(c, &wide))
	})
}

func FuzzDecodePoint(f *testing.F) {
	for _, c := range curve.IDs {
		f.Add(uint8(c), new(curve.Point).SetGenerator(c).Encode())
		f.Add(uint8(c), new(curve.Point).SetIdentity(c).Encode())
	}
	f.Add(uint8(0), []byte{})
	f.Fuzz(func(t *testing.T, id uint8, encoding []byte) {
		var point curve.Point
		if point.Decode(curve.ID(id), encoding) == nil {
			require.Equal(t, encoding, point.Encode())
		} else {
			require.Equal(t, curve.Point{}, point)
		}
	})
}
