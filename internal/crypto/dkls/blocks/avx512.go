//go:build goexperiment.simd && amd64

package blocks

import "simd/archsimd"

// half is a half of a Vector.
type half = archsimd.Uint64x8

func loadHalf(v *Vector, index uint) archsimd.Uint8x64 {
	return archsimd.LoadUint8x64Array((*[64]byte)(v[index%2*64:]))
}

// addLeavesAVX512 defers the carries. One pass sums the words modulo 2^64, and a
// second sums their upper halves exactly, from which the carries follow.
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
			wrapped.StoreArray((*[8]uint64)(s.Low[i%2*8:]))
			upper.Add(wrapped.Sub(upper.ShiftLeft(shift)).ShiftRight(shift)).ShiftRight(shift).StoreArray((*[8]uint64)(s.High[i%2*8:]))
		}
		store(totals, wrappedTotal, total)
		store(weighted, wrappedSum, sum)
	}
	archsimd.ClearAVXUpperBits()
}
