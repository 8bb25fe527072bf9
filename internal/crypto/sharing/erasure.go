package sharing

import (
	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
)

func validateSlots(slots []int, slotCount int) error {
	for _, slot := range slots {
		if slot < 0 || slot >= slotCount {
			return newMalformedError("slot is %d, expected 0 to %d", slot, slotCount-1)
		}
	}
	return nil
}

// EraseShares sets the shares in the given slots to 0. With their public keys removed
// by SubtractKeys, the checksums verify only if those shares are gone.
func EraseShares(shares []byte, slots []int) error {
	if err := validateSlots(slots, len(shares)/curve.ScalarSize); err != nil {
		return err
	}
	for _, slot := range slots {
		clear(shares[slot*curve.ScalarSize:][:curve.ScalarSize])
	}
	return nil
}

// SubtractKeys returns keyChecksum without the public keys in the given slots,
// which must be distinct. Its cost is proportional to their number.
func SubtractKeys(c curve.ID, w Weights, keyChecksum, publicKeys []byte, slots []int) ([]byte, error) {
	var checksum curve.Point
	if err := checksum.Decode(c, keyChecksum); err != nil {
		return nil, newMalformedError("key checksum: %w", err)
	}
	pointSize := c.GetPointSize()
	if err := w.validateFor(c, len(publicKeys)/pointSize); err != nil {
		return nil, err
	}
	if err := validateSlots(slots, len(w.values)); err != nil {
		return nil, err
	}
	weights, keys := make([]curve.Scalar, len(slots)), make([]curve.Point, len(slots))
	for i, slot := range slots {
		if err := keys[i].Decode(c, publicKeys[slot*pointSize:][:pointSize]); err != nil {
			return nil, newMalformedError("slot %d: %w", slot, err)
		}
		weights[i] = w.values[slot]
	}
	return checksum.Subtract(&checksum, new(curve.Point).SumProductsVarTime(c, weights, keys)).Encode(), nil
}
