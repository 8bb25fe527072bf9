//go:build goexperiment.simd && amd64

package lanes

import (
	"simd/archsimd"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/field"
)

const limbCount = 5

type (
	// Element holds one field element per lane, as signed limbs whose magnitude is at most 33/32 of the radix.
	// The generator proves that every formula keeps that bound. Allocate it on the heap, which aligns the vectors.
	Element [limbCount][Count]int64
	// Point has the coordinates X, Y, Z and, on Ed25519, T. As an affine addend it has x, y and, on Ed25519, 2dxy.
	Point [4]Element
	// Addends holds a packed point and its negation, in the form of the last operand of Curve.AddPacked.
	Addends [2]Element
)

// Curve holds the formulas that both curves have. Each sets its first argument.
type Curve struct {
	field field.Field
	// The radix is 2^limbWidth, and fold is its fifth power modulo the prime.
	limbWidth int
	fold      int64
	// CoordinateCount is that of a Point. An affine addend has one less.
	CoordinateCount int
	Add, AddAffine  func(r, p, q *Point)
	Double          func(r, p *Point)
	DoublePacked    func(r, p *Element)
	PrepareAddends  func(r *Addends, p *Element)
	AddPacked       func(r, p, q *Element)
	// isOdd says which coordinates of an addend change their sign with the point.
	isOdd [3]bool
}

// The curves.
var (
	Ed25519 = &Curve{
		field: field.Ed25519, limbWidth: 51, fold: 19, CoordinateCount: 4, isOdd: [3]bool{true, false, true},
		Double: doubleEd25519, Add: addEd25519, AddAffine: addAffineEd25519, DoublePacked: doublePackedEd25519, PrepareAddends: prepareAddendsEd25519, AddPacked: addPackedEd25519,
	}
	Secp256k1 = &Curve{
		field: field.Secp256k1, limbWidth: 52, fold: int64(field.Secp256k1) << 4, CoordinateCount: 3, isOdd: [3]bool{false, true, false},
		Double: doubleSecp256k1, Add: addSecp256k1, AddAffine: addAffineSecp256k1, DoublePacked: doublePackedSecp256k1, PrepareAddends: prepareAddendsSecp256k1, AddPacked: addPackedSecp256k1,
	}
)

// MultiplyByLambda applies the endomorphism of secp256k1 to p.
func MultiplyByLambda(p *Point) { multiplyByLambdaSecp256k1(p) }

// PrepareLambdaAddends is Secp256k1.PrepareAddends for the image of p under the endomorphism.
func PrepareLambdaAddends(r *Addends, p *Element) { prepareLambdaAddendsSecp256k1(r, p) }

// IsSupported reports whether this CPU has the instructions.
func IsSupported() bool { return archsimd.X86.AVX512() }

// Finish follows the last formula. The compiler uses SSE in scalar code, which is slow until then.
func Finish() { archsimd.ClearAVXUpperBits() }

//go:noinline
func copyToHeap[Table any](table Table) *Table { return &table }

func (c *Curve) splitLimbs(x *field.Element) (limbs [limbCount]int64) {
	var reduced field.Element
	c.field.Reduce(&reduced, x)
	for i := range limbs {
		limbs[i] = int64(reduced.GetBits(i*c.limbWidth, c.limbWidth))
	}
	return limbs
}

// SetLane stores x in one lane of e.
func (c *Curve) SetLane(e *Element, lane int, x *field.Element) {
	for i, limb := range c.splitLimbs(x) {
		e[i][lane] = limb
	}
}

// GetLane returns the element in one lane of e.
func (c *Curve) GetLane(e *Element, lane int) (x field.Element) {
	// Adding 2 * (radix^5 - fold), which is a multiple of the prime, makes each limb positive.
	var limbs [limbCount]uint64
	width := uint(c.limbWidth) % 64
	carry, mask := 2-2*c.fold, int64(1)<<width-1
	for i := range limbs {
		sum := carry + e[i][lane] + 2*mask
		limbs[i], carry = uint64(sum&mask), sum>>width
	}
	for i := range x {
		usedBitCount := uint(i) * (64 - width) % 64
		x[i] = limbs[i]>>usedBitCount | limbs[i+1]<<((width-usedBitCount)%64)
	}
	// The last limb of secp256k1 ends above bit 255.
	c.field.Add(&x, &x, &field.Element{limbs[4]>>(256-4*width)*uint64(c.field) + uint64(carry*c.fold)})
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
		for j := range limbCount {
			target[j][lane] = (source[j][lane] ^ mask) - mask
		}
	}
}

// RotateLanes sets lane i of r to lane (i + distance) mod Count of p.
func (c *Curve) RotateLanes(r, p *Point, distance int) {
	sources := archsimd.LoadInt64x8Array(&laneNumbers).Add(archsimd.BroadcastInt64x8(int64(distance))).ToBits()
	for i := range c.CoordinateCount {
		for j := range limbCount {
			archsimd.LoadInt64x8Array(&p[i][j]).Permute(sources).StoreArray(&r[i][j])
		}
	}
}

// PackLane sets r to the packed form of one lane of p, which is on secp256k1.
func PackLane(r *Element, p *Point, lane int) {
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
