//go:build goexperiment.simd && amd64

package curve_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/lanes"
)

// Equal, opposite and neutral terms meet in the lanes, and each count spreads the base products differently.
func TestLanesMatchThePortablePath(t *testing.T) {
	sets := lanes.ListInstructionSets()
	if len(sets) == 0 {
		t.Skip("this CPU lacks AVX2")
	}
	for _, c := range curve.IDs {
		source := rand.NewChaCha8([32]byte{4})
		random, edgeScalars, edgePoints := rand.New(source), listEdgeScalars(t, c), listEdgePoints(t, c)
		var computations []func() [][]byte
		for round := range 400 {
			count := 1 + round%(2*curve.BatchSize+1)
			scalars, points := make([]curve.Scalar, count), make([]curve.Point, count)
			for i := range count {
				scalars[i], points[i] = edgeScalars[random.IntN(len(edgeScalars))], edgePoints[random.IntN(len(edgePoints))]
				if random.IntN(3) == 0 {
					scalars[i] = *drawScalar(source, c)
				}
				if random.IntN(3) == 0 {
					points[i].MultiplyBase(drawScalar(source, c))
				}
			}
			computations = append(computations, func() (encodings [][]byte) {
				results := make([]curve.Point, count+2)
				curve.MultiplyBases(results, scalars)
				results[count].MultiplyVarTime(&scalars[0], &points[0])
				if results[count+1].SetIdentity(c); c == curve.Secp256k1 {
					termCount := min(count, curve.MaxProductCount)
					results[count+1].SumProducts(scalars, points[:termCount], min(termCount, round%(curve.MaxPublicProductCount+1)))
				}
				products := slices.Clone(points)
				curve.MultiplyEachVarTime(products, scalars)
				results = append(results, products...)
				for i := range results {
					encodings = append(encodings, results[i].AppendUncompressed(nil))
				}
				return encodings
			})
		}
		var expected [][][]byte
		curve.RunWithLanes(nil, func() {
			for _, compute := range computations {
				expected = append(expected, compute())
			}
		})
		for i, set := range sets {
			curve.RunWithLanes(sets[i:], func() {
				for round, compute := range computations {
					require.Equal(t, expected[round], compute(), "%s, %v, round %d", set.Name, c, round)
				}
			})
		}
	}
}
