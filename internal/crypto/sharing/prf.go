package sharing

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// PRF(seed, slot) is the little-endian integer in bytes 48*slot to 48*slot+47
// of the AES-256-CTR stream with a zero IV and the key
//
//	SHA-256("dilmun/v1/sharing/" | purpose | 0x00 | curve ID | context | seed)
//
// Its 384 bits are within 2^-128 of uniform modulo either group order.
const (
	prfSize   = 48
	limbCount = prfSize / 4
	// chunkSlotCount keeps the stream buffer and accumulators in the L1 cache.
	chunkSlotCount = 64
)

func newStream(purpose string, c curve.ID, seed *Seed, context ...byte) cipher.Stream {
	var buffer [96]byte
	defer clear(buffer[:])
	input := append(append(buffer[:0], "dilmun/v1/sharing/"...), purpose...)
	input = append(append(append(input, 0, byte(c)), context...), seed[:]...)
	key := sha256.Sum256(input)
	defer clear(key[:])
	block, _ := aes.NewCipher(key[:]) // Fails only on another key length.
	var iv [aes.BlockSize]byte
	return cipher.NewCTR(block, iv[:])
}

func (s *Seed) isZero() bool {
	var zero Seed
	return subtle.ConstantTimeCompare(s[:], zero[:]) == 1
}

// term represents factor * PRF(seed, slot).
type term struct {
	stream cipher.Stream
	factor int64
}

// buildTerms returns self's terms of the sharing in which seeds[i] multiplies
// the polynomial scale * product of (x - j) over the seats j of sets[i].
func buildTerms(purpose string, c curve.ID, self seat.Index, sets []seat.Set, seeds []Seed, scale int64) ([]term, error) {
	if err := validateSeat("self", self); err != nil {
		return nil, err
	}
	if len(seeds) != len(sets) {
		return nil, newMalformedError("%s has %d seeds, expected %d", purpose, len(seeds), len(sets))
	}
	terms := make([]term, 0, len(sets))
	for i, set := range sets {
		if set.Has(self) {
			continue
		}
		if seeds[i].isZero() {
			return nil, newMalformedError("%s seed %d is zero, but seat %d must hold it", purpose, i, self)
		}
		factor := scale
		for root := range set.All() {
			factor *= curve.GetX(self) - curve.GetX(root)
		}
		terms = append(terms, term{newStream(purpose, c, &seeds[i]), factor})
	}
	return terms, nil
}

// accumulator is a signed integer in radix 2^32 with unpropagated carries. At
// most 20 terms with factors up to 210 keep each limb below 2^45 in magnitude.
type accumulator [limbCount]int64

// addTerms adds the sum of terms to each slot's scalar. The sum is taken over
// the integers and reduced once; see journal/refresh-scheme.md.
func addTerms(c curve.ID, terms []term, scalars []curve.Scalar) {
	sums := make([]accumulator, min(len(scalars), chunkSlotCount))
	buffer := make([]byte, len(sums)*prfSize)
	defer clear(buffer)
	var reduced, bias curve.Scalar
	defer reduced.Erase()
	new(accumulator).reduceWithBias(c, &bias)
	for chunk := range slices.Chunk(scalars, chunkSlotCount) {
		for _, t := range terms {
			clear(buffer)
			t.stream.XORKeyStream(buffer, buffer)
			for slot := range chunk {
				sums[slot].addProduct(t.factor, (*[prfSize]byte)(buffer[slot*prfSize:]))
			}
		}
		for slot := range chunk {
			sums[slot].reduceWithBias(c, &reduced)
			chunk[slot].Add(&chunk[slot], reduced.Subtract(&reduced, &bias))
		}
		clear(sums)
	}
}

func (a *accumulator) addProduct(factor int64, value *[prfSize]byte) {
	for i := range a {
		a[i] += factor * int64(binary.LittleEndian.Uint32(value[4*i:]))
	}
}

// reduceWithBias sets result = a + 2^415 modulo the group order. The bias makes
// the integer positive without a branch on its sign.
func (a *accumulator) reduceWithBias(c curve.ID, result *curve.Scalar) {
	var wide [curve.WideScalarSize]byte
	var carry int64
	for i, limb := range a {
		carry += limb
		binary.LittleEndian.PutUint32(wide[4*i:], uint32(carry))
		carry >>= 32
	}
	binary.LittleEndian.PutUint32(wide[prfSize:], uint32(carry+1<<31))
	if c == curve.Secp256k1 {
		slices.Reverse(wide[:])
	}
	result.SetWideBytes(c, &wide)
	clear(wide[:])
}
