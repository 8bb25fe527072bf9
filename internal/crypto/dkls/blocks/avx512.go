//go:build goexperiment.simd && amd64

package blocks

import "simd/archsimd"

// These functions are their AVX2 namesakes at twice the width or more.

// half is a half of a Vector.
type half = archsimd.Uint64x8

func loadHalf(v *Vector, index uint) archsimd.Uint8x64 {
	return archsimd.LoadUint8x64((*[64]byte)(v[index%2*64:]))
}

func storeHalf(v *Vector, index uint, value archsimd.Uint8x64) {
	value.Store((*[64]byte)(v[index%2*64:]))
}

// encryptAVX512 keeps the round keys in registers. The processor overlaps consecutive vectors.
func (p *Permutation) encryptAVX512(output, input []Vector, tweak Tweak, hashMask uint64) {
	mask := archsimd.BroadcastUint64x8(hashMask).AsUint8x64()
	base := archsimd.BroadcastUint64x8(tweak.Sequence).InterleaveLoGrouped(archsimd.BroadcastUint64x8(tweak.getHighWord())).AsUint8x64()
	tweak0 := archsimd.LoadUint64x8Slice(laneIndexes[:8]).AsUint8x64().And(mask).Xor(base)
	tweak1 := archsimd.LoadUint64x8Slice(laneIndexes[8:]).AsUint8x64().And(mask).Xor(base)
	load := func(round int) archsimd.Uint32x16 { return archsimd.LoadUint32x16(&p.roundKeys[round]) }
	k0, k1, k2, k3, k4, k5 := load(0).AsUint8x64(), load(1), load(2), load(3), load(4), load(5)
	k6, k7, k8, k9, k10 := load(6), load(7), load(8), load(9), load(10)
	encrypt := func(z archsimd.Uint8x64) archsimd.Uint8x64 {
		return z.Xor(k0).AESEncryptOneRound(k1).AESEncryptOneRound(k2).AESEncryptOneRound(k3).
			AESEncryptOneRound(k4).AESEncryptOneRound(k5).AESEncryptOneRound(k6).AESEncryptOneRound(k7).
			AESEncryptOneRound(k8).AESEncryptOneRound(k9).AESEncryptLastRound(k10).Xor(z.And(mask))
	}
	output = output[:len(input)]
	for i := range input {
		storeHalf(&output[i], 0, encrypt(loadHalf(&input[i], 0).Xor(tweak0)))
		storeHalf(&output[i], 1, encrypt(loadHalf(&input[i], 1).Xor(tweak1)))
	}
	archsimd.ClearAVXUpperBits()
}

func addLeavesAVX512(leaves *[LeafCount]Vector, masks *[Depth]Vector, totals, weighted *Sums) {
	shift := archsimd.BroadcastUint64x8(32)
	for i := range uint(2) {
		var wrappedTotal, wrappedSum, total, sum, activeShift half
		for range 2 {
			wrappedTotal, wrappedSum = total, sum
			load := func(x int) half { return loadHalf(&leaves[x], i).AsUint64x8().ShiftRight(activeShift) }
			addFour := func(a, b, c, d half) (odd, upper, all half) { return b.Add(d), c.Add(d), c.Add(d).Add(a.Add(b)) }
			odd0, upper0, all0 := addFour(load(0), load(1), load(2), load(3))
			odd1, upper1, all1 := addFour(load(4), load(5), load(6), load(7))
			odd2, upper2, all2 := addFour(load(8), load(9), load(10), load(11))
			odd3, upper3, all3 := addFour(load(12), load(13), load(14), load(15))
			total = all2.Add(all3).Add(all0.Add(all1))
			complement := func(bitSum half, bit int) half {
				mask := loadHalf(&masks[bit], i).AsUint64x8()
				return bitSum.Xor(mask).Sub(mask).Add(total.And(mask))
			}
			sum = complement(all2.Add(all3), 3)
			sum = sum.Add(sum).Add(complement(all1.Add(all3), 2))
			sum = sum.Add(sum).Add(complement(upper0.Add(upper1).Add(upper2.Add(upper3)), 1))
			sum, activeShift = sum.Add(sum).Add(complement(odd0.Add(odd1).Add(odd2.Add(odd3)), 0)), shift
		}
		store := func(s *Sums, wrapped, upper half) {
			wrapped.Store((*[8]uint64)(s.Low[i%2*8:]))
			upper.Add(wrapped.Sub(upper.ShiftLeft(shift)).ShiftRight(shift)).ShiftRight(shift).Store((*[8]uint64)(s.High[i%2*8:]))
		}
		store(totals, wrappedTotal, total)
		store(weighted, wrappedSum, sum)
	}
	archsimd.ClearAVXUpperBits()
}

func sumColumnsAVX512(output []Vector, inputs *[ColumnLength][]Vector, powers *[ColumnLength][2]uint64) {
	reversal, polynomial := archsimd.LoadInt8x64(&byteReversal), archsimd.BroadcastUint64x8(polynomialHigh)
	var keys [ColumnLength][8]uint64
	for i, power := range powers {
		archsimd.BroadcastUint64x8(power[0]).InterleaveLoGrouped(archsimd.BroadcastUint64x8(power[1])).Store(&keys[i])
	}
	for j := range uint(2 * len(output)) {
		var low, middle, high half
		for i := range inputs {
			a, b := loadHalf(&inputs[i][j/2], j).PermuteOrZeroGrouped(reversal).AsUint64x8(), archsimd.LoadUint64x8(&keys[i])
			low, high = low.Xor(a.CarrylessMultiplyGrouped(0, 0, b)), high.Xor(a.CarrylessMultiplyGrouped(1, 1, b))
			middle = middle.Xor(a.CarrylessMultiplyGrouped(0, 1, b).Xor(a.CarrylessMultiplyGrouped(1, 0, b)))
		}
		middle = middle.Xor(low.SelectFromPairGrouped(1, 0, low)).Xor(low.CarrylessMultiplyGrouped(0, 0, polynomial))
		high = high.Xor(middle.SelectFromPairGrouped(1, 0, middle)).Xor(middle.CarrylessMultiplyGrouped(0, 0, polynomial))
		storeHalf(&output[j/2], j, high.AsUint8x64().PermuteOrZeroGrouped(reversal))
	}
	archsimd.ClearAVXUpperBits()
}
