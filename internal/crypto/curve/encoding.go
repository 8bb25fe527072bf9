package curve

import (
	"bytes"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/field"
)

// secpIdentityEncoding extends the fixed-length encoding of BIP-327 (cbytes_ext)
// to uncompressed points.
var secpIdentityEncoding [UncompressedPointSize]byte

// Decode sets p to the point of c with the given public, canonical compressed
// encoding. It accepts the identity, which is 33 zero bytes on secp256k1, and
// Ed25519 points outside the prime-order subgroup. It costs a square root.
func (p *Point) Decode(c ID, encoding []byte) error {
	if err := c.Validate(); err != nil {
		return err
	}
	if len(encoding) != c.GetPointSize() {
		return ErrInvalidPoint
	}
	decoded := Point{id: c}
	var isValid bool
	switch {
	case c == Ed25519:
		isValid = decodeEdwards(&decoded.ed, encoding)
	case encoding[0]&^1 == 2:
		isValid = decoded.secp.decompress(field.Load(encoding[1:], true), uint64(encoding[0]&1))
	default:
		decoded.secp, isValid = secpIdentity, bytes.Equal(encoding, secpIdentityEncoding[:len(encoding)])
	}
	return p.setIfValid(&decoded, isValid)
}

// DecodeUncompressed is Decode for the result of AppendUncompressed, and needs
// no square root.
func (p *Point) DecodeUncompressed(c ID, encoding []byte) error {
	if err := c.Validate(); err != nil {
		return err
	}
	if len(encoding) != UncompressedPointSize {
		return ErrInvalidPoint
	}
	decoded := Point{id: c}
	var isValid bool
	switch {
	case c == Ed25519:
		isValid = decodeEdwardsUncompressed(&decoded.ed, encoding)
	case bytes.Equal(encoding, secpIdentityEncoding[:]):
		decoded.secp, isValid = secpIdentity, true
	default:
		isValid = decoded.secp.setAffine(field.Load(encoding, true), field.Load(encoding[field.Size:], true))
	}
	return p.setIfValid(&decoded, isValid)
}

func (p *Point) setIfValid(decoded *Point, isValid bool) error {
	if !isValid {
		return ErrInvalidPoint
	}
	*p = *decoded
	return nil
}

// NormalizePoints converts points of one curve to affine coordinates with one
// shared inversion, after which encoding them needs none. Whether a point is
// the identity must be public.
func NormalizePoints(points []Point) {
	switch {
	case len(points) == 0:
	case points[0].id == Ed25519:
		normalizeEdwards(points)
	default:
		normalizeWeierstrass(points)
	}
}

// AppendEncoding appends the GetPointSize bytes that Decode accepts to output.
// Whether p is the identity must be public.
func (p *Point) AppendEncoding(output []byte) []byte {
	switch {
	case isEd25519(p.id, p.id):
		encoding := encodeEdwards(&p.ed)
		return append(output, encoding[:]...)
	case p.IsIdentity():
		return append(output, secpIdentityEncoding[:MaxPointSize]...)
	}
	x, y := p.secp.computeAffine()
	return x.AppendBytes(append(output, 2|byte(y[0]&1)), true)
}

// Encode returns the compressed encoding of p in a new slice.
func (p *Point) Encode() []byte { return p.AppendEncoding(make([]byte, 0, MaxPointSize)) }

// AppendUncompressed appends x and y, in the byte order of the curve's scalars,
// to output. The identity of secp256k1 is all zeros, and whether p is the
// identity must be public.
func (p *Point) AppendUncompressed(output []byte) []byte {
	if isEd25519(p.id, p.id) {
		x, y := computeEdwardsAffine(&p.ed)
		return append(append(output, x[:]...), y[:]...)
	}
	x, y := p.secp.computeAffine()
	return y.AppendBytes(x.AppendBytes(output, true), true)
}

// SEC1Point is the uncompressed encoding of SEC 1, section 2.3.3.
type SEC1Point = [1 + UncompressedPointSize]byte

const sec1Prefix = 4

// EncodeSEC1 returns the encoding of a secp256k1 point. DecodeSEC1 rejects that of the identity.
func (p *Point) EncodeSEC1() SEC1Point {
	encoding := SEC1Point{sec1Prefix}
	p.AppendUncompressed(encoding[:1])
	return encoding
}

// DecodeSEC1 sets p to a secp256k1 point other than the identity.
func (p *Point) DecodeSEC1(encoding *SEC1Point) error {
	if encoding[0] != sec1Prefix || bytes.Equal(encoding[1:], secpIdentityEncoding[:]) {
		return ErrInvalidPoint
	}
	return p.DecodeUncompressed(Secp256k1, encoding[1:])
}

// DecodePublicKey is Decode, but rejects the identity.
func (p *Point) DecodePublicKey(c ID, encoding []byte) error {
	var decoded Point
	if err := decoded.Decode(c, encoding); err != nil {
		return err
	}
	if decoded.IsIdentity() {
		return ErrInvalidPoint
	}
	*p = decoded
	return nil
}
