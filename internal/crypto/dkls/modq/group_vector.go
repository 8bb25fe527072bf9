//go:build goexperiment.simd && amd64

package modq

import (
	"encoding/binary"
	"simd/archsimd"
	"unsafe"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/blocks"
)

// A vector has one word, limb or column of each of 4 elements, in the order 0, 2, 1, 3, which needs the fewest shuffles.
// A product has two unsigned factors of at most 32 bits. The tests reach each bound below with operands whose bits are all set.

// hasVectors selects the functions of this file. Only tests change it.
var hasVectors = archsimd.X86.AVX2()

type (
	vector = archsimd.Uint64x4
	// shortLimbs holds laneCount elements in limbs of shortWidth bits.
	shortLimbs [10]vector
	// columns holds laneCount integers, each the sum of columns[i] * 2^(32i).
	columns [8]vector
	// groupColumns holds a group of integers.
	groupColumns [GroupSize / laneCount]columns
)

const (
	laneCount  = 4
	shortWidth = 26
)

// columnConstants holds each constant in every lane.
type columnConstants struct {
	// complement holds the limbs of c - 2^128, which are below 0.32 * 2^32.
	complement [4][laneCount]uint64
	// bias holds the limbs of q times 2^27. Each is between 2^58 and 2^59, so a column stays positive after a subtraction.
	bias [8][laneCount]uint64
	// factorIndexes moves 4 bytes into their lanes.
	factorIndexes [32]int8
	one           [laneCount]uint64
}

var constants = func() *columnConstants {
	k := &columnConstants{one: [laneCount]uint64{1, 1, 1, 1}}
	for lane := range laneCount {
		for i, limb := range splitIntoLimbs(Element{1<<64 - c0, 1<<64 - 1 - c1, 1<<64 - 2, 1<<64 - 1}) {
			k.bias[i][lane] = uint64(limb) << 27
		}
		for i, limb := range splitIntoLimbs(Element{l0: c0, l1: c1}) {
			k.complement[i%4][lane] |= uint64(limb)
		}
	}
	for i := range k.factorIndexes {
		k.factorIndexes[i] = -1
	}
	k.factorIndexes[0], k.factorIndexes[8], k.factorIndexes[16], k.factorIndexes[24] = 0, 2, 1, 3
	return k
}()

func splitIntoLimbs(a Element) [8]uint32 {
	return [8]uint32{uint32(a.l0), uint32(a.l0 >> 32), uint32(a.l1), uint32(a.l1 >> 32), uint32(a.l2), uint32(a.l2 >> 32), uint32(a.l3), uint32(a.l3 >> 32)}
}

func load(words *[laneCount]uint64) vector { return archsimd.LoadUint64x4Array(words) }

// asBytes returns the encodings of elements, which is not empty. They are its memory on amd64.
func asBytes(elements []Element) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(&elements[0])), len(elements)*Size)
}

// strided addresses the encodings of laneCount elements, which are stride bytes apart.
type strided struct {
	first  unsafe.Pointer
	stride uint32
}

// splitGroup checks the bounds of a group of encodings.
func splitGroup(encodings []byte, stride uint32) (lower, upper strided) {
	_ = encodings[(GroupSize-1)*uint64(stride)+Size-1]
	return strided{unsafe.Pointer(&encodings[0]), stride}, strided{unsafe.Pointer(&encodings[laneCount*uint64(stride)]), stride}
}

func (s strided) getVector(index uintptr) *vector {
	return (*vector)(unsafe.Add(s.first, index*uintptr(s.stride)))
}

func asVectors(elements []Element) *[laneCount]vector {
	return (*[laneCount]vector)(unsafe.Pointer((*[laneCount]Element)(elements)))
}

// multiplyLimbs multiplies the lower halves of the words of a and b.
func multiplyLimbs(a, b vector) vector {
	return a.ReshapeToUint32s().MulWidenEven(b.ReshapeToUint32s())
}

func loadFactors(factors []uint8) vector {
	indexes := archsimd.LoadInt8x32Array(&constants.factorIndexes)
	return archsimd.BroadcastUint32x8(binary.LittleEndian.Uint32(factors)).ReshapeToUint8s().PermuteOrZeroGrouped(indexes).ReshapeToUint64s()
}

// transposeWords exchanges word j of argument i with word i of argument j.
func transposeWords(a, b, c, d vector) (vector, vector, vector, vector) {
	a, b, c, d = a.InterleaveLoGrouped(b), a.InterleaveHiGrouped(b), c.InterleaveLoGrouped(d), c.InterleaveHiGrouped(d)
	return a.ConcatPermute128Scalars(0, 2, c), b.ConcatPermute128Scalars(0, 2, d), a.ConcatPermute128Scalars(1, 3, c), b.ConcatPermute128Scalars(1, 3, d)
}

// computeQuotients returns V div q for each integer V of l, whose columns are below 0.75 * 2^64.
//
// With h = l[7] div 2^32, V - h*q is between 0 and 2q, so the quotient is h or h + 1. It is h + 1 if and only if
// V + (h+1)*c reaches (h+1) * 2^256, so it equals (V + (h+1)*c) div 2^256. No column exceeds 0.75 * 1.32 * 2^64.
func (l *columns) computeQuotients() vector {
	k := constants
	estimate := l[7].ShiftAllRight(32).Add(load(&k.one))
	return l[0].Add(multiplyLimbs(estimate, load(&k.complement[0]))).ShiftAllRight(32).
		Add(l[1].Add(multiplyLimbs(estimate, load(&k.complement[1])))).ShiftAllRight(32).
		Add(l[2].Add(multiplyLimbs(estimate, load(&k.complement[2])))).ShiftAllRight(32).
		Add(l[3].Add(multiplyLimbs(estimate, load(&k.complement[3])))).ShiftAllRight(32).
		Add(l[4].Add(estimate)).ShiftAllRight(32).Add(l[5]).ShiftAllRight(32).Add(l[6]).ShiftAllRight(32).Add(l[7]).ShiftAllRight(32)
}

// storeRemainders subtracts quotients times q, which is adding quotients times c modulo 2^256.
func (l *columns) storeRemainders(output strided, quotients vector) {
	k := constants
	l0 := l[0].Add(multiplyLimbs(quotients, load(&k.complement[0])))
	l1 := l[1].Add(multiplyLimbs(quotients, load(&k.complement[1])))
	l2 := l[2].Add(multiplyLimbs(quotients, load(&k.complement[2]))).Add(l1.Add(l0.ShiftAllRight(32)).ShiftAllRight(32))
	l3 := l[3].Add(multiplyLimbs(quotients, load(&k.complement[3])))
	l4 := l[4].Add(quotients).Add(l3.Add(l2.ShiftAllRight(32)).ShiftAllRight(32))
	l6 := l[6].Add(l[5].Add(l4.ShiftAllRight(32)).ShiftAllRight(32))
	a, c, b, d := transposeWords(l0.Add(l1.ShiftAllLeft(32)), l2.Add(l3.ShiftAllLeft(32)), l4.Add(l[5].ShiftAllLeft(32)), l6.Add(l[7].ShiftAllLeft(32)))
	*output.getVector(0), *output.getVector(1), *output.getVector(2), *output.getVector(3) = a, b, c, d
}

// storeReduced encodes each integer modulo q. Each step is one chain of carries, so it alternates between independent ones.
func (g *groupColumns) storeReduced(output []byte, stride uint32) {
	lower, upper := splitGroup(output, stride)
	lowerQuotients, upperQuotients := g[0].computeQuotients(), g[1].computeQuotients()
	g[0].storeRemainders(lower, lowerQuotients)
	g[1].storeRemainders(upper, upperQuotients)
}

// sumVectors is the memory of two Sums, from the first of laneCount lanes. Two consecutive vectors hold two words of those lanes.
type sumVectors [14]vector

// setDifferences sets l to a*factors - b plus a multiple of q.
func (l *columns) setDifferences(a strided, factors vector, b *sumVectors) {
	k := constants
	w0, w1, w2, w3 := transposeWords(*a.getVector(0), *a.getVector(2), *a.getVector(1), *a.getVector(3))
	l[0] = multiplyLimbs(w0, factors).Add(load(&k.bias[0])).Sub(b[0].InterleaveLoGrouped(b[1]))
	l[1] = multiplyLimbs(w0.ShiftAllRight(32), factors).Add(load(&k.bias[1])).Sub(b[4].InterleaveLoGrouped(b[5]))
	l[2] = multiplyLimbs(w1, factors).Add(load(&k.bias[2])).Sub(b[0].InterleaveHiGrouped(b[1]))
	l[3] = multiplyLimbs(w1.ShiftAllRight(32), factors).Add(load(&k.bias[3])).Sub(b[4].InterleaveHiGrouped(b[5]))
	l[4] = multiplyLimbs(w2, factors).Add(load(&k.bias[4])).Sub(b[8].InterleaveLoGrouped(b[9]))
	l[5] = multiplyLimbs(w2.ShiftAllRight(32), factors).Add(load(&k.bias[5])).Sub(b[12].InterleaveLoGrouped(b[13]))
	l[6] = multiplyLimbs(w3, factors).Add(load(&k.bias[6])).Sub(b[8].InterleaveHiGrouped(b[9]))
	l[7] = multiplyLimbs(w3.ShiftAllRight(32), factors).Add(load(&k.bias[7])).Sub(b[12].InterleaveHiGrouped(b[13]))
}

func multiplySubtractAVX2(output []byte, outputStride uint32, a []byte, stride uint32, factors *[GroupSize]uint8, halves *[2]blocks.Sums) {
	var g groupColumns
	lower, upper := splitGroup(a, stride)
	g[0].setDifferences(lower, loadFactors(factors[:]), (*sumVectors)(unsafe.Pointer(&halves[0].Lower[0])))
	g[1].setDifferences(upper, loadFactors(factors[laneCount:]), (*sumVectors)(unsafe.Pointer(&halves[0].Lower[2*laneCount])))
	g.storeReduced(output, outputStride)
	archsimd.ClearAVXUpperBits()
}

// setWeightedSums sets l to addends plus the weighted elements at the start of each stream, plus a multiple of q.
// The products are signed, so each limb is lowered by 2^31 first, for which offset compensates. The sums are below 2^40 in magnitude.
func (l *columns) setWeightedSums(addends *[laneCount]vector, weights []int64, streams []byte, streamSize int) {
	var lower0, upper0, lower1, upper1, lower2, upper2, lower3, upper3, offset archsimd.Int64x4
	signBits := archsimd.BroadcastInt32x8(-1 << 31)
	for k, e, weight := 0, addends, int64(1); ; k++ {
		factor := archsimd.BroadcastInt64x4(weight)
		addElement := func(lower, upper archsimd.Int64x4, element vector) (_, _ archsimd.Int64x4) {
			limbs := element.ReshapeToUint32s().BitsToInt32().Xor(signBits)
			return lower.Add(limbs.MulWidenEven(factor.ToBits().ReshapeToUint32s().BitsToInt32())), upper.Add(limbs.PermuteScalarsGrouped(1, 1, 3, 3).MulWidenEven(factor.ToBits().ReshapeToUint32s().BitsToInt32()))
		}
		lower0, upper0 = addElement(lower0, upper0, e[0])
		lower1, upper1 = addElement(lower1, upper1, e[1])
		lower2, upper2 = addElement(lower2, upper2, e[2])
		lower3, upper3 = addElement(lower3, upper3, e[3])
		if offset = offset.Add(factor.ShiftAllLeft(31)); k == len(weights) {
			break
		}
		e, weight = (*[laneCount]vector)(unsafe.Pointer((*[laneCount * Size]byte)(streams[k*streamSize:]))), weights[k]
	}
	l[0], l[2], l[4], l[6] = transposeWords(lower0.ToBits(), lower2.ToBits(), lower1.ToBits(), lower3.ToBits())
	l[1], l[3], l[5], l[7] = transposeWords(upper0.ToBits(), upper2.ToBits(), upper1.ToBits(), upper3.ToBits())
	for i := range l {
		l[i] = l[i].Add(offset.ToBits()).Add(load(&constants.bias[i]))
	}
}

func sumMultiplesAVX2(sums []Element, weights []int64, streams []byte, streamSize int) {
	var g groupColumns
	for first := 0; first < len(sums); first += GroupSize {
		for part := range g {
			i := first + part*laneCount
			g[part].setWeightedSums(asVectors(sums[i:]), weights, streams[i*Size:], streamSize)
		}
		g.storeReduced(asBytes(sums[first:]), Size)
	}
	archsimd.ClearAVXUpperBits()
}

func (limbs *shortLimbs) setElements(e *[laneCount]vector) {
	mask := archsimd.BroadcastUint64x4(1<<shortWidth - 1)
	w0, w1, w2, w3 := transposeWords(e[0], e[2], e[1], e[3])
	limbs[0] = w0.And(mask)
	limbs[1] = w0.ShiftAllRight(26).And(mask)
	limbs[2] = w0.ShiftAllRight(52).Or(w1.ShiftAllLeft(12)).And(mask)
	limbs[3] = w1.ShiftAllRight(14).And(mask)
	limbs[4] = w1.ShiftAllRight(40).Or(w2.ShiftAllLeft(24)).And(mask)
	limbs[5] = w2.ShiftAllRight(2).And(mask)
	limbs[6] = w2.ShiftAllRight(28).And(mask)
	limbs[7] = w2.ShiftAllRight(54).Or(w3.ShiftAllLeft(10)).And(mask)
	limbs[8] = w3.ShiftAllRight(16).And(mask)
	limbs[9] = w3.ShiftAllRight(42)
}

// multiples holds, at [i][j] and in every lane, limb i of 32 bits of a coefficient times the weight of short limb j.
type multiples [len(columns{})]shortLimbs

// vectorCombiner holds the coefficients of x, y and the factors, and scratch memory.
type vectorCombiner struct {
	a, b  multiples
	e     columns
	limbs shortLimbs
	sums  groupColumns
}

func (c *vectorCombiner) setCoefficients(e, a, b Element) {
	var limbs [2][len(shortLimbs{})][8]uint32
	for j := range limbs[0] {
		limbs[0][j], limbs[1][j] = splitIntoLimbs(a), splitIntoLimbs(b)
		a, b = a.multiplyByPower(shortWidth), b.multiplyByPower(shortWidth)
	}
	for i, limb := range splitIntoLimbs(e) {
		c.e[i] = archsimd.BroadcastUint32x8(limb).ReshapeToUint64s()
		for j := range limbs[0] {
			c.a[i][j], c.b[i][j] = archsimd.BroadcastUint32x8(limbs[0][j][i]).ReshapeToUint64s(), archsimd.BroadcastUint32x8(limbs[1][j][i]).ReshapeToUint64s()
		}
	}
	archsimd.ClearAVXUpperBits()
}

// setMultiples sets l to e*factors - z plus a multiple of q.
func (l *columns) setMultiples(e *columns, factors vector, z *[laneCount]vector) {
	k, mask := constants, archsimd.BroadcastUint64x4(1<<32-1)
	w0, w1, w2, w3 := transposeWords(z[0], z[2], z[1], z[3])
	setWord := func(i int, word vector) {
		l[i] = multiplyLimbs(factors, e[i]).Add(load(&k.bias[i])).Sub(word.And(mask))
		l[i+1] = multiplyLimbs(factors, e[i+1]).Add(load(&k.bias[i+1])).Sub(word.ShiftAllRight(32))
	}
	setWord(0, w0)
	setWord(2, w1)
	setWord(4, w2)
	setWord(6, w3)
}

// addMultiples keeps x in registers.
func (l *columns) addMultiples(coefficient *multiples, x *shortLimbs) {
	x0, x1, x2, x3, x4, x5, x6, x7, x8, x9 := x[0], x[1], x[2], x[3], x[4], x[5], x[6], x[7], x[8], x[9]
	for i, rows := 0, coefficient[:]; len(rows) > 0; i, rows = i+1, rows[1:] {
		m := &rows[0]
		even := multiplyLimbs(x0, m[0]).Add(multiplyLimbs(x2, m[2])).Add(multiplyLimbs(x4, m[4])).Add(multiplyLimbs(x6, m[6])).Add(multiplyLimbs(x8, m[8]))
		odd := multiplyLimbs(x1, m[1]).Add(multiplyLimbs(x3, m[3])).Add(multiplyLimbs(x5, m[5])).Add(multiplyLimbs(x7, m[7])).Add(multiplyLimbs(x9, m[9]))
		l[i] = l[i].Add(even).Add(odd)
	}
}

// combine adds the bias, 18 products below 2^58, two below 2^54 and one below 2^40, which is less than 0.32 * 2^64.
func (c *vectorCombiner) combine(output []byte, factors []uint8, x, y, z []Element) {
	for first := 0; first < len(factors); first += GroupSize {
		for part := range c.sums {
			i, sums := first+part*laneCount, &c.sums[part]
			sums.setMultiples(&c.e, loadFactors(factors[i:]), asVectors(z[i:]))
			c.limbs.setElements(asVectors(x[i:]))
			sums.addMultiples(&c.a, &c.limbs)
			c.limbs.setElements(asVectors(y[i:]))
			sums.addMultiples(&c.b, &c.limbs)
		}
		c.sums.storeReduced(output[first*Size:], Size)
	}
	archsimd.ClearAVXUpperBits()
}

// addProducts adds x times 5 limbs to sums, which are columns of shortWidth bits. Register si holds the pending part of column j + i.
func addProducts(sums *[len(shortLimbs{}) + 4]vector, x *shortLimbs, y *[5]vector) {
	y0, y1, y2, y3, y4 := y[0].ReshapeToUint32s(), y[1].ReshapeToUint32s(), y[2].ReshapeToUint32s(), y[3].ReshapeToUint32s(), y[4].ReshapeToUint32s()
	s0, s1, s2, s3 := sums[0], sums[1], sums[2], sums[3]
	addRow := func(j int) {
		limb := x[j].ReshapeToUint32s()
		sums[j] = s0.Add(limb.MulWidenEven(y0))
		s0, s1, s2, s3 = s1.Add(limb.MulWidenEven(y1)), s2.Add(limb.MulWidenEven(y2)), s3.Add(limb.MulWidenEven(y3)), sums[j+4].Add(limb.MulWidenEven(y4))
	}
	addRow(0)
	addRow(1)
	addRow(2)
	addRow(3)
	addRow(4)
	addRow(5)
	addRow(6)
	addRow(7)
	addRow(8)
	addRow(9)
	sums[10], sums[11], sums[12], sums[13] = s0, s1, s2, s3
}

// sumProductsAVX2 adds at most 10 * MaxProductCount products below 2^52 to a column, which is less than 2^63.
func sumProductsAVX2(a, b []Element) Element {
	var x, y shortLimbs
	// The last column takes only carries.
	var sums [2*len(x) + 1][laneCount]uint64
	for i := 0; i < len(a); i += laneCount {
		x.setElements(asVectors(a[i:]))
		y.setElements(asVectors(b[i:]))
		addProducts((*[len(x) + 4]vector)(unsafe.Pointer(&sums[0])), &x, (*[5]vector)(y[:]))
		addProducts((*[len(x) + 4]vector)(unsafe.Pointer(&sums[5])), &x, (*[5]vector)(y[5:]))
	}
	archsimd.ClearAVXUpperBits()
	var words [9]uint64
	var carry uint64
	for j := range uint(len(sums)) {
		carry += sums[j][0] + sums[j][1] + sums[j][2] + sums[j][3]
		limb, firstBit := carry%(1<<shortWidth), j*shortWidth
		words[firstBit/64] |= limb << (firstBit % 64)
		words[(firstBit+shortWidth)/64] |= limb >> (64 - firstBit%64)
		carry >>= shortWidth
	}
	return reduceWide(Element{words[0], words[1], words[2], words[3]}, Element{words[4], words[5], words[6], words[7]}, words[8])
}
