//go:build goexperiment.simd && amd64

package blocks

import "simd/archsimd"

// half is a half of a Vector.
type half = archsimd.Uint64x8

func loadHalf(v *Vector, index uint) half {
	return archsimd.LoadUint8x64Array((*[64]byte)(v[index%2*64:])).AsUint64x8()
}

func storeHalf(v *Vector, index uint, value half) {
	value.AsUint8x64().StoreArray((*[64]byte)(v[index%2*64:]))
}

func xorMaskedAVX512(targets []Vector, operand *Vector, masks []Vector) {
	lower, upper := loadHalf(operand, 0), loadHalf(operand, 1)
	for i := range masks[:len(targets)] {
		storeHalf(&targets[i], 0, loadHalf(&targets[i], 0).Xor(lower.And(loadHalf(&masks[i], 0))))
		storeHalf(&targets[i], 1, loadHalf(&targets[i], 1).Xor(upper.And(loadHalf(&masks[i], 1))))
	}
	archsimd.ClearAVXUpperBits()
}

func splitNodesAVX512(lower, upper []Vector, mask, sum *Vector) {
	for index := range uint(2) {
		var total half
		swapped := loadHalf(mask, index)
		for i := range upper[:len(lower)] {
			node := loadHalf(&lower[i], index)
			child := loadHalf(&upper[i], index).Xor(node.And(swapped))
			storeHalf(&lower[i], index, node.Xor(child))
			storeHalf(&upper[i], index, child)
			total = total.Xor(child)
		}
		storeHalf(sum, index, total)
	}
	archsimd.ClearAVXUpperBits()
}

func xorLeavesAVX512(leaves *[LeafCount]Vector, total *Vector, bitSums *[Depth]Vector) {
	for i := range uint(2) {
		load := func(x int) half { return loadHalf(&leaves[x], i) }
		xorFour := func(a, b, c, d half) (odd, upper, all half) { return b.Xor(d), c.Xor(d), c.Xor(d).Xor(a.Xor(b)) }
		odd0, upper0, all0 := xorFour(load(0), load(1), load(2), load(3))
		odd1, upper1, all1 := xorFour(load(4), load(5), load(6), load(7))
		odd2, upper2, all2 := xorFour(load(8), load(9), load(10), load(11))
		odd3, upper3, all3 := xorFour(load(12), load(13), load(14), load(15))
		storeHalf(&bitSums[0], i, odd0.Xor(odd1).Xor(odd2.Xor(odd3)))
		storeHalf(&bitSums[1], i, upper0.Xor(upper1).Xor(upper2.Xor(upper3)))
		storeHalf(&bitSums[2], i, all1.Xor(all3))
		storeHalf(&bitSums[3], i, all2.Xor(all3))
		storeHalf(total, i, all2.Xor(all3).Xor(all0.Xor(all1)))
	}
	archsimd.ClearAVXUpperBits()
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

// addLeavesAVX512 defers the carries. One pass sums the words modulo 2^64, and a
// second sums their upper halves exactly, from which the carries follow.
func addLeavesAVX512(leaves *[LeafCount]Vector, masks *[Depth]Vector, totals, weighted *Sums) {
	shift := archsimd.BroadcastUint64x8(32)
	for i := range uint(2) {
		var wrappedTotal, wrappedSum, total, sum, activeShift half
		for range 2 {
			wrappedTotal, wrappedSum = total, sum
			load := func(x int) half { return loadHalf(&leaves[x], i).ShiftRight(activeShift) }
			addFour := func(a, b, c, d half) (odd, upper, all half) { return b.Add(d), c.Add(d), c.Add(d).Add(a.Add(b)) }
			odd0, upper0, all0 := addFour(load(0), load(1), load(2), load(3))
			odd1, upper1, all1 := addFour(load(4), load(5), load(6), load(7))
			odd2, upper2, all2 := addFour(load(8), load(9), load(10), load(11))
			odd3, upper3, all3 := addFour(load(12), load(13), load(14), load(15))
			total = all2.Add(all3).Add(all0.Add(all1))
			negate := func(bitSum half, bit int) half {
				mask := loadHalf(&masks[bit], i)
				return bitSum.Xor(mask).Sub(mask)
			}
			sum = negate(all2.Add(all3), 3)
			sum = sum.Add(sum).Add(negate(all1.Add(all3), 2))
			sum = sum.Add(sum).Add(negate(upper0.Add(upper1).Add(upper2.Add(upper3)), 1))
			sum, activeShift = sum.Add(sum).Add(negate(odd0.Add(odd1).Add(odd2.Add(odd3)), 0)), shift
		}
		store := func(s *Sums, wrapped, upper half) {
			wrapped.StoreArray((*[8]uint64)(s.Low[i%2*8:]))
			lower := wrapped.Sub(upper.ShiftLeft(shift)).AsInt64x8()
			upper.AsInt64x8().Add(lower.ShiftAllRight(32)).ShiftAllRight(32).AsUint64x8().StoreArray((*[8]uint64)(s.High[i%2*8:]))
		}
		store(totals, wrappedTotal, total)
		store(weighted, wrappedSum, sum)
	}
	archsimd.ClearAVXUpperBits()
}
