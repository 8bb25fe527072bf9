//go:build goexperiment.simd && amd64

package modq

import (
	"encoding/binary"
	"simd/archsimd"
	"unsafe"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/blocks"
)

// A vector has one word or limb of each element of a group. No instruction of package archsimd gives the upper half
// of a product, so the limbs have 32 or 26 bits. The tests reach each bound below with operands whose bits are all set.

// hasVectors selects the functions of this file. Only tests change it.
var hasVectors = archsimd.X86.AVX512()

type (
	vector = archsimd.Int64x8
	// groupWords is the memory of a group of elements, or of their encodings.
	groupWords = [4][GroupSize]int64
	// shortLimbs holds a group in limbs of shortWidth bits.
	shortLimbs [10][GroupSize]int64
)

const shortWidth = 26

// These indexes select from the words of two vectors.
var (
	evenWords, oddWords    = [GroupSize]uint64{0, 2, 4, 6, 8, 10, 12, 14}, [GroupSize]uint64{1, 3, 5, 7, 9, 11, 13, 15}
	lowerPairs, upperPairs = [GroupSize]uint64{0, 8, 1, 9, 2, 10, 3, 11}, [GroupSize]uint64{4, 12, 5, 13, 6, 14, 7, 15}
)

func asWords(group []Element) *groupWords {
	return (*groupWords)(unsafe.Pointer((*[GroupSize]Element)(group)))
}

func encodingsAsWords(encodings []byte) *groupWords {
	return (*groupWords)(unsafe.Pointer((*[GroupSize * Size]byte)(encodings)))
}

func load(words *[GroupSize]int64) vector { return archsimd.LoadInt64x8Array(words) }

func broadcast(x int64) vector { return archsimd.BroadcastInt64x8(x) }

func shiftUnsigned(x vector, count uint64) vector { return x.ToBits().ShiftAllRight(count).AsInt64x8() }

func loadFactors(factors []uint8) vector {
	return archsimd.Uint64x2{}.SetElem(0, binary.LittleEndian.Uint64(factors)).AsUint8x16().ExtendLo8ToUint64().AsInt64x8()
}

func deinterleave(a, b vector) (even, odd vector) {
	return a.ConcatPermute(b, archsimd.LoadUint64x8Array(&evenWords)), a.ConcatPermute(b, archsimd.LoadUint64x8Array(&oddWords))
}

func interleave(even, odd vector) (a, b vector) {
	return even.ConcatPermute(odd, archsimd.LoadUint64x8Array(&lowerPairs)), even.ConcatPermute(odd, archsimd.LoadUint64x8Array(&upperPairs))
}

// transposeGroup returns word i of each element in wi, for vectors in the order of groupWords.
func transposeGroup(a, b, c, d vector) (w0, w1, w2, w3 vector) {
	a, b = deinterleave(a, b)
	c, d = deinterleave(c, d)
	w0, w2 = deinterleave(a, c)
	w1, w3 = deinterleave(b, d)
	return w0, w1, w2, w3
}

func loadGroup(group *groupWords) (w0, w1, w2, w3 vector) {
	return transposeGroup(load(&group[0]), load(&group[1]), load(&group[2]), load(&group[3]))
}

func splitWord(word vector) (lower, upper vector) {
	return word.And(broadcast(1<<32 - 1)), shiftUnsigned(word, 32)
}

// storeReduced stores the sum of li * 2^(32i) mod q. Each limb is signed, and below 1.4 * 2^62 in magnitude.
// Subtracting q times the rounded upper half of l7 leaves a magnitude below (0.5 + 0.36) * 2^256, so one conditional addition of q suffices.
func storeReduced(output *groupWords, l0, l1, l2, l3, l4, l5, l6, l7 vector) {
	// The quotient and the limbs of c are below 1.41 * 2^30, so a limb stays below (1.4 + 0.5) * 2^62.
	k0, k1, k2, k3, mask := broadcast(c0%(1<<32)), broadcast(c0>>32), broadcast(c1%(1<<32)), broadcast(c1>>32), broadcast(1<<32-1)
	quotient := l7.Add(broadcast(1 << 31)).ShiftAllRight(32)
	l0 = l0.Add(quotient.Mul(k0))
	l1 = l1.Add(quotient.Mul(k1)).Add(l0.ShiftAllRight(32))
	l2 = l2.Add(quotient.Mul(k2)).Add(l1.ShiftAllRight(32))
	l3 = l3.Add(quotient.Mul(k3)).Add(l2.ShiftAllRight(32))
	l4 = l4.Add(quotient).Add(l3.ShiftAllRight(32))
	l5 = l5.Add(l4.ShiftAllRight(32))
	l6 = l6.Add(l5.ShiftAllRight(32))
	l7 = l7.Sub(quotient.ShiftAllLeft(32)).Add(l6.ShiftAllRight(32))
	// Adding q is subtracting c modulo 2^256.
	isNegative := l7.ShiftAllRight(63)
	l0 = l0.And(mask).Sub(k0.And(isNegative))
	l1 = l1.And(mask).Sub(k1.And(isNegative)).Add(l0.ShiftAllRight(32))
	l2 = l2.And(mask).Sub(k2.And(isNegative)).Add(l1.ShiftAllRight(32))
	l3 = l3.And(mask).Sub(k3.And(isNegative)).Add(l2.ShiftAllRight(32))
	l4 = l4.And(mask).Add(isNegative).Add(l3.ShiftAllRight(32))
	l5 = l5.And(mask).Add(l4.ShiftAllRight(32))
	l6 = l6.And(mask).Add(l5.ShiftAllRight(32))
	l7 = l7.Add(l6.ShiftAllRight(32))
	join := func(lower, upper vector) vector { return lower.And(mask).Or(upper.ShiftAllLeft(32)) }
	a, c := interleave(join(l0, l1), join(l4, l5))
	b, d := interleave(join(l2, l3), join(l6, l7))
	a, b = interleave(a, b)
	c, d = interleave(c, d)
	a.StoreArray(&output[0])
	b.StoreArray(&output[1])
	c.StoreArray(&output[2])
	d.StoreArray(&output[3])
}

func multiplySubtractAVX512(output, a *[GroupSize]Element, factors *[GroupSize]uint8, halves *[2]blocks.Sums) {
	factor := loadFactors(factors[:])
	loadSums := func(words *[2 * GroupSize]uint64) (even, odd vector) {
		return deinterleave(archsimd.LoadUint64x8(words[:]).AsInt64x8(), archsimd.LoadUint64x8(words[GroupSize:]).AsInt64x8())
	}
	// The limbs are below 2^41.
	subtract := func(word, low, high vector) (vector, vector) {
		lower, upper := splitWord(word)
		lowerSum, upperSum := splitWord(low)
		return lower.Mul(factor).Sub(lowerSum), upper.Mul(factor).Sub(upperSum.Add(high.ShiftAllLeft(32)))
	}
	w0, w1, w2, w3 := loadGroup(asWords(a[:]))
	low0, low1 := loadSums(&halves[0].Low)
	high0, high1 := loadSums(&halves[0].High)
	low2, low3 := loadSums(&halves[1].Low)
	high2, high3 := loadSums(&halves[1].High)
	l0, l1 := subtract(w0, low0, high0)
	l2, l3 := subtract(w1, low1, high1)
	l4, l5 := subtract(w2, low2, high2)
	l6, l7 := subtract(w3, low3, high3)
	storeReduced(asWords(output[:]), l0, l1, l2, l3, l4, l5, l6, l7)
	archsimd.ClearAVXUpperBits()
}

// sumMultiplesAVX512 transposes only the sums, whose limbs are below 2^40.
func sumMultiplesAVX512(sums []Element, weights []int64, streams []byte, streamSize int) {
	for i := 0; i < len(sums); i += GroupSize {
		group := asWords(sums[i:])
		lower0, upper0 := splitWord(load(&group[0]))
		lower1, upper1 := splitWord(load(&group[1]))
		lower2, upper2 := splitWord(load(&group[2]))
		lower3, upper3 := splitWord(load(&group[3]))
		for k, weight := range weights {
			words, factor := encodingsAsWords(streams[k*streamSize+i*Size:]), broadcast(weight)
			add := func(lowerSum, upperSum vector, index int) (vector, vector) {
				lower, upper := splitWord(load(&words[index]))
				return lowerSum.Add(lower.Mul(factor)), upperSum.Add(upper.Mul(factor))
			}
			lower0, upper0 = add(lower0, upper0, 0)
			lower1, upper1 = add(lower1, upper1, 1)
			lower2, upper2 = add(lower2, upper2, 2)
			lower3, upper3 = add(lower3, upper3, 3)
		}
		l0, l2, l4, l6 := transposeGroup(lower0, lower1, lower2, lower3)
		l1, l3, l5, l7 := transposeGroup(upper0, upper1, upper2, upper3)
		storeReduced(group, l0, l1, l2, l3, l4, l5, l6, l7)
	}
	archsimd.ClearAVXUpperBits()
}

func (limbs *shortLimbs) setGroup(group []Element) {
	w0, w1, w2, w3 := loadGroup(asWords(group))
	store := func(index int, limb vector) { limb.And(broadcast(1<<shortWidth - 1)).StoreArray(&limbs[index]) }
	store(0, w0)
	store(1, shiftUnsigned(w0, 26))
	store(2, shiftUnsigned(w0, 52).Or(w1.ShiftAllLeft(12)))
	store(3, shiftUnsigned(w1, 14))
	store(4, shiftUnsigned(w1, 40).Or(w2.ShiftAllLeft(24)))
	store(5, shiftUnsigned(w2, 2))
	store(6, shiftUnsigned(w2, 28))
	store(7, shiftUnsigned(w2, 54).Or(w3.ShiftAllLeft(10)))
	store(8, shiftUnsigned(w3, 16))
	store(9, shiftUnsigned(w3, 42))
}

// vectorCombiner holds, in limbs of 32 bits, the coefficient of each short limb of x and of y, and that of the factor.
type vectorCombiner [2*len(shortLimbs{}) + 1][8]int64

func (c *vectorCombiner) setCoefficients(e, a, b Element) {
	setRow := func(row int, x Element) {
		for i, word := range [...]uint64{x.l0, x.l1, x.l2, x.l3} {
			c[row][2*i], c[row][2*i+1] = int64(uint32(word)), int64(word>>32)
		}
	}
	for i := range len(shortLimbs{}) {
		setRow(i, a)
		setRow(len(shortLimbs{})+i, b)
		a, b = a.multiplyByPower(shortWidth), b.multiplyByPower(shortWidth)
	}
	setRow(len(c)-1, e)
}

// combine adds 18 products below 2^58, two below 2^54 and one below 2^40, which is less than 1.14 * 2^62.
func (c *vectorCombiner) combine(output []byte, factors []uint8, x, y, z []Element) {
	var limbs [len(c)][GroupSize]int64
	for i := 0; i < len(factors); i += GroupSize {
		(*shortLimbs)(limbs[:]).setGroup(x[i:])
		(*shortLimbs)(limbs[len(shortLimbs{}):]).setGroup(y[i:])
		loadFactors(factors[i:]).StoreArray(&limbs[len(c)-1])
		negate := func(lower, upper vector) (vector, vector) { return lower.Neg(), upper.Neg() }
		w0, w1, w2, w3 := loadGroup(asWords(z[i:]))
		l0, l1 := negate(splitWord(w0))
		l2, l3 := negate(splitWord(w1))
		l4, l5 := negate(splitWord(w2))
		l6, l7 := negate(splitWord(w3))
		for row := range c {
			limb := load(&limbs[row])
			add := func(sum vector, index int) vector { return sum.Add(limb.Mul(broadcast(c[row][index]))) }
			l0, l1, l2, l3, l4, l5, l6, l7 = add(l0, 0), add(l1, 1), add(l2, 2), add(l3, 3), add(l4, 4), add(l5, 5), add(l6, 6), add(l7, 7)
		}
		storeReduced(encodingsAsWords(output[i*Size:]), l0, l1, l2, l3, l4, l5, l6, l7)
	}
	archsimd.ClearAVXUpperBits()
}

// sumProductsAVX512 adds at most 10 * MaxProductCount products below 2^52 to a column, which is less than 2^63.
func sumProductsAVX512(a, b []Element) Element {
	var x, y shortLimbs
	// The last column takes only carries.
	var columns [2*len(x) + 1][GroupSize]int64
	addToColumn := func(index int, sum vector) { load(&columns[index]).Add(sum).StoreArray(&columns[index]) }
	for i := 0; i < len(a); i += GroupSize {
		x.setGroup(a[i:])
		y.setGroup(b[i:])
		y0, y1, y2, y3, y4, y5, y6, y7, y8, y9 := load(&y[0]), load(&y[1]), load(&y[2]), load(&y[3]), load(&y[4]), load(&y[5]), load(&y[6]), load(&y[7]), load(&y[8]), load(&y[9])
		// si is the pending part of column j + i.
		var s0, s1, s2, s3, s4, s5, s6, s7, s8 vector
		for j := range x {
			limb := load(&x[j])
			add := func(sum, factor vector) vector { return sum.Add(limb.Mul(factor)) }
			addToColumn(j, add(s0, y0))
			s0, s1, s2, s3, s4, s5, s6, s7, s8 = add(s1, y1), add(s2, y2), add(s3, y3), add(s4, y4), add(s5, y5), add(s6, y6), add(s7, y7), add(s8, y8), limb.Mul(y9)
		}
		for j := len(x); j < 2*len(x)-1; j++ {
			addToColumn(j, s0)
			s0, s1, s2, s3, s4, s5, s6, s7 = s1, s2, s3, s4, s5, s6, s7, s8
		}
	}
	archsimd.ClearAVXUpperBits()
	var words [9]uint64
	var carry uint64
	for j := range uint(len(columns)) {
		for _, sum := range &columns[j] {
			carry += uint64(sum)
		}
		limb, firstBit := carry%(1<<shortWidth), j*shortWidth
		words[firstBit/64] |= limb << (firstBit % 64)
		words[(firstBit+shortWidth)/64] |= limb >> (64 - firstBit%64)
		carry >>= shortWidth
	}
	return reduceWide(Element{words[0], words[1], words[2], words[3]}, Element{words[4], words[5], words[6], words[7]}, words[8])
}
