// Package curve gives the scalars and points of Ed25519 and secp256k1 one API.
// Scalars and Ed25519 points wrap library types. Points of secp256k1 are implemented here on package field, and
// with AVX2 or AVX-512 most multiplications on package lanes. Both use complete formulas, and are tested against the libraries.
//
// Scalar and Point are plain values that can live on the stack. As in math/big,
// the receiver holds the result and may alias an operand; it takes its curve
// from the operands, so a zero value is a valid receiver. Using a zero value as
// an operand, or mixing curves, is a programming error and panics. Decoders
// return errors, also for an unknown ID, and leave the receiver unchanged.
//
// Every operation is constant time unless its name says VarTime or its comment
// says that an argument must be public.
package curve

import (
	"errors"
	"fmt"
)

// ID names a curve. The values are part of the disk and wire formats.
type ID uint8

// The supported curves.
const (
	Ed25519   ID = 1
	Secp256k1 ID = 2
)

const (
	// ScalarSize is the length of a canonical scalar encoding: little endian
	// on Ed25519, big endian on secp256k1.
	ScalarSize = 32
	// WideScalarSize is the input length of Scalar.SetWideBytes.
	WideScalarSize = 64
	// MaxPointSize is the largest result of ID.GetPointSize.
	MaxPointSize = 33
	// UncompressedPointSize is the length of both coordinates of a point.
	UncompressedPointSize = 64
)

// IDs lists the supported curves.
var IDs = []ID{Ed25519, Secp256k1}

// Errors that decoders return or wrap.
var (
	ErrUnknownCurve  = errors.New("curve: unknown curve ID")
	ErrInvalidScalar = errors.New("curve: scalar encoding is not 32 bytes below the group order")
	ErrInvalidPoint  = errors.New("curve: bytes are not the canonical encoding of a point")
)

// Validate returns an error that wraps ErrUnknownCurve unless c is supported.
func (c ID) Validate() error {
	if c != Ed25519 && c != Secp256k1 {
		return fmt.Errorf("%w %d", ErrUnknownCurve, uint8(c))
	}
	return nil
}

// String returns the curve's name.
func (c ID) String() string {
	switch c {
	case Ed25519:
		return "ed25519"
	case Secp256k1:
		return "secp256k1"
	}
	return fmt.Sprintf("curve(%d)", uint8(c))
}

// GetPointSize returns the length of a compressed point, or 0 for an unknown ID.
func (c ID) GetPointSize() int {
	switch c {
	case Ed25519:
		return 32
	case Secp256k1:
		return 33
	}
	return 0
}

// isBigEndian reports the byte order of scalars and coordinates.
func (c ID) isBigEndian() bool { return c == Secp256k1 }

// selectCurve stores the common curve of two operands in result and reports
// whether it is Ed25519.
func selectCurve(result *ID, first, second ID) (isEd25519 bool) {
	if first != second || (first != Ed25519 && first != Secp256k1) {
		panic(fmt.Sprintf("curve: operands are uninitialized or on different curves: %v and %v", first, second))
	}
	*result = first
	return first == Ed25519
}

// isEd25519 is selectCurve for an operation without a result value.
func isEd25519(first, second ID) bool { return selectCurve(new(ID), first, second) }

// requireSecp256k1 panics unless both operands are on secp256k1.
func requireSecp256k1(first, second ID) {
	if isEd25519(first, second) {
		panic("curve: the operation is defined only on secp256k1")
	}
}

// eraseValue zeroes a secret. It is not inlined, because the compiler removes
// stores to a local variable that is not read again.
//
//go:noinline
func eraseValue[T any](secret *T) { *secret = *new(T) }
