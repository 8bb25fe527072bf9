package main

import (
	"fmt"
	"math"
	"slices"
	"strings"
)

// wideLimbs is the representation for AVX-512: 5 limbs in lanes of 64 bits. A formula is straight-line code.
type wideLimbs struct{ *program }

const (
	wideLimbCount = 5
	// unitRoundoff bounds the relative error of one rounding to a float64 in any mode, with room for the products of such errors.
	unitRoundoff = 1.001 * 0x1p-52
)

func (p wideLimbs) loadLimbs(name string) element {
	return p.mapLimbs(func(i int) *value {
		return p.emit(p.maxStoredLimb, fmt.Sprintf("archsimd.LoadInt64x8Array(&%s[%d])", name, i))
	})
}

func (p wideLimbs) storeLimbs(name string, a element) {
	for i, limb := range a {
		p.emitStatement(fmt.Sprintf("%%s.StoreArray(&%s[%d])", name, i), limb)
	}
}

func (p wideLimbs) loadLanes(lanes [laneCount]int64, bound float64) *value {
	return p.emit(bound, fmt.Sprintf("archsimd.LoadInt64x8Array(&integers[%d])", findRow(&p.tables.integers, formatLanes(lanes[:]))))
}

func (wideLimbs) getPosition(lane int64) int64 { return lane }

func (p wideLimbs) loadFloat(x float64) *value {
	row := strings.Join(slices.Repeat([]string{fmt.Sprintf("%x", x)}, laneCount), ", ")
	return p.emit(unbounded, fmt.Sprintf("archsimd.LoadFloat64x8Array(&floats[%d])", findRow(&p.tables.floats, row)))
}

// carry moves the upper bits of each limb into the next, all at once. Those of the last limb wrap around.
func (p wideLimbs) carry(a element) element {
	getHigh := func(x *value) *value {
		return p.emitExact(x.bound/p.getRadix()+1, fmt.Sprintf("%%s.ShiftAllRight(%d)", p.limbWidth), x)
	}
	return p.mapLimbs(func(i int) *value {
		low := p.emit(p.getRadix(), "%s.And(%s)", a[i], p.loadIntegers(1<<p.limbWidth-1))
		if i == 0 {
			return p.addLimbs(low, p.multiplyLimbs(getHigh(a[wideLimbCount-1]), p.loadIntegers(p.fold)))
		}
		return p.addLimbs(low, getHigh(a[i-1]))
	})
}

func (p wideLimbs) sumMultiples(multiples []multiple) element { return p.addMultiples(multiples) }

func (p wideLimbs) fitsColumns(products ...product) bool {
	var columns [2*wideLimbCount - 1]float64
	for _, factors := range products {
		for i, x := range factors[0] {
			for j, y := range factors[1] {
				if p.foldsFactors && i+j >= wideLimbCount {
					columns[i+j-wideLimbCount] += x.bound * y.bound * float64(p.fold)
				} else {
					columns[i+j] += x.bound * y.bound
				}
			}
		}
	}
	return slices.Max(columns[:]) < p.maxColumn
}

func (p wideLimbs) reduceProducts(_ int, products []product) element {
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
func (p wideLimbs) addEstimate(c *column, x, y *value, factor float64) {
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

func (p wideLimbs) accumulateEstimate(c *column, x, y *value) {
	if c.estimate == nil {
		c.estimate = p.emit(unbounded, "%s.Mul(%s)", x, y)
	} else {
		c.estimate = p.emit(unbounded, "%s.MulAdd(%s, %s)", x, y, c.estimate)
	}
}

func (p wideLimbs) addResidue(c *column, x, y *value) {
	c.residue = p.addModulo(c.residue, p.emit(unbounded, "%s.Mul(%s)", x, y))
}

// visitTerms visits the two symmetric terms of a square once, with isDoubled set.
func (p wideLimbs) visitTerms(products []product, visit func(columnIndex int, x, y *value, isDoubled bool)) {
	for _, factors := range products {
		isSquare := slices.Equal(factors[0], factors[1])
		for i, x := range slices.Backward(factors[0]) {
			for j, y := range slices.Backward(factors[1]) {
				switch isDoubled := isSquare && j < i; {
				case isSquare && j > i:
				case p.foldsFactors && i+j >= wideLimbCount:
					visit(i+j-wideLimbCount, x, p.multiplyLimbs(y, p.loadIntegers(p.fold)), isDoubled)
				default:
					visit(i+j, x, y, isDoubled)
				}
			}
		}
	}
}

// computeColumns makes one pass for the floats and one for the integers, so that fewer registers spill.
func (p wideLimbs) computeColumns(products []product) *[2*wideLimbCount - 1]column {
	var columns [2*wideLimbCount - 1]column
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
func (p wideLimbs) addFolded(c *column, x *value) {
	termBound := x.bound * float64(p.fold)
	c.bound += termBound
	c.errorBound += (c.bound + termBound) * unitRoundoff
	p.accumulateEstimate(c, p.emit(unbounded, "%s.ConvertToFloat64()", x), p.loadFloat(math.Ldexp(float64(p.fold), -p.limbWidth)))
	p.addResidue(c, x, p.loadIntegers(p.fold))
}

// splitColumn returns exact integers with S = high*radix + low. The conversion truncates, which errs by less than 1.
func (p wideLimbs) splitColumn(c *column) (high, low *value) {
	high = p.emitExact((c.bound+c.errorBound)/p.getRadix(), "%s.ConvertToInt64()", c.estimate)
	return high, p.emitExact(c.errorBound+p.getRadix(), fmt.Sprintf("%%s.Sub(%%s.ShiftAllLeft(%d))", p.limbWidth), c.residue, high)
}

// reduceColumns folds limb k+5 of the product into column k. Column 4 comes first, because its upper half is a part of limb 5.
// With folded factors, there are only 5 columns.
func (p wideLimbs) reduceColumns(columns *[2*wideLimbCount - 1]column) element {
	var high, low [len(columns)]*value
	for k := len(columns) - 1; k >= 0; k-- {
		switch upper := k + wideLimbCount; {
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
	return p.mapLimbs(func(i int) *value {
		switch {
		case i > 0:
			return p.addLimbs(low[i], high[i-1])
		case p.foldsFactors:
			return p.addLimbs(low[0], p.multiplyLimbs(high[wideLimbCount-1], p.loadIntegers(p.fold)))
		}
		return low[0]
	})
}

// formatKernel keeps the order of the recording, and omits the values that no store needs.
func (p wideLimbs) formatKernel(_, curveName string) string {
	for _, v := range slices.Backward(p.values) {
		if v.isUsed = v.isUsed || v.isStatement; v.isUsed {
			for _, operand := range v.operands {
				operand.isUsed = true
			}
		}
	}
	var body strings.Builder
	for _, v := range p.values {
		if v.isUsed {
			body.WriteString(v.format())
		}
	}
	return declareTables(body.String(), curveName)
}
