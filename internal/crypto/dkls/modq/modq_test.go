package modq

import (
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	secp256k1 "gitlab.com/yawning/secp256k1-voi"
)

var order, _ = new(big.Int).SetString("fffffffffffffffffffffffffffffffebaaedce6af48a03bbfd25e8cd0364141", 16)

func convertToInteger(a Element) *big.Int {
	var encoding [Size]byte
	a.Store(encoding[:])
	slices.Reverse(encoding[:])
	return new(big.Int).SetBytes(encoding[:])
}

// drawElement favours limbs that cause carries, and values near q.
func drawElement(random *rand.Rand) Element {
	drawLimb := func(orderLimb uint64) uint64 {
		return []uint64{0, 1, 1<<64 - 1, 1<<64 - 1, orderLimb, orderLimb, orderLimb - 1, random.Uint64()}[random.IntN(8)]
	}
	return Element{drawLimb(1<<64 - c0), drawLimb(1<<64 - 1 - c1), drawLimb(1<<64 - 2), drawLimb(1<<64 - 1)}
}

func requireCongruent(t *testing.T, expected *big.Int, actual Element) {
	if new(big.Int).Mod(expected, order).Cmp(convertToInteger(actual)) != 0 {
		t.Fatalf("%x mod q is not %x", expected, convertToInteger(actual))
	}
}

func TestElementMatchesBigIntegers(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 50_000 {
		a, b := drawElement(random), drawElement(random)
		x, y := convertToInteger(a), convertToInteger(b)
		require.Equal(t, x.Cmp(order) < 0, a.IsCanonical())
		if a.IsCanonical() && b.IsCanonical() {
			requireCongruent(t, new(big.Int).Add(x, y), a.Add(b))
			requireCongruent(t, new(big.Int).Sub(x, y), a.Subtract(b))
			var scalar secp256k1.Scalar
			a.CopyToScalar(&scalar)
			requireCongruent(t, new(big.Int).SetBytes(scalar.Bytes()), a)
		}
	}
}

func TestCombineMatchesBigIntegers(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	for range 50_000 {
		var elements [5]Element
		var v [5]*big.Int
		for i := range elements {
			elements[i] = drawElement(random)
			v[i] = convertToInteger(elements[i])
		}
		combiner := NewCombiner(elements[3], elements[4])
		expected := v[2].Add(v[2], v[0].Mul(v[0], v[3]))
		requireCongruent(t, expected.Add(expected, v[1].Mul(v[1], v[4])), combiner.Combine(&elements[0], &elements[1], &elements[2]))
	}
}

func TestSmallMultiplesAndCarriesMatchBigIntegers(t *testing.T) {
	random := rand.New(rand.NewPCG(4, 4))
	for range 50_000 {
		a, b, factor := drawElement(random), drawElement(random), []uint8{0, 1, 15, 255, uint8(random.Uint32())}[random.IntN(5)]
		expected := new(big.Int).Mul(convertToInteger(a), big.NewInt(int64(factor)))
		requireCongruent(t, expected.Add(expected, convertToInteger(b)), a.MultiplyAdd(factor, b))
		b.l3 >>= 1 + random.IntN(64)
		expected.Lsh(convertToInteger(b), 64).Add(expected, convertToInteger(a))
		requireCongruent(t, expected, PropagateCarries(a.l0, a.l1, a.l2, a.l3, b.l0, b.l1, b.l2, b.l3))
	}
}

func TestMultiplySubtractMatchesBigIntegers(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 5))
	for range 50_000 {
		a, low, factor := drawElement(random), drawElement(random), []uint8{0, 1, 15, 255, uint8(random.Uint32())}[random.IntN(5)]
		expected := new(big.Int).Mul(convertToInteger(a), big.NewInt(int64(factor)))
		expected.Sub(expected, convertToInteger(low))
		var high [4]uint64
		for i := range high {
			value := []int64{-127, -1, 0, 127, random.Int64N(255) - 127}[random.IntN(5)]
			high[i] = uint64(value)
			expected.Sub(expected, new(big.Int).Lsh(big.NewInt(value), uint(64*i+64)))
		}
		requireCongruent(t, expected, a.MultiplySubtract(factor, &Unreduced{low.l0, low.l1, low.l2, low.l3, high[0], high[1], high[2], high[3]}))
	}
}

func TestSumProductsMatchesBigIntegers(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 3))
	for _, termCount := range append(slices.Repeat([]int{1, 2}, 20_000), 104, 20_000) {
		var a, b []Element
		var factors []uint8
		expected, expectedSmall := new(big.Int), new(big.Int)
		for j := range termCount {
			a, b = append(a, drawElement(random)), append(b, drawElement(random))
			expected.Add(expected, new(big.Int).Mul(convertToInteger(a[j]), convertToInteger(b[j])))
			factors = append(factors, uint8(b[j].l0))
			expectedSmall.Add(expectedSmall, new(big.Int).Mul(convertToInteger(a[j]), big.NewInt(int64(factors[j]))))
		}
		requireCongruent(t, expectedSmall, SumSmallProducts(a, factors))
		requireCongruent(t, expected, SumProducts(a, b))
	}
}
