package curve

import (
	"bytes"
	"slices"

	"filippo.io/edwards25519"
	edfield "filippo.io/edwards25519/field"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/field"
)

// This file adds to the library what it lacks: uncompressed encodings, and encodings without an inversion each.

const coordinateSize = UncompressedPointSize / 2

var (
	edIdentity = edwards25519.NewIdentityPoint()
	edOne      = new(edfield.Element).One()
)

// setEdwardsAffine sets p = (x, y), and reports whether that is on the curve.
func setEdwardsAffine(p *edwards25519.Point, x, y *edfield.Element) bool {
	_, err := p.SetExtendedCoordinates(x, y, edOne, new(edfield.Element).Multiply(x, y))
	return err == nil
}

// invertEdwardsElement sets z = 1 / z, in a third of the library's time.
func invertEdwardsElement(z *edfield.Element) {
	var encoding [field.Size]byte
	inverse := field.Load(z.Bytes(), false)
	field.Ed25519.Invert(&inverse, &inverse)
	_, _ = z.SetBytes(inverse.AppendBytes(encoding[:0], false)) // Fails only on another length.
}

// hasSmallEdwardsOrder uses that x = 0 on the points of order 1 and 2, y = 0 on those of order 4, and x^2 + y^2 = 0 on those of order 8.
func hasSmallEdwardsOrder(p *edwards25519.Point) bool {
	x, y, _, t := p.ExtendedCoordinates()
	return t.Multiply(t, x.Add(x.Square(x), y.Square(y))).Equal(new(edfield.Element)) == 1
}

// computeEdwardsAffine needs no inversion after decoding and NormalizePoints.
func computeEdwardsAffine(p *edwards25519.Point) (x, y [coordinateSize]byte) {
	affineX, affineY, z, _ := p.ExtendedCoordinates()
	if z.Equal(edOne) == 0 {
		invertEdwardsElement(z)
		affineX.Multiply(affineX, z)
		affineY.Multiply(affineY, z)
	}
	return [coordinateSize]byte(affineX.Bytes()), [coordinateSize]byte(affineY.Bytes())
}

func encodeEdwards(p *edwards25519.Point) [coordinateSize]byte {
	x, y := computeEdwardsAffine(p)
	y[coordinateSize-1] |= x[0] << 7
	return y
}

// decodeEdwards refuses the encodings that the library accepts although they are not canonical.
func decodeEdwards(p *edwards25519.Point, encoding []byte) bool {
	_, err := p.SetBytes(encoding)
	return err == nil && encodeEdwards(p) == [coordinateSize]byte(encoding)
}

func decodeEdwardsUncompressed(p *edwards25519.Point, encoding []byte) bool {
	var coordinates [2]edfield.Element
	for i := range coordinates {
		part := encoding[i*coordinateSize:][:coordinateSize]
		if _, err := coordinates[i].SetBytes(part); err != nil || !bytes.Equal(coordinates[i].Bytes(), part) {
			return false
		}
	}
	return setEdwardsAffine(p, &coordinates[0], &coordinates[1])
}

func normalizeEdwards(points []Point) {
	// Montgomery's method: products[i] is the product of the z before point i.
	var buffer [2 * BatchSize]edfield.Element
	products, inverse := slices.Grow(buffer[:0], len(points))[:len(points)], *edOne
	defer clear(products)
	for i := range points {
		isEd25519(Ed25519, points[i].id)
		_, _, z, _ := points[i].ed.ExtendedCoordinates()
		products[i] = inverse
		inverse.Multiply(&inverse, z)
	}
	invertEdwardsElement(&inverse)
	for i := len(points) - 1; i >= 0; i-- {
		x, y, z, _ := points[i].ed.ExtendedCoordinates()
		scale := products[i].Multiply(&products[i], &inverse)
		inverse.Multiply(&inverse, z)
		setEdwardsAffine(&points[i].ed, x.Multiply(x, scale), y.Multiply(y, scale))
	}
}
