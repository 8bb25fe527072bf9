package groupstate

import (
	"maps"
	"math"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// These are the rules for a Report with HasConflict, which one corrupt member can cause. If the other branch exists, it may
// have assigned any free slot, and may have cancelled any pending deletion or owner recovery.

// refutationSeatCount members on this log show that no other branch has acknowledged a change. That takes 4 members,
// so 3 of them would have to be corrupt, or restored unnoticed.
const refutationSeatCount = seat.Count - 1

// Conflict is the effect of the reported conflicts on the delays.
type Conflict struct {
	// Suspended is like Abandonment.Suspended. Index is the first report's entry, or the last that added a key to it.
	Suspended map[uint64]bool `cbor:"1,keyasint,omitempty"`
	Index     uint64          `cbor:"2,keyasint,omitempty"`
	// Followers holds the seats that have reported the entry at Index.
	Followers seat.Set `cbor:"3,keyasint,omitempty"`
	// Renewed holds the seats that have rejoined or were replaced since all seats last reported in one tick without a conflict. Their former logs may be the other branch.
	Renewed seat.Set `cbor:"4,keyasint,omitempty"`
	// HasEnded says that the last conflict was refuted and is no longer reported, so the next report is of another.
	HasEnded bool `cbor:"5,keyasint,omitempty"`
}

// IsZero reports whether the encoding of the state omits c.
func (c Conflict) IsZero() bool {
	return len(c.Suspended) == 0 && c.Index == 0 && c.Renewed == 0 && !c.HasEnded
}

// holdEveryShard follows the report of a conflict. If no order has suspended the delays, the first report of each conflict does.
func (s *State) holdEveryShard() {
	suspended := &s.Abandonment.Suspended
	if s.suspendsOnConflict() {
		suspended = &s.Conflict.Suspended
	}
	previousCount := len(s.Conflict.Suspended)
	for number, shard := range s.Shards {
		if s.Abandonment.Awaited == 0 && (shard.ErasureHeldUntilMS != math.MaxInt64 || s.Conflict.HasEnded) {
			*suspended = s.addPendingDelays(*suspended, uint32(number))
		}
		shard.ErasureHeldUntilMS = math.MaxInt64
	}
	if !s.suspendsOnConflict() {
		s.recordLoss()
		return
	}
	// The return of the abandoned members says nothing about a conflict among the others.
	for key := range s.Abandonment.Suspended {
		*suspended = addElement(*suspended, key)
	}
	if len(*suspended) > previousCount || s.Conflict.Index == 0 {
		s.Conflict.Index, s.Conflict.Followers, s.Conflict.HasEnded = s.Index, 0, false
	}
}

// observeFollowers follows holdEveryShard in a tick, and lets the delays run again once the reports refute the conflict. The erasure hold stays.
func (s *State) observeFollowers(reports []Report) {
	c := &s.Conflict
	for _, report := range reports {
		if c.Index != 0 && report.SettledIndex >= c.Index {
			c.Followers = c.Followers.With(report.Seat)
		}
	}
	isReported := slices.ContainsFunc(reports, func(report Report) bool { return report.HasConflict })
	if (c.Followers &^ c.Renewed).GetSize() >= refutationSeatCount {
		if c.Suspended = nil; !isReported {
			*c = Conflict{Renewed: c.Renewed, HasEnded: true}
		}
	}
	// An absent seat may hold another branch, which it reveals only at its return.
	if len(c.Suspended) == 0 && len(reports) == seat.Count && !isReported {
		c.Renewed = 0
	}
}

// cancelUnrefutedDelays follows the order that gives up the other branch. That may have acknowledged a cancellation, and a wrong cancellation loses no key.
func (s *State) cancelUnrefutedDelays() {
	s.cancelDelays(slices.Sorted(maps.Keys(s.Conflict.Suspended)))
	s.Conflict = Conflict{Renewed: s.Conflict.Renewed}
}
