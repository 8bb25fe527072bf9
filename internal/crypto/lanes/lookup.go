//go:build goexperiment.simd && amd64

package lanes

import (
	"simd/archsimd"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/field"
)

// The lookups read every entry, and select with AND and OR. A mask register would become
// a masked load, whose memory accesses may depend on the mask.

// Digits holds, for each lane, a secret index, and a mask that is all ones if the entry is to be negated.
type Digits struct{ Indexes, Signs [Count]int64 }

// AffineTable holds field.TableSize affine addends by coordinate, limb and index.
type AffineTable [3][limbCount][field.TableSize / Count][Count]int64

// SetEntry stores one coordinate of the entry of t at a public index.
func (c *Curve) SetEntry(t *AffineTable, index, coordinate int, x *field.Element) {
	for i, limb := range c.splitLimbs(x) {
		t[coordinate][i][index/Count][index%Count] = limb
	}
}

// storeSigned stores the limbs, negated in the lanes where signs is all ones.
func (e *Element) storeSigned(x0, x1, x2, x3, x4, signs archsimd.Int64x8) {
	x0.Xor(signs).Sub(signs).StoreArray(&e[0])
	x1.Xor(signs).Sub(signs).StoreArray(&e[1])
	x2.Xor(signs).Sub(signs).StoreArray(&e[2])
	x3.Xor(signs).Sub(signs).StoreArray(&e[3])
	x4.Xor(signs).Sub(signs).StoreArray(&e[4])
}

func (c *Curve) loadSigns(digits *Digits, coordinate int) (signs archsimd.Int64x8) {
	if c.isOdd[coordinate] {
		signs = archsimd.LoadInt64x8Array(&digits.Signs)
	}
	return signs
}

// maskCrossing is all ones in the lanes where offsets is at least 0 and next is below 0.
func maskCrossing(offsets, next archsimd.Int64x8) archsimd.Int64x8 {
	return next.AndNot(offsets).ShiftAllRight(63)
}

func selectLimb(entries *[field.TableSize / Count][Count]int64, indexes archsimd.Uint64x8) archsimd.Int64x8 {
	return archsimd.LoadInt64x8Array(&entries[0]).ConcatPermute(archsimd.LoadInt64x8Array(&entries[1]), indexes)
}

// LookupAffine sets each lane of r to its entry. The tables, whose number divides Count, each serve an equal run of lanes.
func (c *Curve) LookupAffine(r *Point, tables []AffineTable, digits *Digits) {
	indexes, runLength := archsimd.LoadInt64x8Array(&digits.Indexes).ToBits(), archsimd.BroadcastInt64x8(int64(Count/len(tables)))
	for i := range c.CoordinateCount - 1 {
		var x0, x1, x2, x3, x4 archsimd.Int64x8
		offsets := archsimd.LoadInt64x8Array(&laneNumbers)
		for j := range tables {
			next := offsets.Sub(runLength)
			mask, limbs := maskCrossing(offsets, next), &tables[j][i]
			x0, x1 = x0.Or(selectLimb(&limbs[0], indexes).And(mask)), x1.Or(selectLimb(&limbs[1], indexes).And(mask))
			x2, x3 = x2.Or(selectLimb(&limbs[2], indexes).And(mask)), x3.Or(selectLimb(&limbs[3], indexes).And(mask))
			x4, offsets = x4.Or(selectLimb(&limbs[4], indexes).And(mask)), next
		}
		r[i].storeSigned(x0, x1, x2, x3, x4, c.loadSigns(digits, i))
	}
}

// LookupSecp256k1 sets each lane of r to the same lane of the entry at its index.
func LookupSecp256k1(r *Point, table []Point, digits *Digits) {
	one := archsimd.BroadcastInt64x8(1)
	for i := range Secp256k1.CoordinateCount {
		var x0, x1, x2, x3, x4 archsimd.Int64x8
		offsets := archsimd.LoadInt64x8Array(&digits.Indexes)
		for j := range table {
			next := offsets.Sub(one)
			mask, limbs := maskCrossing(offsets, next), &table[j][i]
			x0, x1 = x0.Or(archsimd.LoadInt64x8Array(&limbs[0]).And(mask)), x1.Or(archsimd.LoadInt64x8Array(&limbs[1]).And(mask))
			x2, x3 = x2.Or(archsimd.LoadInt64x8Array(&limbs[2]).And(mask)), x3.Or(archsimd.LoadInt64x8Array(&limbs[3]).And(mask))
			x4, offsets = x4.Or(archsimd.LoadInt64x8Array(&limbs[4]).And(mask)), next
		}
		r[i].storeSigned(x0, x1, x2, x3, x4, Secp256k1.loadSigns(digits, i))
	}
}
