package sharing

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// BenchmarkAlternatives times each optimization beside the plain code that it
// replaces. journal/refresh-scheme.md and journal/key-generation.md have the results.
func BenchmarkAlternatives(b *testing.B) {
	for _, c := range curve.IDs {
		seeds := make([]Seed, len(RefreshSets))
		for i := range seeds {
			seeds[i][0] = byte(i + 1)
		}
		terms, err := buildTerms("refresh", c, 6, RefreshSets, seeds, 7)
		require.NoError(b, err)
		scalars, err := decodeShares(c, make([]byte, 1024*curve.ScalarSize))
		require.NoError(b, err)
		addTerms(c, terms, scalars)
		list := checksumList{[]seat.Index{0, 1, 2, 3}, make([]curve.Point, seat.Threshold)}
		coefficients := make([]curve.Scalar, seat.Threshold)
		for i, index := range list.seats {
			list.points[i].MultiplyBase(&scalars[i])
			// The negative coefficients, -6 and -1, are full-length scalars.
			coefficients[i].SetLagrange(c, 0b1111, index)
		}
		var point curve.Point
		streamBuffer := make([]byte, len(terms)*len(scalars)*prfSize)
		for _, alternative := range []struct {
			name string
			run  func()
		}{
			{"Sum1024/AESOnly", func() { terms[0].stream.XORKeyStream(streamBuffer, streamBuffer) }},
			{"Sum1024/Integers", func() { addTerms(c, terms, scalars) }},
			{"Sum1024/LibraryScalars", func() { addTermsAsScalars(c, terms, scalars) }},
			{"Interpolate/SmallFactors", func() { list.interpolate(c, 0, 0) }},
			{"Interpolate/FullScalars", func() { point.SumProductsVarTime(c, coefficients, list.points) }},
			{"Subgroup/ClearCofactor", func() { point.ClearCofactor(&list.points[0]) }},
			{"Subgroup/FullMultiplication", func() { point.MultiplyVarTime(&coefficients[3], &list.points[0]) }},
		} {
			b.Run(c.String()+"/"+alternative.name, func(b *testing.B) {
				for b.Loop() {
					alternative.run()
				}
			})
		}
	}
}

// addTermsAsScalars has the cost of addTerms with one reduction per term.
func addTermsAsScalars(c curve.ID, terms []term, scalars []curve.Scalar) {
	buffer := make([]byte, len(scalars)*prfSize)
	for _, t := range terms {
		var factor, value curve.Scalar
		var wide [curve.WideScalarSize]byte
		factor.SetInt64(c, t.factor)
		t.stream.XORKeyStream(buffer, buffer)
		for slot := range scalars {
			copy(wide[:prfSize], buffer[slot*prfSize:])
			scalars[slot].MultiplyAdd(&factor, value.SetWideBytes(c, &wide), &scalars[slot])
		}
	}
}
