//go:build goexperiment.simd && amd64

package blocks

import "simd/archsimd"

// GHASH is POLYVAL on blocks with reversed bytes, with the key multiplied by x
// (RFC 8452, appendix A). A POLYVAL product includes the factor x^-128.

// polynomialHigh is the upper word of POLYVAL's modulus without x^128. The lower word is 1.
const polynomialHigh = 0xc200000000000000

// byteReversal holds the indexes that reverse each of 4 blocks.
var byteReversal = func() (indexes [4 * BlockSize]int8) {
	for i := range indexes {
		indexes[i] = int8(BlockSize - 1 - i%BlockSize)
	}
	return indexes
}()

type fieldElement = archsimd.Uint64x2

// reduceProduct returns (low + middle*x^64 + high*x^128) * x^-128.
func reduceProduct(low, middle, high fieldElement) fieldElement {
	polynomial := archsimd.BroadcastUint64x2(polynomialHigh)
	middle = middle.Xor(low.SelectFromPair(1, 0, low)).Xor(low.CarrylessMultiply(0, 0, polynomial))
	return high.Xor(middle.SelectFromPair(1, 0, middle)).Xor(middle.CarrylessMultiply(0, 0, polynomial))
}

func multiplyElements(a, b fieldElement) (low, middle, high fieldElement) {
	return a.CarrylessMultiply(0, 0, b), a.CarrylessMultiply(0, 1, b).Xor(a.CarrylessMultiply(1, 0, b)), a.CarrylessMultiply(1, 1, b)
}

func hashColumnsVector(output []Vector, inputs *[ColumnLength][]Vector, key Block) {
	var p Permutation
	var encrypted [1]Vector
	p.roundKeys.expandKeyAVX2(&key)
	p.encryptAVX2(encrypted[:], encrypted[:], Tweak{}, 0)
	reversal := archsimd.LoadInt8x16Slice(byteReversal[:])
	point := loadBlock(&encrypted[0], 0).PermuteOrZero(reversal).AsUint64x2()
	low, high := point.GetElem(0), point.GetElem(1)
	overflow := high >> 63
	point = point.SetElem(0, low<<1^overflow).SetElem(1, (high<<1|low>>63)^polynomialHigh&-overflow)
	var powers [ColumnLength][2]uint64
	for i, power := ColumnLength-1, point; i >= 0; i-- {
		power = reduceProduct(multiplyElements(power, point))
		power.Store(&powers[i])
	}
	if activeLevel == levelAVX512 {
		sumColumnsAVX512(output, inputs, &powers)
		return
	}
	for j := range output {
		for lane := range uint(LaneCount) {
			var low, middle, high fieldElement
			for i := range inputs {
				l, m, h := multiplyElements(loadBlock(&inputs[i][j], lane).PermuteOrZero(reversal).AsUint64x2(), archsimd.LoadUint64x2(&powers[i]))
				low, middle, high = low.Xor(l), middle.Xor(m), high.Xor(h)
			}
			storeBlock(&output[j], lane, reduceProduct(low, middle, high).AsUint8x16().PermuteOrZero(reversal))
		}
	}
}
