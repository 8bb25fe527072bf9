package modq

import (
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	secp256k1 "gitlab.com/yawning/secp256k1-voi"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/blocks"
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
		requireCongruent(t, new(big.Int).Mul(x, y), a.Multiply(b))
		if a.IsCanonical() && b.IsCanonical() {
			requireCongruent(t, new(big.Int).Add(x, y), a.Add(b))
			requireCongruent(t, new(big.Int).Sub(x, y), a.Subtract(b))
			var scalar secp256k1.Scalar
			a.CopyToScalar(&scalar)
			requireCongruent(t, new(big.Int).SetBytes(scalar.Bytes()), a)
		}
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
		requireCongruent(t, expected, propagateCarries(a.l0, a.l1, a.l2, a.l3, b.l0, b.l1, b.l2, b.l3))
	}
}

// runOnEachPath runs check roundCount times with the portable code, and again with vectors if this build and CPU have them.
func runOnEachPath(t *testing.T, roundCount int, check func(random *rand.Rand, round int)) {
	defer func(original bool) { hasVectors = original }(hasVectors)
	for _, hasVectors = range slices.Compact([]bool{false, hasVectors}) {
		random := rand.New(rand.NewPCG(2, 2))
		for round := range roundCount {
			check(random, round)
		}
	}
}

var largestElement = Element{1<<64 - 1, 1<<64 - 1, 1<<64 - 1, 1<<64 - 1}

// drawElements returns the largest operands in round 0.
func drawElements(random *rand.Rand, round, count int) (elements []Element, factors []uint8) {
	for range count {
		elements, factors = append(elements, drawElement(random)), append(factors, []uint8{0, 1, 15, 255, uint8(random.Uint32())}[random.IntN(5)])
	}
	if round == 0 {
		return slices.Repeat([]Element{largestElement}, count), slices.Repeat([]uint8{255}, count)
	}
	return elements, factors
}

func multiplyBySmall(a Element, factor int64) *big.Int {
	return new(big.Int).Mul(convertToInteger(a), big.NewInt(factor))
}

func multiplyIntegers(a, b Element) *big.Int {
	return new(big.Int).Mul(convertToInteger(a), convertToInteger(b))
}

func TestCombineMatchesBigIntegers(t *testing.T) {
	runOnEachPath(t, 3200, func(random *rand.Rand, round int) {
		const count = 2 * GroupSize
		elements, factors := drawElements(random, round, 3*count+3)
		x, y, z, coefficients := elements[:count], elements[count:], elements[2*count:], elements[3*count:]
		for i := range count {
			z[i] = z[i].MultiplyAdd(1, Element{})
		}
		if round == 0 {
			// The multiples of -1 have the largest limbs.
			coefficients[1], coefficients[2] = Element{l0: 1}, Element{l0: 1}
		}
		var combiner Combiner
		var output [count * Size]byte
		combiner.SetCoefficients(coefficients[0], coefficients[1], coefficients[2])
		combiner.Combine(output[:], factors[:count], x, y, z)
		for i := range count {
			expected := multiplyBySmall(coefficients[0], int64(factors[i]))
			expected.Sub(expected, multiplyIntegers(coefficients[1], x[i])).Sub(expected, multiplyIntegers(coefficients[2], y[i]))
			requireCongruent(t, expected.Sub(expected, convertToInteger(z[i])), Load(output[i*Size:]))
		}
	})
}

func TestMultiplySubtractMatchesBigIntegers(t *testing.T) {
	runOnEachPath(t, 6400, func(random *rand.Rand, round int) {
		elements, factors := drawElements(random, round, 2*GroupSize)
		stride := Size + round%3*Size + round%5
		encodings, differences := make([]byte, (GroupSize-1)*stride+Size), make([]byte, (GroupSize-1)*stride+Size)
		var halves [2]blocks.Sums
		var subtrahends [GroupSize]*big.Int
		for lane, low := range elements[GroupSize:] {
			elements[lane].Store(encodings[lane*stride:])
			subtrahends[lane] = convertToInteger(low)
			for i, word := range []uint64{low.l0, low.l1, low.l2, low.l3} {
				high := []int64{-127, -1, 0, 0, 127, random.Int64N(255) - 127}[random.IntN(6)]
				estimateError := uint64([]int64{0, 1<<25 - 1, 1 - 1<<25, random.Int64N(1 << 25)}[random.IntN(4)])
				upper := uint64(high)<<32 + word>>32 + estimateError
				halves[i/2].Lower[2*lane+i%2], halves[i/2].Upper[2*lane+i%2] = word-upper<<32, upper
				subtrahends[lane].Add(subtrahends[lane], new(big.Int).Lsh(big.NewInt(high), uint(64*i+64)))
			}
		}
		var output [GroupSize]Element
		MultiplySubtract(&output, encodings, uint32(stride), (*[GroupSize]uint8)(factors), &halves)
		EncodeDifferences(differences, uint32(stride), encodings, &halves)
		for lane, subtrahend := range subtrahends {
			product := multiplyBySmall(elements[lane], int64(factors[lane]))
			requireCongruent(t, product.Sub(product, subtrahend), output[lane])
			requireCongruent(t, new(big.Int).Sub(convertToInteger(elements[0]), subtrahend), Load(differences[lane*stride:]))
			Element{}.Store(differences[lane*stride:])
		}
		require.Equal(t, make([]byte, len(differences)), differences, "bytes between the elements")
	})
}

// The results are next to a multiple of q, where the quotient depends on every carry.
func TestReductionIsExactNextToMultiplesOfTheOrder(t *testing.T) {
	runOnEachPath(t, 256, func(random *rand.Rand, round int) {
		var encodings [GroupSize * Size]byte
		var expected, output [GroupSize]Element
		factor := uint8(max(round, 1))
		inverse := new(big.Int).ModInverse(big.NewInt(int64(factor)), order)
		for lane := range expected {
			expected[lane] = Element{l0: uint64(lane)}.Subtract(Element{l0: GroupSize / 2})
			encoding := new(big.Int).Mod(new(big.Int).Mul(convertToInteger(expected[lane]), inverse), order).FillBytes(encodings[lane*Size:][:Size])
			slices.Reverse(encoding)
		}
		factors := slices.Repeat([]uint8{factor}, GroupSize)
		MultiplySubtract(&output, encodings[:], Size, (*[GroupSize]uint8)(factors), &[2]blocks.Sums{})
		require.Equal(t, expected, output)

		elements, _ := drawElements(random, round, 2*GroupSize+3)
		x, y, coefficients := elements[:GroupSize], elements[GroupSize:], elements[2*GroupSize:]
		var z [GroupSize]Element
		for i := range z {
			z[i] = coefficients[0].MultiplyAdd(factor, Element{}).Subtract(coefficients[1].Multiply(x[i])).Subtract(coefficients[2].Multiply(y[i])).Subtract(expected[i])
		}
		var combiner Combiner
		combiner.SetCoefficients(coefficients[0], coefficients[1], coefficients[2])
		combiner.Combine(encodings[:], factors, x, y, z[:])
		for i := range expected {
			require.Equal(t, expected[i], Load(encodings[i*Size:]))
		}
	})
}

func TestSumMultiplesMatchesBigIntegers(t *testing.T) {
	for _, weights := range [][]int64{{1}, {-1}, {127}, {-127}, {64, -63}, {2, -3, 4, -5, 6, 8, 10, -12, 15, 20}} {
		runOnEachPath(t, 300, func(random *rand.Rand, round int) {
			const count = 2*GroupSize + 1
			elements, _ := drawElements(random, round, (1+len(weights))*count)
			sums, streams := slices.Clone(elements[:count]), make([]byte, len(weights)*count*Size)
			for i, element := range elements[count:] {
				element.Store(streams[i*Size:])
			}
			SumMultiples(sums, weights, streams)
			for i := range sums {
				expected := convertToInteger(elements[i])
				for k, weight := range weights {
					expected.Add(expected, multiplyBySmall(elements[(k+1)*count+i], weight))
				}
				requireCongruent(t, expected, sums[i])
			}
		})
	}
}

func TestSumProductsMatchesBigIntegers(t *testing.T) {
	runOnEachPath(t, 5000, func(random *rand.Rand, round int) {
		termCount := GroupSize
		if round < 100 {
			termCount = MaxProductCount
		}
		elements, factors := drawElements(random, round, 2*termCount)
		a, b, expected, expectedSmall := elements[:termCount], elements[termCount:], new(big.Int), new(big.Int)
		// With one small term, the total is near a multiple of q.
		if round%2 == 1 {
			clear(b)
			b[0].l0 = 1
		}
		for j := range a {
			expected.Add(expected, multiplyIntegers(a[j], b[j]))
			expectedSmall.Add(expectedSmall, multiplyBySmall(a[j], int64(factors[j])))
		}
		requireCongruent(t, expectedSmall, SumSmallProducts(a, factors))
		requireCongruent(t, expected, SumProducts(a, b))
	})
}
