package curve

import (
	"math/bits"
	"slices"
	"sync"

	"github.com/dilmun-keyvault/dilmun/internal/base/erase"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/field"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/lanes"
)

// The signed multi-comb of Hamburg (ePrint 2012/309, section 3.3). A scalar is
// written with combBitCount digits of +1 or -1. One table entry covers
// combToothCount digits that are one spacing apart, so a multiplication takes
// combAdditionCount additions, and one doubling less than the spacing. Larger
// blocks are slower, because a secret index costs a scan of its whole block:
// see journal/curve-arithmetic.md.
const (
	combToothCount    = 5
	combAdditionCount = 52
	combBitCount      = combAdditionCount * combToothCount
	// combEntryCount is 2^(combToothCount - 1).
	combEntryCount = field.TableSize
	// combSpacing is that of a FixedBase.
	combSpacing = 4
)

// BatchSize is the number of products that the vector path computes at once.
const BatchSize = lanes.Count

// FixedBase is a table of 13 KB for multiplying one point of secp256k1. It is safe for concurrent use.
type FixedBase struct {
	blocks [combAdditionCount / combSpacing]struct{ x, y field.Table }
}

var (
	orders = [...]field.Element{
		Ed25519:   parseElement("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed"),
		Secp256k1: parseElement("fffffffffffffffffffffffffffffffebaaedce6af48a03bbfd25e8cd0364141"),
	}
	getGeneratorTable = sync.OnceValue(func() *FixedBase { return NewFixedBase(new(Point).SetGenerator(Secp256k1)) })
)

// NewFixedBase returns the table of a public point of secp256k1, or nil for the identity.
func NewFixedBase(base *Point) *FixedBase {
	if requireSecp256k1(base.id, base.id); base.IsIdentity() {
		return nil
	}
	table, entries := new(FixedBase), computeCombEntries(*base, combSpacing)
	for i := range entries {
		block := &table.blocks[i/combEntryCount]
		block.x.Set(i%combEntryCount, &entries[i].secp.x)
		block.y.Set(i%combEntryCount, &entries[i].secp.y)
	}
	return table
}

// computeCombEntries returns the affine entries of all blocks. The last tooth
// of each entry is +1; the other sums are their negations.
func computeCombEntries(power Point, spacing int) []Point {
	points := make([]Point, combAdditionCount/spacing*combEntryCount)
	for entries := range slices.Chunk(points, combEntryCount) {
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
			for range spacing {
				power.Double(&power)
			}
		}
	}
	NormalizePoints(points)
	return points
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
func (d *combDigits) getEntry(spacing, block, offset int) (index, isNegative uint64) {
	firstBit := uint(block*combToothCount*spacing + offset)
	for tooth := range uint(combToothCount) {
		bit := firstBit + tooth*uint(spacing)
		index |= d[bit/64] >> (bit % 64) & 1 << tooth
	}
	return splitTeeth(index)
}

func splitTeeth(teeth uint64) (index, isNegative uint64) {
	isNegative = teeth>>(combToothCount-1) - 1
	return (teeth ^ isNegative) % combEntryCount, isNegative
}

func (p *Point) multiplyFixed(scalar *Scalar, table *FixedBase, isSecret bool) *Point {
	requireSecp256k1(scalar.id, scalar.id)
	var digits combDigits
	var entry secpPoint
	digits.recode(scalar)
	sum := &p.SetIdentity(Secp256k1).secp
	for offset := combSpacing - 1; offset >= 0; offset-- {
		for i := range table.blocks {
			index, isNegative := digits.getEntry(combSpacing, i, offset)
			if block := &table.blocks[i]; isSecret {
				block.x.Lookup(&entry.x, index)
				block.y.Lookup(&entry.y, index)
			} else {
				block.x.LookupVarTime(&entry.x, index)
				block.y.LookupVarTime(&entry.y, index)
			}
			entry.negateIf(isNegative)
			sum.add(&entry, true)
		}
		if offset > 0 {
			sum.double()
		}
	}
	eraseValue(&digits)
	eraseValue(&entry)
	return p
}

// MultiplyFixed sets p to the product of scalar and the point of table.
func (p *Point) MultiplyFixed(scalar *Scalar, table *FixedBase) *Point {
	return p.multiplyFixed(scalar, table, true)
}

// MultiplyBase sets p = scalar * G.
func (p *Point) MultiplyBase(scalar *Scalar) *Point { return p.multiplyBase(scalar, true) }

// MultiplyBaseVarTime sets p = scalar * G for a public scalar.
func (p *Point) MultiplyBaseVarTime(scalar *Scalar) *Point { return p.multiplyBase(scalar, false) }

func (p *Point) multiplyBase(scalar *Scalar, isSecret bool) *Point {
	isEd25519 := isEd25519(scalar.id, scalar.id)
	switch {
	case hasLanes:
		var points [1]Point
		scalars := [...]Scalar{*scalar}
		if isSecret {
			erase.CallFrequent(func() { multiplyBasesInLanes(points[:], scalars[:]) })
		} else {
			multiplyBasesInLanes(points[:], scalars[:])
		}
		eraseValue(&scalars)
		return p.Set(&points[0])
	case isEd25519:
		p.id = Ed25519
		p.ed.ScalarBaseMult(&scalar.ed)
		return p
	}
	return p.multiplyFixed(scalar, getGeneratorTable(), isSecret)
}

// MultiplyBases sets points[i] = scalars[i] * G, for scalars of one curve. It is fastest for a multiple of BatchSize.
func MultiplyBases(points []Point, scalars []Scalar) {
	if !hasLanes {
		for i := range scalars {
			points[i].MultiplyBase(&scalars[i])
		}
		return
	}
	erase.CallFrequent(func() {
		for len(scalars) > 0 {
			// A power of 2 leaves no lane idle. That pays for a second call only on secp256k1, whose additions cost more.
			count := min(len(scalars), BatchSize)
			if bits.OnesCount(uint(count)) == 2 && scalars[0].id == Secp256k1 {
				count &= count - 1
			}
			multiplyBasesInLanes(points, scalars[:count])
			points, scalars = points[count:], scalars[count:]
		}
	})
}
