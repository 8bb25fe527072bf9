package curve

import (
	"math/bits"
	"sync"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/field"
)

// The signed multi-comb of Hamburg (ePrint 2012/309, section 3.3). A scalar is
// written with combBitCount digits of +1 or -1. One table entry covers
// combToothCount digits that are combSpacing apart, so a multiplication takes
// combBlockCount * combSpacing additions and combSpacing - 1 doublings. Larger
// tables are slower, because a secret index costs a scan of its whole block:
// see journal/curve-arithmetic.md.
const (
	combToothCount = 5
	combSpacing    = 4
	combBlockCount = 256/(combToothCount*combSpacing) + 1
	combBitCount   = combBlockCount * combToothCount * combSpacing
	// combEntryCount is 2^(combToothCount - 1).
	combEntryCount = field.TableSize
)

// FixedBase is a table of 20 KB for multiplying one point of prime order. It
// is safe for concurrent use.
type FixedBase struct {
	// blocks holds affine addends by block and coordinate. The last
	// tooth of each entry is +1; the other sums are their negations.
	blocks [combBlockCount][scaleIndex]field.Table
	id     ID
}

var (
	orders = [...]field.Element{
		Ed25519:   parseElement("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed"),
		Secp256k1: parseElement("fffffffffffffffffffffffffffffffebaaedce6af48a03bbfd25e8cd0364141"),
	}
	generatorTables = [...]func() *FixedBase{
		Ed25519:   sync.OnceValue(func() *FixedBase { return buildFixedBase(generators[Ed25519]) }),
		Secp256k1: sync.OnceValue(func() *FixedBase { return buildFixedBase(generators[Secp256k1]) }),
	}
)

// NewFixedBase returns the table of a public point, or nil unless the point has prime order.
func NewFixedBase(base *Point) *FixedBase {
	if base.IsIdentity() {
		return nil
	}
	table := buildFixedBase(*base)
	// Zero is recoded as the order.
	if !new(Point).MultiplyFixedVarTime(&Scalar{id: base.id}, table).IsIdentity() {
		return nil
	}
	return table
}

func buildFixedBase(power Point) *FixedBase {
	points := make([]Point, combBlockCount*combEntryCount)
	for block := range combBlockCount {
		entries := points[block*combEntryCount:][:combEntryCount]
		entries[0].SetIdentity(power.id)
		for tooth := range combToothCount {
			for i := range 1 << tooth {
				if tooth == combToothCount-1 {
					entries[i].Add(&entries[i], &power)
				} else {
					entries[i+1<<tooth].Add(&entries[i], &power)
					entries[i].Subtract(&entries[i], &power)
				}
			}
			power.doubleRepeatedly(combSpacing)
		}
	}
	NormalizePoints(points)

	// All normalized points have the same scale.
	table, f := &FixedBase{id: power.id}, power.id.getField()
	var entry addend
	var inverseScale field.Element
	entry.prepare(&points[0])
	f.Invert(&inverseScale, &entry[scaleIndex])
	for i := range points {
		entry.prepare(&points[i])
		for coordinate := range scaleIndex {
			f.Multiply(&entry[coordinate], &entry[coordinate], &inverseScale)
			table.blocks[i/combEntryCount][coordinate].Set(i%combEntryCount, &entry[coordinate])
		}
	}
	return table
}

// combDigits has bit i set if digit i is +1.
type combDigits [5]uint64

// recode uses that an odd k is the sum of (2 d_i - 1) 2^i for the bits d_i of
// (k - 1) / 2 + 2^(combBitCount - 1). It adds the order to an even scalar.
func (d *combDigits) recode(scalar *Scalar) {
	k := scalar.toInteger()
	isEven := k[0]&1 - 1
	for i := range k {
		d[i], d[4] = bits.Add64(k[i], orders[scalar.id][i]&isEven, d[4])
	}
	for i := range k {
		d[i] = d[i]>>1 | d[i+1]<<63
	}
	d[4] = 1 << (combBitCount - 1 - 256)
	eraseValue(&k)
}

// getEntry returns the index of the table entry for a block's teeth at offset,
// and a mask that is set if the entry must be negated.
func (d *combDigits) getEntry(block, offset int) (index, isNegative uint64) {
	firstBit := uint(block*combToothCount*combSpacing + offset)
	for tooth := range uint(combToothCount) {
		bit := firstBit + tooth*combSpacing
		index |= d[bit/64] >> (bit % 64) & 1 << tooth
	}
	isNegative = index>>(combToothCount-1) - 1
	return (index ^ isNegative) % combEntryCount, isNegative
}

func (p *Point) multiplyFixed(scalar *Scalar, table *FixedBase, isSecret bool) *Point {
	coordinateCount := 2
	if isEd25519(scalar.id, table.id) {
		coordinateCount = 3
	}
	var digits combDigits
	var entry addend
	digits.recode(scalar)
	p.SetIdentity(table.id)
	for offset := combSpacing - 1; offset >= 0; offset-- {
		for block := range table.blocks {
			index, isNegative := digits.getEntry(block, offset)
			for coordinate := range coordinateCount {
				if column := &table.blocks[block][coordinate]; isSecret {
					column.Lookup(&entry[coordinate], index)
				} else {
					column.LookupVarTime(&entry[coordinate], index)
				}
			}
			entry.negateIf(table.id, isNegative)
			p.addInPlace(&entry, true, true)
		}
		if offset > 0 {
			p.doubleInPlace(true)
		}
	}
	eraseValue(&digits)
	eraseValue(&entry)
	return p
}

func getGeneratorTable(c ID) *FixedBase {
	isEd25519(c, c)
	return generatorTables[c]()
}

// MultiplyBase sets p = scalar * G.
func (p *Point) MultiplyBase(scalar *Scalar) *Point {
	return p.multiplyFixed(scalar, getGeneratorTable(scalar.id), true)
}

// MultiplyBases sets points[i] = scalars[i] * G, for scalars of one curve. A
// build with a vector path computes two at a time.
func MultiplyBases(points []Point, scalars []Scalar) {
	for i := 0; i < len(scalars); i++ {
		if i+1 < len(scalars) && multiplyBasePair((*[2]Point)(points[i:]), (*[2]Scalar)(scalars[i:])) {
			i++
		} else {
			points[i].MultiplyBase(&scalars[i])
		}
	}
}

// MultiplyBaseVarTime sets p = scalar * G for a public scalar.
func (p *Point) MultiplyBaseVarTime(scalar *Scalar) *Point {
	return p.MultiplyFixedVarTime(scalar, getGeneratorTable(scalar.id))
}

// MultiplyFixed sets p to the product of scalar and the point of table.
func (p *Point) MultiplyFixed(scalar *Scalar, table *FixedBase) *Point {
	return p.multiplyFixed(scalar, table, true)
}

// MultiplyFixedVarTime sets p to the product of a public scalar and the point of table.
func (p *Point) MultiplyFixedVarTime(scalar *Scalar, table *FixedBase) *Point {
	return p.multiplyFixed(scalar, table, false)
}
