package format4

import (
	"maps"

	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// FindUnloggedAdoption returns the lowest index among the states that members may
// adopt by an order that is in next and not in the log.
func (s *State) FindUnloggedAdoption(next *topology.Topology) (index uint64, isFound bool) {
	if s.topology == nil || next.Version <= s.topology.Version {
		return 0, false
	}
	logged := &s.topology.Groups[s.Scope.Group].Members
	for i, member := range next.Groups[s.Scope.Group].Members {
		if order := member.Adoption; order != (topology.Adoption{}) && order != logged[i].Adoption && (!isFound || order.State.Index < index) {
			index, isFound = order.State.Index, true
		}
	}
	return index, isFound
}

// applyAdoptions keeps a slot from going to two requests. Entries that were lost with
// the members' logs may have assigned any slot that was free in the adopted state.
// The shares of those slots stay, and are refreshed like the others.
func (s *State) applyAdoptions(next *topology.Topology) {
	index, isFound := s.FindUnloggedAdoption(next)
	if !isFound {
		return
	}
	for _, shard := range s.Shards {
		shard.IsClosed = true
	}
	if !s.isEntryBefore(formatWithShareClaims) {
		s.restartDelays()
		s.assumeGroupStarts(next)
	}
	// A tick that precedes the order in the log reports only entries from before the order's use.
	if !s.isEntryBefore(formatWithKeyTweaks) {
		for _, member := range s.Seats {
			index = max(index, member.SettledIndex)
		}
	}
	if !s.isEntryBefore(formatWithShareClaims) {
		s.holdErasures(index)
		s.holdPendingDeletions(index, true)
	}
	// A later entry was uncertified on the survivors, and a lost log may have given its slots to another request.
	// Before format 3 that is the same key, so the request ID no longer names the slots. They stay assigned,
	// because the lost logs may also have had this entry, and have acknowledged it.
	maps.DeleteFunc(s.Placements, func(_ RequestKey, placement *Placement) bool {
		return placement.Outcome.Index > index && len(placement.Outcome.Slots) > 0 && (s.isEntryBefore(formatWithKeyTweaks) || placement.Outcome.Index < s.Format3Index)
	})
}
