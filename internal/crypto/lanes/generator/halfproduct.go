package main

import (
	"fmt"
	"math/big"
	"math/bits"
	"slices"
	"strings"
)

// This file emits the field products for AVX2, which multiplies the 4 even lanes of a vector into 64 bits each.
// It has no arithmetic shift of that width, so each column starts from a bias that makes it positive.
// The biases add up to halfRadix in each limb of the result, modulo the prime. The parameter offsets subtracts that:
// it is halfOffsets for the even half, and the even half's result for the odd one.

const (
	columnCount = 2*narrowLimbCount - 1
	// maxTerm bounds the magnitude of a product of two limbs, or of the sum of two such products.
	maxTerm = 14 * halfRadix * halfRadix
	// maxProductLimb bounds the magnitude of a result's limbs.
	maxProductLimb = halfRadix + 1<<21
)

var halfNames = [...]string{"Even", "Odd"}

// halfProduct records unsigned arithmetic on 4 lanes of 64 bits.
type halfProduct struct {
	*program
	biases [columnCount]uint64
	// isOdd moves the result to the odd positions.
	isOdd bool
}

// getMaxColumn bounds the magnitude of a column without its bias.
func getMaxColumn(column int) uint64 { return maxTerm * uint64(min(column+1, columnCount-column)) }

func computeBiases(l layout) (biases [columnCount]uint64) {
	// radix^limbCount - fold is a multiple of the prime.
	modulus, excess := big.NewInt(1), new(big.Int)
	modulus.Lsh(modulus, narrowLimbCount*narrowLimbWidth).Sub(modulus, big.NewInt(l.fold))
	for k := columnCount - 1; k >= 0; k-- {
		biases[k] = getMaxColumn(k)
		if excess.Lsh(excess, narrowLimbWidth).Sub(excess, new(big.Int).SetUint64(biases[k])); k < narrowLimbCount {
			excess.Add(excess, big.NewInt(halfRadix))
		}
	}
	excess.Mod(excess, modulus)
	for k := range narrowLimbCount {
		biases[k] += excess.Uint64() % (2 * halfRadix)
		excess.Rsh(excess, narrowLimbWidth)
	}
	return biases
}

func (p *halfProduct) loadWord(word uint64) *value {
	row := findRow(&p.tables.words, formatLanes(slices.Repeat([]uint64{word}, laneCount/2)))
	return p.emitLoad(float64(word), fmt.Sprintf("archsimd.LoadUint64x4Array(&words[%d])", row))
}

// loadFactor keeps the limbs in registers if isKept is set. There are registers for one factor.
func (p *halfProduct) loadFactor(name string, isKept bool) element {
	return p.mapLimbs(func(i int) *value {
		expression := fmt.Sprintf("archsimd.LoadInt32x8Array(&%s[%d])", name, i)
		if isKept {
			return p.emit(unbounded, "%s", &value{name: expression, isUsed: true})
		}
		return p.emitLoad(unbounded, expression)
	})
}

// computeColumn adds the terms of a column to its addend, modulo 2^64. The sum is exact, because the caller keeps maxTerm.
func (p *halfProduct) computeColumn(column int, a, b element) *value {
	var sum *value
	multiply := func(i, j int) *value { return p.emit(unbounded, "%s.MulWidenEven(%s).ToBits()", b[j], a[i]) }
	isSquare := slices.Equal(a, b)
	for i := range a {
		if j := column - i; j >= 0 && j < len(b) && (!isSquare || i < j) {
			sum = p.addModulo(sum, multiply(i, j))
		}
	}
	if isSquare && sum != nil {
		sum = p.addModulo(sum, sum)
	}
	if isSquare && column%2 == 0 {
		sum = p.addModulo(sum, multiply(column/2, column/2))
	}
	addend := p.emitLoad(unbounded, fmt.Sprintf("archsimd.LoadUint64x4Array(&addends[%d])", column))
	return p.emitExact(float64(p.biases[column])+float64(getMaxColumn(column)), "%s.Add(%s)", sum, addend)
}

func (p *halfProduct) splitWord(x *value) (high, low *value) {
	return p.emit(x.bound/p.getRadix(), fmt.Sprintf("%%s.ShiftAllRight(%d)", p.limbWidth), x), p.emit(p.getRadix(), "%s.And(%s)", x, p.loadWord(1<<p.limbWidth-1))
}

// addMultiple returns sum + x*factor.
func (p *halfProduct) addMultiple(sum, x *value, factor int64) *value {
	bound := x.bound * float64(factor)
	switch {
	case factor == 0:
		return sum
	case factor&(factor-1) == 0:
		return p.addLimbs(sum, p.emitExact(bound, fmt.Sprintf("%%s.ShiftAllLeft(%d)", bits.TrailingZeros64(uint64(factor))), x))
	case x.bound >= 0x1p32:
		panic(fmt.Sprintf("the factor %s can reach %g, expected less than 2^32", x.expression, x.bound))
	}
	return p.addLimbs(sum, p.emitExact(bound, "%s.ReshapeToUint32s().MulWidenEven(%s.ReshapeToUint32s())", x, p.loadWord(uint64(factor))))
}

// saveLimb keeps an unfinished limb in r, and returns the load of it.
func (p *halfProduct) saveLimb(index int, limb *value) *value {
	p.emitStatement(fmt.Sprintf("%%s.ReshapeToUint32s().BitsToInt32().StoreArray(&r[%d])", index), limb)
	return p.emitLoad(limb.bound, fmt.Sprintf("archsimd.LoadInt32x8Array(&r[%d]).ToBits().ReshapeToUint64s()", index))
}

func (p *halfProduct) storeLimb(index int, limb *value) {
	if limb.bound > halfRadix+maxProductLimb {
		panic(fmt.Sprintf("limb %d of a product can reach %g, expected at most %d", index, limb.bound, halfRadix+maxProductLimb))
	}
	if p.isOdd {
		limb = p.emit(unbounded, "%s.ShiftAllLeft(32)", limb)
	}
	p.emitStatement(fmt.Sprintf("%%s.ReshapeToUint32s().BitsToInt32().Add(archsimd.LoadInt32x8Array(&offsets[%d])).StoreArray(&r[%[1]d])", index), limb)
}

// reduceProduct carries the upper and the lower columns in two chains, and folds each upper limb into the lower columns.
func (p *halfProduct) reduceProduct(a, b element) {
	const last = narrowLimbCount - 1
	foldLow, foldHigh := p.splitFold()
	upperCarry, lastColumn := p.splitWord(p.computeColumn(last, a, b))
	lastColumn = p.saveLimb(last, lastColumn)
	var carry *value
	var firstLimbs [3]*value
	for k := range narrowLimbCount {
		upperLimb, sum := upperCarry, lastColumn
		if k < last {
			upperCarry, upperLimb = p.splitWord(p.addLimbs(p.computeColumn(k+narrowLimbCount, a, b), upperCarry))
			sum = p.computeColumn(k, a, b)
		}
		if sum = p.addMultiple(sum, upperLimb, foldLow); carry != nil {
			sum = p.addLimbs(sum, carry)
		}
		high, limb := p.splitWord(sum)
		carry = p.addMultiple(high, upperLimb, foldHigh)
		p.computeValues(upperCarry, carry)
		if k < len(firstLimbs) {
			firstLimbs[k] = p.saveLimb(k, limb)
		} else {
			p.storeLimb(k, limb)
		}
	}
	// The last carry is folded into the first limbs. A factor has at most 32 bits.
	var high *value
	low, second := carry, p.addMultiple(firstLimbs[1], carry, foldHigh)
	if carry.bound >= 0x1p32 {
		high, low = p.splitWord(carry)
		second = p.addMultiple(second, high, foldLow)
	}
	high, low = p.splitWord(p.addMultiple(firstLimbs[0], low, foldLow))
	p.storeLimb(0, low)
	high, low = p.splitWord(p.addLimbs(second, high))
	p.storeLimb(1, low)
	p.storeLimb(2, p.addLimbs(firstLimbs[2], high))
}

// formatHalfProducts returns the declarations of a curve's biases and products. The addends of a product are the biases,
// or the result of addColumns for them. No result may alias an operand.
func formatHalfProducts(l layout, tables *constantTables, curveName string) string {
	l.laneLimit = 0x1p64
	biases := computeBiases(l)
	source := fmt.Sprintf("\nvar biases%s = copyToHeap(columns{\n", curveName)
	for _, bias := range biases {
		source += fmt.Sprintf("{%s},\n", formatLanes(slices.Repeat([]uint64{bias}, laneCount/2)))
	}
	source += "})\n"
	addFunction := func(name, parameters string, record func(p *halfProduct, b element)) {
		p := &halfProduct{newProgram(l, tables), biases, strings.HasSuffix(name, halfNames[1])}
		record(p, p.loadFactor("b", true))
		source += fmt.Sprintf("\nfunc %s%s(%s *halfElement, addends *columns) {\n%s}\n", name, curveName, parameters, declareTables(p.formatStatements(), curveName))
	}
	for _, half := range halfNames {
		addFunction("multiply"+half, "r, offsets *narrowElement, a, b", func(p *halfProduct, b element) { p.reduceProduct(p.loadFactor("a", false), b) })
		addFunction("square"+half, "r, offsets *narrowElement, b", func(p *halfProduct, b element) { p.reduceProduct(b, b) })
	}
	addFunction("addColumns", "r *columns, a, b", func(p *halfProduct, b element) {
		for k := range columnCount {
			p.emitStatement(fmt.Sprintf("%%s.StoreArray(&r[%d])", k), p.computeColumn(k, p.loadFactor("a", false), b))
		}
	})
	return source
}
