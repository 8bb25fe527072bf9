package curve

import (
	"github.com/dilmun-keyvault/dilmun/internal/base/erase"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/field"
)

// Multiply uses signed digits of windowWidth bits, from -windowSize to windowSize.
const (
	windowWidth = 5
	windowSize  = field.TableSize
	// windowCount digits cover one more bit than a scalarPart has.
	windowCount = 128/windowWidth + 1
)

// MaxProductCount bounds the terms of SumProducts, whose tables are on the stack, and MaxPublicProductCount the public ones.
const MaxProductCount, MaxPublicProductCount = BatchSize, 2

// secretProduct is a split scalar, and the coordinates of the multiples 1 to windowSize of a point.
type secretProduct struct {
	parts   [2]scalarPart
	x, y, z field.Table
}

func (t *secretProduct) prepare(scalar *Scalar, a *Point) {
	requireSecp256k1(scalar.id, a.id)
	points := [windowSize]secpPoint{a.secp}
	for i := range points {
		if i%2 == 1 {
			points[i] = points[i/2]
			points[i].double()
		} else if i > 0 {
			points[i] = points[i-1]
			points[i].add(&a.secp, false)
		}
		t.x.Set(i, &points[i].x)
		t.y.Set(i, &points[i].y)
		t.z.Set(i, &points[i].z)
	}
	t.parts = splitScalar(scalar)
}

// Multiply sets p = scalar * a.
func (p *Point) Multiply(scalar *Scalar, a *Point) *Point {
	if selectCurve(&p.id, scalar.id, a.id) {
		p.ed.ScalarMult(&scalar.ed, &a.ed)
		return p
	}
	var products [1]secretProduct
	products[0].prepare(scalar, a)
	return p.sumProducts(products[:], nil)
}

// SumProducts sets p to the sum of scalars[i] * points[i], for 1 to MaxProductCount terms on secp256k1, which
// share their doublings. The time depends on the last publicCount scalars, which must be public, and on no other. The points must be public too.
func (p *Point) SumProducts(scalars []Scalar, points []Point, publicCount int) *Point {
	if hasLanes {
		erase.CallFrequent(func() { p.sumProductsInLanes(scalars, points, publicCount) })
		return p
	}
	return p.sumProductsOneByOne(scalars, points, publicCount)
}

// sumProductsOneByOne has a stack frame of 16 KB, which the vector path must not pay for.
//
//go:noinline
func (p *Point) sumProductsOneByOne(scalars []Scalar, points []Point, publicCount int) *Point {
	var secretProducts [MaxProductCount]secretProduct
	var buffer [2 * MaxPublicProductCount]product
	secretCount, publicProducts := len(points)-publicCount, buffer[:0]
	for i := range points {
		if i < secretCount {
			secretProducts[i].prepare(&scalars[i], &points[i])
		} else {
			publicProducts = appendProducts(publicProducts, &scalars[i], &points[i])
		}
	}
	return p.sumProducts(secretProducts[:secretCount], publicProducts)
}

// sumProducts sets p to the sum of all products, with shared doublings (Straus). It erases the secret scalars.
func (p *Point) sumProducts(secretProducts []secretProduct, publicProducts []product) *Point {
	bitCount := min(len(secretProducts), 1) * ((windowCount-1)*windowWidth + 1)
	for i := range publicProducts {
		bitCount = max(bitCount, publicProducts[i].digitCount)
	}
	sum := &p.SetIdentity(Secp256k1).secp
	for bit := bitCount - 1; bit >= 0; bit-- {
		sum.double()
		for i := range publicProducts {
			publicProducts[i].addDigit(sum, bit)
		}
		for i := 0; i < len(secretProducts) && bit%windowWidth == 0; i++ {
			secretProducts[i].addDigits(sum, bit)
		}
	}
	for i := range secretProducts {
		eraseValue(&secretProducts[i].parts)
	}
	return p
}

// getDigit returns the digit of the window that begins at firstBit. isNegative is a mask.
func (part *scalarPart) getDigit(firstBit int) (magnitude, isNegative uint64) {
	// Booth recoding: a digit depends on its window and on the bit below.
	window := part.magnitude.GetBits(firstBit-1, windowWidth+1)
	isNegative = -(window >> windowWidth)
	return ((window^isNegative)%(2*windowSize) + 1) / 2, isNegative ^ part.isNegative
}

// addDigits adds the multiples for the windows of both parts that begin at firstBit.
func (t *secretProduct) addDigits(sum *secpPoint, firstBit int) {
	var entry secpPoint
	for i := range t.parts {
		magnitude, isNegative := t.parts[i].getDigit(firstBit)
		index := magnitude - 1
		t.x.Lookup(&entry.x, index%windowSize)
		t.y.Lookup(&entry.y, index%windowSize)
		t.z.Lookup(&entry.z, index%windowSize)
		isZero := -(index >> 63)
		field.Assign(&entry.x, &secpIdentity.x, isZero)
		field.Assign(&entry.y, &secpIdentity.y, isZero)
		field.Assign(&entry.z, &secpIdentity.z, isZero)
		if i == 1 {
			entry.multiplyByLambda()
		}
		entry.negateIf(isNegative)
		sum.add(&entry, false)
	}
}
