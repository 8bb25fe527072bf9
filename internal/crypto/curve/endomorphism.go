package curve

import (
	"math/bits"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/field"
)

// On secp256k1, lambda * (x, y) = (beta * x, y). Writing a scalar as
// k1 + k2 * lambda with |k1|, |k2| < 2^128 halves the doublings (Gallant,
// Lambert and Vanstone). The lattice basis is (a1, b1), (a2, b2).
var (
	secpBeta = parseElement("7ae96a2b657c07106e64479eac3434e99cf0497512f58995c1396c28719501ee")
	// secpBasis is a1 and a2, and then b1 and b2, in two's complement.
	secpBasis = [2][2]field.Element{{
		parseElement("000000000000000000000000000000003086d221a7d46bcde86c90e49284eb15"),
		parseElement("0000000000000000000000000000000114ca50f7a8e2f3f657c1108d9d44cfd8"),
	}, {
		parseElement("ffffffffffffffffffffffffffffffff1bbc8129fef177d790ab8056f5401b3d"),
		parseElement("000000000000000000000000000000003086d221a7d46bcde86c90e49284eb15"),
	}}
	// secpBasisRatios is 2^384 / order times b2 and -b1, rounded.
	secpBasisRatios = [2]field.Element{
		parseElement("3086d221a7d46bcde86c90e49284eb153daa8a1471e8ca7fe893209a45dbb031"),
		parseElement("e4437ed6010e88286f547fa90abfe4c4221208ac9df506c61571b4ae8ac47f71"),
	}
)

// scalarPart is a signed integer. isNegative is a mask.
type scalarPart struct {
	magnitude  field.Element
	isNegative uint64
}

// splitScalar returns k1 and k2 for a scalar of secp256k1: (k, 0) minus the nearest point of the lattice.
// Both are small, so it computes modulo 2^256.
func splitScalar(scalar *Scalar) (parts [2]scalarPart) {
	k := scalar.toInteger()
	parts[0].magnitude = k
	for i := range secpBasisRatios {
		// The factor is the integer nearest to k * ratio / 2^384.
		product := multiplyIntegers(k[:], &secpBasisRatios[i])
		var factor [2]uint64
		var carry uint64
		factor[0], carry = bits.Add64(product[6], product[5]>>63, 0)
		factor[1] = product[7] + carry
		for j := range parts {
			product = multiplyIntegers(factor[:], &secpBasis[j][i])
			subtractInteger(&parts[j].magnitude, (*field.Element)(product[:]))
		}
		eraseValue(&product)
		eraseValue(&factor)
	}
	for i := range parts {
		x := &parts[i].magnitude
		mask := -(x[3] >> 63)
		*x, parts[i].isNegative = field.Element{x[0] ^ mask, x[1] ^ mask, x[2] ^ mask, x[3] ^ mask}, mask
		subtractInteger(x, &field.Element{mask, mask, mask, mask})
	}
	eraseValue(&k)
	return parts
}

// subtractInteger sets x -= y modulo 2^256.
func subtractInteger(x, y *field.Element) {
	var borrow uint64
	for i := range x {
		x[i], borrow = bits.Sub64(x[i], y[i], borrow)
	}
}

// multiplyIntegers returns x * y, for an x of at most 4 words.
func multiplyIntegers(x []uint64, y *field.Element) (product [8]uint64) {
	for i := range x {
		for j := range y {
			high, low := bits.Mul64(x[i], y[j])
			low, carry := bits.Add64(low, product[i+4], 0)
			high += carry
			product[i+j], carry = bits.Add64(product[i+j], low, 0)
			product[i+4] = high + carry
		}
	}
	return product
}

func (p *secpPoint) multiplyByLambda() { secpField.Multiply(&p.x, &p.x, &secpBeta) }
