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
