//go:build goexperiment.simd && amd64

package blocks

import (
	"simd/archsimd"
	"unsafe"
)

// These functions serve levelVAES. They use each hash while it is in a register, which saves its store and load, and the wait for it.

// vectorPair is the memory of two vectors.
type vectorPair = [2 * quarterCount]state

func asPair(vectors []Vector) *vectorPair {
	return (*vectorPair)(unsafe.Pointer((*[2]Vector)(vectors)))
}

// runInnerRounds runs all rounds but the last. Its arguments and results stay in registers.
func (k *roundKeys) runInnerRounds(a, b, c, d, e, f, g, h state) (_, _, _, _, _, _, _, _ state) {
	runRound := func(key archsimd.Uint32x8) {
		a, b, c, d = a.AESEncryptOneRound(key), b.AESEncryptOneRound(key), c.AESEncryptOneRound(key), d.AESEncryptOneRound(key)
		e, f, g, h = e.AESEncryptOneRound(key), f.AESEncryptOneRound(key), g.AESEncryptOneRound(key), h.AESEncryptOneRound(key)
	}
	runRound(k[1].lower)
	runRound(k[2].lower)
	runRound(k[3].lower)
	runRound(k[4].lower)
	runRound(k[5].lower)
	runRound(k[6].lower)
	runRound(k[7].lower)
	runRound(k[8].lower)
	runRound(k[9].lower)
	return a, b, c, d, e, f, g, h
}

// startPermutation is Permute without the last round.
func (k *roundKeys) startPermutation(x *vectorPair) (_, _, _, _, _, _, _, _ state) {
	first := k[0].lower.ReshapeToUint8s()
	return k.runInnerRounds(x[0].Xor(first), x[1].Xor(first), x[2].Xor(first), x[3].Xor(first), x[4].Xor(first), x[5].Xor(first), x[6].Xor(first), x[7].Xor(first))
}

func (k *roundKeys) permutePair(y, x *vectorPair) {
	a, b, c, d, e, f, g, h := k.startPermutation(x)
	last := k[roundCount].lower
	y[0], y[1], y[2], y[3] = a.AESEncryptLastRound(last), b.AESEncryptLastRound(last), c.AESEncryptLastRound(last), d.AESEncryptLastRound(last)
	y[4], y[5], y[6], y[7] = e.AESEncryptLastRound(last), f.AESEncryptLastRound(last), g.AESEncryptLastRound(last), h.AESEncryptLastRound(last)
}

func (p *Permutation) expandNodesVAES(lower, upper []Vector, tweak Tweak, mask, sum *Vector) {
	k := &p.roundKeys
	// The last round of Permute also adds the tweak and the first key of Hash.
	first, _ := k.getOuterKeys(tweak)
	middle, total := first.Xor(k[roundCount].lower.ReshapeToUint8s()), asStates(sum)
	total[0], total[1], total[2], total[3] = state{}, state{}, state{}, state{}
	for i := 0; i < len(lower); i += 2 {
		k.expandPair(asPair(lower[i:]), asPair(upper[i:]), middle, asStates(mask), total)
	}
	archsimd.ClearAVXUpperBits()
}

// expandPair replaces the nodes x by their children x and y, and XORs y into total. In between, y holds the first states of Hash.
func (k *roundKeys) expandPair(x, y *vectorPair, middle state, mask, total *[quarterCount]state) {
	a, b, c, d, e, f, g, h := k.startPermutation(x)
	lanes := asStates(&laneIndexes)
	finishPermute := func(i int, s, t state) (_, _ state) {
		key := middle.Xor(lanes[i]).ReshapeToUint32s()
		s, t = s.AESEncryptLastRound(key), t.AESEncryptLastRound(key)
		y[i], y[i+quarterCount] = s, t
		return s, t
	}
	a, e = finishPermute(0, a, e)
	b, f = finishPermute(1, b, f)
	c, g = finishPermute(2, c, g)
	d, h = finishPermute(3, d, h)
	a, b, c, d, e, f, g, h = k.runInnerRounds(a, b, c, d, e, f, g, h)
	last := k[0].lower.Xor(k[roundCount].lower).ReshapeToUint8s()
	splitNode := func(i int, s state) state {
		parent := x[i]
		child := s.AESEncryptLastRound(parent.And(mask[i%quarterCount]).Xor(y[i]).Xor(last).ReshapeToUint32s())
		x[i], y[i] = parent.Xor(child), child
		return child
	}
	total[0] = splitNode(0, a).Xor(splitNode(4, e)).Xor(total[0])
	total[1] = splitNode(1, b).Xor(splitNode(5, f)).Xor(total[1])
	total[2] = splitNode(2, c).Xor(splitNode(6, g)).Xor(total[2])
	total[3] = splitNode(3, d).Xor(splitNode(7, h)).Xor(total[3])
}

// hashEightLeaves is Hash for one quarter of 8 leaves, with the outer keys of its lanes.
func (k *roundKeys) hashEightLeaves(leaves *eightLeaves, first, last state) (_, _, _, _, _, _, _, _ quarter) {
	x := (*[len(leaves)]state)(unsafe.Pointer(leaves))
	a, b, c, d, e, f, g, h := k.runInnerRounds(x[0].Xor(first), x[4].Xor(first), x[8].Xor(first), x[12].Xor(first),
		x[16].Xor(first), x[20].Xor(first), x[24].Xor(first), x[28].Xor(first))
	finishHash := func(s state, i int) quarter {
		return s.AESEncryptLastRound(x[i].Xor(last).ReshapeToUint32s()).ReshapeToUint64s()
	}
	return finishHash(a, 0), finishHash(b, 4), finishHash(c, 8), finishHash(d, 12), finishHash(e, 16), finishHash(f, 20), finishHash(g, 24), finishHash(h, 28)
}

func (p *Permutation) xorHashesVAES(leaves *[LeafCount]Vector, tweak Tweak, total *Vector, bitSums *[Depth]Vector) {
	k := &p.roundKeys
	first, last := k.getOuterKeys(tweak)
	for i := range quarterCount {
		lanes, sums := asStates(&laneIndexes)[i], viewFromQuarter[levelQuarters](&bitSums[0], i)
		sums[0], sums[4], sums[8], sums[12] = xorEight(k.hashEightLeaves(viewFromQuarter[eightLeaves](&leaves[0], i), first.Xor(lanes), last.Xor(lanes)))
		asQuarters(total)[i] = sums.xorUpperLeaves(xorEight(k.hashEightLeaves(viewFromQuarter[eightLeaves](&leaves[8], i), first.Xor(lanes), last.Xor(lanes))))
	}
	archsimd.ClearAVXUpperBits()
}

// addHashesVAES keeps its partial sums in scratch, which is aligned, unlike the stack. It finishes them last,
// so that no round of AES waits behind their chains.
func (p *Permutation) addHashesVAES(scratch, leaves *[LeafCount]Vector, tweak Tweak, masks *[Depth]Vector, totals, weighted *Sums) {
	k, sums := &p.roundKeys, viewFromQuarter[[quarterCount][2]partialSums](&scratch[0], 0)
	first, last := k.getOuterKeys(tweak)
	for i := range quarterCount {
		lanes := asStates(&laneIndexes)[i]
		sums[i][0].setSums(k.hashEightLeaves(viewFromQuarter[eightLeaves](&leaves[0], i), first.Xor(lanes), last.Xor(lanes)))
		sums[i][1].setSums(k.hashEightLeaves(viewFromQuarter[eightLeaves](&leaves[8], i), first.Xor(lanes), last.Xor(lanes)))
	}
	for i := range quarterCount {
		finishSums(&sums[i][0], &sums[i][1], viewFromQuarter[levelQuarters](&masks[0], i), totals.viewFromQuarter(i), weighted.viewFromQuarter(i))
	}
	archsimd.ClearAVXUpperBits()
}
