//go:build goexperiment.simd && amd64

package field

import "simd/archsimd"

const (
	limbWidth = 29
	limbCount = 9
	limbMask  = 1<<limbWidth - 1
	// MaxVectorFactor keeps the limbs of VectorField.MultiplySmall below 2^32.
	MaxVectorFactor = 7
)

// Vector holds LaneCount elements as limbs of limbWidth bits. Each limb is below 2^29 + 2^25,
// so a column of a product stays below 2^62. Using a Vector requires archsimd.X86.AVX512.
type Vector [limbCount]archsimd.Uint32x8

// VectorTable is Table with the limbs of a Vector.
type VectorTable [limbCount][TableSize]uint32

// Set stores x at a public index.
func (t *VectorTable) Set(index int, x *Element) {
	words := [...]uint64{x[0], x[1], x[2], x[3], 0}
	for i := range t {
		word, shift := i*limbWidth/64, i*limbWidth%64
		t[i][index] = uint32(words[word]>>shift|words[word+1]<<(64-shift)) & limbMask
	}
}

// VectorField is Field for vectors. It holds secrets after a multiplication, and is not safe for concurrent use.
type VectorField struct {
	// wideColumns and wideY belong to Multiply.
	wideColumns [2*limbCount - 1]archsimd.Uint64x8
	wideY       [limbCount]archsimd.Uint64x8
	// bias is a multiple of p whose limbs exceed those of any Vector.
	bias Vector
	// 2^261 mod p is wrapLow + wrapHigh * 2^29. They are below 2^15 and 2^9.
	wrapLow, wrapHigh archsimd.Uint32x8
	// Shift counts are vectors, because the compiler loads a scalar count with SSE, which is slow between AVX instructions.
	mask, width archsimd.Uint32x8
	field       Field
}

// SetField initializes v.
func (v *VectorField) SetField(f Field) {
	wrap := uint64(f) << (limbCount*limbWidth - 256)
	v.field = f
	v.wrapLow, v.wrapHigh = archsimd.BroadcastUint32x8(uint32(wrap&limbMask)), archsimd.BroadcastUint32x8(uint32(wrap>>limbWidth))
	v.mask, v.width = archsimd.BroadcastUint32x8(limbMask), archsimd.BroadcastUint32x8(limbWidth)
	for i := range v.bias {
		// The bias is 2 * (2^261 - wrap), and no limb of wrap - 1 exceeds limbMask.
		v.bias[i] = archsimd.BroadcastUint32x8(2 * uint32(limbMask-(wrap-1)>>(i*limbWidth)&limbMask))
	}
}

// Lookup sets each lane of z to the entry of table at that lane's secret index.
func (z *Vector) Lookup(table *VectorTable, indexes *[LaneCount]uint32) {
	selector := archsimd.LoadUint32x8Array(indexes)
	// Permute reads only bits 0 to 2 of an index.
	isUpper := selector.AsInt32x8().Greater(archsimd.BroadcastInt32x8(LaneCount - 1)).ToInt32x8().AsUint32x8()
	for i := range z {
		lower := archsimd.LoadUint32x8(table[i][:]).Permute(selector)
		upper := archsimd.LoadUint32x8(table[i][LaneCount:]).Permute(selector)
		z[i] = lower.Xor(lower.Xor(upper).And(isUpper))
	}
}

// Store sets z to the lanes of x.
func (v *VectorField) Store(z *[LaneCount]Element, x *Vector) {
	var limbs [limbCount][LaneCount]uint32
	for i := range x {
		x[i].StoreArray(&limbs[i])
	}
	// The compiler uses SSE in scalar code, which is slow until the upper bits are clear.
	archsimd.ClearAVXUpperBits()
	for lane := range z {
		var words [len(Element{}) + 1]uint64
		var carry uint64
		for i := range limbs {
			word, shift := i*limbWidth/64, i*limbWidth%64
			carry += uint64(limbs[i][lane])
			words[word] |= carry & limbMask << shift
			words[word+1] |= carry & limbMask >> (64 - shift)
			carry >>= limbWidth
		}
		v.field.Add(&z[lane], (*Element)(words[:]), &Element{(words[4] | carry<<(limbCount*limbWidth-256)) * uint64(v.field)})
	}
}

// Select sets z = x in the lanes where masks is all ones, and z = y where it is zero.
func (z *Vector) Select(x, y *Vector, masks *[LaneCount]uint32) {
	mask := archsimd.LoadUint32x8Array(masks)
	for i := range z {
		z[i] = y[i].Xor(x[i].Xor(y[i]).And(mask))
	}
}

// Add sets z = x + y.
func (v *VectorField) Add(z, x, y *Vector) {
	v.carry(z, x[0].Add(y[0]), x[1].Add(y[1]), x[2].Add(y[2]), x[3].Add(y[3]), x[4].Add(y[4]), x[5].Add(y[5]), x[6].Add(y[6]), x[7].Add(y[7]), x[8].Add(y[8]))
}

// Subtract sets z = x - y.
func (v *VectorField) Subtract(z, x, y *Vector) {
	b := &v.bias
	v.carry(z, b[0].Add(x[0]).Sub(y[0]), b[1].Add(x[1]).Sub(y[1]), b[2].Add(x[2]).Sub(y[2]),
		b[3].Add(x[3]).Sub(y[3]), b[4].Add(x[4]).Sub(y[4]), b[5].Add(x[5]).Sub(y[5]),
		b[6].Add(x[6]).Sub(y[6]), b[7].Add(x[7]).Sub(y[7]), b[8].Add(x[8]).Sub(y[8]))
}

// MultiplySmall sets z = x * factor, for a factor of at most MaxVectorFactor.
func (v *VectorField) MultiplySmall(z, x *Vector, factor uint32) {
	y := archsimd.BroadcastUint32x8(factor)
	v.carry(z, x[0].Mul(y), x[1].Mul(y), x[2].Mul(y), x[3].Mul(y), x[4].Mul(y), x[5].Mul(y), x[6].Mul(y), x[7].Mul(y), x[8].Mul(y))
}

// carry sets z to nine sums after moving each one's upper 3 bits into the next.
func (v *VectorField) carry(z *Vector, c0, c1, c2, c3, c4, c5, c6, c7, c8 archsimd.Uint32x8) {
	mask, width := v.mask, v.width
	top := c8.ShiftRight(width)
	z[0] = c0.And(mask).Add(top.Mul(v.wrapLow))
	z[1] = c1.And(mask).Add(c0.ShiftRight(width)).Add(top.Mul(v.wrapHigh))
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
	c, wideY := &v.wideColumns, &v.wideY
	wideY[0], wideY[1], wideY[2] = y[0].ExtendToUint64(), y[1].ExtendToUint64(), y[2].ExtendToUint64()
	wideY[3], wideY[4], wideY[5] = y[3].ExtendToUint64(), y[4].ExtendToUint64(), y[5].ExtendToUint64()
	wideY[6], wideY[7], wideY[8] = y[6].ExtendToUint64(), y[7].ExtendToUint64(), y[8].ExtendToUint64()
	x0, x1, x2 := x[0].ExtendToUint64(), x[1].ExtendToUint64(), x[2].ExtendToUint64()
	x3, x4, x5 := x[3].ExtendToUint64(), x[4].ExtendToUint64(), x[5].ExtendToUint64()
	x6, x7, x8 := x[6].ExtendToUint64(), x[7].ExtendToUint64(), x[8].ExtendToUint64()
	c[0] = x0.Mul(wideY[0])
	c[1] = x0.Mul(wideY[1]).Add(x1.Mul(wideY[0]))
	c[2] = x0.Mul(wideY[2]).Add(x1.Mul(wideY[1])).Add(x2.Mul(wideY[0]))
	c[3] = x0.Mul(wideY[3]).Add(x1.Mul(wideY[2])).Add(x2.Mul(wideY[1])).Add(x3.Mul(wideY[0]))
	c[4] = x0.Mul(wideY[4]).Add(x1.Mul(wideY[3])).Add(x2.Mul(wideY[2])).Add(x3.Mul(wideY[1])).Add(x4.Mul(wideY[0]))
	c[5] = x0.Mul(wideY[5]).Add(x1.Mul(wideY[4])).Add(x2.Mul(wideY[3])).Add(x3.Mul(wideY[2])).Add(x4.Mul(wideY[1])).Add(x5.Mul(wideY[0]))
	c[6] = x0.Mul(wideY[6]).Add(x1.Mul(wideY[5])).Add(x2.Mul(wideY[4])).Add(x3.Mul(wideY[3])).Add(x4.Mul(wideY[2])).Add(x5.Mul(wideY[1])).Add(x6.Mul(wideY[0]))
	c[7] = x0.Mul(wideY[7]).Add(x1.Mul(wideY[6])).Add(x2.Mul(wideY[5])).Add(x3.Mul(wideY[4])).Add(x4.Mul(wideY[3])).Add(x5.Mul(wideY[2])).Add(x6.Mul(wideY[1])).Add(x7.Mul(wideY[0]))
	c[8] = x0.Mul(wideY[8]).Add(x1.Mul(wideY[7])).Add(x2.Mul(wideY[6])).Add(x3.Mul(wideY[5])).Add(x4.Mul(wideY[4])).Add(x5.Mul(wideY[3])).Add(x6.Mul(wideY[2])).Add(x7.Mul(wideY[1])).Add(x8.Mul(wideY[0]))
	c[9] = x1.Mul(wideY[8]).Add(x2.Mul(wideY[7])).Add(x3.Mul(wideY[6])).Add(x4.Mul(wideY[5])).Add(x5.Mul(wideY[4])).Add(x6.Mul(wideY[3])).Add(x7.Mul(wideY[2])).Add(x8.Mul(wideY[1]))
	c[10] = x2.Mul(wideY[8]).Add(x3.Mul(wideY[7])).Add(x4.Mul(wideY[6])).Add(x5.Mul(wideY[5])).Add(x6.Mul(wideY[4])).Add(x7.Mul(wideY[3])).Add(x8.Mul(wideY[2]))
	c[11] = x3.Mul(wideY[8]).Add(x4.Mul(wideY[7])).Add(x5.Mul(wideY[6])).Add(x6.Mul(wideY[5])).Add(x7.Mul(wideY[4])).Add(x8.Mul(wideY[3]))
	c[12] = x4.Mul(wideY[8]).Add(x5.Mul(wideY[7])).Add(x6.Mul(wideY[6])).Add(x7.Mul(wideY[5])).Add(x8.Mul(wideY[4]))
	c[13] = x5.Mul(wideY[8]).Add(x6.Mul(wideY[7])).Add(x7.Mul(wideY[6])).Add(x8.Mul(wideY[5]))
	c[14] = x6.Mul(wideY[8]).Add(x7.Mul(wideY[7])).Add(x8.Mul(wideY[6]))
	c[15] = x7.Mul(wideY[8]).Add(x8.Mul(wideY[7]))
	c[16] = x8.Mul(wideY[8])

	// Each upper column shrinks to 34 bits, and wraps around to two lower columns.
	mask, width, low, high := v.mask.ExtendToUint64(), v.width.ExtendToUint64(), v.wrapLow.ExtendToUint64(), v.wrapHigh.ExtendToUint64()
	var carry, wrapped, lowerCarry archsimd.Uint64x8
	for i := range limbCount - 1 {
		upper := c[limbCount+i].And(mask).Add(carry)
		column := c[i].Add(upper.Mul(low)).Add(wrapped)
		carry, wrapped = c[limbCount+i].ShiftRight(width), upper.Mul(high)
		c[i], lowerCarry = column.And(mask).Add(lowerCarry), column.ShiftRight(width)
	}
	c8 := c[8].Add(carry.Mul(low)).Add(wrapped).Add(lowerCarry)
	c9 := carry.Mul(high).Add(c8.ShiftRight(width))
	// Column 0 is then below 2^54, column 1 below 2^47, column 8 below 2^29, and the others below 2^34.
	c0, c1 := c[0].Add(c9.Mul(low)), c[1].Add(c9.Mul(high))
	z[0] = c0.And(mask).TruncToUint32()
	z[1] = c1.And(mask).Add(c0.ShiftRight(width)).TruncToUint32()
	z[2] = c[2].And(mask).Add(c1.ShiftRight(width)).TruncToUint32()
	z[3] = c[3].And(mask).Add(c[2].ShiftRight(width)).TruncToUint32()
	z[4] = c[4].And(mask).Add(c[3].ShiftRight(width)).TruncToUint32()
	z[5] = c[5].And(mask).Add(c[4].ShiftRight(width)).TruncToUint32()
	z[6] = c[6].And(mask).Add(c[5].ShiftRight(width)).TruncToUint32()
	z[7] = c[7].And(mask).Add(c[6].ShiftRight(width)).TruncToUint32()
	z[8] = c8.And(mask).Add(c[7].ShiftRight(width)).TruncToUint32()
}
