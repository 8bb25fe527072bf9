// Package field is arithmetic in the coordinate fields of Ed25519 and
// secp256k1. In both, 2^256 is congruent to a small constant, so one
// implementation serves both.
//
// Every operation is constant time. The first argument receives the result and
// may alias an operand. A mask is a uint64 that is all zeros or all ones.
package field

import (
	"encoding/binary"
	"math"
	"math/bits"
)

// Size is the length of an encoded Element.
const Size = 32

// Element is any 256-bit integer, least significant limb first. Only Reduce
// returns the representative below the prime.
type Element [4]uint64

// Field identifies a prime p. Its value is 2^256 mod p.
type Field uint64

// The supported fields.
const (
	// Ed25519 has p = 2^255 - 19.
	Ed25519 Field = 38
	// Secp256k1 has p = 2^256 - 2^32 - 977.
	Secp256k1 Field = 1<<32 + 977
)

// GetPrime returns p.
func (f Field) GetPrime() Element {
	if f == Ed25519 {
		return Element{math.MaxUint64 - 18, math.MaxUint64, math.MaxUint64, math.MaxInt64}
	}
	return Element{-uint64(f), math.MaxUint64, math.MaxUint64, math.MaxUint64}
}

// Load returns the integer in the first Size bytes of encoding.
func Load(encoding []byte, isBigEndian bool) (x Element) {
	for i := range x {
		if isBigEndian {
			x[3-i] = binary.BigEndian.Uint64(encoding[8*i:])
		} else {
			x[i] = binary.LittleEndian.Uint64(encoding[8*i:])
		}
	}
	return x
}

// AppendBytes appends the bytes that Load reads to output. It does not reduce x.
func (x *Element) AppendBytes(output []byte, isBigEndian bool) []byte {
	for i := range x {
		if isBigEndian {
			output = binary.BigEndian.AppendUint64(output, x[3-i])
		} else {
			output = binary.LittleEndian.AppendUint64(output, x[i])
		}
	}
	return output
}

// Add sets z = x + y.
func (f Field) Add(z, x, y *Element) {
	r0, carry := bits.Add64(x[0], y[0], 0)
	r1, carry := bits.Add64(x[1], y[1], carry)
	r2, carry := bits.Add64(x[2], y[2], carry)
	r3, carry := bits.Add64(x[3], y[3], carry)
	r0, carry = bits.Add64(r0, uint64(f)&-carry, 0)
	z[1], carry = bits.Add64(r1, 0, carry)
	z[2], carry = bits.Add64(r2, 0, carry)
	z[3], carry = bits.Add64(r3, 0, carry)
	// After a second overflow r0 is below f, so this addition has no carry.
	z[0] = r0 + uint64(f)&-carry
}

// Subtract sets z = x - y.
func (f Field) Subtract(z, x, y *Element) {
	r0, borrow := bits.Sub64(x[0], y[0], 0)
	r1, borrow := bits.Sub64(x[1], y[1], borrow)
	r2, borrow := bits.Sub64(x[2], y[2], borrow)
	r3, borrow := bits.Sub64(x[3], y[3], borrow)
	r0, borrow = bits.Sub64(r0, uint64(f)&-borrow, 0)
	z[1], borrow = bits.Sub64(r1, 0, borrow)
	z[2], borrow = bits.Sub64(r2, 0, borrow)
	z[3], borrow = bits.Sub64(r3, 0, borrow)
	// After a second underflow r0 is at least 2^64 - f, so this subtraction has no borrow.
	z[0] = r0 - uint64(f)&-borrow
}

// Negate sets z = -x.
func (f Field) Negate(z, x *Element) { f.Subtract(z, &Element{}, x) }

// Reduce sets z to the representative of x below p.
func (f Field) Reduce(z, x *Element) {
	prime := f.GetPrime()
	*z = *x
	for range 2 { // 2^256 < 3p
		var difference Element
		var borrow uint64
		difference[0], borrow = bits.Sub64(z[0], prime[0], 0)
		difference[1], borrow = bits.Sub64(z[1], prime[1], borrow)
		difference[2], borrow = bits.Sub64(z[2], prime[2], borrow)
		difference[3], borrow = bits.Sub64(z[3], prime[3], borrow)
		Assign(z, &difference, borrow-1)
	}
}

// IsZero reports whether x is 0 modulo p.
func (f Field) IsZero(x *Element) bool {
	var reduced Element
	f.Reduce(&reduced, x)
	return reduced[0]|reduced[1]|reduced[2]|reduced[3] == 0
}

// IsEqual reports whether x = y modulo p.
func (f Field) IsEqual(x, y *Element) bool {
	var difference Element
	f.Subtract(&difference, x, y)
	return f.IsZero(&difference)
}

// GetBits returns count bits of x from firstBit, which must be public. Bits
// below 0 and above 255 are zero.
func (x *Element) GetBits(firstBit, count int) uint64 {
	var window uint64
	if firstBit < 0 {
		window = x[0] << -firstBit
	} else if limb, shift := firstBit/64, uint(firstBit%64); limb < len(x) {
		if window = x[limb] >> shift; limb+1 < len(x) {
			window |= x[limb+1] << 1 << (63 - shift)
		}
	}
	return window & (1<<count - 1)
}
