//go:build goexperiment.simd && amd64

package field

import "simd/archsimd"

// QuadSize is the number of elements in a Quad.
const QuadSize = 4

const (
	quadLimbWidth = 26
	quadLimbMask  = 1<<quadLimbWidth - 1
	quadRowCount  = 5
	// quadWrap is 2^260 mod p.
	quadWrap = 19 << 5
	// maxProductWeight keeps a column of 10 products below 2^60.
	maxProductWeight = 16
)

// Quad holds the coordinates of one public point of Ed25519, so that their products run in parallel.
//
// An element has 10 signed limbs of quadLimbWidth bits, each of a magnitude below 2^26 + 2^20.
// Row k holds limbs k and k + 5 of element e in lanes 2e and 2e + 1, so a pair of
// lanes (a, b) stands for a + b * 2^130. Using a Quad requires archsimd.X86.AVX512.
type Quad [quadRowCount]archsimd.Int64x8

// Term is Factor times an element of two quads. Those of the second begin at Index QuadSize.
type Term struct{ Factor, Index int64 }

// Sum is the sum of two terms.
type Sum [2]Term

// linearMap maps two quads to one.
type linearMap struct {
	indexes [len(Sum{})][LaneCount]uint64
	factors [len(Sum{})][LaneCount]int64
}

func newLinearMap(sums [QuadSize]Sum) (m linearMap) {
	for lane := range LaneCount {
		for i, term := range sums[lane/2] {
			m.indexes[i][lane], m.factors[i][lane] = uint64(2*term.Index)+uint64(lane%2), term.Factor
		}
	}
	return m
}

func (m *linearMap) computeRow(x, y archsimd.Int64x8) archsimd.Int64x8 {
	return x.ConcatPermute(y, archsimd.LoadUint64x8(&m.indexes[0])).Mul(archsimd.LoadInt64x8(&m.factors[0])).Add(
		x.ConcatPermute(y, archsimd.LoadUint64x8(&m.indexes[1])).Mul(archsimd.LoadInt64x8(&m.factors[1])))
}

// Layer is QuadSize products of sums.
type Layer struct{ left, right linearMap }

// NewLayer returns the products of left[i] and right[i]. It panics if one could overflow.
func NewLayer(left, right [QuadSize]Sum) *Layer {
	getWeight := func(sum Sum) int64 { return max(sum[0].Factor, -sum[0].Factor) + max(sum[1].Factor, -sum[1].Factor) }
	for i := range left {
		if getWeight(left[i])*getWeight(right[i]) > maxProductWeight {
			panic("field: the factors of a product exceed maxProductWeight")
		}
	}
	return &Layer{newLinearMap(left), newLinearMap(right)}
}

// QuadField multiplies quads. It is not safe for concurrent use.
type QuadField struct {
	// The compiler allocates only 15 vector registers, and spills to an unaligned stack. Storing
	// factors and columns here bounds the live values, and the heap aligns them.
	factors [2 * quadRowCount]archsimd.Int64x8
	columns [3*quadRowCount - 1]archsimd.Int64x8
	// A pair times 2^130 is its swap times rotation.
	wrap, rotation, mask, width archsimd.Int64x8
}

// SetConstants initializes q.
func (q *QuadField) SetConstants() {
	q.wrap = archsimd.BroadcastInt64x8(quadWrap)
	q.rotation = q.wrap.InterleaveLoGrouped(archsimd.BroadcastInt64x8(1))
	q.mask, q.width = archsimd.BroadcastInt64x8(quadLimbMask), archsimd.BroadcastInt64x8(quadLimbWidth)
}

// Load sets z to elements.
func (z *Quad) Load(elements *[QuadSize]Element) {
	var rows [quadRowCount][LaneCount]int64
	for i := range elements {
		for limb := range 2 * quadRowCount {
			rows[limb%quadRowCount][2*i+limb/quadRowCount] = int64(elements[i].GetBits(limb*quadLimbWidth, quadLimbWidth))
		}
	}
	for row := range z {
		z[row] = archsimd.LoadInt64x8(&rows[row])
	}
}

// StoreVarTime sets elements to those of z.
func (z *Quad) StoreVarTime(elements *[QuadSize]Element) {
	var rows [quadRowCount][LaneCount]int64
	for row := range z {
		z[row].Store(&rows[row])
	}
	archsimd.ClearAVXUpperBits()
	for i := range elements {
		sum := &elements[i]
		*sum = Element{}
		for limb := 2*quadRowCount - 1; limb >= 0; limb-- {
			Ed25519.Multiply(sum, sum, &Element{1 << quadLimbWidth})
			if value := rows[limb%quadRowCount][2*i+limb/quadRowCount]; value < 0 {
				Ed25519.Subtract(sum, sum, &Element{uint64(-value)})
			} else {
				Ed25519.Add(sum, sum, &Element{uint64(value)})
			}
		}
	}
}

func swapPairs(x archsimd.Int64x8) archsimd.Int64x8 {
	return x.AsInt32x16().PermuteScalarsGrouped(2, 3, 0, 1).AsInt64x8()
}

// carry sets z to five rows after moving each one's upper bits into the next.
func (q *QuadField) carry(z *Quad, c0, c1, c2, c3, c4 archsimd.Int64x8) {
	mask, width := q.mask, q.width
	z[0] = c0.And(mask).Add(swapPairs(c4.ShiftRight(width)).Mul(q.rotation))
	z[1] = c1.And(mask).Add(c0.ShiftRight(width))
	z[2] = c2.And(mask).Add(c1.ShiftRight(width))
	z[3] = c3.And(mask).Add(c2.ShiftRight(width))
	z[4] = c4.And(mask).Add(c3.ShiftRight(width))
}

// Multiply sets z to the products of layer for x and y.
func (q *QuadField) Multiply(z *Quad, layer *Layer, x, y *Quad) {
	left, right := &layer.left, &layer.right
	// r[j] has limb j of the right factor in both lanes, so c[j] is the pair of columns j and j + 5.
	r, c := &q.factors, &q.columns
	for k := range quadRowCount {
		row := right.computeRow(x[k], y[k])
		r[k], r[k+quadRowCount] = row.InterleaveLoGrouped(row), row.InterleaveHiGrouped(row)
	}
	l0, l1, l2, l3, l4 := left.computeRow(x[0], y[0]), left.computeRow(x[1], y[1]), left.computeRow(x[2], y[2]), left.computeRow(x[3], y[3]), left.computeRow(x[4], y[4])
	c[0] = l0.Mul(r[0])
	c[1] = l0.Mul(r[1]).Add(l1.Mul(r[0]))
	c[2] = l0.Mul(r[2]).Add(l1.Mul(r[1])).Add(l2.Mul(r[0]))
	c[3] = l0.Mul(r[3]).Add(l1.Mul(r[2])).Add(l2.Mul(r[1]).Add(l3.Mul(r[0])))
	c[4] = l0.Mul(r[4]).Add(l1.Mul(r[3])).Add(l2.Mul(r[2]).Add(l3.Mul(r[1]))).Add(l4.Mul(r[0]))
	c[5] = l0.Mul(r[5]).Add(l1.Mul(r[4])).Add(l2.Mul(r[3]).Add(l3.Mul(r[2]))).Add(l4.Mul(r[1]))
	c[6] = l0.Mul(r[6]).Add(l1.Mul(r[5])).Add(l2.Mul(r[4]).Add(l3.Mul(r[3]))).Add(l4.Mul(r[2]))
	c[7] = l0.Mul(r[7]).Add(l1.Mul(r[6])).Add(l2.Mul(r[5]).Add(l3.Mul(r[4]))).Add(l4.Mul(r[3]))
	c[8] = l0.Mul(r[8]).Add(l1.Mul(r[7])).Add(l2.Mul(r[6]).Add(l3.Mul(r[5]))).Add(l4.Mul(r[4]))
	c[9] = l0.Mul(r[9]).Add(l1.Mul(r[8])).Add(l2.Mul(r[7]).Add(l3.Mul(r[6]))).Add(l4.Mul(r[5]))
	c[10] = l1.Mul(r[9]).Add(l2.Mul(r[8])).Add(l3.Mul(r[7]).Add(l4.Mul(r[6])))
	c[11] = l2.Mul(r[9]).Add(l3.Mul(r[8])).Add(l4.Mul(r[7]))
	c[12] = l3.Mul(r[9]).Add(l4.Mul(r[8]))
	c[13] = l4.Mul(r[9])
	q.reduce(z)
}

// reduce sets z to the sum of q.columns, which are below 2^60.
func (q *QuadField) reduce(z *Quad) {
	var zero archsimd.Int64x8
	c, mask, width, wrap := &q.columns, q.mask, q.width, q.wrap
	// The rows u hold columns 10 to 18. They shrink to 35 bits, and then wrap around.
	u0, u1, u2 := c[10].Add(c[5].InterleaveHiGrouped(zero)), c[11].Add(c[6].InterleaveHiGrouped(zero)), c[12].Add(c[7].InterleaveHiGrouped(zero))
	u3, u4 := c[13].Add(c[8].InterleaveHiGrouped(zero)), c[9].InterleaveHiGrouped(zero)
	q.carry(z,
		c[0].Add(zero.InterleaveLoGrouped(c[5])).Add(u0.And(mask).Add(swapPairs(u4.ShiftRight(width))).Mul(wrap)),
		c[1].Add(zero.InterleaveLoGrouped(c[6])).Add(u1.And(mask).Add(u0.ShiftRight(width)).Mul(wrap)),
		c[2].Add(zero.InterleaveLoGrouped(c[7])).Add(u2.And(mask).Add(u1.ShiftRight(width)).Mul(wrap)),
		c[3].Add(zero.InterleaveLoGrouped(c[8])).Add(u3.And(mask).Add(u2.ShiftRight(width)).Mul(wrap)),
		c[4].Add(zero.InterleaveLoGrouped(c[9])).Add(u4.And(mask).Add(u3.ShiftRight(width)).Mul(wrap)))
	// Row 0 is now below 2^44, and the others below 2^35.
	q.carry(z, z[0], z[1], z[2], z[3], z[4])
}
