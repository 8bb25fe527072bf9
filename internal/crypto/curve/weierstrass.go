package curve

import (
	"encoding/hex"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/field"
)

// secp256k1 is y^2 = x^3 + b. The formulas are the complete ones of Renes,
// Costello and Batina (ePrint 2015/1060, algorithms 7 to 9).
const (
	secpField = field.Secp256k1
	secpB     = 7
)

// secpPoint has the affine coordinates x/z and y/z.
type secpPoint struct{ x, y, z field.Element }

var (
	one           = field.Element{1}
	secpIdentity  = secpPoint{y: one}
	secpGenerator = secpPoint{
		parseElement("79be667ef9dcbbac55a06295ce870b07029bfcdb2dce28d959f2815b16f81798"),
		parseElement("483ada7726a3c4655da4fbfc0e1108a8fd17b448a68554199c47d08ffb10d4b8"), one,
	}
	// secpRootExponent is (p + 1) / 4.
	secpRootExponent = parseElement("3fffffffffffffffffffffffffffffffffffffffffffffffffffffffbfffff0c")
)

// parseElement reads a constant of 64 hexadecimal digits.
func parseElement(digits string) field.Element {
	encoding, _ := hex.DecodeString(digits) // Load panics on a short result.
	return field.Load(encoding, true)
}

// negateIf negates p if mask is all ones, and leaves it unchanged if mask is zero.
func (p *secpPoint) negateIf(mask uint64) {
	var negated field.Element
	secpField.Negate(&negated, &p.y)
	field.Assign(&p.y, &negated, mask)
}

// add sets p += a, with 12 multiplications, or with 11 if isAffine says that a.z is 1. a must not alias p.
func (p *secpPoint) add(a *secpPoint, isAffine bool) {
	// xy is X1 Y2 + X2 Y1, and likewise yz and xz.
	var xx, yy, zz, xy, yz, xz, sum, difference field.Element
	secpField.Multiply(&xx, &p.x, &a.x)
	secpField.Multiply(&yy, &p.y, &a.y)
	sumCrossProducts(&xy, &p.x, &p.y, &a.x, &a.y, &xx, &yy)
	if isAffine {
		secpField.Multiply(&yz, &p.z, &a.y)
		secpField.Multiply(&xz, &p.z, &a.x)
		secpField.MultiplySmall(&zz, &p.z, 3*secpB)
		secpField.Add(&yz, &yz, &p.y)
		secpField.Add(&xz, &xz, &p.x)
	} else {
		secpField.Multiply(&zz, &p.z, &a.z)
		sumCrossProducts(&yz, &p.y, &p.z, &a.y, &a.z, &yy, &zz)
		sumCrossProducts(&xz, &p.x, &p.z, &a.x, &a.z, &xx, &zz)
		secpField.MultiplySmall(&zz, &zz, 3*secpB)
	}
	secpField.MultiplySmall(&xx, &xx, 3)
	secpField.MultiplySmall(&xz, &xz, 3*secpB)
	secpField.Add(&sum, &yy, &zz)
	secpField.Subtract(&difference, &yy, &zz)

	secpField.Multiply(&p.x, &xy, &difference)
	secpField.Multiply(&p.y, &sum, &difference)
	secpField.Multiply(&p.z, &yz, &sum)
	secpField.Multiply(&yz, &yz, &xz)
	secpField.Multiply(&xz, &xz, &xx)
	secpField.Multiply(&xy, &xy, &xx)
	secpField.Subtract(&p.x, &p.x, &yz)
	secpField.Add(&p.y, &p.y, &xz)
	secpField.Add(&p.z, &p.z, &xy)
}

// sumCrossProducts sets z = u1 v2 + u2 v1, given uu = u1 u2 and vv = v1 v2.
func sumCrossProducts(z, u1, v1, u2, v2, uu, vv *field.Element) {
	var sum field.Element
	secpField.Add(z, u1, v1)
	secpField.Add(&sum, u2, v2)
	secpField.Multiply(z, z, &sum)
	secpField.Add(&sum, uu, vv)
	secpField.Subtract(z, z, &sum)
}

// double sets p = 2p, with 4 squarings and 4 multiplications:
//
//	X' = 2XY (Y^2 - 9bZ^2),  Y' = (Y^2 + 9bZ^2)^2 - 108 b^2 Z^4,  Z' = 8 Y^3 Z
func (p *secpPoint) double() {
	var yy, zz, scaled, difference field.Element
	secpField.Square(&zz, &p.z)
	secpField.Square(&yy, &p.y)
	secpField.Multiply(&p.x, &p.x, &p.y)
	secpField.Multiply(&p.z, &p.z, &p.y)
	secpField.MultiplySmall(&scaled, &zz, 9*secpB)
	secpField.Square(&zz, &zz)
	secpField.Add(&p.y, &yy, &scaled)
	secpField.Subtract(&difference, &yy, &scaled)
	secpField.Add(&p.x, &p.x, &p.x)
	secpField.MultiplySmall(&yy, &yy, 8)
	secpField.Square(&p.y, &p.y)
	secpField.MultiplySmall(&zz, &zz, 108*secpB*secpB)
	secpField.Multiply(&p.z, &p.z, &yy)
	secpField.Multiply(&p.x, &p.x, &difference)
	secpField.Subtract(&p.y, &p.y, &zz)
}

// computeWeierstrassSquare returns x^3 + b.
func computeWeierstrassSquare(x *field.Element) (square field.Element) {
	secpField.Square(&square, x)
	secpField.Multiply(&square, &square, x)
	secpField.Add(&square, &square, &field.Element{secpB})
	return square
}

// setAffine sets p = (x, y), and reports whether both are reduced and satisfy the curve's equation.
func (p *secpPoint) setAffine(x, y field.Element) bool {
	*p = secpPoint{z: one}
	secpField.Reduce(&p.x, &x)
	secpField.Reduce(&p.y, &y)
	expected := computeWeierstrassSquare(&x)
	var square field.Element
	secpField.Square(&square, &y)
	return p.x == x && p.y == y && secpField.IsEqual(&square, &expected)
}

// decompress sets p to a public point with the given x and parity of y, and reports whether it exists.
func (p *secpPoint) decompress(x field.Element, parity uint64) bool {
	y := computeWeierstrassSquare(&x)
	secpField.Power(&y, &y, &secpRootExponent)
	if secpField.Reduce(&y, &y); y[0]&1 != parity {
		secpField.Negate(&y, &y)
		secpField.Reduce(&y, &y)
	}
	return p.setAffine(x, y)
}

// needsInversion is false for the identity, and if z is the integer 1, as after decoding and NormalizePoints.
func (p *secpPoint) needsInversion() bool {
	return p.z[0]^1|p.z[1]|p.z[2]|p.z[3] != 0 && !secpField.IsZero(&p.z)
}

// divideByZ makes p affine, given the inverse of z.
func (p *secpPoint) divideByZ(inverse *field.Element) {
	secpField.Multiply(&p.x, &p.x, inverse)
	secpField.Multiply(&p.y, &p.y, inverse)
	p.z = one
}

// computeAffine returns the reduced affine coordinates of p, or zeros for the identity.
func (p secpPoint) computeAffine() (x, y field.Element) {
	if p.needsInversion() {
		secpField.Invert(&p.z, &p.z)
		p.divideByZ(&p.z)
	} else if secpField.IsZero(&p.z) {
		return x, y
	}
	secpField.Reduce(&x, &p.x)
	secpField.Reduce(&y, &p.y)
	return x, y
}

func normalizeWeierstrass(points []Point) {
	// Montgomery's method: products[i] is the product of the z before point i.
	var buffer [2 * BatchSize]field.Element
	products, inverse := slices.Grow(buffer[:0], len(points))[:len(points)], one
	defer clear(products)
	for i := range points {
		if isEd25519(Secp256k1, points[i].id); points[i].secp.needsInversion() {
			products[i] = inverse
			secpField.Multiply(&inverse, &inverse, &points[i].secp.z)
		}
	}
	secpField.Invert(&inverse, &inverse)
	for i := len(points) - 1; i >= 0; i-- {
		if p := &points[i].secp; p.needsInversion() {
			secpField.Multiply(&products[i], &products[i], &inverse)
			secpField.Multiply(&inverse, &inverse, &p.z)
			p.divideByZ(&products[i])
		}
	}
}
