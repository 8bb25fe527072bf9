package sharing

import (
	"fmt"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// ComputeRepairPart returns self's summand of the recipient's shares: its own
// shares times their Lagrange coefficient, plus masks that cancel in the sum
// over the 4 helpers. The part is secret and must be encrypted to the recipient.
//
// pairSeeds[j] is known only to self and helper j; other entries are ignored.
// It must be new for every shard, epoch and attempt: the difference of two
// parts with equal masks reveals shares.
func ComputeRepairPart(
	c curve.ID, self seat.Index, helpers seat.Set, recipient seat.Index, pairSeeds [seat.Count]Seed, shares []byte,
) ([]byte, error) {
	defer clear(pairSeeds[:])
	if err := validateSeat("recipient", recipient); err != nil {
		return nil, err
	}
	if !helpers.IsValid() || helpers.GetSize() != seat.Threshold || !helpers.Has(self) || helpers.Has(recipient) {
		return nil, newMalformedError("helpers %07b must be %d seats that include self (%d) and exclude the recipient (%d)",
			helpers, seat.Threshold, self, recipient)
	}
	masks := make([]term, 0, seat.Threshold-1)
	for other := range helpers.Without(self).All() {
		if pairSeeds[other].isZero() {
			return nil, newMalformedError("pair seed for helper %d is zero", other)
		}
		// A corrupt helper can make its pair seed equal to another, whose mask may have the opposite sign.
		mask := term{newStream("repair", c, &pairSeeds[other], byte(helpers), byte(recipient), byte(seat.NewSet(self, other))), 1}
		if other < self {
			mask.factor = -1
		}
		masks = append(masks, mask)
	}
	scalars, err := decodeShares(c, shares)
	if err != nil {
		return nil, err
	}
	defer clear(scalars)
	var coefficient curve.Scalar
	coefficient.SetLagrangeAt(c, helpers, self, curve.GetX(recipient))
	for slot := range scalars {
		scalars[slot].Multiply(&scalars[slot], &coefficient)
	}
	addTerms(c, masks, scalars)
	return encodeShares(scalars), nil
}

// SumRepairParts returns the recipient's shares from the parts of all 4
// helpers. The result is unverified: check it with newly drawn weights.
func SumRepairParts(c curve.ID, parts [][]byte) ([]byte, error) {
	if len(parts) != seat.Threshold {
		return nil, newMalformedError("%d repair parts, expected %d", len(parts), seat.Threshold)
	}
	var summands [seat.Threshold][]curve.Scalar
	defer func() {
		for _, scalars := range summands {
			clear(scalars)
		}
	}()
	for i, part := range parts {
		if len(part) != len(parts[0]) {
			return nil, newMalformedError("repair part %d has %d bytes, part 0 has %d", i, len(part), len(parts[0]))
		}
		var err error
		if summands[i], err = decodeShares(c, part); err != nil {
			return nil, fmt.Errorf("repair part %d: %w", i, err)
		}
	}
	sums := summands[0]
	for _, scalars := range summands[1:] {
		for slot := range sums {
			sums[slot].Add(&sums[slot], &scalars[slot])
		}
	}
	return encodeShares(sums), nil
}
