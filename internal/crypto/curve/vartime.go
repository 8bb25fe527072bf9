package curve

import (
	"math"
	"math/bits"
	"slices"

	"filippo.io/edwards25519"
)

const (
	// nafWidth gives odd digits from -15 to 15, on average one per 6 bits.
	nafWidth = 5
	// maxChunkSize bounds the points that share doublings, so that their tables stay in the L2 cache.
	maxChunkSize = 64
)

// oddMultipleCount is the number of positive digits.
const oddMultipleCount = 1 << (nafWidth - 2)

// nonAdjacentForm is a public integer.
type nonAdjacentForm struct {
	digits     [256 + 1]int8
	digitCount int
}

// product is a public integer and the odd multiples of a point of secp256k1.
type product struct {
	nonAdjacentForm
	multiples [oddMultipleCount]secpPoint
}

// recode sets the digits, which must be zero, to those of part.
func (t *nonAdjacentForm) recode(part *scalarPart) {
	var carry uint64
	for bit := 0; bit < len(t.digits); {
		window := part.magnitude.GetBits(bit, 32)
		// Bits that equal the carry give zero digits.
		if zeroCount := bits.TrailingZeros32(uint32(window ^ -carry)); zeroCount > 0 {
			bit += zeroCount
			continue
		}
		window = window%(1<<nafWidth) + carry
		carry = window >> (nafWidth - 1)
		digit := int8(window - carry<<nafWidth)
		if part.isNegative != 0 {
			digit = -digit
		}
		t.digits[bit], t.digitCount = digit, bit+1
		bit += nafWidth
	}
}

// splitPublicScalar uses the endomorphism only for a scalar of secp256k1 that has over 128 bits.
func splitPublicScalar(scalar *Scalar) (parts [2]scalarPart, partCount int) {
	parts[0].magnitude = scalar.toInteger()
	if scalar.id == Secp256k1 && parts[0].magnitude[2]|parts[0].magnitude[3] != 0 {
		return splitScalar(scalar), 2
	}
	return parts, 1
}

// appendProducts appends one or two products whose sum is scalar * a. products must have the capacity.
func appendProducts(products []product, scalar *Scalar, a *Point) []product {
	requireSecp256k1(scalar.id, a.id)
	parts, partCount := splitPublicScalar(scalar)
	products = products[:len(products)+partCount]
	added := products[len(products)-partCount:]
	clear(added)

	step, multiple := a.secp, a.secp
	step.double()
	for i := range oddMultipleCount {
		if i > 0 {
			multiple.add(&step, false)
		}
		added[0].multiples[i] = multiple
		if partCount == 2 {
			added[1].multiples[i] = multiple
			added[1].multiples[i].multiplyByLambda()
		}
	}
	for i := range added {
		added[i].recode(&parts[i])
	}
	return products
}

// addDigit adds the multiple for the digit at bit.
func (t *product) addDigit(sum *secpPoint, bit int) {
	if digit := t.digits[bit]; digit > 0 {
		sum.add(&t.multiples[digit/2], false)
	} else if digit < 0 {
		negated := t.multiples[-digit/2]
		negated.negateIf(math.MaxUint64)
		sum.add(&negated, false)
	}
}

// MultiplyVarTime sets p = scalar * a for public inputs.
func (p *Point) MultiplyVarTime(scalar *Scalar, a *Point) *Point {
	isEd25519 := selectCurve(&p.id, scalar.id, a.id)
	if hasLanes {
		p.multiplyPacked(scalar, a)
		return p
	} else if isEd25519 {
		p.ed.VarTimeDoubleScalarBaseMult(&scalar.ed, &a.ed, edwards25519.NewScalar())
		return p
	}
	var products [2]product
	return p.sumProducts(nil, appendProducts(products[:0], scalar, a))
}

// MultiplyEachVarTime multiplies each point by its scalar, for public inputs on one curve. It is fastest for a multiple of BatchSize.
func MultiplyEachVarTime(points []Point, scalars []Scalar) {
	for hasLanes && len(points) >= minEachLaneCount {
		count := min(len(points), BatchSize)
		multiplyEachInLanes(points[:count], scalars[:count])
		points, scalars = points[count:], scalars[count:]
	}
	for i := range points {
		points[i].MultiplyVarTime(&scalars[i], &points[i])
	}
}

// SumProductsVarTime sets p to the sum of scalars[i] * points[i] on curve c, for
// public inputs of equal length.
func (p *Point) SumProductsVarTime(c ID, scalars []Scalar, points []Point) *Point {
	var sum, chunkSum Point
	sum.SetIdentity(c)
	var buffer []product
	for chunk := range slices.Chunk(points, maxChunkSize) {
		if c == Ed25519 {
			chunkSum.sumEdwardsProducts(scalars, chunk)
		} else {
			buffer = slices.Grow(buffer[:0], 2*len(chunk))
			for i := range chunk {
				buffer = appendProducts(buffer, &scalars[i], &chunk[i])
			}
			chunkSum.sumProducts(nil, buffer)
		}
		sum.Add(&sum, &chunkSum)
		scalars = scalars[len(chunk):]
	}
	return p.Set(&sum)
}

func (p *Point) sumEdwardsProducts(scalars []Scalar, points []Point) {
	edScalars, edPoints := make([]*edwards25519.Scalar, len(points)), make([]*edwards25519.Point, len(points))
	for i := range points {
		selectCurve(&p.id, scalars[i].id, points[i].id)
		edScalars[i], edPoints[i] = &scalars[i].ed, &points[i].ed
	}
	p.ed.VarTimeMultiScalarMult(edScalars, edPoints)
}

// SumSmallProductsVarTime sets p to the sum of factors[i] * points[i] on curve
// c, for public inputs of equal length. Its cost is proportional to the bit
// length of the factors: a few microseconds for interpolation coefficients.
func (p *Point) SumSmallProductsVarTime(c ID, factors []int64, points []Point) *Point {
	var usedBits uint64
	for _, factor := range factors {
		usedBits |= uint64(max(factor, -factor))
	}
	var sum Point
	sum.SetIdentity(c)
	for bit := bits.Len64(usedBits) - 1; bit >= 0; bit-- {
		for i, factor := range factors {
			switch {
			case uint64(max(factor, -factor))>>bit&1 == 0:
			case factor > 0:
				sum.Add(&sum, &points[i])
			default:
				sum.Subtract(&sum, &points[i])
			}
		}
		if bit > 0 {
			sum.Double(&sum)
		}
	}
	return p.Set(&sum)
}
