package member

import (
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/refresh"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// This file drives the steps of a refresh request; groupstate/healing.go describes them.

// rotationWait is how long a requested refresh waits for the member keys of all live members.
const rotationWait = 3 * time.Second

// keyOrigin describes the last member key that this process generated.
type keyOrigin struct {
	key roster.Key
	// requestIndex is the last refresh request that had been applied by then.
	requestIndex uint64
	sendAt       time.Duration
}

// hasUnreportedOrigin reports whether the log lacks the origin of the current member key.
func (m *Member) hasUnreportedOrigin() bool {
	origin, self := &m.keys.origin, m.config.Seat
	return origin.key == m.state.Roster.Keys[self] && origin.requestIndex > m.state.Seats[self].KeyOriginIndex
}

func (m *Member) reportKeyOrigin() {
	if m.hasUnreportedOrigin() && m.isDue(&m.keys.origin.sendAt, resendInterval) {
		origin := &groupstate.KeyOrigin{Seat: m.config.Seat, Index: m.keys.origin.requestIndex}
		origin.Signature = m.signAsMember(origin.ComputeDigest(m.scope))
		m.sendCommand(&groupstate.Command{KeyOrigin: origin})
	}
}

// getUnhealedSeats returns the live members whose stolen copy, if it predates the entry
// at index, may still yield a current share of the shard.
func (m *Member) getUnhealedSeats(number uint32, index uint64) seat.Set {
	return m.getLiveSeats().Filter(func(i seat.Index) bool { return m.state.Shards[number].HealedIndexes[i] < index })
}

// advanceHealing reports whether a refresh request is complete. If not, it demands
// a refresh that the leader would not start by itself.
func (m *Member) advanceHealing(pending *pendingRequest, outcome *groupstate.Outcome) bool {
	number := outcome.Slots[0].Shard
	// An entry of format 1 sets no RefreshRequestIndex.
	shard, index := m.state.Shards[number], min(outcome.Index, m.state.RefreshRequestIndex)
	pending.unhealed = m.getUnhealedSeats(number, index)
	if pending.unhealed == 0 {
		return shard.Epoch >= outcome.Epoch && m.hasQuorum()
	}
	ready := m.filterHolders(refresh.FilterRotated(m.state, pending.unhealed, index), number)
	isLate := m.getUptime()-pending.submittedAt > rotationWait
	isNeeded := isLate
	if shard.Urgency != groupstate.UrgencyRequested {
		isNeeded = ready == pending.unhealed || isLate && ready != 0
	}
	if leader, ok := m.log.GetLeader(); ok && isNeeded && m.isDue(&pending.sendAt, resendInterval) {
		m.sendMessage(leader, &Message{RefreshDemand: &refresh.Demand{Shard: number, Epoch: shard.Epoch}})
	}
	return false
}
