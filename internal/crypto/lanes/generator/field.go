package main

import (
	"fmt"
	"math"
	"math/big"
	"slices"
)

const (
	limbCount = 5
	// maxSummand only decides where to carry. emitExact checks the outcome.
	maxSummand = 0.49 * 0x1p63
	// unitRoundoff bounds the relative error of one rounding to a float64 in any mode, with room for the products of such errors.
	unitRoundoff = 1.001 * 0x1p-52
)

// layout describes the limbs of one field.
type layout struct {
	limbWidth int
	// fold is radix^limbCount modulo the prime.
	fold int64
	// foldsFactors multiplies a factor by fold where its product would fall into an upper column. That needs a small fold, and halves the latency.
	foldsFactors bool
	// maxColumn is like maxSummand.
	maxColumn float64
}

func (l layout) getRadix() float64 { return math.Ldexp(1, l.limbWidth) }

// getMaxStoredLimb bounds the magnitude of each limb in memory.
func (l layout) getMaxStoredLimb() float64 { return l.getRadix() * (1 + 1.0/32) }

// element is the sum of limb i times p.getRadix()^i in each lane, modulo the prime. Limbs are signed.
type element [limbCount]*value

// product is one term of a sum that is reduced once.
type product [2]element

func mapLimbs(compute func(i int) *value) (result element) {
	for i := range result {
		result[i] = compute(i)
	}
	return result
}

func (a element) getBound() (bound float64) {
	for _, limb := range a {
		bound = max(bound, limb.bound)
	}
	return bound
}

// load must precede every store, so that a kernel's result may alias its operands.
func (p *program) load(name string) element {
	if p.hasStored {
		panic(name + " is loaded after a store")
	}
	return mapLimbs(func(i int) *value {
		return p.emit(p.getMaxStoredLimb(), fmt.Sprintf("archsimd.LoadInt64x8Array(&%s[%d])", name, i))
	})
}

// loadCoordinates returns the first count coordinates of a point.
func (p *program) loadCoordinates(name string, count int) (coordinates [4]element) {
	for i := range count {
		coordinates[i] = p.load(fmt.Sprintf("%s[%d]", name, i))
	}
	return coordinates
}

// loadConstants returns an element with hexadecimal values. The last one fills the remaining lanes.
func (p *program) loadConstants(lanes ...string) element {
	return mapLimbs(func(i int) *value {
		var limbs []int64
		for _, digits := range lanes {
			x, _ := new(big.Int).SetString(digits, 16)
			limbs = append(limbs, x.Rsh(x, uint(i*p.limbWidth)).Mod(x, big.NewInt(1<<p.limbWidth)).Int64())
		}
		return p.loadIntegers(limbs...)
	})
}

func (p *program) store(name string, a element) {
	if a.getBound() > p.getMaxStoredLimb() {
		a = p.carry(a)
	}
	if a.getBound() > p.getMaxStoredLimb() {
		panic(fmt.Sprintf("a limb of %s can reach %g, expected at most %g", name, a.getBound(), p.getMaxStoredLimb()))
	}
	for i, limb := range a {
		p.emit(0, fmt.Sprintf("%%s.StoreArray(&%s[%d])", name, i), limb).isStore = true
	}
	p.hasStored = true
}

func (p *program) addLimbs(x, y *value) *value {
	return p.emitExact(x.bound+y.bound, "%s.Add(%s)", x, y)
}

func (p *program) multiplyLimbs(x, y *value) *value {
	return p.emitExact(x.bound*y.bound, "%s.Mul(%s)", x, y)
}

// carry moves the upper bits of each limb into the next, all at once. Those of the last limb wrap around.
func (p *program) carry(a element) element {
	getHigh := func(x *value) *value {
		return p.emitExact(x.bound/p.getRadix()+1, fmt.Sprintf("%%s.ShiftAllRight(%d)", p.limbWidth), x)
	}
	return mapLimbs(func(i int) *value {
		low := p.emit(p.getRadix(), "%s.And(%s)", a[i], p.loadIntegers(1<<p.limbWidth-1))
		if i == 0 {
			return p.addLimbs(low, p.multiplyLimbs(getHigh(a[limbCount-1]), p.loadIntegers(p.fold)))
		}
		return p.addLimbs(low, getHigh(a[i-1]))
	})
}

// carryIfLarge leaves room for the sum of two multiples by factor.
func (p *program) carryIfLarge(a element, factor float64) element {
	if a.getBound()*factor > maxSummand {
		return p.carry(a)
	}
	return a
}

func (p *program) add(a, b element) element {
	a, b = p.carryIfLarge(a, 1), p.carryIfLarge(b, 1)
	return mapLimbs(func(i int) *value { return p.addLimbs(a[i], b[i]) })
}

func (p *program) subtract(a, b element) element {
	a, b = p.carryIfLarge(a, 1), p.carryIfLarge(b, 1)
	return mapLimbs(func(i int) *value { return p.emitExact(a[i].bound+b[i].bound, "%s.Sub(%s)", a[i], b[i]) })
}

// scale multiplies each lane by a small integer. The last of factors serves the remaining lanes.
func (p *program) scale(a element, factors ...int64) element {
	factor := p.loadIntegers(factors...)
	a = p.carryIfLarge(a, factor.bound)
	return mapLimbs(func(i int) *value { return p.multiplyLimbs(a[i], factor) })
}

func (p *program) multiply(a, b element) element { return p.sumProducts(product{a, b}) }

func (p *program) fitsColumns(products ...product) bool {
	var columns [2*limbCount - 1]float64
	for _, factors := range products {
		for i, x := range factors[0] {
			for j, y := range factors[1] {
				if p.foldsFactors && i+j >= limbCount {
					columns[i+j-limbCount] += x.bound * y.bound * float64(p.fold)
				} else {
					columns[i+j] += x.bound * y.bound
				}
			}
		}
	}
	return slices.Max(columns[:]) < p.maxColumn
}

// sumProducts carries the largest factors until the columns fit.
func (p *program) sumProducts(products ...product) element {
	for attemptCount := 0; !p.fitsColumns(products...); attemptCount++ {
		if attemptCount == 2*len(products) {
			panic("the columns of a product do not fit, although every factor was carried")
		}
		largest := products[0][0]
		for _, factors := range products {
			for _, factor := range factors {
				if factor.getBound() > largest.getBound() {
					largest = factor
				}
			}
		}
		for i := range products {
			for j, factor := range products[i] {
				if factor == largest {
					products[i][j] = p.carry(factor)
				}
			}
		}
	}
	return p.reduceColumns(p.computeColumns(products))
}

// column is a sum S of limb products, which has over 64 bits. No instruction of package archsimd gives the upper half of a product.
// So floats estimate S / radix, and integers give S modulo 2^64. With high as the estimate's integer part, the remainder
// S - high*radix is below 2^63, and so its residue determines it.
type column struct {
	estimate, residue *value
	// bound is at least |S|, and errorBound at least |S - estimate*radix|.
	bound, errorBound float64
}

// addEstimate adds factor*x*y/radix. The factor is a power of 2, so scaling by it is exact.
func (p *program) addEstimate(c *column, x, y *value, factor float64) {
	termBound := x.bound * y.bound * factor
	c.bound += termBound
	// The fused operation rounds once, and so does the conversion of each integer above 2^53.
	c.errorBound += c.bound * unitRoundoff
	for _, operand := range []*value{x, y} {
		if operand.bound > 0x1p53 {
			c.errorBound += termBound * unitRoundoff
		}
	}
	second := p.emit(unbounded, "%s.ConvertToFloat64()", y)
	first := p.emit(unbounded, "%s.Mul(%s)", p.emit(unbounded, "%s.ConvertToFloat64()", x), p.loadFloat(factor/p.getRadix()))
	p.accumulateEstimate(c, second, first)
}

func (p *program) accumulateEstimate(c *column, x, y *value) {
	if c.estimate == nil {
		c.estimate = p.emit(unbounded, "%s.Mul(%s)", x, y)
	} else {
		c.estimate = p.emit(unbounded, "%s.MulAdd(%s, %s)", x, y, c.estimate)
	}
}

func (p *program) addResidue(c *column, x, y *value) {
	if term := p.emit(unbounded, "%s.Mul(%s)", x, y); c.residue == nil {
		c.residue = term
	} else {
		c.residue = p.emit(unbounded, "%s.Add(%s)", c.residue, term)
	}
}

// visitTerms visits the two symmetric terms of a square once, with isDoubled set.
func (p *program) visitTerms(products []product, visit func(columnIndex int, x, y *value, isDoubled bool)) {
	for _, factors := range products {
		isSquare := factors[0] == factors[1]
		for i, x := range slices.Backward(factors[0][:]) {
			for j, y := range slices.Backward(factors[1][:]) {
				switch isDoubled := isSquare && j < i; {
				case isSquare && j > i:
				case p.foldsFactors && i+j >= limbCount:
					visit(i+j-limbCount, x, p.multiplyLimbs(y, p.loadIntegers(p.fold)), isDoubled)
				default:
					visit(i+j, x, y, isDoubled)
				}
			}
		}
	}
}

// computeColumns makes one pass for the floats and one for the integers, so that fewer registers spill.
func (p *program) computeColumns(products []product) *[2*limbCount - 1]column {
	var columns [2*limbCount - 1]column
	p.visitTerms(products, func(k int, x, y *value, isDoubled bool) {
		if isDoubled {
			p.addEstimate(&columns[k], x, y, 2)
		} else {
			p.addEstimate(&columns[k], x, y, 1)
		}
	})
	p.visitTerms(products, func(k int, x, y *value, isDoubled bool) {
		if isDoubled {
			x = p.addLimbs(x, x)
		}
		p.addResidue(&columns[k], x, y)
	})
	return &columns
}

// addFolded adds x*fold. The constant fold/radix is an exact float.
func (p *program) addFolded(c *column, x *value) {
	termBound := x.bound * float64(p.fold)
	c.bound += termBound
	c.errorBound += (c.bound + termBound) * unitRoundoff
	p.accumulateEstimate(c, p.emit(unbounded, "%s.ConvertToFloat64()", x), p.loadFloat(math.Ldexp(float64(p.fold), -p.limbWidth)))
	p.addResidue(c, x, p.loadIntegers(p.fold))
}

// splitColumn returns exact integers with S = high*radix + low. The conversion truncates, which errs by less than 1.
func (p *program) splitColumn(c *column) (high, low *value) {
	high = p.emitExact((c.bound+c.errorBound)/p.getRadix(), "%s.ConvertToInt64()", c.estimate)
	return high, p.emitExact(c.errorBound+p.getRadix(), fmt.Sprintf("%%s.Sub(%%s.ShiftAllLeft(%d))", p.limbWidth), c.residue, high)
}

// reduceColumns folds limb k+5 of the product into column k. Column 4 comes first, because its upper half is a part of limb 5.
// With folded factors, there are only 5 columns.
func (p *program) reduceColumns(columns *[2*limbCount - 1]column) element {
	var high, low [len(columns)]*value
	for k := len(columns) - 1; k >= 0; k-- {
		switch upper := k + limbCount; {
		case columns[k].estimate == nil:
			continue
		case p.foldsFactors:
		case upper == len(columns):
			p.addFolded(&columns[k], high[upper-1])
		case upper < len(columns):
			p.addFolded(&columns[k], p.addLimbs(low[upper], high[upper-1]))
		}
		high[k], low[k] = p.splitColumn(&columns[k])
	}
	return mapLimbs(func(i int) *value {
		switch {
		case i > 0:
			return p.addLimbs(low[i], high[i-1])
		case p.foldsFactors:
			return p.addLimbs(low[0], p.multiplyLimbs(high[limbCount-1], p.loadIntegers(p.fold)))
		}
		return low[0]
	})
}
