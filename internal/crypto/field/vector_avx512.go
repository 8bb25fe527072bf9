//go:build goexperiment.simd && amd64

package field

import "simd/archsimd"

// multiplyAllLanes is Multiply with AVX-512, whose products have factors of 64 bits.
func (v *VectorField) multiplyAllLanes(z, x, y *Vector) {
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
	z[0] = c0.And(mask).TruncateToUint32()
	z[1] = c1.And(mask).Add(c0.ShiftRight(width)).TruncateToUint32()
	z[2] = c[2].And(mask).Add(c1.ShiftRight(width)).TruncateToUint32()
	z[3] = c[3].And(mask).Add(c[2].ShiftRight(width)).TruncateToUint32()
	z[4] = c[4].And(mask).Add(c[3].ShiftRight(width)).TruncateToUint32()
	z[5] = c[5].And(mask).Add(c[4].ShiftRight(width)).TruncateToUint32()
	z[6] = c[6].And(mask).Add(c[5].ShiftRight(width)).TruncateToUint32()
	z[7] = c[7].And(mask).Add(c[6].ShiftRight(width)).TruncateToUint32()
	z[8] = c8.And(mask).Add(c[7].ShiftRight(width)).TruncateToUint32()
}
