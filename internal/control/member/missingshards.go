package member

import (
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// This file says which members lack which shards. A shard that is declared lost has holders like any other, but no member needs it.

// filterHolders returns the seats that do not report the shard as missing.
func (m *Member) filterHolders(seats seat.Set, shard uint32) seat.Set {
	return seats.Filter(func(i seat.Index) bool {
		if i == m.config.Seat {
			return !m.shareStore.IsMissing(shard)
		}
		_, isMissing := slices.BinarySearch(m.peers.rows[i].Missing, shard)
		return !isMissing
	})
}

// listNeededShards returns the missing shards of this member that are not lost.
func (m *Member) listNeededShards() []uint32 {
	return slices.DeleteFunc(m.shareStore.ListMissing(), m.state.IsShardLost)
}

// hasAllShards reports whether a member lacks only lost shards.
func (m *Member) hasAllShards(index seat.Index) bool {
	missing := m.peers.rows[index].Missing
	if index == m.config.Seat {
		missing = m.shareStore.ListMissing()
	}
	return !slices.ContainsFunc(missing, func(number uint32) bool { return !m.state.IsShardLost(number) })
}

// listLostShards returns the shards that are declared lost, or nil.
func (m *Member) listLostShards() (shards []uint32) {
	if m.state.GetShardOverview().LostCount == 0 {
		return nil
	}
	for number := range uint32(len(m.state.Shards)) {
		if m.state.IsShardLost(number) {
			shards = append(shards, number)
		}
	}
	return shards
}

// CheckShardHolders returns the shards that are declared lost, and reports whether this member and 3 peers hold each other shard.
// StateCurrent is no such evidence, because it ignores the lost shards.
func (m *Member) CheckShardHolders() (lostShards []uint32, areOthersHeld bool) {
	if !m.isConfirmed() || m.store.HasFailed() || m.getOwnStatus().State != StateCurrent {
		return nil, false
	}
	remaining := m.getRemainingSeats()
	for number := range uint32(len(m.state.Shards)) {
		if !m.state.IsShardLost(number) && (!m.shareStore.IsCurrent(number) || m.filterHolders(remaining, number).GetSize() < seat.Threshold) {
			return nil, false
		}
	}
	return m.listLostShards(), true
}

// listUnrepairableShards returns up to maxListedShardCount of the needed shards that too few reachable peers hold.
func (m *Member) listUnrepairableShards() (shards []uint32) {
	intact := m.authority.getIntactPeers()
	for _, number := range m.listNeededShards() {
		if len(shards) < maxListedShardCount && m.filterHolders(intact, number).GetSize() < seat.Threshold {
			shards = append(shards, number)
		}
	}
	return shards
}

// passesShareCheck reports whether a replacement leaves a shard with 4 holders, or 4 members lack a lost shard.
// A silent member may have its fourth share, so a replaced one counts only by its own heartbeat, or if it was declared lost.
func (m *Member) passesShareCheck(number uint32, holders, lacking seat.Set) bool {
	if holders.GetSize() >= seat.Threshold || !m.state.IsShardLost(number) {
		return holders.GetSize() >= seat.Threshold
	}
	silentOrHolding := seat.Full&^m.peers.getWithLog() | m.filterHolders(seat.Full, number)
	lacking |= seat.Full.Filter(func(i seat.Index) bool {
		return m.authority.isBeingReplaced(i) && (m.topology.getOrders(i).Replacement.WasLost || !silentOrHolding.Has(i))
	})
	return lacking.GetSize() >= seat.Threshold
}
