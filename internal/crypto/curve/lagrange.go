package curve

import (
	"fmt"

	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// LagrangeDenominator is 6!, a multiple of the denominator of every Lagrange
// coefficient over x = 1..7: that of seat i divides i! * (6-i)!.
const LagrangeDenominator = 720

var denominatorInverses = func() (inverses [Secp256k1 + 1]Scalar) {
	for _, c := range IDs {
		inverses[c].Invert(new(Scalar).SetUint64(c, LagrangeDenominator))
	}
	return inverses
}()

// GetX returns the x coordinate of a seat's Shamir share.
func GetX(index seat.Index) int64 { return int64(index) + 1 }

// ComputeLagrangeNumerator returns LagrangeDenominator times the coefficient of
// member's share in the interpolation at x, from 0 to 7, of the shares of
// members. It panics unless members is valid and contains member.
func ComputeLagrangeNumerator(members seat.Set, member seat.Index, x int64) int64 {
	if !members.IsValid() || !members.Has(member) {
		panic(fmt.Sprintf("curve: seat %d is not in the valid set %07b", member, members))
	}
	numerator, denominator := int64(LagrangeDenominator), int64(1)
	for other := range members.Without(member).All() {
		numerator *= x - GetX(other)
		denominator *= GetX(member) - GetX(other)
	}
	return numerator / denominator
}

// SetLagrange sets s to the coefficient of member's share in the interpolation
// of the secret (x = 0) from the shares of members. It costs one modular
// multiplication, and panics unless members is valid and contains member.
func (s *Scalar) SetLagrange(c ID, members seat.Set, member seat.Index) *Scalar {
	return s.SetLagrangeAt(c, members, member, 0)
}

// SetLagrangeAt is SetLagrange for the value at x, from 0 to 7.
func (s *Scalar) SetLagrangeAt(c ID, members seat.Set, member seat.Index, x int64) *Scalar {
	return s.SetLagrangeNumerator(c, ComputeLagrangeNumerator(members, member, x))
}

// SetLagrangeNumerator sets s = numerator / LagrangeDenominator.
func (s *Scalar) SetLagrangeNumerator(c ID, numerator int64) *Scalar {
	return s.Multiply(s.SetInt64(c, numerator), &denominatorInverses[c])
}
