//go:build goexperiment.simd && amd64

package curve

import (
	"simd/archsimd"

	edfield "filippo.io/edwards25519/field"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/field"
)

// isFasterInLanes reports whether this CPU has vectors, and computes count base multiplications faster in them.
func isFasterInLanes(count int) bool {
	return archsimd.X86.AVX512() && count > 1
}

// Ed25519 is -x^2 + y^2 = 1 + d x^2 y^2. The vector paths use the formulas of Hisil,
// Wong, Carter and Dawson (ePrint 2008/522), which are complete on this curve.
var edTwiceD = parseElement("2406d9dc56dffce7198e80f2eef3d13000e0149a8283b156ebd69b9426b2f159")

// coordinates are X, Y, Z and, on Ed25519, T. On secp256k1 the last is zero.
type coordinates = [4]field.Element

func (c ID) getField() field.Field {
	if c == Ed25519 {
		return field.Ed25519
	}
	return secpField
}

func (p *Point) getCoordinates() (result coordinates) {
	if p.id == Secp256k1 {
		return coordinates{p.secp.x, p.secp.y, p.secp.z}
	}
	x, y, z, t := p.ed.ExtendedCoordinates()
	for i, coordinate := range [...]*edfield.Element{x, y, z, t} {
		result[i] = field.Load(coordinate.Bytes(), false)
	}
	return result
}

func (p *Point) setCoordinates(c ID, values *coordinates) {
	if !selectCurve(&p.id, c, c) {
		p.secp = secpPoint{values[0], values[1], values[2]}
		return
	}
	var converted [len(values)]edfield.Element
	var encoding [field.Size]byte
	for i := range values {
		field.Ed25519.Reduce(&values[i], &values[i])
		_, _ = converted[i].SetBytes(values[i].AppendBytes(encoding[:0], false)) // Fails only on another length.
	}
	if _, err := p.ed.SetExtendedCoordinates(&converted[0], &converted[1], &converted[2], &converted[3]); err != nil {
		panic("curve: the result of a vector path is not on the curve")
	}
}
