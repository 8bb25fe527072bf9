package member

import (
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// This file drives the steps of a refresh request; groupstate/healing.go describes them.

const (
	// rotationWait is how long a requested refresh waits for the member keys of all live members.
	rotationWait = 3 * time.Second
	// maxRotationsPerRequest covers a rotation that began before the request, and a restart.
	maxRotationsPerRequest = 3
)

// RefreshDemand asks the leader to refresh a shard again, because a request waits for a live member.
type RefreshDemand struct {
	_     struct{} `cbor:",toarray"`
	Shard uint32
	Epoch uint64
}

// keyOrigin describes the last member key that this process generated.
type keyOrigin struct {
	key roster.Key
	// requestIndex is the last refresh request that had been applied by then.
	requestIndex uint64
	sendAt       time.Duration
}

// healingSchedule is the leader's part of the refresh requests.
type healingSchedule struct {
	// demands holds the last demand of each member.
	demands  [seat.Count]RefreshDemand
	demandAt [seat.Count]time.Duration
	// rotationCounts counts the early rotations since the request at countedIndex.
	rotationCounts [seat.Count]int
	countedIndex   uint64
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

// admitEarlyRotation counts and allows a rotation that a refresh request needs.
func (m *Member) admitEarlyRotation(index seat.Index) bool {
	h := &m.leadership.healing
	if h.countedIndex != m.state.RefreshRequestIndex {
		h.countedIndex, h.rotationCounts = m.state.RefreshRequestIndex, [seat.Count]int{}
	}
	h.rotationCounts[index]++
	return m.state.NeedsNewMemberKey(index) && h.rotationCounts[index] <= maxRotationsPerRequest
}

// filterRotated returns the seats whose member key is younger than the entry at index.
func (m *Member) filterRotated(seats seat.Set, index uint64) seat.Set {
	return seats.Filter(func(i seat.Index) bool { return m.state.Seats[i].KeyOriginIndex >= index })
}

// getUnhealedSeats returns the live members of which a copy from before the entry
// at index may give a current share of the shard.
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
	ready := m.filterHolders(m.filterRotated(pending.unhealed, index), number)
	isLate := m.getUptime()-pending.submittedAt > rotationWait
	isNeeded := isLate
	if shard.Urgency != groupstate.UrgencyRequested {
		isNeeded = ready == pending.unhealed || isLate && ready != 0
	}
	if leader, ok := m.log.GetLeader(); ok && isNeeded && m.isDue(&pending.sendAt, resendInterval) {
		m.sendMessage(leader, &Message{RefreshDemand: &RefreshDemand{Shard: number, Epoch: shard.Epoch}})
	}
	return false
}

func (m *Member) receiveRefreshDemand(from seat.Index, demand *RefreshDemand) {
	if l := m.leadership; l != nil && m.isDue(&l.healing.demandAt[from], resendInterval/2) {
		l.healing.demands[from], l.hasInput = *demand, true
	}
}

// isRefreshRequested reports whether a client waits for a refresh of the shard that can start now.
func (m *Member) isRefreshRequested(number uint32) bool {
	shard := m.state.Shards[number]
	for _, demand := range m.leadership.healing.demands {
		if demand.Shard == number && demand.Epoch == shard.Epoch {
			return true
		}
	}
	if shard.Urgency != groupstate.UrgencyRequested {
		return false
	}
	live := m.getLiveSeats()
	return m.filterRotated(live, shard.RequestIndex) == live
}

// takeRefreshDemands removes the demands for a shard, and reports whether there was one.
func (m *Member) takeRefreshDemands(number uint32) (hasDemand bool) {
	for i, demand := range m.leadership.healing.demands {
		if demand.Shard == number && demand.Epoch == m.state.Shards[number].Epoch {
			m.leadership.healing.demands[i], hasDemand = RefreshDemand{}, true
		}
	}
	return hasDemand
}
