package modq

import (
	"encoding/binary"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/blocks"
)

// This file has the operations on many elements. With AVX2, group_vector.go computes the same results.

// GroupSize is the number of elements in a vector.
const GroupSize = blocks.LaneCount

// MultiplySubtract sets output[i] to a_i*factors[i] - b_i mod q, for one group. Element a_i is encoded at a[i*stride].
// The two halves of b_i are in lane i of halves.
func MultiplySubtract(output *[GroupSize]Element, a []byte, stride uint32, factors *[GroupSize]uint8, halves *[2]blocks.Sums) {
	if hasVectors {
		multiplySubtractAVX2(asBytes(output[:]), Size, a, stride, factors, halves)
		return
	}
	for lane := range output {
		output[lane] = Load(a[lane*int(stride):]).multiplySubtractLane(factors[lane], halves, lane)
	}
}

// EncodeDifferences encodes a - b_i mod q at output[i*stride], for the b_i of MultiplySubtract and the encoding of a.
func EncodeDifferences(output []byte, stride uint32, a []byte, halves *[2]blocks.Sums) {
	if hasVectors {
		multiplySubtractAVX2(output, stride, a, 0, &unitFactors, halves)
		return
	}
	for lane := range GroupSize {
		Load(a).multiplySubtractLane(1, halves, lane).Store(output[lane*int(stride):])
	}
}

var unitFactors = [GroupSize]uint8{1, 1, 1, 1, 1, 1, 1, 1}

// joinColumns returns lower + upper*2^32 in two's complement, for signed arguments.
func joinColumns(lower, upper uint64) (low, high uint64) {
	return lower + upper<<32, uint64((int64(upper) + int64(lower)>>32) >> 32)
}

func (a Element) multiplySubtractLane(factor uint8, halves *[2]blocks.Sums, lane int) Element {
	var b unreduced
	i := 2 * (uint(lane) % GroupSize)
	b.low0, b.high0 = joinColumns(halves[0].Lower[i], halves[0].Upper[i])
	b.low1, b.high1 = joinColumns(halves[0].Lower[i+1], halves[0].Upper[i+1])
	b.low2, b.high2 = joinColumns(halves[1].Lower[i], halves[1].Upper[i])
	b.low3, b.high3 = joinColumns(halves[1].Lower[i+1], halves[1].Upper[i+1])
	return a.multiplySubtract(factor, &b)
}

// SumMultiples adds weights[k] times element i of stream k to each sums[i]. The streams have len(sums) encoded elements each, and are
// consecutive. The weights are public, and the sum of their magnitudes is below 2^7.
func SumMultiples(sums []Element, weights []int64, streams []byte) {
	streamSize, doneCount := len(sums)*Size, 0
	if hasVectors {
		doneCount = len(sums) / GroupSize * GroupSize
		sumMultiplesAVX2(sums[:doneCount], weights, streams, streamSize)
	}
	for i := doneCount; i < len(sums); i++ {
		// A word is summed modulo 2^64, and its upper half exactly, from which the carries follow.
		var w0, w1, w2, w3, u0, u1, u2, u3 uint64
		for k, weight := range weights {
			encoding := (*[Size]byte)(streams[k*streamSize+i*Size:])
			subtract := func(wrapped, upper uint64, offset int) (uint64, uint64) {
				word := binary.LittleEndian.Uint64(encoding[offset:])
				return wrapped - uint64(weight)*word, upper - uint64(weight)*(word>>32)
			}
			w0, u0 = subtract(w0, u0, 0)
			w1, u1 = subtract(w1, u1, 8)
			w2, u2 = subtract(w2, u2, 16)
			w3, u3 = subtract(w3, u3, 24)
		}
		var b unreduced
		b.low0, b.high0 = joinColumns(w0-u0<<32, u0)
		b.low1, b.high1 = joinColumns(w1-u1<<32, u1)
		b.low2, b.high2 = joinColumns(w2-u2<<32, u2)
		b.low3, b.high3 = joinColumns(w3-u3<<32, u3)
		sums[i] = sums[i].multiplySubtract(1, &b)
	}
}

// Combiner computes factor*e - (a*x + b*y + z) for constant e, a and b. It stores -a and -b times
// the weight of each limb of x and y, so that the sum needs one short reduction.
type Combiner struct {
	vectors   vectorCombiner
	e         Element
	multiples [8]Element
}

// SetCoefficients must precede Combine. The coefficients may be any integers.
func (c *Combiner) SetCoefficients(e, a, b Element) {
	a, b = Element{}.Subtract(a.MultiplyAdd(1, Element{})), Element{}.Subtract(b.MultiplyAdd(1, Element{}))
	if c.e = e; hasVectors {
		c.vectors.setCoefficients(e, a, b)
		return
	}
	for i := range 4 {
		c.multiples[i], c.multiples[4+i] = a, b
		a, b = a.multiplyByPower(64), b.multiplyByPower(64)
	}
}

// Combine encodes the result for each index of the slices into output. They hold whole groups, and each z[i] is below q.
func (c *Combiner) Combine(output []byte, factors []uint8, x, y, z []Element) {
	if hasVectors {
		c.vectors.combine(output, factors, x, y, z)
		return
	}
	m := &c.multiples
	for i, factor := range factors {
		x, y, z, factor := &x[i], &y[i], Element{}.Subtract(z[i]), uint64(factor)
		r0 := column{low: z.l0}.addProduct(c.e.l0, factor).
			addProduct(m[0].l0, x.l0).addProduct(m[1].l0, x.l1).addProduct(m[2].l0, x.l2).addProduct(m[3].l0, x.l3).
			addProduct(m[4].l0, y.l0).addProduct(m[5].l0, y.l1).addProduct(m[6].l0, y.l2).addProduct(m[7].l0, y.l3)
		r1 := r0.getCarry().addLimb(z.l1).addProduct(c.e.l1, factor).
			addProduct(m[0].l1, x.l0).addProduct(m[1].l1, x.l1).addProduct(m[2].l1, x.l2).addProduct(m[3].l1, x.l3).
			addProduct(m[4].l1, y.l0).addProduct(m[5].l1, y.l1).addProduct(m[6].l1, y.l2).addProduct(m[7].l1, y.l3)
		r2 := r1.getCarry().addLimb(z.l2).addProduct(c.e.l2, factor).
			addProduct(m[0].l2, x.l0).addProduct(m[1].l2, x.l1).addProduct(m[2].l2, x.l2).addProduct(m[3].l2, x.l3).
			addProduct(m[4].l2, y.l0).addProduct(m[5].l2, y.l1).addProduct(m[6].l2, y.l2).addProduct(m[7].l2, y.l3)
		r3 := r2.getCarry().addLimb(z.l3).addProduct(c.e.l3, factor).
			addProduct(m[0].l3, x.l0).addProduct(m[1].l3, x.l1).addProduct(m[2].l3, x.l2).addProduct(m[3].l3, x.l3).
			addProduct(m[4].l3, y.l0).addProduct(m[5].l3, y.l1).addProduct(m[6].l3, y.l2).addProduct(m[7].l3, y.l3)
		foldLimbs(Element{r0.low, r1.low, r2.low, r3.low}, r3.middle, r3.high).Store(output[i*Size:])
	}
}

// MaxProductCount bounds the terms of SumProducts.
const MaxProductCount = 128

// SumProducts returns the sum of a[j] * b[j] mod q, for whole groups. It makes one pass per
// column, which keeps that column in registers, and reduces only the total.
func SumProducts(a, b []Element) Element {
	if b = b[:len(a)]; hasVectors {
		return sumProductsAVX2(a, b)
	}
	var r0 column
	for j := range a {
		r0 = r0.addProduct(a[j].l0, b[j].l0)
	}
	r1 := r0.getCarry()
	for j := range a {
		r1 = r1.addProduct(a[j].l0, b[j].l1).addProduct(a[j].l1, b[j].l0)
	}
	r2 := r1.getCarry()
	for j := range a {
		r2 = r2.addProduct(a[j].l0, b[j].l2).addProduct(a[j].l1, b[j].l1).addProduct(a[j].l2, b[j].l0)
	}
	r3 := r2.getCarry()
	for j := range a {
		r3 = r3.addProduct(a[j].l0, b[j].l3).addProduct(a[j].l1, b[j].l2).addProduct(a[j].l2, b[j].l1).addProduct(a[j].l3, b[j].l0)
	}
	r4 := r3.getCarry()
	for j := range a {
		r4 = r4.addProduct(a[j].l1, b[j].l3).addProduct(a[j].l2, b[j].l2).addProduct(a[j].l3, b[j].l1)
	}
	r5 := r4.getCarry()
	for j := range a {
		r5 = r5.addProduct(a[j].l2, b[j].l3).addProduct(a[j].l3, b[j].l2)
	}
	r6 := r5.getCarry()
	for j := range a {
		r6 = r6.addProduct(a[j].l3, b[j].l3)
	}
	return reduceWide(Element{r0.low, r1.low, r2.low, r3.low}, Element{r4.low, r5.low, r6.low, r6.middle}, r6.high)
}
