package member

import (
	"fmt"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/control/grouplog"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// A member with a full disk stops signing, so it keeps a reserve that no leader can use up. The reserve is
// at most the size of the retained log. So it ends with a compaction, although the log's files never shrink.
const (
	maxReserveBytes = 256 << 20
	// minReserveBytes is the retained size below which the log cannot be why a disk is full.
	minReserveBytes = 1 << 20

	// Within the reserve, each peer may append 4 small entries per tick period, which lets ticks compact the log.
	maxSmallEntrySize      = 2 << 10
	smallEntriesPerTick    = 4
	smallEntryBurstPeriods = 8
	// It may append 100 bytes of other entries per second, in advance. A new leader may have inherited some.
	largeEntryTimePerByte = 10 * time.Millisecond
)

// measureFreeSpace updates isWithinReserve.
func (m *Member) measureFreeSpace() {
	reserve := min(maxReserveBytes, m.store.GetRetainedBytes())
	m.isWithinReserve = reserve >= minReserveBytes && m.config.GetFreeBytes() < reserve
}

// chargeReserve returns an error if a peer's entries must not be stored. An order that the log lacks is free, because it may replace a corrupt leader.
func (m *Member) chargeReserve(p *peer, appended *grouplog.RaftMessage) error {
	if m.measureFreeSpace(); !m.isWithinReserve {
		return nil
	}
	now, period := m.getUptime(), m.topology.Settings.GetTickPeriod()
	smallAt, largeAt := max(p.smallEntryAt, now-smallEntryBurstPeriods*period), max(p.largeEntryAt, now)
	for offset, entry := range appended.Entries {
		index := appended.Index + 1 + uint64(offset)
		switch isStored := index > m.store.GetBaseIndex() && index <= m.store.GetLastIndex() && m.store.GetAnchor(index).Term == entry.Term; {
		case isStored:
		case m.findFreeOrder(p, entry.Data) >= 0:
			// It is free until it has been stored once.
			if appended.Index <= m.store.GetLastIndex() {
				position := m.findFreeOrder(p, entry.Data)
				p.storedOrders[position] = m.listLoggableDocuments()[position]
			}
		case len(entry.Data) <= maxSmallEntrySize && smallAt <= now:
			smallAt += period / smallEntriesPerTick
		case len(entry.Data) > maxSmallEntrySize && largeAt <= now:
			largeAt += time.Duration(len(entry.Data)) * largeEntryTimePerByte
		default:
			return fmt.Errorf("an entry of %d bytes would use the reserve of disk space", len(entry.Data))
		}
	}
	p.smallEntryAt, p.largeEntryAt = smallAt, largeAt
	return nil
}

func (m *Member) listLoggableDocuments() [2]*topology.Signed {
	cache := m.getLoggable()
	return [2]*topology.Signed{cache.withReplacements, cache.withoutReplacements}
}

// findFreeOrder returns the index of the loggable document that an entry has the size of, and that p has not appended yet, or -1.
// It compares only sizes, because the leader's copy may have another certificate.
func (m *Member) findFreeOrder(p *peer, data []byte) int {
	for i, own := range m.listLoggableDocuments() {
		if own != nil && own != p.storedOrders[i] && len(data) == len(groupstate.EncodeEntry(nil, []groupstate.Command{{Topology: own.Document}})) {
			return i
		}
	}
	return -1
}

// isGroupWithinReserve reports whether reserves keep the live members from storing an entry. The leader then proposes only orders, ticks and snapshot points.
func (m *Member) isGroupWithinReserve() bool {
	live := m.getLiveSeats()
	within := live.Filter(func(i seat.Index) bool {
		return i == m.config.Seat && m.isWithinReserve || m.peers.rows[i].IsWithinReserve
	})
	return within != 0 && (live&^within).GetSize() < seat.Threshold
}
