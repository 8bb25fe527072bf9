//go:build goexperiment.simd && amd64

package blocks

import (
	"simd/archsimd"
	"unsafe"
)

// half is a half of a Vector.
type half = archsimd.Uint64x8

func loadHalf(v *Vector, index uint) half {
	return archsimd.LoadUint8x64Array((*[64]byte)(v[index%2*64:])).AsUint64x8()
}

func storeHalf(v *Vector, index uint, value half) {
	value.AsUint8x64().StoreArray((*[64]byte)(v[index%2*64:]))
}

// A tile is a square of 8 by 8 bits in one word. rowsToTiles gathers word c from byte c of each
// block of a Vector, last block first, as GF2P8AFFINEQB expects. tilesToRows gathers block k from byte k of each word.
var rowsToTiles, tilesToRows = func() (toTiles, toRows Vector) {
	for block := range LaneCount {
		for column := range BlockSize {
			toTiles[8*column+7-block], toRows[BlockSize*block+column] = byte(BlockSize*block+column), byte(8*column+block)
		}
	}
	return toTiles, toRows
}()

func permuteBytes(v, indexes *Vector, index uint) archsimd.Uint8x64 {
	return loadHalf(v, 0).AsUint8x64().ConcatPermute(loadHalf(v, 1).AsUint8x64(), loadHalf(indexes, index).AsUint8x64())
}

// transposeAVX512 transposes each tile, as the matrix of a product with the unit vectors, and then the matrix of tiles.
func transposeAVX512(matrix *Matrix) {
	unitVectors := archsimd.BroadcastUint64x8(0x8040201008040201).AsUint8x64()
	for i := range matrix {
		lower, upper := permuteBytes(&matrix[i], &rowsToTiles, 0), permuteBytes(&matrix[i], &rowsToTiles, 1)
		storeHalf(&matrix[i], 0, unitVectors.GaloisFieldAffineTransform(lower.AsUint64x8(), 0).AsUint64x8())
		storeHalf(&matrix[i], 1, unitVectors.GaloisFieldAffineTransform(upper.AsUint64x8(), 0).AsUint64x8())
	}
	for i := range matrix {
		for j := range i {
			a, b := getWord(&matrix[i], j), getWord(&matrix[j], i)
			putWord(&matrix[i], j, b)
			putWord(&matrix[j], i, a)
		}
	}
	for i := range matrix {
		lower, upper := permuteBytes(&matrix[i], &tilesToRows, 0), permuteBytes(&matrix[i], &tilesToRows, 1)
		storeHalf(&matrix[i], 0, lower.AsUint64x8())
		storeHalf(&matrix[i], 1, upper.AsUint64x8())
	}
	archsimd.ClearAVXUpperBits()
}

// addLeavesAVX512 computes what partialSums and finishSums do.
func addLeavesAVX512(leaves *[LeafCount]Vector, masks *[Depth]Vector, totals, weighted *Sums) {
	for i := range uint(2) {
		totalLower, totalUpper, lower, upper := addHalves((*[2*LeafCount - 1]half)(unsafe.Pointer(&leaves[0][64*i])),
			loadHalf(&masks[0], i), loadHalf(&masks[1], i), loadHalf(&masks[2], i), loadHalf(&masks[3], i))
		totalLower.Store(totals.Lower[8*i:])
		totalUpper.Store(totals.Upper[8*i:])
		lower.Store(weighted.Lower[8*i:])
		upper.Store(weighted.Upper[8*i:])
	}
	archsimd.ClearAVXUpperBits()
}

// addHalves finds leaf x at l[2x].
func addHalves(l *[2*LeafCount - 1]half, m0, m1, m2, m3 half) (totalLower, totalUpper, lower, upper half) {
	average := func(x, y half) half { return x.AsUint16x32().Average(y.AsUint16x32()).AsUint64x8() }
	averageFour := func(a, b, c, d half) (odd, upper, all half) {
		return average(b, d), average(c, d), average(average(a, b), average(c, d))
	}
	odd0, upper0, all0 := averageFour(l[0], l[2], l[4], l[6])
	odd1, upper1, all1 := averageFour(l[8], l[10], l[12], l[14])
	odd2, upper2, all2 := averageFour(l[16], l[18], l[20], l[22])
	odd3, upper3, all3 := averageFour(l[24], l[26], l[28], l[30])
	totalUpper = average(average(all0, all1), average(all2, all3)).ShiftAllRight(28)
	upper = average(average(odd0, odd1), average(odd2, odd3)).ShiftAllRight(29).Xor(m0).
		Add(average(average(upper0, upper1), average(upper2, upper3)).ShiftAllRight(28).Xor(m1)).
		Add(average(all1, all3).ShiftAllRight(27).Xor(m2).Add(average(all2, all3).ShiftAllRight(26).Xor(m3)))

	addFour := func(a, b, c, d half) (odd, upper, all half) { return b.Add(d), c.Add(d), c.Add(d).Add(a.Add(b)) }
	odd0, upper0, all0 = addFour(l[0], l[2], l[4], l[6])
	odd1, upper1, all1 = addFour(l[8], l[10], l[12], l[14])
	odd2, upper2, all2 = addFour(l[16], l[18], l[20], l[22])
	odd3, upper3, all3 = addFour(l[24], l[26], l[28], l[30])
	sum := odd0.Add(odd1).Add(odd2.Add(odd3)).Xor(m0).Sub(m0).
		Add(upper0.Add(upper1).Add(upper2.Add(upper3)).Xor(m1).Sub(m1).ShiftAllLeft(1)).
		Add(all1.Add(all3).Xor(m2).Sub(m2).ShiftAllLeft(2).Add(all2.Add(all3).Xor(m3).Sub(m3).ShiftAllLeft(3)))
	return all0.Add(all1).Add(all2.Add(all3)).Sub(totalUpper.ShiftAllLeft(32)), totalUpper, sum.Sub(upper.ShiftAllLeft(32)), upper
}
