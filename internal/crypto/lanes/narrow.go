//go:build goexperiment.simd && amd64

package lanes

import (
	"simd/archsimd"
	"unsafe"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/field"
)

// This file has the representation for AVX2. It uses the memory of an Element or a Table for 9 limbs in lanes of 32 bits.
// The first 4 lanes have the even positions of a vector, which one widening multiplication covers.

const narrowLimbCount, narrowLimbWidth = 9, 29

type (
	// narrowElement has signed limbs whose magnitude is at most 33/64 of the radix, or twice that in a packed point, and one vector of padding.
	narrowElement [narrowLimbCount + 1][Count]int32
	narrowPoint   [len(Point{})]narrowElement
	narrowAddends [len(Addends{})]narrowElement
	narrowTable   [len(Table{})][narrowLimbCount + 1][field.TableSize / Count][Count]int32
	// halfElement has 4 lanes of an element at its even positions.
	halfElement [narrowLimbCount][Count]int32
	// columns holds 4 products before their reduction.
	columns [2*narrowLimbCount - 1][Count / 2]uint64
)

// Scratch holds a formula's intermediate values, which are as secret as its operands. Allocate it on the heap.
type Scratch struct {
	slots    [8]narrowElement
	evenHalf narrowElement
	columns  columns
	// The padding keeps the next field of a struct aligned to 64 bytes.
	_ [Count]int32
}

// EraseScratch zeroes what the formulas of c have written. It is not inlined, so that the compiler keeps the stores.
//
//go:noinline
func (c *Curve) EraseScratch(scratch *Scratch) {
	if c.isNarrow {
		*scratch = Scratch{}
	}
}

func (e *Element) asNarrow() *narrowElement { return (*narrowElement)(unsafe.Pointer(e)) }

func (t *Table) asNarrow() *narrowTable { return (*narrowTable)(unsafe.Pointer(t)) }

// getHalf returns the first 4 lanes of e for half 0, and the others for half 1.
func getHalf(e *narrowElement, half int) *halfElement {
	return (*halfElement)(unsafe.Pointer(&e[0][half]))
}

func getPosition(lane int) int { return lane&3<<1 | lane>>2&1 }

var (
	lanesByPosition = [Count]int32{0, 4, 1, 5, 2, 6, 3, 7}
	positionsByLane = [Count]uint32{0, 2, 4, 6, 1, 3, 5, 7}
)

// halfOffsets removes the bias of a product's limbs, which is half of the radix.
var halfOffsets = func() *narrowElement {
	offsets := &copyToHeap([2]narrowElement{})[0] // The heap aligns an object of this size.
	for i := range offsets {
		for j := range Count {
			offsets[i][j] = -1 << (narrowLimbWidth - 1)
		}
	}
	return offsets
}()

// loadNarrowLanes returns the lower 32 bits of each lane.
func loadNarrowLanes(lanes *[Count]int64) archsimd.Int32x8 {
	even := archsimd.LoadInt64x4Array((*[Count / 2]int64)(lanes[:])).ToBits().ShiftAllLeft(32).ShiftAllRight(32)
	odd := archsimd.LoadInt64x4Array((*[Count / 2]int64)(lanes[Count/2:])).ToBits().ShiftAllLeft(32)
	return even.Or(odd).ReshapeToUint32s().BitsToInt32()
}

func (c *Curve) rotateNarrowLanes(r, p *Point, distance int) {
	lanes := archsimd.LoadInt32x8Array(&lanesByPosition).Add(archsimd.BroadcastInt32x8(int32(distance)))
	sources := archsimd.LoadUint32x8Array(&positionsByLane).Permute(lanes.ToBits())
	for i := range c.CoordinateCount {
		for j := range narrowLimbCount {
			archsimd.LoadInt32x8Array(&p[i].asNarrow()[j]).Permute(sources).StoreArray(&r[i].asNarrow()[j])
		}
	}
}

func packNarrowLane(r *Element, p *Point, lane int) {
	for j := range narrowLimbCount {
		// The positions 0, 2 and 4 are the first 3 lanes.
		x := archsimd.BroadcastInt32x4(p[0].asNarrow()[j][getPosition(lane)])
		y := archsimd.BroadcastInt32x4(p[1].asNarrow()[j][getPosition(lane)])
		z := archsimd.BroadcastInt32x8(p[2].asNarrow()[j][getPosition(lane)])
		z.SetLo(x.ConcatPermuteScalars(0, 0, 4, 4, y)).StoreArray(&r.asNarrow()[j])
	}
}

// lookupNarrow is Lookup. A vector holds one limb of 8 entries, and a lane keeps what a permutation selects from the vector that has its entry.
func (c *Curve) lookupNarrow(r []Element, tables []Table, digits *Digits) {
	one, indexes := archsimd.BroadcastInt32x8(1), loadNarrowLanes(&digits.Indexes)
	tableIndexes := archsimd.LoadInt32x8Array(&lanesByPosition).Mul(archsimd.BroadcastInt32x8(int32(len(tables)))).ShiftAllRight(3)
	vectorIndexes := tableIndexes.Add(tableIndexes).Add(indexes.ShiftAllRight(3).And(one))
	for i := range r {
		var x0, x1, x2, x3, x4, x5, x6, x7, x8, signs, zero archsimd.Int32x8
		offsets := vectorIndexes
		if !c.isOdd[i] {
			offsets = offsets.Or(indexes.ShiftAllRight(31))
		}
		for j := range 2 * uint(len(tables)) {
			limbs, mask, sources := &tables[j/2].asNarrow()[i], offsets.Equal(zero).ToInt32x8(), indexes.ToBits()
			selectLimb := func(limb int) archsimd.Int32x8 {
				return archsimd.LoadInt32x8Array(&limbs[limb][j%2]).Permute(sources).And(mask)
			}
			x0, x1, x2, x3, x4 = x0.Or(selectLimb(0)), x1.Or(selectLimb(1)), x2.Or(selectLimb(2)), x3.Or(selectLimb(3)), x4.Or(selectLimb(4))
			x5, x6, x7, x8, offsets = x5.Or(selectLimb(5)), x6.Or(selectLimb(6)), x7.Or(selectLimb(7)), x8.Or(selectLimb(8)), offsets.Sub(one)
		}
		if c.isOdd[i] {
			signs = loadNarrowLanes(&digits.Signs)
		}
		store := func(limb int, x archsimd.Int32x8) { x.Xor(signs).Sub(signs).StoreArray(&r[i].asNarrow()[limb]) }
		store(0, x0)
		store(1, x1)
		store(2, x2)
		store(3, x3)
		store(4, x4)
		store(5, x5)
		store(6, x6)
		store(7, x7)
		store(8, x8)
	}
}

func splitNarrowLanes(tables *[Count]Table, points *[field.TableSize]Point) {
	for i := range len(Table{}) {
		for j := range narrowLimbCount {
			for k := range field.TableSize / Count {
				load := func(index int) archsimd.Int32x8 {
					return archsimd.LoadInt32x8Array(&points[k*Count+index][i].asNarrow()[j])
				}
				// Two rounds of interleaving transpose each group of 4 vectors within its halves.
				x0, x1, x2, x3, x4, x5, x6, x7 := load(0), load(1), load(2), load(3), load(4), load(5), load(6), load(7)
				for range 2 {
					x0, x1, x2, x3 = x0.InterleaveLoGrouped(x2), x0.InterleaveHiGrouped(x2), x1.InterleaveLoGrouped(x3), x1.InterleaveHiGrouped(x3)
					x4, x5, x6, x7 = x4.InterleaveLoGrouped(x6), x4.InterleaveHiGrouped(x6), x5.InterleaveLoGrouped(x7), x5.InterleaveHiGrouped(x7)
				}
				store := func(lane int, first, second archsimd.Int32x8) {
					first.ConcatPermute128Scalars(0, 2, second).StoreArray(&tables[lane].asNarrow()[i][j][k])
					first.ConcatPermute128Scalars(1, 3, second).StoreArray(&tables[lane+2].asNarrow()[i][j][k])
				}
				store(0, x0, x4)
				store(4, x1, x5)
				store(1, x2, x6)
				store(5, x3, x7)
			}
		}
	}
}
