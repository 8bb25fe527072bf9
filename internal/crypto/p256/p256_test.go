package p256

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"encoding/asn1"
	"hash/maphash"
	"math/big"
	"slices"
	"testing"

	"filippo.io/nistec"
	"github.com/stretchr/testify/require"
)

func encodeScalar(value *big.Int) []byte {
	return new(big.Int).Mod(value, order).FillBytes(make([]byte, ScalarSize))
}

func encodeSignature(t testing.TB, r, s *big.Int) []byte {
	signature, err := asn1.Marshal([]*big.Int{r, s})
	require.NoError(t, err)
	return signature
}

// requireSameVerdict compares a key without and with a table to crypto/ecdsa, and returns the verdict.
func requireSameVerdict(t testing.TB, point *nistec.P256Point, digest [sha256.Size]byte, signature []byte) bool {
	reference, err := ecdsa.ParseUncompressedPublicKey(elliptic.P256(), point.Bytes())
	require.NoError(t, err)
	expected, key := ecdsa.VerifyASN1(reference, digest[:], signature), &PublicKey{point: *point}
	require.Equal(t, expected, key.VerifyASN1(digest, signature), "signature %x", signature)
	key.table.Store(buildTable(*point))
	require.Equal(t, expected, key.VerifyASN1(digest, signature), "signature %x, with a table", signature)
	return expected
}

func signDigest(t testing.TB, digest [sha256.Size]byte) (point *nistec.P256Point, r, s *big.Int) {
	private, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	r, s, err = ecdsa.Sign(rand.Reader, private, digest[:])
	require.NoError(t, err)
	encoding, _ := private.PublicKey.Bytes()
	point, err = nistec.NewP256Point().SetBytes(encoding)
	require.NoError(t, err)
	return point, r, s
}

func TestAlteredSignaturesGetTheVerdictsOfTheStandardLibrary(t *testing.T) {
	for _, digest := range [][sha256.Size]byte{{}, {1}, [sha256.Size]byte(order.Bytes()), [sha256.Size]byte(slices.Repeat([]byte{0xff}, sha256.Size))} {
		point, r, s := signDigest(t, digest)
		listVariants := func(x *big.Int) []*big.Int {
			return []*big.Int{x, new(big.Int).Sub(order, x), new(big.Int).Add(order, x), new(big.Int).Neg(x), new(big.Int), big.NewInt(1), order}
		}
		for i, alteredR := range listVariants(r) {
			for j, alteredS := range listVariants(s) {
				require.Equal(t, i == 0 && j <= 1, requireSameVerdict(t, point, digest, encodeSignature(t, alteredR, alteredS)))
			}
		}
		signature := encodeSignature(t, r, s)
		for i := range signature {
			altered := slices.Clone(signature)
			altered[i] ^= 1
			padded := slices.Insert(slices.Clone(signature), i+1, 0)
			padded[1]++
			for _, invalid := range [][]byte{altered, padded, signature[:i], append(slices.Clone(signature), byte(i))} {
				require.False(t, requireSameVerdict(t, point, digest, invalid))
			}
		}
	}
}

// Each case solves R = u1 * G + u2 * Q for Q, so that an addition meets the identity, equal points or opposite points.
func TestExceptionalPointsGetTheVerdictsOfTheStandardLibrary(t *testing.T) {
	multiplyPoint := func(point *nistec.P256Point, factor *big.Int) *nistec.P256Point {
		product, err := nistec.NewP256Point().ScalarMult(point, encodeScalar(factor))
		require.NoError(t, err)
		return product
	}
	generator := nistec.NewP256Point().SetGenerator()
	noncePoints := []*nistec.P256Point{multiplyPoint(generator, big.NewInt(2)), nistec.NewP256Point()}
	// The x of the third exceeds the order, and r is its remainder.
	for x := new(big.Int).Add(order, big.NewInt(1)); len(noncePoints) < 3; x.Add(x, big.NewInt(1)) {
		if point, err := nistec.NewP256Point().SetBytes(append([]byte{2}, x.Bytes()...)); err == nil {
			noncePoints = append(noncePoints, point)
		}
	}
	for _, noncePoint := range noncePoints {
		x, identityErr := noncePoint.BytesX()
		r := new(big.Int).SetBytes(encodeScalar(new(big.Int).SetBytes(x)))
		if identityErr != nil {
			r.SetInt64(1)
		}
		for _, u1 := range []*big.Int{big.NewInt(1), big.NewInt(-1), big.NewInt(3)} {
			for _, u2 := range []*big.Int{big.NewInt(1), big.NewInt(-1), big.NewInt(-2), big.NewInt(1 << spacing), new(big.Int).Lsh(big.NewInt(1), 255)} {
				inverse := new(big.Int).ModInverse(u2, order)
				point := multiplyPoint(nistec.NewP256Point().Add(noncePoint, multiplyPoint(generator, new(big.Int).Neg(u1))), inverse)
				s := new(big.Int).SetBytes(encodeScalar(inverse.Mul(inverse, r)))
				digest := [sha256.Size]byte(encodeScalar(new(big.Int).Mul(u1, s)))
				require.Equal(t, identityErr == nil, requireSameVerdict(t, point, digest, encodeSignature(t, r, s)))
			}
		}
	}
}

func TestCacheReturnsNoOtherKey(t *testing.T) {
	generator := nistec.NewP256Point().SetGenerator()
	points := []*nistec.P256Point{generator, nistec.NewP256Point().Negate(generator), nistec.NewP256Point().Double(generator)}
	for _, cached := range points {
		parseBesideCached := func(encoding []byte) (*PublicKey, error) {
			cache[maphash.Bytes(cacheSeed, encoding)%cacheSize].Store(&PublicKey{encoding: [PublicKeySize]byte(cached.BytesCompressed()), point: *cached})
			return ParsePublicKey(encoding)
		}
		for _, point := range points {
			key, err := parseBesideCached(point.BytesCompressed())
			require.NoError(t, err)
			require.Equal(t, point.Bytes(), key.EncodeUncompressed())
		}
		for _, invalid := range [][]byte{nil, {0}, cached.Bytes(), append([]byte{6}, cached.BytesCompressed()[1:]...), append(cached.BytesCompressed(), 0)} {
			_, err := parseBesideCached(invalid)
			require.Error(t, err)
		}
	}
}

func FuzzVerify(f *testing.F) {
	point, r, s := signDigest(f, [sha256.Size]byte{})
	f.Add(encodeSignature(f, r, s))
	f.Fuzz(func(t *testing.T, signature []byte) { requireSameVerdict(t, point, [sha256.Size]byte{}, signature) })
}

func BenchmarkVerify(b *testing.B) {
	digest := [sha256.Size]byte{1}
	point, r, s := signDigest(b, digest)
	signature, recurring := encodeSignature(b, r, s), &PublicKey{point: *point}
	reference, _ := ecdsa.ParseUncompressedPublicKey(elliptic.P256(), point.Bytes())
	for name, verify := range map[string]func() bool{
		"StandardLibrary": func() bool { return ecdsa.VerifyASN1(reference, digest[:], signature) },
		"NewKey":          func() bool { return (&PublicKey{point: *point}).VerifyASN1(digest, signature) },
		"RecurringKey":    func() bool { return recurring.VerifyASN1(digest, signature) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				require.True(b, verify())
			}
		})
	}
}
