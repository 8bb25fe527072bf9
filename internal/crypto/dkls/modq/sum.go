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
	return propagateCarries(l0, l1, l2, l3, h0, h1, h2, h3)
}

// propagateCarries returns the sum of (l_i + h_i*2^64) * 2^(64i) mod q, for h3 below 2^63.
func propagateCarries(l0, l1, l2, l3, h0, h1, h2, h3 uint64) Element {
	l1, carry := bits.Add64(l1, h0, 0)
	l2, carry = bits.Add64(l2, h1, carry)
	l3, carry = bits.Add64(l3, h2, carry)
	return reduceLimbs(l0, l1, l2, l3, h3+carry)
}

// unreduced is the sum of (low[i] + high[i]*2^64) * 2^(64i). Each high[i] is signed, and below 2^7 in magnitude.
type unreduced struct{ low0, low1, low2, low3, high0, high1, high2, high3 uint64 }

// multiplySubtract returns a*factor - b mod q, with one reduction.
func (a Element) multiplySubtract(factor uint8, b *unreduced) Element {
	// The biases sum to 512*q, and keep each difference positive.
	subtract := func(limb, low, high, lowBias, highBias uint64) (uint64, uint64) {
		productHigh, productLow := bits.Mul64(limb, uint64(factor))
		productLow, carry := bits.Add64(productLow, lowBias, 0)
		low, borrow := bits.Sub64(productLow, low, 0)
		return low, productHigh + highBias + carry - high - borrow
	}
	l0, h0 := subtract(a.l0, b.low0, b.high0, 0xa4bd19a06c828200, 256)
	l1, h1 := subtract(a.l1, b.low1, b.high1, 0x5db9cd5e9140777f-256, 256)
	l2, h2 := subtract(a.l2, b.low2, b.high2, 0xfffffffffffffd75-256, 256)
	l3, h3 := subtract(a.l3, b.low3, b.high3, 0xffffffffffffffff-256, 511)
	return propagateCarries(l0, l1, l2, l3, h0, h1, h2, h3)
}

// reduceWide returns low + high*2^256 + top*2^512 mod q, for top below 2^28. It replaces 2^256 by c twice.
func reduceWide(low, high Element, top uint64) Element {
	r0 := column{low: low.l0}.addProduct(high.l0, c0)
	r1 := r0.getCarry().addLimb(low.l1).addProduct(high.l1, c0).addProduct(high.l0, c1)
	r2 := r1.getCarry().addLimb(low.l2).addProduct(high.l2, c0).addProduct(high.l1, c1).addLimb(high.l0)
	r3 := r2.getCarry().addLimb(low.l3).addProduct(high.l3, c0).addProduct(high.l2, c1).addLimb(high.l1)
	r4 := r3.getCarry().addProduct(top, c0).addProduct(high.l3, c1).addLimb(high.l2)
	r5 := r4.getCarry().addProduct(top, c1).addLimb(high.l3)
	h0, h1, h2 := r4.low, r5.low, r5.middle+top
	r0 = column{low: r0.low}.addProduct(h0, c0)
	r1 = r0.getCarry().addLimb(r1.low).addProduct(h1, c0).addProduct(h0, c1)
	r2 = r1.getCarry().addLimb(r2.low).addProduct(h2, c0).addProduct(h1, c1).addLimb(h0)
	r3 = r2.getCarry().addLimb(r3.low).addProduct(h2, c1).addLimb(h1)
	return reduceLimbs(r0.low, r1.low, r2.low, r3.low, r3.middle+h2)
}

// Multiply returns a*b mod q, for any a and b.
func (a Element) Multiply(b Element) Element {
	r0 := column{}.addProduct(a.l0, b.l0)
	r1 := r0.getCarry().addProduct(a.l0, b.l1).addProduct(a.l1, b.l0)
	r2 := r1.getCarry().addProduct(a.l0, b.l2).addProduct(a.l1, b.l1).addProduct(a.l2, b.l0)
	r3 := r2.getCarry().addProduct(a.l0, b.l3).addProduct(a.l1, b.l2).addProduct(a.l2, b.l1).addProduct(a.l3, b.l0)
	r4 := r3.getCarry().addProduct(a.l1, b.l3).addProduct(a.l2, b.l2).addProduct(a.l3, b.l1)
	r5 := r4.getCarry().addProduct(a.l2, b.l3).addProduct(a.l3, b.l2)
	r6 := r5.getCarry().addProduct(a.l3, b.l3)
	return reduceWide(Element{r0.low, r1.low, r2.low, r3.low}, Element{r4.low, r5.low, r6.low, r6.middle}, 0)
}

// multiplyByPower returns a * 2^exponent mod q, for a public exponent from 1 to 64.
func (a Element) multiplyByPower(exponent uint) Element {
	rest := 64 - exponent
	return foldLimbs(Element{a.l0 << exponent, a.l1<<exponent | a.l0>>rest, a.l2<<exponent | a.l1>>rest, a.l3<<exponent | a.l2>>rest}, a.l3>>rest, 0)
}

// SumSmallProducts returns the sum of a[j] * factors[j] mod q, for fewer than 2^28 terms.
func SumSmallProducts(a []Element, factors []uint8) Element {
	var r0, r1, r2, r3 column
	for j, factor := range factors[:len(a)] {
		r0, r1 = r0.addProduct(a[j].l0, uint64(factor)), r1.addProduct(a[j].l1, uint64(factor))
		r2, r3 = r2.addProduct(a[j].l2, uint64(factor)), r3.addProduct(a[j].l3, uint64(factor))
	}
	return propagateCarries(r0.low, r1.low, r2.low, r3.low, r0.middle, r1.middle, r2.middle, r3.middle)
}
