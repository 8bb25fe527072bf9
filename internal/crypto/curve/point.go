package curve

import "filippo.io/edwards25519"

// Point is a point of its curve. An Ed25519 point decoded from untrusted bytes
// may have a torsion component; see ClearCofactor.
type Point struct {
	ed   edwards25519.Point
	secp secpPoint
	id   ID
}

// GetCurve returns the curve of p, or 0 for the zero value.
func (p *Point) GetCurve() ID { return p.id }

// Set sets p = a.
func (p *Point) Set(a *Point) *Point {
	*p = *a
	return p
}

// SetIdentity sets p to the neutral element of c.
func (p *Point) SetIdentity(c ID) *Point {
	if selectCurve(&p.id, c, c) {
		p.ed.Set(edIdentity)
	} else {
		p.secp = secpIdentity
	}
	return p
}

// SetGenerator sets p to the base point G of c.
func (p *Point) SetGenerator(c ID) *Point {
	if selectCurve(&p.id, c, c) {
		p.ed.Set(edwards25519.NewGeneratorPoint())
	} else {
		p.secp = secpGenerator
	}
	return p
}

// Add sets p = a + b.
func (p *Point) Add(a, b *Point) *Point {
	if selectCurve(&p.id, a.id, b.id) {
		p.ed.Add(&a.ed, &b.ed)
	} else {
		sum := a.secp
		sum.add(&b.secp, false)
		p.secp = sum
	}
	return p
}

// Subtract sets p = a - b.
func (p *Point) Subtract(a, b *Point) *Point {
	var negated Point
	return p.Add(a, negated.Negate(b))
}

// Negate sets p = -a.
func (p *Point) Negate(a *Point) *Point {
	if selectCurve(&p.id, a.id, a.id) {
		p.ed.Negate(&a.ed)
	} else {
		p.secp = a.secp
		secpField.Negate(&p.secp.y, &p.secp.y)
	}
	return p
}

// Double sets p = 2 * a.
func (p *Point) Double(a *Point) *Point {
	if selectCurve(&p.id, a.id, a.id) {
		p.ed.Add(&a.ed, &a.ed)
	} else {
		p.secp = a.secp
		p.secp.double()
	}
	return p
}

// ClearCofactor sets p = 8 * a on Ed25519, which removes any torsion component,
// and p = a on secp256k1.
func (p *Point) ClearCofactor(a *Point) *Point {
	if p.Set(a); isEd25519(p.id, p.id) {
		p.ed.MultByCofactor(&p.ed)
	}
	return p
}

// HasSmallOrder reports whether ClearCofactor would give the identity.
func (p *Point) HasSmallOrder() bool {
	if isEd25519(p.id, p.id) {
		return hasSmallEdwardsOrder(&p.ed)
	}
	return p.IsIdentity()
}

// IsEqual reports whether p = other.
func (p *Point) IsEqual(other *Point) bool {
	var difference Point
	return difference.Subtract(p, other).IsIdentity()
}

// IsIdentity reports whether p is the neutral element.
func (p *Point) IsIdentity() bool {
	if isEd25519(p.id, p.id) {
		return p.ed.Equal(edIdentity) == 1
	}
	return secpField.IsZero(&p.secp.z)
}
