//go:build goexperiment.simd && amd64

package field

import "simd/archsimd"

const (
	limbWidth = 29
	limbCount = 9
	limbMask  = 1<<limbWidth - 1
)

// Vector holds LaneCount elements as signed limbs of limbWidth bits, because
// archsimd multiplies only to 64 bits. Each limb is above -2^25 and below
// 2^29 + 2^25, so a column of a product stays below 2^62. Using a Vector
// requires archsimd.X86.AVX512.
type Vector [limbCount]archsimd.Int64x8

// VectorField is Field for vectors. It holds secrets after a multiplication, and is not safe for concurrent use.
type VectorField struct {
	// columns has the purpose of QuadField.columns.
	columns [2*limbCount - 1]archsimd.Int64x8
	// 2^261 mod p is wrapLow + wrapHigh * 2^29. They are below 2^15 and 2^9.
	wrapLow, wrapHigh archsimd.Int64x8
	mask, width       archsimd.Int64x8
	field             Field
}

// SetField initializes v.
func (v *VectorField) SetField(f Field) {
	wrap := int64(f) << (limbCount*limbWidth - 256)
	v.field = f
	v.wrapLow, v.wrapHigh = archsimd.BroadcastInt64x8(wrap&limbMask), archsimd.BroadcastInt64x8(wrap>>limbWidth)
	v.mask, v.width = archsimd.BroadcastInt64x8(limbMask), archsimd.BroadcastInt64x8(limbWidth)
}

// Lookup sets each lane of z to the entry of table at that lane's secret index.
func (v *VectorField) Lookup(z *Vector, table *Table, indexes *[LaneCount]uint64) {
	selector := archsimd.LoadUint64x8(indexes)
	w0 := archsimd.LoadUint64x8Slice(table[0][:]).ConcatPermute(archsimd.LoadUint64x8Slice(table[0][LaneCount:]), selector)
	w1 := archsimd.LoadUint64x8Slice(table[1][:]).ConcatPermute(archsimd.LoadUint64x8Slice(table[1][LaneCount:]), selector)
	w2 := archsimd.LoadUint64x8Slice(table[2][:]).ConcatPermute(archsimd.LoadUint64x8Slice(table[2][LaneCount:]), selector)
	w3 := archsimd.LoadUint64x8Slice(table[3][:]).ConcatPermute(archsimd.LoadUint64x8Slice(table[3][LaneCount:]), selector)
	z[0] = w0.AsInt64x8().And(v.mask)
	z[1] = w0.ShiftAllRight(29).AsInt64x8().And(v.mask)
	z[2] = w0.ShiftAllRight(58).Or(w1.ShiftAllLeft(6)).AsInt64x8().And(v.mask)
	z[3] = w1.ShiftAllRight(23).AsInt64x8().And(v.mask)
	z[4] = w1.ShiftAllRight(52).Or(w2.ShiftAllLeft(12)).AsInt64x8().And(v.mask)
	z[5] = w2.ShiftAllRight(17).AsInt64x8().And(v.mask)
	z[6] = w2.ShiftAllRight(46).Or(w3.ShiftAllLeft(18)).AsInt64x8().And(v.mask)
	z[7] = w3.ShiftAllRight(11).AsInt64x8().And(v.mask)
	z[8] = w3.ShiftAllRight(40).AsInt64x8().And(v.mask)
}

// Store sets z to the lanes of x.
func (v *VectorField) Store(z *[LaneCount]Element, x *Vector) {
	// Adding 2^261 - (2^261 mod p), which is 0 modulo p, makes every limb positive.
	var limbs [limbCount]archsimd.Uint64x8
	carry := archsimd.BroadcastInt64x8(1).Sub(v.wrapLow).Sub(v.wrapHigh.ShiftLeft(v.width))
	for i := range x {
		sum := x[i].Add(v.mask).Add(carry)
		limbs[i], carry = sum.And(v.mask).AsUint64x8(), sum.ShiftRight(v.width)
	}
	var words [len(Element{}) + 1][LaneCount]uint64
	limbs[0].Or(limbs[1].ShiftAllLeft(29)).Or(limbs[2].ShiftAllLeft(58)).Store(&words[0])
	limbs[2].ShiftAllRight(6).Or(limbs[3].ShiftAllLeft(23)).Or(limbs[4].ShiftAllLeft(52)).Store(&words[1])
	limbs[4].ShiftAllRight(12).Or(limbs[5].ShiftAllLeft(17)).Or(limbs[6].ShiftAllLeft(46)).Store(&words[2])
	limbs[6].ShiftAllRight(18).Or(limbs[7].ShiftAllLeft(11)).Or(limbs[8].ShiftAllLeft(40)).Store(&words[3])
	limbs[8].ShiftAllRight(24).Or(carry.AsUint64x8().ShiftAllLeft(5)).Store(&words[4])
	// The compiler uses SSE in scalar code, which is slow until the upper bits are clear.
	archsimd.ClearAVXUpperBits()
	for lane := range z {
		v.field.Add(&z[lane], &Element{words[0][lane], words[1][lane], words[2][lane], words[3][lane]}, &Element{words[4][lane] * uint64(v.field)})
	}
}

// Select sets z = x in the lanes where masks is all ones, and z = y where it is zero.
func (z *Vector) Select(x, y *Vector, masks *[LaneCount]uint64) {
	mask := archsimd.LoadUint64x8(masks).AsInt64x8()
	for i := range z {
		z[i] = y[i].Xor(x[i].Xor(y[i]).And(mask))
	}
}

// Add sets z = x + y.
func (v *VectorField) Add(z, x, y *Vector) {
	v.carry(z, x[0].Add(y[0]), x[1].Add(y[1]), x[2].Add(y[2]), x[3].Add(y[3]), x[4].Add(y[4]), x[5].Add(y[5]), x[6].Add(y[6]), x[7].Add(y[7]), x[8].Add(y[8]), archsimd.Int64x8{})
}

// Subtract sets z = x - y.
func (v *VectorField) Subtract(z, x, y *Vector) {
	v.carry(z, x[0].Sub(y[0]), x[1].Sub(y[1]), x[2].Sub(y[2]), x[3].Sub(y[3]), x[4].Sub(y[4]), x[5].Sub(y[5]), x[6].Sub(y[6]), x[7].Sub(y[7]), x[8].Sub(y[8]), archsimd.Int64x8{})
}

// MultiplySmall sets z = x * factor.
func (v *VectorField) MultiplySmall(z, x *Vector, factor uint8) {
	y := archsimd.BroadcastInt64x8(int64(factor))
	v.carry(z, x[0].Mul(y), x[1].Mul(y), x[2].Mul(y), x[3].Mul(y), x[4].Mul(y), x[5].Mul(y), x[6].Mul(y), x[7].Mul(y), x[8].Mul(y), archsimd.Int64x8{})
}

// carry sets z to ten columns after moving each one's upper bits into the next.
func (v *VectorField) carry(z *Vector, c0, c1, c2, c3, c4, c5, c6, c7, c8, c9 archsimd.Int64x8) {
	mask, width := v.mask, v.width
	c9 = c9.Add(c8.ShiftRight(width))
	z[0] = c0.And(mask).Add(c9.Mul(v.wrapLow))
	z[1] = c1.And(mask).Add(c0.ShiftRight(width)).Add(c9.Mul(v.wrapHigh))
	z[2] = c2.And(mask).Add(c1.ShiftRight(width))
	z[3] = c3.And(mask).Add(c2.ShiftRight(width))
	z[4] = c4.And(mask).Add(c3.ShiftRight(width))
	z[5] = c5.And(mask).Add(c4.ShiftRight(width))
	z[6] = c6.And(mask).Add(c5.ShiftRight(width))
	z[7] = c7.And(mask).Add(c6.ShiftRight(width))
	z[8] = c8.And(mask).Add(c7.ShiftRight(width))
}

// Multiply sets z = x * y.
func (v *VectorField) Multiply(z, x, y *Vector) {
	x0, x1, x2, x3, x4, x5, x6, x7, x8 := x[0], x[1], x[2], x[3], x[4], x[5], x[6], x[7], x[8]
	c := &v.columns
	c[0] = x0.Mul(y[0])
	c[1] = x0.Mul(y[1]).Add(x1.Mul(y[0]))
	c[2] = x0.Mul(y[2]).Add(x1.Mul(y[1])).Add(x2.Mul(y[0]))
	c[3] = x0.Mul(y[3]).Add(x1.Mul(y[2])).Add(x2.Mul(y[1])).Add(x3.Mul(y[0]))
	c[4] = x0.Mul(y[4]).Add(x1.Mul(y[3])).Add(x2.Mul(y[2])).Add(x3.Mul(y[1])).Add(x4.Mul(y[0]))
	c[5] = x0.Mul(y[5]).Add(x1.Mul(y[4])).Add(x2.Mul(y[3])).Add(x3.Mul(y[2])).Add(x4.Mul(y[1])).Add(x5.Mul(y[0]))
	c[6] = x0.Mul(y[6]).Add(x1.Mul(y[5])).Add(x2.Mul(y[4])).Add(x3.Mul(y[3])).Add(x4.Mul(y[2])).Add(x5.Mul(y[1])).Add(x6.Mul(y[0]))
	c[7] = x0.Mul(y[7]).Add(x1.Mul(y[6])).Add(x2.Mul(y[5])).Add(x3.Mul(y[4])).Add(x4.Mul(y[3])).Add(x5.Mul(y[2])).Add(x6.Mul(y[1])).Add(x7.Mul(y[0]))
	c[8] = x0.Mul(y[8]).Add(x1.Mul(y[7])).Add(x2.Mul(y[6])).Add(x3.Mul(y[5])).Add(x4.Mul(y[4])).Add(x5.Mul(y[3])).Add(x6.Mul(y[2])).Add(x7.Mul(y[1])).Add(x8.Mul(y[0]))
	c[9] = x1.Mul(y[8]).Add(x2.Mul(y[7])).Add(x3.Mul(y[6])).Add(x4.Mul(y[5])).Add(x5.Mul(y[4])).Add(x6.Mul(y[3])).Add(x7.Mul(y[2])).Add(x8.Mul(y[1]))
	c[10] = x2.Mul(y[8]).Add(x3.Mul(y[7])).Add(x4.Mul(y[6])).Add(x5.Mul(y[5])).Add(x6.Mul(y[4])).Add(x7.Mul(y[3])).Add(x8.Mul(y[2]))
	c[11] = x3.Mul(y[8]).Add(x4.Mul(y[7])).Add(x5.Mul(y[6])).Add(x6.Mul(y[5])).Add(x7.Mul(y[4])).Add(x8.Mul(y[3]))
	c[12] = x4.Mul(y[8]).Add(x5.Mul(y[7])).Add(x6.Mul(y[6])).Add(x7.Mul(y[5])).Add(x8.Mul(y[4]))
	c[13] = x5.Mul(y[8]).Add(x6.Mul(y[7])).Add(x7.Mul(y[6])).Add(x8.Mul(y[5]))
	c[14] = x6.Mul(y[8]).Add(x7.Mul(y[7])).Add(x8.Mul(y[6]))
	c[15] = x7.Mul(y[8]).Add(x8.Mul(y[7]))
	c[16] = x8.Mul(y[8])

	// The upper columns shrink to 34 bits, and then wrap around.
	mask, width, low, high := v.mask, v.width, v.wrapLow, v.wrapHigh
	previous := c[9].And(mask)
	c[0] = c[0].Add(previous.Mul(low))
	for i := 1; i < limbCount-1; i++ {
		upper := c[limbCount+i].And(mask).Add(c[limbCount+i-1].ShiftRight(width))
		c[i], previous = c[i].Add(upper.Mul(low).Add(previous.Mul(high))), upper
	}
	top := c[16].ShiftRight(width)
	v.carry(z, c[0], c[1], c[2], c[3], c[4], c[5], c[6], c[7], c[8].Add(top.Mul(low)).Add(previous.Mul(high)), top.Mul(high))
	// Limb 0 is now below 2^53, limb 1 below 2^46, and the others below 2^34.
	v.carry(z, z[0], z[1], z[2], z[3], z[4], z[5], z[6], z[7], z[8], archsimd.Int64x8{})
}
