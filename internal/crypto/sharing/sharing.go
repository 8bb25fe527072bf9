// Package sharing is the algebra of a shard: degree-3 Shamir shares of many
// keys at x = 1..7, generated, refreshed, checked and repaired as one vector.
// It does no I/O and draws no randomness.
//
// Key generation (DeriveShares) and refresh (AddZeroSharing) use pseudorandom
// secret sharing after Cramer, Damgård and Ishai (TCC 2005): a seed belongs to a
// set T of seats, is known to the seats outside T, and is expanded into one
// multiple per slot of a polynomial that is zero on T. Checksums tie a member's
// shares to the public keys with one curve point.
//
// A share vector is the concatenation of one canonical 32-byte scalar per slot,
// and a point vector that of one compressed point per slot. The derivations
// define stored data: changing one needs a new version in its domain string.
// Operations on shares and seeds are constant time. Malformed input gives an
// error and changes no argument.
package sharing

import (
	"errors"
	"fmt"
	"io"

	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// MaxSlotCount bounds the length of every vector. Slots are 16-bit numbers.
const MaxSlotCount = 1 << 16

// Seed is the secret input of the pseudorandom function. The zero value means
// "not held".
type Seed [32]byte

// Format implements fmt.Formatter so that no verb prints the seed.
func (Seed) Format(state fmt.State, _ rune) { _, _ = io.WriteString(state, "seed (redacted)") }

// Seed i of a refresh or a key generation is held by the seats that are not in
// set i of the matching list. Callers must not modify the lists.
var (
	// RefreshSets lists the 21 pairs of seats.
	RefreshSets = seat.ListSets(seat.Threshold - 2)
	// KeygenSets lists the 35 triples of seats.
	KeygenSets = seat.ListSets(seat.Threshold - 1)
)

var (
	// ErrMalformed is wrapped by every error for an invalid length, count,
	// index, curve or encoding.
	ErrMalformed = errors.New("sharing: malformed input")
	// ErrChecksumMismatch is returned by VerifyChecksums for well-formed
	// checksums that are inconsistent.
	ErrChecksumMismatch = errors.New("sharing: checksums do not lie on one degree-3 polynomial through the key checksum")
)

func newMalformedError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %w", ErrMalformed, fmt.Errorf(format, arguments...))
}

func validateSeat(name string, index seat.Index) error {
	if !index.IsValid() {
		return newMalformedError("%s is seat %d, expected 0 to %d", name, index, seat.Count-1)
	}
	return nil
}
