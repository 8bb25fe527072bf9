//go:build goexperiment.simd && amd64

package field_test

import (
	"math/big"
	"math/rand/v2"
	"simd/archsimd"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/field"
)

const maxQuadLimb = 1<<26 + 1<<20 - 1

// drawQuad returns limbs at the bounds, mostly of one sign, which give the largest columns.
func drawQuad(random *rand.Rand) (quad field.Quad) {
	sign := 1 - 2*random.Int64N(2)
	choices := []int64{maxQuadLimb, -maxQuadLimb, 0, 1<<26 - 1, random.Int64N(maxQuadLimb)}[:1+random.IntN(5)]
	for row := range quad {
		var limbs [field.LaneCount]int64
		for lane := range limbs {
			limbs[lane] = sign * choices[random.IntN(len(choices))]
		}
		quad[row] = archsimd.LoadInt64x8(&limbs)
	}
	return quad
}

// evaluateQuads returns the integers of all elements, and checks the bounds of the limbs.
func evaluateQuads(t *testing.T, quads ...*field.Quad) (values []*big.Int) {
	for _, quad := range quads {
		for element := range field.QuadSize {
			value := new(big.Int)
			for limb := 9; limb >= 0; limb-- {
				var limbs [field.LaneCount]int64
				quad[limb%5].Store(&limbs)
				term := limbs[2*element+limb/5]
				if max(term, -term) > maxQuadLimb {
					t.Fatalf("limb %d of element %d is %d", limb, element, term)
				}
				value.Lsh(value, 26).Add(value, big.NewInt(term))
			}
			values = append(values, value)
		}
	}
	return values
}

// drawSums returns sums whose factors have the given total magnitude, and their values.
func drawSums(random *rand.Rand, weight int64, operands []*big.Int) (sums [field.QuadSize]field.Sum, values [field.QuadSize]*big.Int) {
	for i := range sums {
		values[i] = new(big.Int)
		first := random.Int64N(weight + 1)
		for j, factor := range []int64{first, weight - first} {
			term := field.Term{Factor: factor * (1 - 2*random.Int64N(2)), Index: random.Int64N(2 * field.QuadSize)}
			sums[i][j] = term
			values[i].Add(values[i], new(big.Int).Mul(big.NewInt(term.Factor), operands[term.Index]))
		}
	}
	return sums, values
}

func TestQuadsMatchBigIntegersAtTheBounds(t *testing.T) {
	if !archsimd.X86.AVX512() {
		t.Skip("the CPU lacks AVX-512")
	}
	random, prime := rand.New(rand.NewPCG(5, 0)), primes[field.Ed25519]
	var q field.QuadField
	q.SetConstants()
	requireValues := func(expected [field.QuadSize]*big.Int, quad *field.Quad) {
		var stored [field.QuadSize]field.Element
		quad.StoreVarTime(&stored)
		for i, actual := range evaluateQuads(t, quad) {
			require.Zero(t, actual.Mod(actual, prime).Cmp(expected[i].Mod(expected[i], prime)))
			field.Ed25519.Reduce(&stored[i], &stored[i])
			require.Equal(t, toElement(actual), stored[i])
		}
	}
	for range 10_000 {
		x, y := drawQuad(random), drawQuad(random)
		operands, leftWeight := evaluateQuads(t, &x, &y), int64(1)<<random.IntN(5)
		left, products := drawSums(random, leftWeight, operands)
		right, values := drawSums(random, 16/leftWeight, operands)
		var elements [field.QuadSize]field.Element
		for i := range products {
			products[i].Mul(products[i], values[i])
			elements[i] = drawElement(random, field.Ed25519)
			values[i] = toInteger(elements[i])
		}
		q.Multiply(&x, field.NewLayer(left, right), &x, &y)
		requireValues(products, &x)
		x.Load(&elements)
		requireValues(values, &x)
	}
	heavy := [field.QuadSize]field.Sum{{{Factor: 3}, {Factor: -3}}}
	require.Panics(t, func() { field.NewLayer(heavy, heavy) })
}
