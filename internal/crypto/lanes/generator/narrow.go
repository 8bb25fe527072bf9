package main

import (
	"fmt"
	"slices"
	"strings"
)

// narrowLimbs is the representation for AVX2: 9 limbs in lanes of 32 bits. Go has 15 registers there, so a formula
// computes only its sums itself. It calls the functions of halfproduct.go for each product, with the operands in memory.
type narrowLimbs struct {
	*program
	// addresses has each element that is in memory.
	addresses map[narrowKey]string
	// slotCount is the number of elements that were put in the scratch memory.
	slotCount int
	// finalStores follow the last product, so that a kernel's result may alias its operands.
	finalStores []func()
}

type narrowKey [narrowLimbCount]*value

const (
	narrowLimbCount, narrowLimbWidth = 9, 29
	// halfRadix is the magnitude of a limb after a carry, which rounds to the nearest multiple of the radix.
	halfRadix = 1 << (narrowLimbWidth - 1)
)

func newNarrowLayout(fold int64) layout {
	return layout{limbCount: narrowLimbCount, limbWidth: narrowLimbWidth, laneLimit: 0x1p31, maxStoredLimb: 33 * halfRadix / 32, fold: fold}
}

// splitFold returns the two limbs of fold.
func (l layout) splitFold() (low, high int64) {
	return l.fold % (1 << l.limbWidth), l.fold >> l.limbWidth
}

// getNarrowName returns an expression that starts with a parameter's letter, for the view of that parameter as narrow limbs.
func getNarrowName(name string) string { return name[:1] + "32" + name[1:] }

// loadMemory returns the element that the expression name denotes, and address points to.
func (p *narrowLimbs) loadMemory(name, address string, bound float64) element {
	a := p.mapLimbs(func(i int) *value {
		return p.emitLoad(bound, fmt.Sprintf("archsimd.LoadInt32x8Array(&%s[%d])", name, i))
	})
	p.addresses[narrowKey(a)] = address
	return a
}

func (p *narrowLimbs) loadLimbs(name string) element {
	if name = getNarrowName(name); !strings.Contains(name, "[") {
		return p.loadMemory(name, name, p.maxStoredLimb)
	}
	return p.loadMemory(name, "&"+name, p.maxStoredLimb)
}

func (p *narrowLimbs) emitStores(name string, a element) {
	for i, limb := range a {
		p.emitStatement(fmt.Sprintf("%%s.StoreArray(&%s[%d])", name, i), limb)
	}
}

func (p *narrowLimbs) storeLimbs(name string, a element) {
	// The parameters are still unchanged here.
	p.computeValues(a...)
	if address := p.addresses[narrowKey(a)]; address != "" && !slotPattern.MatchString(address) {
		panic(name + " is a copy of a parameter")
	}
	p.finalStores = append(p.finalStores, func() { p.emitStores(getNarrowName(name), a) })
}

func (p *narrowLimbs) loadLanes(lanes [laneCount]int64, bound float64) *value {
	return p.emitLoad(bound, fmt.Sprintf("archsimd.LoadInt32x8Array(&narrowIntegers[%d])", findRow(&p.tables.narrowIntegers, formatLanes(lanes[:]))))
}

// getPosition gives the first 4 lanes the even positions, which one widening multiplication covers.
func (*narrowLimbs) getPosition(lane int64) int64 { return lane%4*2 + lane/4 }

// carryLimbs takes each limb modulo 2^32, and an estimate whose multiple by 2^shift is within maxError of the limb.
// What remains of a limb after its carry is small, so the residue determines it.
func (p *narrowLimbs) carryLimbs(residues, estimates element, shift int, maxError float64) element {
	high := p.mapLimbs(func(i int) *value {
		rounded := p.addLimbs(estimates[i], p.loadIntegers(halfRadix>>shift))
		return p.emitExact(rounded.bound/float64(int(2*halfRadix)>>shift)+1, fmt.Sprintf("%%s.ShiftAllRight(%d)", p.limbWidth-shift), rounded)
	})
	foldLow, foldHigh := p.splitFold()
	return p.mapLimbs(func(i int) *value {
		limb := p.emitExact(halfRadix+maxError, fmt.Sprintf("%%s.Sub(%%s.ShiftAllLeft(%d))", p.limbWidth), residues[i], high[i])
		if i == 0 {
			return p.addLimbs(limb, p.multiplyLimbs(high[p.limbCount-1], p.loadIntegers(foldLow)))
		}
		if i == 1 && foldHigh != 0 {
			limb = p.addLimbs(limb, p.multiplyLimbs(high[p.limbCount-1], p.loadIntegers(foldHigh)))
		}
		return p.addLimbs(limb, high[i-1])
	})
}

func (p *narrowLimbs) carry(a element) element { return p.carryLimbs(a, a, 0, 0) }

// sumMultiples carries a sum with a large multiple. The same sum of the limbs' upper bits estimates it.
func (p *narrowLimbs) sumMultiples(multiples []multiple) element {
	const shift = 8
	var bound, maxError float64
	upperMultiples := slices.Clone(multiples)
	for index, m := range multiples {
		factorBound := 1.0
		if m.factor != nil {
			factorBound = m.factor.bound
		}
		bound, maxError = max(bound, m.a.getBound()*factorBound), maxError+(1<<shift)*factorBound
		upperMultiples[index].a = p.mapLimbs(func(i int) *value {
			return p.emitExact(m.a[i].bound/(1<<shift)+1, fmt.Sprintf("%%s.ShiftAllRight(%d)", shift), m.a[i])
		})
	}
	if bound <= p.getMaxSummand() {
		return p.addMultiples(multiples)
	}
	residues := p.mapLimbs(func(i int) (sum *value) {
		for _, m := range multiples {
			term := m.a[i]
			if m.factor != nil {
				term = p.emit(unbounded, "%s.Mul(%s)", term, m.factor)
			}
			sum = p.addModulo(sum, term)
		}
		return sum
	})
	return p.carryLimbs(residues, p.addMultiples(upperMultiples), shift, maxError)
}

func (*narrowLimbs) fitsColumns(products ...product) bool {
	var bound float64
	for _, factors := range products {
		bound += factors[0].getBound() * factors[1].getBound()
	}
	return bound <= maxTerm
}

func (p *narrowLimbs) allocateSlot() string {
	p.slotCount++
	return fmt.Sprintf("slot%d_", p.slotCount)
}

// getAddress stores a in the scratch memory, unless it is in memory.
func (p *narrowLimbs) getAddress(a element) string {
	if p.addresses[narrowKey(a)] == "" {
		slot := p.allocateSlot()
		p.emitStores(slot, a)
		p.addresses[narrowKey(a)] = "&" + slot
	}
	return p.addresses[narrowKey(a)]
}

// reduceProducts writes CURVE for the name of the curve.
func (p *narrowLimbs) reduceProducts(usedLaneCount int, products []product) element {
	if !p.fitsColumns(products...) || len(products) > 2 {
		panic("the terms of a product exceed maxTerm, or it has over 2 summands")
	}
	var operands []string
	for _, factors := range products {
		operands = append(operands, p.getAddress(factors[0]), p.getAddress(factors[1]))
	}
	slot := p.allocateSlot()
	emitHalf := func(half int, result, offsets string) {
		getHalves := func(addresses []string) (arguments string) {
			for _, address := range addresses {
				arguments += fmt.Sprintf("getHalf(%s, %d), ", address, half)
			}
			return arguments
		}
		function, factors, addends := "multiply", operands[:2], "biasesCURVE"
		if len(products) == 2 {
			p.emitCall("addColumnsCURVE(&scratch.columns, %s%s)", getHalves(operands[2:]), addends)
			addends = "&scratch.columns"
		}
		if factors[0] == factors[1] {
			function, factors = "square", factors[:1]
		}
		p.emitCall("%s%sCURVE(&%s, %s, %s%s)", function, halfNames[half], result, offsets, getHalves(factors), addends)
	}
	// The odd half comes second, because each of its loads spans two of an operand's stores, and waits until those reach the cache.
	if usedLaneCount > laneCount/2 {
		emitHalf(0, "scratch.evenHalf", "halfOffsets")
		emitHalf(1, slot, "&scratch.evenHalf")
	} else {
		emitHalf(0, slot, "halfOffsets")
	}
	return p.loadMemory(slot, "&"+slot, maxProductLimb)
}

func (p *narrowLimbs) formatKernel(parameters, curveName string) string {
	for _, emitStores := range p.finalStores {
		emitStores()
	}
	body := strings.ReplaceAll(assignSlots(p.formatStatements()), "CURVE", curveName)
	var typeName string
	for _, parameter := range slices.Backward(strings.Split(parameters, ", ")) {
		name, ownType, hasType := strings.Cut(parameter, " *")
		if hasType {
			typeName = ownType
		}
		body = fmt.Sprintf("%s := (*narrow%s)(unsafe.Pointer(%s))\n", getNarrowName(name), typeName, name) + body
	}
	return declareTables(body, curveName)
}
