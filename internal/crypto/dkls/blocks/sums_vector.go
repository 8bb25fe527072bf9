//go:build goexperiment.simd && amd64

package blocks

import (
	"simd/archsimd"
	"unsafe"
)

// The vector versions of AddLeaves need no carry. An estimate of a sum gives Upper, and the sum modulo 2^64 then gives Lower.
//
// The estimate comes from the means of the words' upper 16 bits, which cannot overflow. Each of at most 4 levels of averages rounds
// up by at most 2^47, and the other 48 bits differ by less than 2^48, so the mean of the words is wrong by less than 3 * 2^48.
// The weights add up to at most 120, so Lower is below 2^57 in magnitude.

// partialSums holds, for a quarter of 8 leaves, the sums and means of those whose index has bit 0, 1 or 2 set, and of all.
type partialSums struct {
	sums  [4]quarter
	means [4]archsimd.Uint16x16
}

func (s *partialSums) setSums(a, b, c, d, e, f, g, h quarter) {
	cd, gh := c.Add(d), g.Add(h)
	efgh := e.Add(f).Add(gh)
	s.sums[0], s.sums[1], s.sums[2], s.sums[3] = b.Add(d).Add(f.Add(h)), cd.Add(gh), efgh, a.Add(b).Add(cd).Add(efgh)
	average := func(x, y quarter) archsimd.Uint16x16 { return x.ReshapeToUint16s().Average(y.ReshapeToUint16s()) }
	cdMean, ghMean := average(c, d), average(g, h)
	efghMean := average(e, f).Average(ghMean)
	s.means[0], s.means[1], s.means[2], s.means[3] = average(b, d).Average(average(f, h)), cdMean.Average(ghMean), efghMean, average(a, b).Average(cdMean).Average(efghMean)
}

// sumQuarters is the memory of a Sums, from one of the quarters of Lower. That quarter of Upper is at index 4.
type sumQuarters [quarterCount + 1]quarter

func (s *Sums) viewFromQuarter(index int) *sumQuarters {
	return (*sumQuarters)(unsafe.Pointer(&s.Lower[index*wordCount/quarterCount]))
}

// finishSums combines the partial sums of the lower and the upper 8 leaves.
func finishSums(lower, upper *partialSums, masks *levelQuarters, totals, weighted *sumQuarters) {
	m0, m1, m2, m3 := masks[0], masks[4], masks[8], masks[12]
	// The 8 leaves of bit b have the weight 2^b, and Upper has 2^32. A complement is almost a negation.
	estimate := lower.means[0].Average(upper.means[0]).ReshapeToUint64s().ShiftAllRight(29).Xor(m0).
		Add(lower.means[1].Average(upper.means[1]).ReshapeToUint64s().ShiftAllRight(28).Xor(m1)).
		Add(lower.means[2].Average(upper.means[2]).ReshapeToUint64s().ShiftAllRight(27).Xor(m2).
			Add(upper.means[3].ReshapeToUint64s().ShiftAllRight(26).Xor(m3)))
	totalEstimate := lower.means[3].Average(upper.means[3]).ReshapeToUint64s().ShiftAllRight(28)
	sum := lower.sums[0].Add(upper.sums[0]).Xor(m0).Sub(m0).
		Add(lower.sums[1].Add(upper.sums[1]).Xor(m1).Sub(m1).ShiftAllLeft(1)).
		Add(lower.sums[2].Add(upper.sums[2]).Xor(m2).Sub(m2).ShiftAllLeft(2).
			Add(upper.sums[3].Xor(m3).Sub(m3).ShiftAllLeft(3)))
	totals[0], weighted[0] = lower.sums[3].Add(upper.sums[3]).Sub(totalEstimate.ShiftAllLeft(32)), sum.Sub(estimate.ShiftAllLeft(32))
	totals[4], weighted[4] = totalEstimate, estimate
}

func addLeavesAVX2(leaves *[LeafCount]Vector, masks *[Depth]Vector, totals, weighted *Sums) {
	var sums [2]partialSums
	for i := range quarterCount {
		sums[0].setSums(viewFromQuarter[eightLeaves](&leaves[0], i).loadLeaves())
		sums[1].setSums(viewFromQuarter[eightLeaves](&leaves[8], i).loadLeaves())
		finishSums(&sums[0], &sums[1], viewFromQuarter[levelQuarters](&masks[0], i), totals.viewFromQuarter(i), weighted.viewFromQuarter(i))
	}
	archsimd.ClearAVXUpperBits()
}
