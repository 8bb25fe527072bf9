//go:build goexperiment.simd && amd64

package lanes

import (
	"simd/archsimd"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/field"
)

const limbCount = 5

type (
	// Element holds one field element per lane, as signed limbs whose magnitude is at most 33/32 of the radix.
	// With AVX2, it is the memory of a narrowElement.
	// The generator proves that every formula keeps that bound. Allocate it on the heap, which aligns the vectors.
	Element [limbCount][Count]int64
	// Point has the coordinates X, Y, Z and, on Ed25519, T. As an affine addend it has x, y and, on Ed25519, 2dxy.
	Point [4]Element
	// Addends holds a packed point and its negation, in the form of the last operand of Curve.AddPacked.
	Addends [2]Element
)

// Curve holds the formulas of one curve for one instruction set. Each sets its first argument.
type Curve struct {
	properties
	// isNarrow selects the representation of narrow.go.
	isNarrow bool
	// The radix is 2^limbWidth, and fold is its power limbCount modulo the prime.
	limbCount, limbWidth int
	fold                 int64
	Add, AddAffine       func(r, p, q *Point, scratch *Scratch)
	Double               func(r, p *Point, scratch *Scratch)
	DoublePacked         func(r, p *Element, scratch *Scratch)
	PrepareAddends       func(r *Addends, p *Element, scratch *Scratch)
	AddPacked            func(r, p, q *Element, scratch *Scratch)
	// AddHalf is Add for the first half of the lanes. The other lanes of r get no meaning.
	AddHalf func(r, p, q *Point, scratch *Scratch)
	// MultiplyByLambda applies the endomorphism of secp256k1 to p.
	MultiplyByLambda func(p *Point, scratch *Scratch)
	// PrepareLambdaAddends is PrepareAddends for the image of p under the endomorphism of secp256k1.
	PrepareLambdaAddends func(r *Addends, p *Element, scratch *Scratch)
}

// properties are those of a curve that no instruction set changes.
type properties struct {
	field field.Field
	// CoordinateCount is that of a Point. An affine addend has one less.
	CoordinateCount int
	// isOdd says which coordinates of an addend change their sign with the point.
	isOdd [3]bool
}

// InstructionSet holds the curves for one kind of CPU. Its elements and tables are not valid in another.
type InstructionSet struct {
	Name               string
	Ed25519, Secp256k1 *Curve
	// PackedProductCost is the number of multiplications of a packed point by a scalar that take as long as one of a Point.
	PackedProductCost int
}

var (
	ed25519   = properties{field.Ed25519, 4, [3]bool{true, false, true}}
	secp256k1 = properties{field.Secp256k1, 3, [3]bool{false, true, false}}

	avx512 = InstructionSet{"AVX-512", &Curve{
		properties: ed25519, limbCount: limbCount, limbWidth: 51, fold: 19,
		Double: doubleEd25519, Add: addEd25519, AddHalf: addEd25519, AddAffine: addAffineEd25519, DoublePacked: doublePackedEd25519, PrepareAddends: prepareAddendsEd25519, AddPacked: addPackedEd25519,
	}, &Curve{
		properties: secp256k1, limbCount: limbCount, limbWidth: 52, fold: int64(field.Secp256k1) << 4,
		Double: doubleSecp256k1, Add: addSecp256k1, AddHalf: addSecp256k1, AddAffine: addAffineSecp256k1, DoublePacked: doublePackedSecp256k1, PrepareAddends: prepareAddendsSecp256k1, AddPacked: addPackedSecp256k1,
		MultiplyByLambda: multiplyByLambdaSecp256k1, PrepareLambdaAddends: prepareLambdaAddendsSecp256k1,
	}, 4}
	avx2 = InstructionSet{"AVX2", &Curve{
		properties: ed25519, isNarrow: true, limbCount: narrowLimbCount, limbWidth: narrowLimbWidth, fold: 19 << 6,
		Double: doubleNarrowEd25519, Add: addNarrowEd25519, AddHalf: addHalfNarrowEd25519, AddAffine: addAffineNarrowEd25519,
		DoublePacked: doublePackedNarrowEd25519, PrepareAddends: prepareAddendsNarrowEd25519, AddPacked: addPackedNarrowEd25519,
	}, &Curve{
		properties: secp256k1, isNarrow: true, limbCount: narrowLimbCount, limbWidth: narrowLimbWidth, fold: int64(field.Secp256k1) << 5,
		Double: doubleNarrowSecp256k1, Add: addNarrowSecp256k1, AddHalf: addHalfNarrowSecp256k1, AddAffine: addAffineNarrowSecp256k1,
		DoublePacked: doublePackedNarrowSecp256k1, PrepareAddends: prepareAddendsNarrowSecp256k1, AddPacked: addPackedNarrowSecp256k1,
		MultiplyByLambda: multiplyByLambdaNarrowSecp256k1, PrepareLambdaAddends: prepareLambdaAddendsNarrowSecp256k1,
	}, 6}
)

// ListInstructionSets returns those that this CPU has, the fastest first.
func ListInstructionSets() (sets []InstructionSet) {
	if archsimd.X86.AVX512() {
		sets = append(sets, avx512)
	}
	if archsimd.X86.AVX2() {
		sets = append(sets, avx2)
	}
	return sets
}

// Finish follows the last formula. The compiler uses SSE in scalar code, which is slow until then.
func Finish() { archsimd.ClearAVXUpperBits() }

//go:noinline
func copyToHeap[Table any](table Table) *Table { return &table }

// splitLimbs sets the first c.limbCount limbs.
func (c *Curve) splitLimbs(limbs *[narrowLimbCount]int64, x *field.Element) {
	var reduced field.Element
	var carry int64
	c.field.Reduce(&reduced, x)
	for i := range c.limbCount {
		if limbs[i] = int64(reduced.GetBits(i*c.limbWidth, c.limbWidth)) + carry; c.isNarrow {
			carry = (limbs[i] + 1<<(narrowLimbWidth-1)) >> narrowLimbWidth
			limbs[i] -= carry << narrowLimbWidth
		}
	}
}

func (c *Curve) setLimb(e *Element, index, lane int, limb int64) {
	if c.isNarrow {
		e.asNarrow()[index][getPosition(lane)] = int32(limb)
	} else {
		e[index][lane] = limb
	}
}

func (c *Curve) getLimb(e *Element, index, lane int) int64 {
	if c.isNarrow {
		return int64(e.asNarrow()[index][getPosition(lane)])
	}
	return e[index][lane]
}

// SetLane stores x in one lane of e.
func (c *Curve) SetLane(e *Element, lane int, x *field.Element) {
	var limbs [narrowLimbCount]int64
	c.splitLimbs(&limbs, x)
	for i, limb := range limbs[:c.limbCount] {
		c.setLimb(e, i, lane, limb)
	}
}

// SetOne changes a lane of e from 0 to 1.
func (c *Curve) SetOne(e *Element, lane int) { c.setLimb(e, 0, lane, 1) }

// GetLane returns the element in one lane of e.
func (c *Curve) GetLane(e *Element, lane int) field.Element {
	// Adding 2 * (radix^limbCount - fold), which is a multiple of the prime, makes each limb positive.
	var words [len(field.Element{}) + 1]uint64
	width := uint(c.limbWidth) % 64
	carry, mask := 2-2*c.fold, int64(1)<<width-1
	for i := range c.limbCount {
		sum, firstBit := carry+c.getLimb(e, i, lane)+2*mask, uint(i)*width
		words[firstBit/64] |= uint64(sum&mask) << (firstBit % 64)
		words[firstBit/64+1] |= uint64(sum&mask) >> 1 >> (63 - firstBit%64)
		carry = sum >> width
	}
	// The last limb may end above bit 255.
	x := field.Element(words[:])
	c.field.Add(&x, &x, &field.Element{words[len(x)]*uint64(c.field) + uint64(carry*c.fold)})
	return x
}

// CopyLane sets one lane of r to that of p, negated if sign is all ones.
func (c *Curve) CopyLane(r, p *Point, lane int, sign int64) {
	signs := [len(r)]int64{1: sign}
	if c.field == field.Ed25519 {
		signs = [len(r)]int64{0: sign, 3: sign}
	}
	lane &= Count - 1
	for i, mask := range signs[:c.CoordinateCount] {
		target, source := &r[i], &p[i]
		if c.isNarrow {
			for j, position := 0, getPosition(lane); j < narrowLimbCount; j++ {
				target.asNarrow()[j][position] = (source.asNarrow()[j][position] ^ int32(mask)) - int32(mask)
			}
			continue
		}
		for j := range limbCount {
			target[j][lane] = (source[j][lane] ^ mask) - mask
		}
	}
}

// RotateLanes sets lane i of r to lane (i + distance) mod Count of p.
func (c *Curve) RotateLanes(r, p *Point, distance int) {
	if c.isNarrow {
		c.rotateNarrowLanes(r, p, distance)
	} else {
		c.rotateWideLanes(r, p, distance)
	}
}

// The functions with vectors of 512 bits are not inlined, so that the compiler cannot move their instructions into code for AVX2.
//
//go:noinline
func (c *Curve) rotateWideLanes(r, p *Point, distance int) {
	sources := archsimd.LoadInt64x8Array(&laneNumbers).Add(archsimd.BroadcastInt64x8(int64(distance))).ToBits()
	for i := range c.CoordinateCount {
		for j := range limbCount {
			archsimd.LoadInt64x8Array(&p[i][j]).Permute(sources).StoreArray(&r[i][j])
		}
	}
}

// PackLane sets r to the packed form of one lane of p, which is on secp256k1.
func (c *Curve) PackLane(r *Element, p *Point, lane int) {
	if c.isNarrow {
		packNarrowLane(r, p, lane)
	} else {
		packWideLane(r, p, lane)
	}
}

//go:noinline
func packWideLane(r *Element, p *Point, lane int) {
	// The two permutations move x and y to lanes 0 and 1, and then z to lane 2.
	offset := archsimd.BroadcastUint64x8(uint64(lane))
	first := archsimd.LoadUint64x8Array(&packingLanes[0]).Add(offset)
	second := archsimd.LoadUint64x8Array(&packingLanes[1]).Add(offset.And(archsimd.LoadUint64x8Array(&packingLanes[2])))
	for j := range r {
		archsimd.LoadInt64x8Array(&p[0][j]).ConcatPermute(archsimd.LoadInt64x8Array(&p[1][j]), first).
			ConcatPermute(archsimd.LoadInt64x8Array(&p[2][j]), second).StoreArray(&r[j])
	}
}

var packingLanes = [...][Count]uint64{{0, Count}, {0, 1, Count}, {2: Count - 1}}

var laneNumbers = [Count]int64{0, 1, 2, 3, 4, 5, 6, 7}
