package modq

import "math/bits"

// column is a 192-bit sum of limb products of one weight.
type column struct{ low, middle, high uint64 }

func (c column) addProduct(a, b uint64) column {
	high, low := bits.Mul64(a, b)
	low, carry := bits.Add64(c.low, low, 0)
	middle, carry := bits.Add64(c.middle, high, carry)
	high, _ = bits.Add64(c.high, 0, carry)
	return column{low, middle, high}
}

func (c column) addLimb(a uint64) column {
	low, carry := bits.Add64(c.low, a, 0)
	middle, carry := bits.Add64(c.middle, 0, carry)
	high, _ := bits.Add64(c.high, 0, carry)
	return column{low, middle, high}
}

// getCarry returns the column of the next higher weight, holding only the carry of c.
func (c column) getCarry() column { return column{c.middle, c.high, 0} }

// foldLimbs returns low + (h0 + h1*2^64) * 2^256 mod q, for h1 below 2^32. It
// replaces 2^256 by c, which leaves an integer below 2q.
func foldLimbs(low Element, h0, h1 uint64) Element {
	r0 := column{low: low.l0}.addProduct(h0, c0)
	r1 := r0.getCarry().addLimb(low.l1).addProduct(h1, c0).addProduct(h0, c1)
	r2 := r1.getCarry().addLimb(low.l2).addProduct(h1, c1).addLimb(h0)
	r3 := r2.getCarry().addLimb(low.l3).addLimb(h1)
	return reduceOnce(r0.low, r1.low, r2.low, r3.low, r3.middle)
}

// reduceLimbs returns an integer of five limbs modulo q, for l4 below 2^64 - 1.
// It subtracts (l4 + 1)*q, and adds q if the result is negative.
func reduceLimbs(l0, l1, l2, l3, l4 uint64) Element {
	high0, t0 := bits.Mul64(l4+1, c0)
	high1, t1 := bits.Mul64(l4+1, c1)
	t1, carry := bits.Add64(t1, high0, 0)
	t2, t3 := bits.Add64(high1, l4+1, carry)
	l0, carry = bits.Add64(l0, t0, 0)
	l1, carry = bits.Add64(l1, t1, carry)
	l2, carry = bits.Add64(l2, t2, carry)
	l3, carry = bits.Add64(l3, t3, carry)
	isNegative := carry - 1
	l0, borrow := bits.Sub64(l0, c0&isNegative, 0)
	l1, borrow = bits.Sub64(l1, c1&isNegative, borrow)
	l2, borrow = bits.Sub64(l2, 1&isNegative, borrow)
	l3, _ = bits.Sub64(l3, 0, borrow)
	return Element{l0, l1, l2, l3}
}

// MultiplyAdd returns a*factor + b mod q, for any a and b.
func (a Element) MultiplyAdd(factor uint8, b Element) Element {
	h0, l0 := bits.Mul64(a.l0, uint64(factor))
	h1, l1 := bits.Mul64(a.l1, uint64(factor))
	h2, l2 := bits.Mul64(a.l2, uint64(factor))
	h3, l3 := bits.Mul64(a.l3, uint64(factor))
	l0, carry := bits.Add64(l0, b.l0, 0)
	l1, carry = bits.Add64(l1, b.l1, carry)
	l2, carry = bits.Add64(l2, b.l2, carry)
	l3, carry = bits.Add64(l3, b.l3, carry)
	h3, _ = bits.Add64(h3, 0, carry)
	return PropagateCarries(l0, l1, l2, l3, h0, h1, h2, h3)
}

// PropagateCarries returns the sum of (l_i + h_i*2^64) * 2^(64i) mod q, for h3 below 2^63.
func PropagateCarries(l0, l1, l2, l3, h0, h1, h2, h3 uint64) Element {
	l1, carry := bits.Add64(l1, h0, 0)
	l2, carry = bits.Add64(l2, h1, carry)
	l3, carry = bits.Add64(l3, h2, carry)
	return reduceLimbs(l0, l1, l2, l3, h3+carry)
}

// Unreduced is the sum of (Low[i] + High[i]*2^64) * 2^(64i). Each High[i] is signed, and below 2^7 in magnitude.
type Unreduced struct{ Low0, Low1, Low2, Low3, High0, High1, High2, High3 uint64 }

// MultiplySubtract returns a*factor - b mod q, with one reduction.
func (a Element) MultiplySubtract(factor uint8, b *Unreduced) Element {
	// The biases sum to 512*q, and keep each difference positive.
	subtract := func(limb, low, high, lowBias, highBias uint64) (uint64, uint64) {
		productHigh, productLow := bits.Mul64(limb, uint64(factor))
		productLow, carry := bits.Add64(productLow, lowBias, 0)
		low, borrow := bits.Sub64(productLow, low, 0)
		return low, productHigh + highBias + carry - high - borrow
	}
	l0, h0 := subtract(a.l0, b.Low0, b.High0, 0xa4bd19a06c828200, 256)
	l1, h1 := subtract(a.l1, b.Low1, b.High1, 0x5db9cd5e9140777f-256, 256)
	l2, h2 := subtract(a.l2, b.Low2, b.High2, 0xfffffffffffffd75-256, 256)
	l3, h3 := subtract(a.l3, b.Low3, b.High3, 0xffffffffffffffff-256, 511)
	return PropagateCarries(l0, l1, l2, l3, h0, h1, h2, h3)
}

// shiftLimb returns a * 2^64 + limb mod q.
func (a Element) shiftLimb(limb uint64) Element {
	return foldLimbs(Element{limb, a.l0, a.l1, a.l2}, a.l3, 0)
}

// Combiner computes a*x + b*y + z for constant a and b. It stores a and b times
// the weight of each limb of x and y, so that the sum needs one short reduction.
type Combiner struct{ multiples [8]Element }

// NewCombiner returns the Combiner for the coefficients a and b.
func NewCombiner(a, b Element) (c Combiner) {
	for i := range 4 {
		c.multiples[i], c.multiples[4+i] = a, b
		a, b = a.shiftLimb(0), b.shiftLimb(0)
	}
	return c
}

// Combine returns a*x + b*y + z mod q.
func (c *Combiner) Combine(x, y, z *Element) Element {
	m := &c.multiples
	r0 := column{low: z.l0}.
		addProduct(m[0].l0, x.l0).addProduct(m[1].l0, x.l1).
		addProduct(m[2].l0, x.l2).addProduct(m[3].l0, x.l3).
		addProduct(m[4].l0, y.l0).addProduct(m[5].l0, y.l1).
		addProduct(m[6].l0, y.l2).addProduct(m[7].l0, y.l3)
	r1 := r0.getCarry().addLimb(z.l1).
		addProduct(m[0].l1, x.l0).addProduct(m[1].l1, x.l1).
		addProduct(m[2].l1, x.l2).addProduct(m[3].l1, x.l3).
		addProduct(m[4].l1, y.l0).addProduct(m[5].l1, y.l1).
		addProduct(m[6].l1, y.l2).addProduct(m[7].l1, y.l3)
	r2 := r1.getCarry().addLimb(z.l2).
		addProduct(m[0].l2, x.l0).addProduct(m[1].l2, x.l1).
		addProduct(m[2].l2, x.l2).addProduct(m[3].l2, x.l3).
		addProduct(m[4].l2, y.l0).addProduct(m[5].l2, y.l1).
		addProduct(m[6].l2, y.l2).addProduct(m[7].l2, y.l3)
	r3 := r2.getCarry().addLimb(z.l3).
		addProduct(m[0].l3, x.l0).addProduct(m[1].l3, x.l1).
		addProduct(m[2].l3, x.l2).addProduct(m[3].l3, x.l3).
		addProduct(m[4].l3, y.l0).addProduct(m[5].l3, y.l1).
		addProduct(m[6].l3, y.l2).addProduct(m[7].l3, y.l3)
	return foldLimbs(Element{r0.low, r1.low, r2.low, r3.low}, r3.middle, r3.high)
}

// SumProducts returns the sum of a[j] * b[j] mod q, for fewer than 2^28 terms.
// It makes one pass per column, which keeps that column in registers, and
// reduces only the total.
func SumProducts(a, b []Element) Element {
	b = b[:len(a)]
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
	sum := Element{r5.low, r6.low, r6.middle, r6.high}
	for _, limb := range [...]uint64{r4.low, r3.low, r2.low, r1.low, r0.low} {
		sum = sum.shiftLimb(limb)
	}
	return sum
}

// SumSmallProducts returns the sum of a[j] * factors[j] mod q, for fewer than 2^28 terms.
func SumSmallProducts(a []Element, factors []uint8) Element {
	var r0, r1, r2, r3 column
	for j, factor := range factors[:len(a)] {
		r0, r1 = r0.addProduct(a[j].l0, uint64(factor)), r1.addProduct(a[j].l1, uint64(factor))
		r2, r3 = r2.addProduct(a[j].l2, uint64(factor)), r3.addProduct(a[j].l3, uint64(factor))
	}
	return PropagateCarries(r0.low, r1.low, r2.low, r3.low, r0.middle, r1.middle, r2.middle, r3.middle)
}
