package curve

import (
	"math/bits"

	"gitlab.com/yawning/secp256k1-voi"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/field"
)

// On secp256k1, lambda * (x, y) = (beta * x, y). Writing a scalar as
// k1 + k2 * lambda with |k1|, |k2| < 2^128 halves the doublings (Gallant,
// Lambert and Vanstone). The lattice basis is (a1, b1), (a2, b2).
var (
	secpBeta   = parseElement("7ae96a2b657c07106e64479eac3434e99cf0497512f58995c1396c28719501ee")
	secpLambda = toSecpScalar(parseElement("5363ad4cc05c30e0a5261c028812645a122e22ea20816678df02967c1b23bd72"))
	// secpNegatedBasis is -b1 and -b2.
	secpNegatedBasis = [2]secp256k1.Scalar{
		toSecpScalar(parseElement("00000000000000000000000000000000e4437ed6010e88286f547fa90abfe4c3")),
		toSecpScalar(parseElement("fffffffffffffffffffffffffffffffe8a280ac50774346dd765cda83db1562c")),
	}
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

func toSecpScalar(integer field.Element) (scalar secp256k1.Scalar) {
	var encoding [ScalarSize]byte
	integer.AppendBytes(encoding[:0], true)
	scalar.SetBytes(&encoding)
	return scalar
}

// splitScalar returns k1 and k2 for a scalar of secp256k1.
func splitScalar(scalar *Scalar) (parts [2]scalarPart) {
	k := scalar.toInteger()
	halves := [2]Scalar{*scalar, {id: Secp256k1}}
	k1, k2 := &halves[0].secp, &halves[1].secp
	var term secp256k1.Scalar
	for i := range secpBasisRatios {
		term = toSecpScalar(multiplyAndRound(&k, &secpBasisRatios[i]))
		k2.Add(k2, term.Multiply(&term, &secpNegatedBasis[i]))
	}
	k1.Subtract(k1, term.Multiply(k2, &secpLambda))
	for i := range halves {
		half := &halves[i]
		isHigh := half.secp.IsGreaterThanHalfN()
		half.secp.ConditionalNegate(&half.secp, isHigh)
		parts[i] = scalarPart{half.toInteger(), -isHigh}
		half.Erase()
	}
	eraseValue(&k)
	eraseValue(&term)
	return parts
}

// multiplyAndRound returns the integer nearest to x * y / 2^384.
func multiplyAndRound(x, y *field.Element) field.Element {
	var product [8]uint64
	for i := range x {
		for j := range y {
			high, low := bits.Mul64(x[i], y[j])
			low, carry := bits.Add64(low, product[i+4], 0)
			high += carry
			product[i+j], carry = bits.Add64(product[i+j], low, 0)
			product[i+4] = high + carry
		}
	}
	low, carry := bits.Add64(product[6], product[5]>>63, 0)
	return field.Element{low, product[7] + carry}
}

func (p *secpPoint) multiplyByLambda() { secpField.Multiply(&p.x, &p.x, &secpBeta) }
