package main

import (
	"fmt"
	"math"
	"math/big"
	"slices"
)

// layout describes the limbs of one field.
type layout struct {
	limbCount, limbWidth int
	// Every integer is below laneLimit in magnitude, and each limb in memory is at most maxStoredLimb.
	laneLimit, maxStoredLimb float64
	// fold is radix^limbCount modulo the prime.
	fold int64
	// foldsFactors multiplies a factor by fold where its product would fall into an upper column. That needs a small fold, and halves the latency.
	foldsFactors bool
	// maxColumn only decides where to carry. emitExact checks the outcome.
	maxColumn float64
}

// representation has the operations that differ between the instruction sets.
type representation interface {
	loadLimbs(name string) element
	storeLimbs(name string, a element)
	// loadLanes returns a constant, whose magnitude is at most bound.
	loadLanes(lanes [laneCount]int64, bound float64) *value
	// getPosition returns the index of a lane in a vector.
	getPosition(lane int64) int64
	carry(a element) element
	sumMultiples(multiples []multiple) element
	fitsColumns(products ...product) bool
	// reduceProducts returns the sum of products that fit the columns. Only the first usedLaneCount lanes have a meaning.
	reduceProducts(usedLaneCount int, products []product) element
	formatKernel(parameters, curveName string) string
}

func (l layout) getRadix() float64 { return math.Ldexp(1, l.limbWidth) }

// getMaxSummand only decides where to carry. emitExact checks the outcome.
func (l layout) getMaxSummand() float64 { return 0.49 * l.laneLimit }

// element is the sum of limb i times p.getRadix()^i in each lane, modulo the prime. Limbs are signed.
type element []*value

// multiple is a times factor in each lane, or a itself if factor is nil.
type multiple struct {
	a      element
	factor *value
}

// product is one term of a sum that is reduced once.
type product [2]element

func (l layout) mapLimbs(compute func(i int) *value) element {
	result := make(element, l.limbCount)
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

// limitLanes returns record for the first half of the lanes.
func limitLanes(record func(*program)) func(*program) {
	return func(p *program) {
		p.usedLaneCount = laneCount / 2
		record(p)
	}
}

// load must precede every store, so that a kernel's result may alias its operands.
func (p *program) load(name string) element {
	if p.hasStored {
		panic(name + " is loaded after a store")
	}
	return p.loadLimbs(name)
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
	return p.mapLimbs(func(i int) *value {
		var limbs []int64
		for _, digits := range lanes {
			x, _ := new(big.Int).SetString(digits, 16)
			limbs = append(limbs, x.Rsh(x, uint(i*p.limbWidth)).Mod(x, big.NewInt(1<<p.limbWidth)).Int64())
		}
		return p.loadIntegers(limbs...)
	})
}

func (p *program) store(name string, a element) {
	if a.getBound() > p.maxStoredLimb {
		a = p.carry(a)
	}
	if a.getBound() > p.maxStoredLimb {
		panic(fmt.Sprintf("a limb of %s can reach %g, expected at most %g", name, a.getBound(), p.maxStoredLimb))
	}
	p.storeLimbs(name, a)
	p.hasStored = true
}

func (p *program) addLimbs(x, y *value) *value {
	return p.emitExact(x.bound+y.bound, "%s.Add(%s)", x, y)
}

func (p *program) multiplyLimbs(x, y *value) *value {
	return p.emitExact(x.bound*y.bound, "%s.Mul(%s)", x, y)
}

// carryIfLarge leaves room for the sum of two multiples by factor.
func (p *program) carryIfLarge(a element, factor float64) element {
	if a.getBound()*factor > p.getMaxSummand() {
		return p.carry(a)
	}
	return a
}

func (p *program) add(a, b element) element {
	a, b = p.carryIfLarge(a, 1), p.carryIfLarge(b, 1)
	return p.mapLimbs(func(i int) *value { return p.addLimbs(a[i], b[i]) })
}

func (p *program) subtract(a, b element) element {
	a, b = p.carryIfLarge(a, 1), p.carryIfLarge(b, 1)
	return p.mapLimbs(func(i int) *value { return p.emitExact(a[i].bound+b[i].bound, "%s.Sub(%s)", a[i], b[i]) })
}

// scale multiplies each lane by a small integer. The last of factors serves the remaining lanes.
func (p *program) scale(a element, factors ...int64) element {
	return p.sumMultiples([]multiple{{a, p.loadIntegers(factors...)}})
}

// addMultiples is sumMultiples with a carry before each step that needs one.
func (p *program) addMultiples(multiples []multiple) (sum element) {
	for index, m := range multiples {
		summand := m.a
		if m.factor != nil {
			carried := p.carryIfLarge(m.a, m.factor.bound)
			summand = p.mapLimbs(func(i int) *value { return p.multiplyLimbs(carried[i], m.factor) })
		}
		if index > 0 {
			summand = p.add(sum, summand)
		}
		sum = summand
	}
	return sum
}

func (p *program) multiply(a, b element) element { return p.sumProducts(product{a, b}) }

func (p *program) sumProducts(products ...product) element {
	return p.sumFirstLanes(p.usedLaneCount, products...)
}

// sumFirstLanes is sumProducts for the first usedLaneCount lanes. It carries the largest factors until the columns fit.
func (p *program) sumFirstLanes(usedLaneCount int, products ...product) element {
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
				if slices.Equal(factor, largest) {
					products[i][j] = p.carry(factor)
				}
			}
		}
	}
	return p.reduceProducts(usedLaneCount, products)
}
