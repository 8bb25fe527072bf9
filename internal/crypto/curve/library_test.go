package curve_test

import (
	"bytes"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"filippo.io/edwards25519"
	"github.com/stretchr/testify/require"
	"gitlab.com/yawning/secp256k1-voi"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/testing/curvetest"
)

// multiplyAddWithLibrary returns the encodings of scalar * point + baseScalar * G.
// They are nil if the library does not accept point as a canonical encoding.
func multiplyAddWithLibrary(scalar *curve.Scalar, point []byte, baseScalar *curve.Scalar) (compressed, uncompressed []byte) {
	if scalar.GetCurve() == curve.Ed25519 {
		p, err := new(edwards25519.Point).SetBytes(point)
		if err != nil || !bytes.Equal(p.Bytes(), point) {
			return nil, nil
		}
		x, y, z, _ := p.VarTimeDoubleScalarBaseMult(convertToEd25519(scalar), p, convertToEd25519(baseScalar)).ExtendedCoordinates()
		z.Invert(z)
		return p.Bytes(), slices.Concat(x.Multiply(x, z).Bytes(), y.Multiply(y, z).Bytes())
	}
	p, identity := secp256k1.NewIdentityPoint(), make([]byte, curve.MaxPointSize)
	if _, err := p.SetCompressedBytes(point); err != nil && !bytes.Equal(point, identity) {
		return nil, nil
	}
	if p.DoubleScalarMultBasepointVartime(baseScalar.AsSecp256k1(), scalar.AsSecp256k1(), p).IsIdentity() == 1 {
		return identity, make([]byte, curve.UncompressedPointSize)
	}
	return p.CompressedBytes(), p.UncompressedBytes()[1:]
}

// checkAgainstLibrary compares every multiplication and encoding with the library's.
func checkAgainstLibrary(t *testing.T, scalar *curve.Scalar, encoding []byte, baseScalar *curve.Scalar) {
	c := scalar.GetCurve()
	compressed, uncompressed := multiplyAddWithLibrary(scalar, encoding, baseScalar)
	var point, baseProduct, decoded curve.Point
	if err := point.Decode(c, encoding); compressed == nil || err != nil {
		require.Nil(t, compressed)
		require.ErrorIs(t, err, curve.ErrInvalidPoint)
		return
	}
	baseProduct.MultiplyBase(baseScalar)
	results := make([]curve.Point, 3)
	results[0].Add(results[0].Multiply(scalar, &point), &baseProduct)
	results[1].Add(results[1].MultiplyVarTime(scalar, &point), new(curve.Point).MultiplyBaseVarTime(baseScalar))
	scalars, points := []curve.Scalar{*scalar, *baseScalar}, []curve.Point{point, *new(curve.Point).SetGenerator(c)}
	results[2].SumProductsVarTime(c, scalars, points)
	if c == curve.Secp256k1 {
		for publicCount := range len(points) + 1 {
			results = append(results, *new(curve.Point).SumProducts(scalars, points, publicCount))
		}
		table := curve.NewFixedBase(&point)
		if require.Equal(t, point.IsIdentity(), table == nil); table != nil {
			results = append(results, *new(curve.Point).Add(&baseProduct, new(curve.Point).MultiplyFixed(scalar, table)))
		}
	}

	require.NoError(t, decoded.DecodeUncompressed(c, uncompressed))
	for range 2 {
		for i := range results {
			require.Equal(t, compressed, results[i].Encode(), "method %d", i)
			require.Equal(t, uncompressed, results[i].AppendUncompressed(nil), "method %d", i)
			require.True(t, results[i].IsEqual(&decoded), "method %d", i)
		}
		curve.NormalizePoints(results)
	}
}

// listEdgeScalars adds the boundaries of windows, limbs and the endomorphism's halves.
func listEdgeScalars(t testing.TB, c curve.ID) (scalars []curve.Scalar) {
	values := listTestIntegers(c)
	lambda, _ := new(big.Int).SetString("5363ad4cc05c30e0a5261c028812645a122e22ea20816678df02967c1b23bd72", 16)
	values = append(values, lambda, new(big.Int).Neg(lambda), new(big.Int).Lsh(lambda, 127))
	for _, bit := range []uint{1, 3, 4, 5, 32, 64, 127, 128, 129, 252, 255} {
		power := new(big.Int).Lsh(big.NewInt(1), bit)
		values = append(values, power, new(big.Int).Sub(power, big.NewInt(1)), new(big.Int).Neg(power))
	}
	for _, value := range values {
		scalars = append(scalars, *newScalar(t, c, value))
	}
	return scalars
}

// listEdgePoints includes the identity and, on Ed25519, points of small and mixed order.
func listEdgePoints(t testing.TB, c curve.ID) []curve.Point {
	points := []curve.Point{*newPoint(t, c, big.NewInt(0)), *newPoint(t, c, big.NewInt(1)), *newPoint(t, c, big.NewInt(-1))}
	if c == curve.Ed25519 {
		for _, torsion := range curvetest.ListTorsionPoints(t)[:4] {
			points = append(points, torsion, *new(curve.Point).Add(&torsion, &points[1]))
		}
	}
	return points
}

func drawScalar(random *rand.ChaCha8, c curve.ID) *curve.Scalar {
	var wide [curve.WideScalarSize]byte
	_, _ = random.Read(wide[:])
	return new(curve.Scalar).SetWideBytes(c, &wide)
}

func TestMultiplicationsMatchLibraries(t *testing.T) {
	curvetest.RunOnEachCurve(t, func(t *testing.T, c curve.ID) {
		for _, point := range listEdgePoints(t, c) {
			for _, scalar := range listEdgeScalars(t, c) {
				// With the points G and -G, the last addition is a doubling or gives the identity.
				checkAgainstLibrary(t, &scalar, point.Encode(), &scalar)
			}
		}
		random := rand.NewChaCha8([32]byte{2})
		for i := range 200 {
			encoding := make([]byte, c.GetPointSize())
			if _, _ = random.Read(encoding); c == curve.Secp256k1 {
				encoding[0] = 2 + byte(i%2)
			}
			checkAgainstLibrary(t, drawScalar(random, c), encoding, drawScalar(random, c))
		}
	})
}

func TestLongSumOfProductsMatchesItsLogarithm(t *testing.T) {
	curvetest.RunOnEachCurve(t, func(t *testing.T, c curve.ID) {
		random, logarithm := rand.NewChaCha8([32]byte{3}), new(curve.Scalar).SetUint64(c, 0)
		scalars := slices.Repeat(listEdgeScalars(t, c), 3)
		points := make([]curve.Point, len(scalars))
		for i := range points {
			factor := drawScalar(random, c)
			points[i].MultiplyBase(factor)
			logarithm.MultiplyAdd(factor, &scalars[i], logarithm)
		}
		require.Equal(t, new(curve.Point).MultiplyBase(logarithm).Encode(), new(curve.Point).SumProductsVarTime(c, scalars, points).Encode())
	})
}

func TestMultiplyBasesMatchesLibraries(t *testing.T) {
	curvetest.RunOnEachCurve(t, func(t *testing.T, c curve.ID) {
		random, scalars := rand.NewChaCha8([32]byte{4}), listEdgeScalars(t, c)
		for len(scalars) < 501 {
			scalars = append(scalars, *drawScalar(random, c))
		}
		points := make([]curve.Point, len(scalars))
		curve.MultiplyBases(points, scalars)
		for i := range points {
			expected, _ := multiplyAddWithLibrary(new(curve.Scalar).SetUint64(c, 0), new(curve.Point).SetGenerator(c).Encode(), &scalars[i])
			require.Equal(t, expected, points[i].Encode())
		}
	})
}

func TestNormalizePointsKeepsEveryValue(t *testing.T) {
	curvetest.RunOnEachCurve(t, func(t *testing.T, c curve.ID) {
		points := append(listEdgePoints(t, c), *new(curve.Point).SetGenerator(c), *new(curve.Point).SetIdentity(c), *newPoint(t, c, big.NewInt(9)))
		normalized := slices.Clone(points)
		curve.NormalizePoints(normalized)
		for i := range points {
			require.Equal(t, points[i].Encode(), normalized[i].Encode())
		}
	})
}

func TestDecodeUncompressedRejectsInvalidCoordinates(t *testing.T) {
	const (
		edPrime = "edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f"
		edOne   = "0100000000000000000000000000000000000000000000000000000000000000"
		// secpY belongs to x = 1.
		secpY = "4218f20ae6c646b363db68605822fb14264ca8d2587fdd6fbc750d587e76a7ee"
	)
	var point curve.Point
	require.NoError(t, point.DecodeUncompressed(curve.Secp256k1, decodeHex(t, "0000000000000000000000000000000000000000000000000000000000000001"+secpY)))
	for encoding, c := range map[string]curve.ID{
		edPrime + edOne: curve.Ed25519, edOne + edPrime: curve.Ed25519, edOne + edOne: curve.Ed25519, edOne: curve.Ed25519,
		"fffffffffffffffffffffffffffffffffffffffffffffffffffffffefffffc30" + secpY: curve.Secp256k1, secpY + secpY: curve.Secp256k1,
	} {
		require.ErrorIs(t, point.DecodeUncompressed(c, decodeHex(t, encoding)), curve.ErrInvalidPoint, encoding)
	}
}

func TestSEC1AndPublicKeysExcludeTheIdentity(t *testing.T) {
	point, identity := newPoint(t, curve.Secp256k1, big.NewInt(3)), newPoint(t, curve.Secp256k1, big.NewInt(0))
	encoding, identityEncoding := point.EncodeSEC1(), identity.EncodeSEC1()
	require.Equal(t, new(secp256k1.Point).ScalarBaseMult(secp256k1.NewScalarFromUint64(3)).UncompressedBytes(), encoding[:])
	var decoded curve.Point
	require.NoError(t, decoded.DecodePublicKey(curve.Secp256k1, point.Encode()))
	require.NoError(t, decoded.DecodeSEC1(&encoding))
	encoding[0] = 6
	require.ErrorIs(t, decoded.DecodeSEC1(&encoding), curve.ErrInvalidPoint)
	require.ErrorIs(t, decoded.DecodeSEC1(&identityEncoding), curve.ErrInvalidPoint)
	require.ErrorIs(t, decoded.DecodePublicKey(curve.Secp256k1, identity.Encode()), curve.ErrInvalidPoint)
	require.True(t, decoded.IsEqual(point))
}

func FuzzMultiplications(f *testing.F) {
	for _, c := range curve.IDs {
		for _, point := range listEdgePoints(f, c) {
			f.Add(c == curve.Ed25519, bytes.Repeat([]byte{0x88}, 64), point.Encode(), []byte{1})
		}
	}
	f.Fuzz(func(t *testing.T, isEd25519 bool, scalar, point, baseScalar []byte) {
		c := map[bool]curve.ID{true: curve.Ed25519, false: curve.Secp256k1}[isEd25519]
		checkAgainstLibrary(t, newScalar(t, c, new(big.Int).SetBytes(scalar)), point, newScalar(t, c, new(big.Int).SetBytes(baseScalar)))
	})
}

func FuzzDecodeUncompressed(f *testing.F) {
	for _, c := range curve.IDs {
		for _, point := range listEdgePoints(f, c) {
			f.Add(uint8(c), point.AppendUncompressed(nil))
		}
	}
	f.Fuzz(func(t *testing.T, id uint8, encoding []byte) {
		c := curve.ID(id)
		var point curve.Point
		if point.DecodeUncompressed(c, encoding) != nil {
			require.Equal(t, curve.Point{}, point)
			return
		}
		_, expected := multiplyAddWithLibrary(new(curve.Scalar).SetUint64(c, 1), point.Encode(), new(curve.Scalar).SetUint64(c, 0))
		require.Equal(t, expected, encoding)
	})
}

func convertToEd25519(scalar *curve.Scalar) *edwards25519.Scalar {
	encoding := scalar.Encode()
	converted, err := edwards25519.NewScalar().SetCanonicalBytes(encoding[:])
	if err != nil {
		panic(err)
	}
	return converted
}
