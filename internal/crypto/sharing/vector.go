package sharing

import (
	"cmp"

	"github.com/dilmun-keyvault/dilmun/internal/base/processors"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
)

func validateShape(c curve.ID, slotCount int) error {
	if err := c.Validate(); err != nil {
		return newMalformedError("%w", err)
	}
	if slotCount < 1 || slotCount > MaxSlotCount {
		return newMalformedError("slot count is %d, expected 1 to %d", slotCount, MaxSlotCount)
	}
	return nil
}

// slotsPerChunk public values take about 1 ms of one processor.
const slotsPerChunk = 64

// mapChunks calls compute in parallel for consecutive ranges of slots, and returns the results in order.
// It is for public values only, because nothing erases the stacks of its goroutines.
func mapChunks[Result any](slotCount int, compute func(first, end int) Result) []Result {
	results := make([]Result, (slotCount+slotsPerChunk-1)/slotsPerChunk)
	processors.RunInParallel(len(results), func(i int) { results[i] = compute(i*slotsPerChunk, min((i+1)*slotsPerChunk, slotCount)) })
	return results
}

// countSlots returns the length of a vector with one element of elementSize bytes per slot.
func countSlots(c curve.ID, vector []byte, elementSize int) (int, error) {
	slotCount := len(vector) / max(elementSize, 1) // An unknown curve has point size 0.
	if err := validateShape(c, slotCount); err != nil {
		return 0, err
	}
	if len(vector)%elementSize != 0 {
		return 0, newMalformedError("vector length %d is not a multiple of %d", len(vector), elementSize)
	}
	return slotCount, nil
}

// decodeElements fills elements from firstSlot of vector on. After an error they are zero.
func decodeElements[Element any](elements []Element, firstSlot int, c curve.ID, vector []byte, elementSize int, decode func(*Element, curve.ID, []byte) error) error {
	for i := range elements {
		if err := decode(&elements[i], c, vector[(firstSlot+i)*elementSize:][:elementSize]); err != nil {
			clear(elements)
			return newMalformedError("slot %d: %w", firstSlot+i, err)
		}
	}
	return nil
}

// decodeVector decodes one element of elementSize bytes per slot.
func decodeVector[Element any](c curve.ID, vector []byte, elementSize int, decode func(*Element, curve.ID, []byte) error) ([]Element, error) {
	slotCount, err := countSlots(c, vector, elementSize)
	if err != nil {
		return nil, err
	}
	elements := make([]Element, slotCount)
	if err := decodeElements(elements, 0, c, vector, elementSize, decode); err != nil {
		return nil, err
	}
	return elements, nil
}

// decodeShares returns secrets, which the caller must clear.
func decodeShares(c curve.ID, shares []byte) ([]curve.Scalar, error) {
	return decodeVector(c, shares, curve.ScalarSize, (*curve.Scalar).Decode)
}

func decodePoints(c curve.ID, vector []byte) ([]curve.Point, error) {
	slotCount, err := countSlots(c, vector, c.GetPointSize())
	if err != nil {
		return nil, err
	}
	points := make([]curve.Point, slotCount)
	errs := mapChunks(slotCount, func(first, end int) error {
		return decodeElements(points[first:end], first, c, vector, c.GetPointSize(), (*curve.Point).Decode)
	})
	if err := cmp.Or(errs...); err != nil {
		return nil, err
	}
	return points, nil
}

// storeShares overwrites shares, which has one slot per scalar.
func storeShares(shares []byte, scalars []curve.Scalar) {
	for slot := range scalars {
		*(*[curve.ScalarSize]byte)(shares[slot*curve.ScalarSize:]) = scalars[slot].Encode()
	}
}

func encodeShares(scalars []curve.Scalar) []byte {
	shares := make([]byte, len(scalars)*curve.ScalarSize)
	storeShares(shares, scalars)
	return shares
}

func encodePoints(c curve.ID, points []curve.Point) []byte {
	curve.NormalizePoints(points)
	vector := make([]byte, 0, len(points)*c.GetPointSize())
	for slot := range points {
		vector = points[slot].AppendEncoding(vector)
	}
	return vector
}
