//go:build !(goexperiment.simd && amd64)

package modq

import "github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/blocks"

var hasVectors = false

type vectorCombiner struct{}

// These functions are unreachable without hasVectors.

const noVectorCode = "modq: this build has no vector implementation"

func (*vectorCombiner) setCoefficients(_, _, _ Element)                { panic(noVectorCode) }
func (*vectorCombiner) combine(_ []byte, _ []uint8, _, _, _ []Element) { panic(noVectorCode) }
func asBytes([]Element) []byte                                         { panic(noVectorCode) }
func sumMultiplesAVX2([]Element, []int64, []byte, int)                 { panic(noVectorCode) }
func sumProductsAVX2(_, _ []Element) Element                           { panic(noVectorCode) }
func multiplySubtractAVX2([]byte, uint32, []byte, uint32, *[GroupSize]uint8, *[2]blocks.Sums) {
	panic(noVectorCode)
}
