//go:build goexperiment.simd && amd64

package curve

import (
	"simd/archsimd"
	"sync"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/field"
)

// vectorAddend is an affine point: (x, y) on secp256k1, and (y + x, y - x, 2dxy) / 2 on Ed25519.
// On secp256k1 it may also be projective.
type vectorAddend [3]field.Vector

// laneTable is a comb of vectorAddends for the generator.
type laneTable [][len(vectorAddend{})]field.VectorTable

// vectorPoint holds one point per lane, and the memory for its additions. It is on the heap, which aligns the vectors.
type vectorPoint struct {
	f                  field.VectorField
	x, y, z, t         field.Vector
	xx, yy, xy, yz, xz field.Vector
	difference         field.Vector
	entry              vectorAddend
	digits             [field.LaneCount]combDigits
	indexes, signs     [field.LaneCount]uint32
	results            [len(coordinates{})][field.LaneCount]field.Element
}

var (
	zeroVector   field.Vector
	vectorPoints = sync.Pool{New: func() any { return new(vectorPoint) }}
	// laneTables is indexed by curve and spacing.
	laneTables [Secp256k1 + 1][combSpacing + 1]struct {
		once  sync.Once
		table laneTable
	}
)

func buildLaneTable(c ID, spacing int) laneTable {
	table, f := make(laneTable, combAdditionCount/spacing), c.getField()
	half := field.Element{2}
	f.Invert(&half, &half)
	for i, entry := range computeCombEntries(*new(Point).SetGenerator(c), spacing) {
		affine := entry.getCoordinates()
		addend := [len(vectorAddend{})]field.Element{affine[0], affine[1]}
		if c == Ed25519 {
			f.Add(&addend[0], &affine[1], &affine[0])
			f.Subtract(&addend[1], &affine[1], &affine[0])
			f.Multiply(&addend[2], &affine[3], &edTwiceD)
			for j := range addend {
				f.Multiply(&addend[j], &addend[j], &half)
			}
		}
		for j := range addend {
			table[i/combEntryCount][j].Set(i%combEntryCount, &addend[j])
		}
	}
	return table
}

// multiplyBasesInLanes is MultiplyBases for 1 to field.LaneCount scalars. It requires hasVectorPath.
// A scalar gets one lane for each offset of the comb, so fewer scalars take fewer additions.
func multiplyBasesInLanes(points []Point, scalars []Scalar) {
	c, spacing := scalars[0].id, min(field.LaneCount/len(scalars), combSpacing)
	sum := getVectorPoint(c)
	defer sum.release()
	for i := range scalars {
		isEd25519(c, scalars[i].id)
		sum.digits[i].recode(&scalars[i])
	}
	comb := &laneTables[c][spacing]
	comb.once.Do(func() { comb.table = buildLaneTable(c, spacing) })
	for block := range comb.table {
		for lane := range len(scalars) * spacing {
			index, isNegative := sum.digits[lane/spacing].getEntry(spacing, block, lane%spacing)
			sum.indexes[lane], sum.signs[lane] = uint32(index), uint32(isNegative)
		}
		sum.entry[0].Lookup(&comb.table[block][0], &sum.indexes)
		sum.entry[1].Lookup(&comb.table[block][1], &sum.indexes)
		if c == Ed25519 {
			sum.entry[2].Lookup(&comb.table[block][2], &sum.indexes)
			sum.addEdwards(&sum.entry, &sum.signs)
		} else {
			sum.negateEntry()
			sum.addWeierstrass(true)
		}
	}
	sum.combineLanes(c, points[:len(scalars)], spacing, 1)
}

// getVectorPoint returns the identity of c in all lanes.
func getVectorPoint(c ID) *vectorPoint {
	p := vectorPoints.Get().(*vectorPoint)
	p.f.SetField(c.getField())
	if p.y[0] = archsimd.BroadcastUint32x8(1); c == Ed25519 {
		p.z[0] = p.y[0]
	}
	return p
}

// release erases p. getVectorPoint relies on the zeros too.
func (p *vectorPoint) release() {
	eraseValue(p)
	vectorPoints.Put(p)
}

// combineLanes sets each point to the sum of its laneCount lanes, of which lane i has the factor 2^(i * shift).
func (p *vectorPoint) combineLanes(c ID, points []Point, laneCount, shift int) {
	results := &p.results
	for i, coordinate := range [...]*field.Vector{&p.x, &p.y, &p.z, &p.t} {
		p.f.Store(&results[i], coordinate)
	}
	var term Point
	defer eraseValue(&term)
	for lane := len(points)*laneCount - 1; lane >= 0; lane-- {
		term.setCoordinates(c, &coordinates{results[0][lane], results[1][lane], results[2][lane], results[3][lane]})
		sum := &points[lane/laneCount]
		if (lane+1)%laneCount == 0 {
			sum.Set(&term)
			continue
		}
		for range shift {
			sum.Double(sum)
		}
		sum.Add(sum, &term)
	}
}

// addEdwards adds a, or subtracts it in the lanes where isNegative is set.
func (p *vectorPoint) addEdwards(a *vectorAddend, isNegative *[field.LaneCount]uint32) {
	f, first, second := &p.f, &a[0], &a[1]
	f.Multiply(&p.t, &p.t, &a[2])
	a[2].Select(second, first, isNegative)
	second.Select(first, second, isNegative)
	f.Add(first, &p.y, &p.x)
	f.Subtract(&p.y, &p.y, &p.x)
	f.Multiply(&p.x, first, &a[2])
	f.Multiply(&p.y, &p.y, second)
	f.Subtract(first, &p.z, &p.t)
	f.Add(second, &p.z, &p.t)
	p.z.Select(second, first, isNegative)    // F
	second.Select(first, second, isNegative) // G
	f.Subtract(first, &p.x, &p.y)            // E
	f.Add(&a[2], &p.x, &p.y)                 // H
	f.Multiply(&p.x, first, &p.z)
	f.Multiply(&p.y, second, &a[2])
	f.Multiply(&p.z, &p.z, second)
	f.Multiply(&p.t, first, &a[2])
}

// negateEntry negates p.entry, a point of secp256k1, in the lanes where p.signs is set.
func (p *vectorPoint) negateEntry() {
	p.f.Subtract(&p.t, &zeroVector, &p.entry[1])
	p.entry[1].Select(&p.t, &p.entry[1], &p.signs)
}

// addWeierstrass is secpPoint.add for p.entry.
func (p *vectorPoint) addWeierstrass(isAffine bool) {
	// t is unused on this curve, and serves as a temporary.
	f, a, sum, difference := &p.f, &p.entry, &p.t, &p.difference
	xx, yy, xy, yz, xz := &p.xx, &p.yy, &p.xy, &p.yz, &p.xz
	f.Multiply(xx, &p.x, &a[0])
	f.Multiply(yy, &p.y, &a[1])
	p.sumCrossProducts(xy, &p.x, &p.y, &a[0], &a[1], xx, yy)
	if isAffine {
		f.Multiply(yz, &p.z, &a[1])
		f.Multiply(xz, &p.z, &a[0])
		f.Add(yz, yz, &p.y)
		f.Add(xz, xz, &p.x)
	} else {
		f.Multiply(difference, &p.z, &a[2])
		p.sumCrossProducts(yz, &p.y, &p.z, &a[1], &a[2], yy, difference)
		p.sumCrossProducts(xz, &p.x, &p.z, &a[0], &a[2], xx, difference)
		p.z = *difference
	}
	f.MultiplySmall(&p.z, &p.z, 3)
	f.MultiplySmall(&p.z, &p.z, secpB)
	f.MultiplySmall(xx, xx, 3)
	f.MultiplySmall(xz, xz, 3)
	f.MultiplySmall(xz, xz, secpB)
	f.Add(sum, yy, &p.z)
	f.Subtract(difference, yy, &p.z)

	f.Multiply(&p.x, xy, difference)
	f.Multiply(&p.y, sum, difference)
	f.Multiply(&p.z, yz, sum)
	f.Multiply(yz, yz, xz)
	f.Multiply(xz, xz, xx)
	f.Multiply(xy, xy, xx)
	f.Subtract(&p.x, &p.x, yz)
	f.Add(&p.y, &p.y, xz)
	f.Add(&p.z, &p.z, xy)
}

func (p *vectorPoint) sumCrossProducts(z, u1, v1, u2, v2, uu, vv *field.Vector) {
	f, sum := &p.f, &p.t
	f.Add(z, u1, v1)
	f.Add(sum, u2, v2)
	f.Multiply(z, z, sum)
	f.Add(sum, uu, vv)
	f.Subtract(z, z, sum)
}
