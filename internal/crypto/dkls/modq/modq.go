// Package modq is constant-time arithmetic modulo the secp256k1 group order q,
// for the inner loops of the VOLE. Unlike the library's scalars, it needs no
// conversion to Montgomery form and reduces a sum of products only once.
package modq

import (
	"encoding/binary"
	"math/bits"

	secp256k1 "gitlab.com/yawning/secp256k1-voi"
)

// Size is the length of an encoded Element.
const Size = 32

// q = 2^256 - c, where c = 2^128 + c1*2^64 + c0.
const (
	c0 = 0x402da1732fc9bebf
	c1 = 0x4551231950b75fc4
)

// Element is an integer in four 64-bit limbs, least significant first. Add and
// Subtract require operands below q. A uniform 256-bit string meets that with
// probability 1 - 2^-127.6, so pseudorandom bytes are used without reduction.
type Element struct{ l0, l1, l2, l3 uint64 }

// Load reads the first Size bytes of encoding as a little-endian integer.
func Load(encoding []byte) Element {
	b := (*[Size]byte)(encoding)
	return Element{
		binary.LittleEndian.Uint64(b[0:]), binary.LittleEndian.Uint64(b[8:]),
		binary.LittleEndian.Uint64(b[16:]), binary.LittleEndian.Uint64(b[24:]),
	}
}

// Store is the inverse of Load.
func (a Element) Store(encoding []byte) {
	b := (*[Size]byte)(encoding)
	binary.LittleEndian.PutUint64(b[0:], a.l0)
	binary.LittleEndian.PutUint64(b[8:], a.l1)
	binary.LittleEndian.PutUint64(b[16:], a.l2)
	binary.LittleEndian.PutUint64(b[24:], a.l3)
}

// CopyToScalar sets scalar to a.
func (a Element) CopyToScalar(scalar *secp256k1.Scalar) {
	var encoding [Size]byte
	for i, limb := range [...]uint64{a.l3, a.l2, a.l1, a.l0} {
		binary.BigEndian.PutUint64(encoding[8*i:], limb)
	}
	scalar.SetBytes(&encoding)
	clear(encoding[:])
}

// IsCanonical reports whether a is below q.
func (a Element) IsCanonical() bool {
	_, carry := bits.Add64(a.l0, c0, 0)
	_, carry = bits.Add64(a.l1, c1, carry)
	_, carry = bits.Add64(a.l2, 1, carry)
	_, carry = bits.Add64(a.l3, 0, carry)
	return carry == 0
}

// applyMask returns a if mask is all ones, and zero if mask is zero.
func (a Element) applyMask(mask uint64) Element {
	return Element{a.l0 & mask, a.l1 & mask, a.l2 & mask, a.l3 & mask}
}

// Add returns a + b mod q.
func (a Element) Add(b Element) Element {
	l0, carry := bits.Add64(a.l0, b.l0, 0)
	l1, carry := bits.Add64(a.l1, b.l1, carry)
	l2, carry := bits.Add64(a.l2, b.l2, carry)
	l3, carry := bits.Add64(a.l3, b.l3, carry)
	return reduceOnce(l0, l1, l2, l3, carry)
}

// Subtract returns a - b mod q.
func (a Element) Subtract(b Element) Element {
	l0, borrow := bits.Sub64(a.l0, b.l0, 0)
	l1, borrow := bits.Sub64(a.l1, b.l1, borrow)
	l2, borrow := bits.Sub64(a.l2, b.l2, borrow)
	l3, borrow := bits.Sub64(a.l3, b.l3, borrow)
	// Adding q is subtracting c modulo 2^256.
	correction := Element{c0, c1, 1, 0}.applyMask(-borrow)
	l0, borrow = bits.Sub64(l0, correction.l0, 0)
	l1, borrow = bits.Sub64(l1, correction.l1, borrow)
	l2, borrow = bits.Sub64(l2, correction.l2, borrow)
	l3, _ = bits.Sub64(l3, 0, borrow)
	return Element{l0, l1, l2, l3}
}

// reduceOnce returns an integer of five limbs, below 2q, modulo q.
func reduceOnce(l0, l1, l2, l3, l4 uint64) Element {
	_, carry := bits.Add64(l0, c0, 0)
	_, carry = bits.Add64(l1, c1, carry)
	_, carry = bits.Add64(l2, 1, carry)
	_, carry = bits.Add64(l3, 0, carry)
	// Subtracting q is adding c modulo 2^256.
	correction := Element{c0, c1, 1, 0}.applyMask(-(carry | l4))
	l0, carry = bits.Add64(l0, correction.l0, 0)
	l1, carry = bits.Add64(l1, correction.l1, carry)
	l2, carry = bits.Add64(l2, correction.l2, carry)
	l3, _ = bits.Add64(l3, 0, carry)
	return Element{l0, l1, l2, l3}
}
