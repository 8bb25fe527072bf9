package curve

import "github.com/dilmun-keyvault/dilmun/internal/crypto/field"

// Multiply uses signed digits of windowWidth bits, from -windowSize to windowSize.
const (
	windowWidth = 5
	windowSize  = field.TableSize
)

// MaxProductCount bounds the terms of SumProducts, whose tables are on the stack.
const MaxProductCount = 8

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
	p.secp.sumSecretProducts(products[:])
	return p
}

// SumProducts sets p to the sum of scalars[i] * points[i], for 1 to
// MaxProductCount terms on secp256k1. The terms share their doublings.
func (p *Point) SumProducts(scalars []Scalar, points []Point) *Point {
	var products [MaxProductCount]secretProduct
	for i := range points {
		products[i].prepare(&scalars[i], &points[i])
	}
	p.id = Secp256k1
	p.secp.sumSecretProducts(products[:len(points)])
	return p
}

// sumSecretProducts erases the scalars of products.
func (p *secpPoint) sumSecretProducts(products []secretProduct) {
	// The digits cover one more bit than a part has.
	const digitCount = 128/windowWidth + 1
	var entry secpPoint
	*p = secpIdentity
	for position := digitCount - 1; position >= 0; position-- {
		for productIndex := range products {
			product := &products[productIndex]
			for i := range product.parts {
				// Booth recoding: a digit depends on its window and on the bit below.
				window := product.parts[i].magnitude.GetBits(position*windowWidth-1, windowWidth+1)
				isNegative := -(window >> windowWidth)
				index := ((window^isNegative)%(2*windowSize)+1)/2 - 1
				product.x.Lookup(&entry.x, index%windowSize)
				product.y.Lookup(&entry.y, index%windowSize)
				product.z.Lookup(&entry.z, index%windowSize)
				isZero := -(index >> 63)
				field.Assign(&entry.x, &secpIdentity.x, isZero)
				field.Assign(&entry.y, &secpIdentity.y, isZero)
				field.Assign(&entry.z, &secpIdentity.z, isZero)
				if i == 1 {
					entry.multiplyByLambda()
				}
				entry.negateIf(isNegative ^ product.parts[i].isNegative)
				p.add(&entry, false)
			}
		}
		for i := 0; i < windowWidth && position > 0; i++ {
			p.double()
		}
	}
	for i := range products {
		eraseValue(&products[i].parts)
	}
}
