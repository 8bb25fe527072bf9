//go:build goexperiment.simd && amd64

package lanes

import (
	"simd/archsimd"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/field"
)

// A lookup reads every entry, and selects with AND and OR. A mask register would become
// a masked load, whose memory accesses may depend on the mask.

// Digits holds, for each lane, a secret index, and a mask that is all ones if the entry is to be negated.
// The index -1 selects the identity from a Table of projective points.
type Digits struct{ Indexes, Signs [Count]int64 }

// Table holds field.TableSize affine addends, or projective points of secp256k1, by coordinate, limb and index.
type Table [3][limbCount][field.TableSize / Count][Count]int64

// SetEntry stores one coordinate of the entry of t at a public index.
func (c *Curve) SetEntry(t *Table, index, coordinate int, x *field.Element) {
	var limbs [narrowLimbCount]int64
	c.splitLimbs(&limbs, x)
	for i, limb := range limbs[:c.limbCount] {
		if c.isNarrow {
			t.asNarrow()[coordinate][i][index/Count][index%Count] = int32(limb)
		} else {
			t[coordinate][i][index/Count][index%Count] = limb
		}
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

// maskCrossing is all ones in the lanes where offsets is at least 0 and the smaller next is below 0.
// Go 1.27.3 swaps the operands of AndNot when it merges that with other logic, so no vector code uses AndNot.
func maskCrossing(offsets, next archsimd.Int64x8) archsimd.Int64x8 {
	return next.Xor(offsets).ShiftAllRight(63)
}

func selectLimb(entries *[field.TableSize / Count][Count]int64, indexes archsimd.Int64x8) archsimd.Int64x8 {
	return archsimd.LoadInt64x8Array(&entries[0]).ConcatPermute(archsimd.LoadInt64x8Array(&entries[1]), indexes.ToBits())
}

// Lookup sets the first coordinates of each lane of r to its entry. The tables, whose number divides Count, each serve an equal run of lanes.
func (c *Curve) Lookup(r []Element, tables []Table, digits *Digits) {
	if c.isNarrow {
		c.lookupNarrow(r, tables, digits)
	} else {
		c.lookupWide(r, tables, digits)
	}
}

//go:noinline
func (c *Curve) lookupWide(r []Element, tables []Table, digits *Digits) {
	indexes, runLength := archsimd.LoadInt64x8Array(&digits.Indexes), archsimd.BroadcastInt64x8(int64(Count/len(tables)))
	for i := range r {
		var x0, x1, x2, x3, x4, signs, isCleared archsimd.Int64x8
		// The identity is (0, y, 0) for any y other than 0, which no point of secp256k1 has.
		if c.isOdd[i] {
			signs = archsimd.LoadInt64x8Array(&digits.Signs)
		} else {
			isCleared = indexes.ShiftAllRight(63)
		}
		offsets := archsimd.LoadInt64x8Array(&laneNumbers).Or(isCleared)
		for j := range tables {
			next := offsets.Sub(runLength)
			mask, limbs := maskCrossing(offsets, next), &tables[j][i]
			x0, x1 = x0.Or(selectLimb(&limbs[0], indexes).And(mask)), x1.Or(selectLimb(&limbs[1], indexes).And(mask))
			x2, x3 = x2.Or(selectLimb(&limbs[2], indexes).And(mask)), x3.Or(selectLimb(&limbs[3], indexes).And(mask))
			x4, offsets = x4.Or(selectLimb(&limbs[4], indexes).And(mask)), next
		}
		r[i].storeSigned(x0, x1, x2, x3, x4, signs)
	}
}

// SplitLanes sets each of tables to the same lane of points, which are on secp256k1.
func (c *Curve) SplitLanes(tables *[Count]Table, points *[field.TableSize]Point) {
	if c.isNarrow {
		splitNarrowLanes(tables, points)
	} else {
		splitWideLanes(tables, points)
	}
}

//go:noinline
func splitWideLanes(tables *[Count]Table, points *[field.TableSize]Point) {
	// Three rounds of separating the even from the odd lanes transpose 8 vectors.
	evenLanes := archsimd.LoadInt64x8Array(&laneNumbers).ShiftAllLeft(1).ToBits()
	oddLanes := evenLanes.Add(archsimd.BroadcastUint64x8(1))
	for i := range len(Table{}) {
		for j := range limbCount {
			for k := range field.TableSize / Count {
				load := func(index int) archsimd.Int64x8 { return archsimd.LoadInt64x8Array(&points[k*Count+index][i][j]) }
				x0, x1, x2, x3, x4, x5, x6, x7 := load(0), load(1), load(2), load(3), load(4), load(5), load(6), load(7)
				for range 3 {
					x0, x1, x2, x3, x4, x5, x6, x7 = x0.ConcatPermute(x1, evenLanes), x2.ConcatPermute(x3, evenLanes), x4.ConcatPermute(x5, evenLanes), x6.ConcatPermute(x7, evenLanes),
						x0.ConcatPermute(x1, oddLanes), x2.ConcatPermute(x3, oddLanes), x4.ConcatPermute(x5, oddLanes), x6.ConcatPermute(x7, oddLanes)
				}
				store := func(lane int, x archsimd.Int64x8) { x.StoreArray(&tables[lane][i][j][k]) }
				store(0, x0)
				store(1, x1)
				store(2, x2)
				store(3, x3)
				store(4, x4)
				store(5, x5)
				store(6, x6)
				store(7, x7)
			}
		}
	}
}
