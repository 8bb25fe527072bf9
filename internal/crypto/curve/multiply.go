package curve

import "github.com/dilmun-keyvault/dilmun/internal/crypto/field"

// Multiply uses signed digits of windowWidth bits, from -windowSize to windowSize.
const (
	windowWidth = 5
	windowSize  = field.TableSize
)

// getWindow returns count bits of k from firstBit, which must be public. Bits
// below 0 and above 255 are zero.
func getWindow(k *field.Element, firstBit, count int) uint64 {
	var window uint64
	if firstBit < 0 {
		window = k[0] << -firstBit
	} else if limb, shift := firstBit/64, uint(firstBit%64); limb < len(k) {
		if window = k[limb] >> shift; limb+1 < len(k) {
			window |= k[limb+1] << 1 << (63 - shift)
		}
	}
	return window & (1<<count - 1)
}

// MaxProductCount bounds the terms of SumProducts, whose tables are on the stack.
const MaxProductCount = 8

// secretProduct is a split scalar, and the multiples 1 to windowSize of a point, by coordinate.
type secretProduct struct {
	parts     [2]scalarPart
	partCount int
	multiples [len(addend{})]field.Table
}

func (t *secretProduct) prepare(scalar *Scalar, a *Point) {
	isEd25519(scalar.id, a.id)
	var entry addend
	points := [windowSize]Point{*a}
	for i := range points {
		if i%2 == 1 {
			points[i].Double(&points[i/2])
		} else if i > 0 {
			points[i].Add(&points[i-1], a)
		}
		entry.prepare(&points[i])
		for coordinate := range entry {
			t.multiples[coordinate].Set(i, &entry[coordinate])
		}
	}
	t.parts, t.partCount = splitScalar(scalar)
}

// Multiply sets p = scalar * a.
func (p *Point) Multiply(scalar *Scalar, a *Point) *Point {
	var products [1]secretProduct
	products[0].prepare(scalar, a)
	return p.sumSecretProducts(a.id, products[:])
}

// SumProducts sets p to the sum of scalars[i] * points[i], for 1 to
// MaxProductCount terms of one curve. The terms share their doublings.
func (p *Point) SumProducts(scalars []Scalar, points []Point) *Point {
	var products [MaxProductCount]secretProduct
	for i := range points {
		isEd25519(points[0].id, points[i].id)
		products[i].prepare(&scalars[i], &points[i])
	}
	return p.sumSecretProducts(points[0].id, products[:len(points)])
}

// sumSecretProducts erases the scalars of products.
func (p *Point) sumSecretProducts(c ID, products []secretProduct) *Point {
	// The digits cover one more bit than a part has. An addend of secp256k1 has no coordinate 2.
	digitCount, coordinates := 128/windowWidth+1, []int{0, 1, scaleIndex}
	if c == Ed25519 {
		digitCount, coordinates = 253/windowWidth+1, []int{0, 1, 2, scaleIndex}
	}
	var entry, identity addend
	identity.prepare(p.SetIdentity(c))
	for position := digitCount - 1; position >= 0; position-- {
		for productIndex := range products {
			product := &products[productIndex]
			for i := range product.partCount {
				// Booth recoding: a digit depends on its window and on the bit below.
				window := getWindow(&product.parts[i].magnitude, position*windowWidth-1, windowWidth+1)
				isNegative := -(window >> windowWidth)
				index := ((window^isNegative)%(2*windowSize)+1)/2 - 1
				for _, coordinate := range coordinates {
					product.multiples[coordinate].Lookup(&entry[coordinate], index%windowSize)
					field.Assign(&entry[coordinate], &identity[coordinate], -(index >> 63))
				}
				if i == 1 {
					entry.multiplyByLambda()
				}
				entry.negateIf(c, isNegative^product.parts[i].isNegative)
				p.addInPlace(&entry, false, position == 0 || productIndex < len(products)-1)
			}
		}
		if position > 0 {
			p.doubleRepeatedly(windowWidth)
		}
	}
	for i := range products {
		eraseValue(&products[i].parts)
	}
	return p
}
