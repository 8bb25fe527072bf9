package main

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// narrowLimbs is the representation for AVX2: 9 limbs in lanes of 32 bits. Go has 15 registers there, so a formula
// computes only its sums itself. It calls the functions of halfproduct.go for each product, with the operands in memory.
type narrowLimbs struct {
	*program
	// addresses has each element that is in memory, by its first limb. All limbs of an element come from one operation.
	addresses map[*value]string
	// slotCount is the number of elements that were put in the scratch memory.
	slotCount  int
	hasOddHalf bool
	// finalStores follow the last product, so that a kernel's result may alias its operands.
	finalStores []func()
}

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

// emitLoad returns a value that is read again at each use, because the compiler would spill it instead.
func (p *program) emitLoad(bound float64, expression string) *value {
	v := p.emit(bound, "%s", &value{name: expression, isUsed: true})
	v.name, v.isUsed = expression, true
	return v
}

// parameterPattern matches the name of a parameter, whose view as narrow limbs has the suffix 32.
var parameterPattern = regexp.MustCompile(`^[pqr]\b`)

func (p *narrowLimbs) loadLimb(name string, index int) *value {
	name = parameterPattern.ReplaceAllString(name, "${0}32")
	limb := p.emitLoad(p.maxStoredLimb, fmt.Sprintf("archsimd.LoadInt32x8Array(&%s[%d])", name, index))
	// A parameter without an index is a pointer already.
	if p.addresses[limb] = "&" + name; strings.HasSuffix(name, "32") {
		p.addresses[limb] = name
	}
	return limb
}

func (p *narrowLimbs) emitStores(name string, a element) {
	for i, limb := range a {
		p.emitStatement(fmt.Sprintf("%%s.StoreArray(&%s[%d])", name, i), limb)
	}
}

func (p *narrowLimbs) storeLimbs(name string, a element) {
	// An empty statement computes the limbs now, while the parameters are unchanged.
	p.values = append(p.values, &value{operands: a, isStatement: true})
	if address := p.addresses[a[0]]; address != "" && !slotPattern.MatchString(address) {
		panic(name + " is a copy of a parameter")
	}
	p.finalStores = append(p.finalStores, func() { p.emitStores(parameterPattern.ReplaceAllString(name, "${0}32"), a) })
}

func (p *narrowLimbs) loadLanes(lanes [laneCount]int64, bound float64) *value {
	return p.emitLoad(bound, fmt.Sprintf("archsimd.LoadInt32x8Array(&narrowIntegers[%d])", findRow(&p.tables.narrowIntegers, formatLanes(lanes[:]))))
}

// getPosition gives the first 4 lanes the even positions, which one widening multiplication covers.
func (*narrowLimbs) getPosition(lane int64) int64 { return lane%4*2 + lane/4 }

// carryLimbs takes the limbs modulo 2^32, and estimates. A limb is at least 2^shift times its estimate less maxError, and at most that plus maxError.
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

// emitCall records a statement on memory, which is never merged with an equal one.
func (p *narrowLimbs) emitCall(pattern string, arguments ...any) {
	p.values = append(p.values, &value{expression: fmt.Sprintf(pattern, arguments...), isStatement: true})
}

func (p *narrowLimbs) allocateSlot() string {
	p.slotCount++
	return fmt.Sprintf("slot%d_", p.slotCount)
}

// getAddress stores a in the scratch memory, unless it is in memory.
func (p *narrowLimbs) getAddress(a element) string {
	if p.addresses[a[0]] == "" {
		slot := p.allocateSlot()
		p.emitStores(slot, a)
		p.addresses[a[0]] = "&" + slot
	}
	return p.addresses[a[0]]
}

func (p *narrowLimbs) reduceProducts(usedLaneCount int, products []product) element {
	if !p.fitsColumns(products...) || len(products) > 2 {
		panic("the terms of a product exceed maxTerm, or it has over 2 summands")
	}
	var operands []string
	for _, factor := range slices.Concat(products[0][:], products[len(products)-1][:])[:2*len(products)] {
		operands = append(operands, p.getAddress(factor))
	}
	slot, offsets := p.allocateSlot(), "halfOffsets"
	emitHalf := func(result string, half int) {
		getHalves := func(addresses []string) (arguments string) {
			for _, address := range addresses {
				arguments += fmt.Sprintf("getHalf(%s, %d), ", address, half)
			}
			return arguments
		}
		function, factors, addends := "multiplyHalf", operands[:2], "biasesCURVE"
		if len(products) == 2 {
			p.emitCall("addColumnsCURVE(&scratch.columns, %s%s)", getHalves(operands[2:]), addends)
			addends = "&scratch.columns"
		}
		if factors[0] == factors[1] {
			function, factors = "squareHalf", factors[:1]
		}
		p.emitCall("%sCURVE(getHalf(&%s, %d), %s, %s%s)", function, result, half, offsets, getHalves(factors), addends)
	}
	if usedLaneCount > laneCount/2 {
		if !p.hasOddHalf {
			p.emitCall("scratch.oddHalf[0][0] = %d", -halfRadix)
			p.hasOddHalf = true
		}
		emitHalf("scratch.oddHalf", 1)
		offsets = "getHalf(&scratch.oddHalf, 0)"
	}
	emitHalf(slot, 0)
	return p.mapLimbs(func(i int) *value {
		limb := p.loadLimb(slot, i)
		limb.bound = maxProductLimb
		return limb
	})
}

// formatStatements computes each value just before the first statement that needs it, so that few are live at once.
func (p *program) formatStatements() string {
	var body strings.Builder
	var visit func(v *value)
	visit = func(v *value) {
		if !v.isUsed {
			v.isUsed = true
			for _, operand := range v.operands {
				visit(operand)
			}
			if v.expression != "" {
				body.WriteString(v.format())
			}
		}
	}
	for _, v := range p.values {
		if v.isStatement {
			visit(v)
		}
	}
	return body.String()
}

var slotPattern = regexp.MustCompile(`slot\d+_`)

// assignSlots maps the slots to the elements of the scratch memory. An element is free after the last line that names its slot.
func assignSlots(body string) string {
	lines, lastLines := strings.SplitAfter(body, "\n"), map[string]int{}
	for number, line := range lines {
		for _, slot := range slotPattern.FindAllString(line, -1) {
			lastLines[slot] = number
		}
	}
	var owners []string
	for number, line := range lines {
		lines[number] = slotPattern.ReplaceAllStringFunc(line, func(slot string) string {
			if !slices.Contains(owners, slot) {
				if free := slices.IndexFunc(owners, func(owner string) bool { return lastLines[owner] < number }); free >= 0 {
					owners[free] = slot
				} else {
					owners = append(owners, slot)
				}
			}
			return fmt.Sprintf("scratch.slots[%d]", slices.Index(owners, slot))
		})
	}
	return strings.Join(lines, "")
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
		body = fmt.Sprintf("%s32 := (*narrow%s)(unsafe.Pointer(%[1]s))\n", name, typeName) + body
	}
	return declareTables(body, curveName)
}
