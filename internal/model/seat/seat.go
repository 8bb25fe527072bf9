// Package seat numbers the members of a group and represents sets of them.
package seat

import (
	"fmt"
	"iter"
	"log/slog"
	"math/bits"
)

const (
	// Count is the number of members in a group.
	Count = 7
	// Threshold is the number of members that sign, and the Raft majority.
	Threshold = 4
)

// Index is a member's position in its group, from 0 to Count-1. Its Shamir
// share is the evaluation at x = Index+1.
type Index uint8

// IsValid reports whether i is below Count.
func (i Index) IsValid() bool { return i < Count }

// Set is a bit mask of seats.
type Set uint8

// Full contains every seat.
const Full Set = 1<<Count - 1

// NewSet returns the set of the given seats.
func NewSet(indexes ...Index) Set {
	var s Set
	for _, i := range indexes {
		s = s.With(i)
	}
	return s
}

// IsValid reports whether s contains only seats below Count.
func (s Set) IsValid() bool { return s <= Full }

// Has reports whether s contains i.
func (s Set) Has(i Index) bool { return s&(1<<i) != 0 }

// With returns s with i added.
func (s Set) With(i Index) Set { return s | 1<<i }

// Without returns s with i removed.
func (s Set) Without(i Index) Set { return s &^ (1 << i) }

// String lists the seats as numbers, such as [0 2 5].
func (s Set) String() string { return fmt.Sprint(s.listNumbers()) }

// LogValue implements slog.LogValuer.
func (s Set) LogValue() slog.Value { return slog.AnyValue(s.listNumbers()) }

func (s Set) listNumbers() []int {
	numbers := []int{}
	for rest := uint8(s); rest != 0; rest &= rest - 1 {
		numbers = append(numbers, bits.TrailingZeros8(rest))
	}
	return numbers
}

// GetSize returns the number of seats in s.
func (s Set) GetSize() int { return bits.OnesCount8(uint8(s)) }

// GetPosition returns the number of seats of s that are below i.
func (s Set) GetPosition(i Index) int { return (s & (1<<i - 1)).GetSize() }

// All iterates over the valid seats of s in ascending order.
func (s Set) All() iter.Seq[Index] {
	return func(yield func(Index) bool) {
		for i := range Index(Count) {
			if s.Has(i) && !yield(i) {
				return
			}
		}
	}
}

// Filter returns the seats of s for which keep returns true.
func (s Set) Filter(keep func(Index) bool) Set {
	var kept Set
	for i := range s.All() {
		if keep(i) {
			kept = kept.With(i)
		}
	}
	return kept
}

// ListSets returns every set of size seats, in ascending order of bit mask.
func ListSets(size int) []Set {
	var sets []Set
	for s := range Full + 1 {
		if s.GetSize() == size {
			sets = append(sets, s)
		}
	}
	return sets
}
