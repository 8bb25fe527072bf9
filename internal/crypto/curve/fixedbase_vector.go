//go:build goexperiment.simd && amd64

package curve

import (
	"simd/archsimd"
	"sync"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/field"
)

// vectorAddend is an affine point: (x, y) on secp256k1, and (y + x, y - x, 2dxy) / 2 on Ed25519.
type vectorAddend [3]field.Vector

// laneTable is a comb of vectorAddends for the generator. Its spacing is 1, so it needs no doubling.
type laneTable [combAdditionCount][len(vectorAddend{})]field.VectorTable

// vectorPoint holds one point per lane, and the memory for its additions. It is on the heap, which aligns the vectors.
type vectorPoint struct {
	f                  field.VectorField
	x, y, z, t         field.Vector
	xx, yy, xy, yz, xz field.Vector
	entry              vectorAddend
	digits             [field.LaneCount]combDigits
	indexes, signs     [field.LaneCount]uint32
	results            [len(coordinates{})][field.LaneCount]field.Element
}

var (
	zeroVector   field.Vector
	vectorPoints = sync.Pool{New: func() any { return new(vectorPoint) }}
	laneTables   = [...]func() *laneTable{
		Ed25519:   sync.OnceValue(func() *laneTable { return buildLaneTable(Ed25519) }),
		Secp256k1: sync.OnceValue(func() *laneTable { return buildLaneTable(Secp256k1) }),
	}
)

func buildLaneTable(c ID) *laneTable {
	table, f := new(laneTable), c.getField()
	half := field.Element{2}
	f.Invert(&half, &half)
	for i, entry := range computeCombEntries(*new(Point).SetGenerator(c), 1) {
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

// multiplyBasesInLanes is MultiplyBases for 1 to field.LaneCount scalars. It requires AVX-512.
func multiplyBasesInLanes(points []Point, scalars []Scalar) {
	c, sum := scalars[0].id, vectorPoints.Get().(*vectorPoint)
	for lane := range scalars {
		isEd25519(c, scalars[lane].id)
		sum.digits[lane].recode(&scalars[lane])
	}
	table := laneTables[c]()
	sum.f.SetField(c.getField())
	if sum.y[0] = archsimd.BroadcastUint32x8(1); c == Ed25519 {
		sum.z[0] = sum.y[0]
	}
	for block := range table {
		for lane := range scalars {
			index, isNegative := sum.digits[lane].getEntry(1, block, 0)
			sum.indexes[lane], sum.signs[lane] = uint32(index), uint32(isNegative)
		}
		sum.entry[0].Lookup(&table[block][0], &sum.indexes)
		sum.entry[1].Lookup(&table[block][1], &sum.indexes)
		if c == Ed25519 {
			sum.entry[2].Lookup(&table[block][2], &sum.indexes)
			sum.addEdwards(&sum.entry, &sum.signs)
		} else {
			sum.addWeierstrass(&sum.entry, &sum.signs)
		}
	}
	results := &sum.results
	for i, coordinate := range [...]*field.Vector{&sum.x, &sum.y, &sum.z, &sum.t} {
		sum.f.Store(&results[i], coordinate)
	}
	for lane := range scalars {
		points[lane].setCoordinates(c, &coordinates{results[0][lane], results[1][lane], results[2][lane], results[3][lane]})
	}
	// The next call relies on the zeros too.
	eraseValue(sum)
	vectorPoints.Put(sum)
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

// addWeierstrass is secpPoint.add for an affine a, which it subtracts in the lanes where isNegative is set.
func (p *vectorPoint) addWeierstrass(a *vectorAddend, isNegative *[field.LaneCount]uint32) {
	// t and a[2] are unused on this curve, and serve as temporaries.
	f, sum, difference := &p.f, &p.t, &a[2]
	xx, yy, xy, yz, xz := &p.xx, &p.yy, &p.xy, &p.yz, &p.xz
	f.Subtract(sum, &zeroVector, &a[1])
	a[1].Select(sum, &a[1], isNegative)
	f.Multiply(xx, &p.x, &a[0])
	f.Multiply(yy, &p.y, &a[1])
	f.Add(xy, &p.x, &p.y)
	f.Add(sum, &a[0], &a[1])
	f.Multiply(xy, xy, sum)
	f.Add(sum, xx, yy)
	f.Subtract(xy, xy, sum)
	f.Multiply(yz, &p.z, &a[1])
	f.Multiply(xz, &p.z, &a[0])
	f.Add(yz, yz, &p.y)
	f.Add(xz, xz, &p.x)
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
