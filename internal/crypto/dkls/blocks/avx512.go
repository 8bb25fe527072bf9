//go:build goexperiment.simd && amd64

package blocks

import (
	"simd/archsimd"
	"unsafe"
)

// half is a half of a Vector.
type half = archsimd.Uint64x8

func loadHalf(v *Vector, index uint) half {
	return archsimd.LoadUint8x64Array((*[64]byte)(v[index%2*64:])).ReshapeToUint64s()
}

func storeHalf(v *Vector, index uint, value half) {
	value.ReshapeToUint8s().StoreArray((*[64]byte)(v[index%2*64:]))
}

// encryptAVX512 keeps the round keys in registers. The processor overlaps consecutive vectors.
func (k *roundKeys) encryptAVX512(output, input []Vector, tweak Tweak, lanes *Vector, isHash bool) {
	var mask half
	if isHash {
		mask = mask.Not()
	}
	base := archsimd.BroadcastUint64x8(tweak.Sequence).InterleaveLoGrouped(archsimd.BroadcastUint64x8(tweak.getHighWord()))
	lowerTweaks, upperTweaks := loadHalf(lanes, 0).Xor(base), loadHalf(lanes, 1).Xor(base)
	keys := (*[roundCount + 1]archsimd.Uint32x16)(unsafe.Pointer(k))
	k0, k1, k2, k3, k4, k5, k6, k7, k8, k9, k10 := keys[0].ReshapeToUint64s(), keys[1], keys[2], keys[3], keys[4], keys[5], keys[6], keys[7], keys[8], keys[9], keys[10]
	output = output[:len(input)]
	for i := range input {
		lower, upper := loadHalf(&input[i], 0).Xor(lowerTweaks), loadHalf(&input[i], 1).Xor(upperTweaks)
		a, b := lower.Xor(k0).ReshapeToUint8s().AESEncryptOneRound(k1), upper.Xor(k0).ReshapeToUint8s().AESEncryptOneRound(k1)
		a, b = a.AESEncryptOneRound(k2).AESEncryptOneRound(k3), b.AESEncryptOneRound(k2).AESEncryptOneRound(k3)
		a, b = a.AESEncryptOneRound(k4).AESEncryptOneRound(k5), b.AESEncryptOneRound(k4).AESEncryptOneRound(k5)
		a, b = a.AESEncryptOneRound(k6).AESEncryptOneRound(k7), b.AESEncryptOneRound(k6).AESEncryptOneRound(k7)
		a, b = a.AESEncryptOneRound(k8).AESEncryptOneRound(k9), b.AESEncryptOneRound(k8).AESEncryptOneRound(k9)
		storeHalf(&output[i], 0, a.AESEncryptLastRound(k10).ReshapeToUint64s().Xor(lower.And(mask)))
		storeHalf(&output[i], 1, b.AESEncryptLastRound(k10).ReshapeToUint64s().Xor(upper.And(mask)))
	}
	archsimd.ClearAVXUpperBits()
}

// addLeavesAVX512 computes the same as addLeavesAVX2, with all leaves in registers.
func addLeavesAVX512(leaves *[LeafCount]Vector, masks *[Depth]Vector, totals, weighted *Sums) {
	for i := range uint(2) {
		totalLower, totalUpper, lower, upper := addHalves(viewFromQuarter[[2*LeafCount - 1]half](&leaves[0], 2*int(i)),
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
	average := func(x, y half) half { return x.ReshapeToUint16s().Average(y.ReshapeToUint16s()).ReshapeToUint64s() }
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
