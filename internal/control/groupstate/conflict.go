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
	// Suspended is like Abandonment.Suspended. Index is the last tick that suspended the delays, or 0 once the conflict has ended.
	Suspended map[uint64]bool `cbor:"1,keyasint,omitempty"`
	Index     uint64          `cbor:"2,keyasint,omitempty"`
	// Followers holds the seats that have reported the entry at Index.
	Followers seat.Set `cbor:"3,keyasint,omitempty"`
	// Renewed holds the seats that have rejoined or were replaced since all seats last reported in one tick without a conflict. Their former logs may be the other branch.
	Renewed seat.Set `cbor:"4,keyasint,omitempty"`
	// ReportIndex is the last tick that reported a conflict.
	ReportIndex uint64 `cbor:"6,keyasint,omitempty"`
}

// IsZero reports whether the encoding of the state omits c.
func (c Conflict) IsZero() bool {
	return len(c.Suspended) == 0 && c.Index == 0 && c.Renewed == 0 && c.ReportIndex == 0
}

// holdEveryShard follows the report of a conflict. Before format 6, the first report also cancels the delays, or those that an order has suspended.
func (s *State) holdEveryShard() {
	a := &s.Abandonment
	for number, shard := range s.Shards {
		if !s.suspendsOnConflict() && a.Awaited == 0 && shard.ErasureHeldUntilMS != math.MaxInt64 {
			a.Suspended = s.addPendingDelays(a.Suspended, uint32(number))
		}
		shard.ErasureHeldUntilMS = math.MaxInt64
	}
	if !s.suspendsOnConflict() {
		s.recordLoss()
	}
}

// observeConflict runs in each tick, before a delay can end. The erasure hold outlasts a refutation.
//
// A report may be of a second fork although the previous tick had one too. So each report suspends
// all pending delays, unless it continues a conflict that the reports of its own tick refute.
func (s *State) observeConflict(reports []Report) {
	if !s.suspendsOnConflict() {
		return
	}
	c := &s.Conflict
	isReported := slices.ContainsFunc(reports, func(report Report) bool { return report.HasConflict })
	wasReported := c.Index != 0 && c.ReportIndex == s.TickIndex
	// A leader can join a report with older ones, so the next tick must refute a report that has suspended nothing, too.
	needsRefutation := isReported || wasReported && c.Index != c.ReportIndex
	if needsRefutation && (!wasReported || !c.isRefutedBy(listFollowers(reports, s.TickIndex))) {
		for number := range s.Shards {
			c.Suspended = s.addPendingDelays(c.Suspended, uint32(number))
		}
		c.Index, c.Followers = s.Index, 0
	}
	if isReported {
		c.ReportIndex = s.Index
	}
	if c.Index != 0 {
		c.Followers |= listFollowers(reports, c.Index)
	}
	if c.isRefutedBy(c.Followers) {
		if c.Suspended = nil; !isReported {
			c.endConflict()
		}
	}
	// An absent seat may hold another branch, which it reveals only at its return.
	if len(c.Suspended) == 0 && len(reports) == seat.Count && !isReported {
		c.Renewed = 0
	}
}

// listFollowers returns the seats that report the entry at index.
func listFollowers(reports []Report, index uint64) (followers seat.Set) {
	for _, report := range reports {
		if report.SettledIndex >= index {
			followers = followers.With(report.Seat)
		}
	}
	return followers
}

func (c *Conflict) isRefutedBy(followers seat.Set) bool {
	return (followers &^ c.Renewed).GetSize() >= refutationSeatCount
}

func (c *Conflict) endConflict() { *c = Conflict{Renewed: c.Renewed, ReportIndex: c.ReportIndex} }

// cancelUnrefutedDelays follows the order that gives up the other branch. That may have acknowledged a cancellation, and a wrong cancellation loses no key.
func (s *State) cancelUnrefutedDelays() {
	s.cancelDelays(slices.Sorted(maps.Keys(s.Conflict.Suspended)))
	s.Conflict.endConflict()
}
