package member

import (
	"bytes"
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
	// It may append 100 bytes of further entries per second, in advance. A new leader may have inherited some.
	entryTimePerByte = 10 * time.Millisecond
	// Their burst is this fraction of the free space. That holds the repair of every shard, and 3 corrupt leaders cannot fill the disk with it.
	burstsPerFreeSpace = 16
)

// reserveUse holds a seat's two token buckets, each as the uptime at which it is full again.
type reserveUse struct{ smallEntriesAt, bytesAt time.Duration }

// reserveBudget has the rule by which a follower admits entries within its reserve. A leader applies it to its own.
type reserveBudget struct {
	reserveUse
	now, tickPeriod, byteBurstTime time.Duration
}

func (m *Member) getReserveBudget(p *peer, burstBytes int64) reserveBudget {
	return reserveBudget{p.reserveUse, m.getUptime(), m.topology.Settings.GetTickPeriod(), time.Duration(burstBytes) * entryTimePerByte}
}

// getLeaderBudget has half of the smallest burst of a live member, which shrinks with its free space. A false burst only slows the leader.
func (m *Member) getLeaderBudget() reserveBudget {
	burstBytes := m.getReserveBurstBytes()
	for i := range m.getLiveSeats().Without(m.config.Seat).All() {
		if p := &m.peers.rows[i]; p.IsWithinReserve {
			burstBytes = min(burstBytes, max(p.ReserveBurstBytes, 0))
		}
	}
	return m.getReserveBudget(&m.peers.rows[m.config.Seat], burstBytes/2)
}

func (b *reserveBudget) hasSmallEntry() bool {
	return b.smallEntriesAt <= b.now+smallEntryBurstPeriods*b.tickPeriod
}

func (b *reserveBudget) hasBytes() bool { return b.bytesAt <= b.now+b.byteBurstTime }

// chargeEntry reports false, and changes nothing, if the budget lacks an entry of size bytes.
func (b *reserveBudget) chargeEntry(size int) bool {
	switch {
	case size <= maxSmallEntrySize && b.hasSmallEntry():
		b.smallEntriesAt = max(b.smallEntriesAt, b.now) + b.tickPeriod/smallEntriesPerTick
	case b.hasBytes():
		b.bytesAt = max(b.bytesAt, b.now) + time.Duration(size)*entryTimePerByte
	default:
		return false
	}
	return true
}

// getMaxProposalSize returns the limit of a leader's next entry, or 0 if it must wait. A follower's budget can be lower than the
// leader knows, and then admits a small entry much sooner. So an entry is larger only for a first command that needs it.
func (b *reserveBudget) getMaxProposalSize(firstCommandSize int) int {
	switch {
	case b.hasBytes() && firstCommandSize > maxSmallEntrySize/2:
		return maxSmallEntrySize + firstCommandSize
	case b.hasBytes() || b.hasSmallEntry():
		return maxSmallEntrySize
	}
	return 0
}

func (m *Member) getReserveBytes() int64 { return min(maxReserveBytes, m.store.GetRetainedBytes()) }

func (m *Member) getReserveBurstBytes() int64 {
	return min(m.getReserveBytes(), m.config.GetFreeBytes()) / burstsPerFreeSpace
}

// measureFreeSpace updates isWithinReserve.
func (m *Member) measureFreeSpace() {
	reserve := m.getReserveBytes()
	m.isWithinReserve = reserve >= minReserveBytes && m.config.GetFreeBytes() < reserve
}

// chargeReserve returns an error if a peer's entries must not be stored. An order that the log lacks is free, because it may replace a corrupt leader.
func (m *Member) chargeReserve(p *peer, appended *grouplog.RaftMessage) error {
	if m.measureFreeSpace(); !m.isWithinReserve {
		return nil
	}
	budget := m.getReserveBudget(p, m.getReserveBurstBytes())
	for offset, entry := range appended.Entries {
		index := appended.Index + 1 + uint64(offset)
		switch isStored := index > m.store.GetBaseIndex() && index <= m.store.GetLastIndex() && m.store.GetAnchor(index).Term == entry.Term; {
		case isStored, m.isNextCandidate(index, entry.Data):
		case m.findFreeOrder(p, entry.Data) >= 0:
			// It is free until it has been stored once.
			if appended.Index <= m.store.GetLastIndex() {
				position := m.findFreeOrder(p, entry.Data)
				p.storedOrders[position] = m.listLoggableDocuments()[position]
			}
		case !budget.chargeEntry(len(entry.Data)):
			return fmt.Errorf("an entry of %d bytes would use the reserve of disk space", len(entry.Data))
		}
	}
	p.reserveUse = budget.reserveUse
	return nil
}

// isNextCandidate reports whether an entry makes a candidate the successor of the logged topology.
// That needs the operators' approvals and happens once per version, and another entry at that index only replaces this one.
func (m *Member) isNextCandidate(index uint64, data []byte) bool {
	entry, _ := groupstate.DecodeEntry(data) // A malformed entry is empty.
	if index != m.state.Index+1 || len(entry.Commands) == 0 {
		return false
	}
	command := groupstate.Command{Candidate: entry.Commands[0].Candidate}
	return len(command.Candidate) > 0 && bytes.Equal(data, groupstate.EncodeEntry(nil, []groupstate.Command{command})) && m.state.CheckCommand(&command) == nil
}

// canEndReserve reports whether a compaction may wait for a command: one that brings a member or its shares back,
// a cancellation, for which the members withhold their reports, or the fence of a stolen key, whose holder may lead.
func (m *Member) canEndReserve(command *groupstate.Command) bool {
	if command.Request != nil {
		return m.state.IsApplicableCancellation(command.Request)
	}
	return command.Rejoin != nil || command.Repaired != nil || command.ShareClaim != nil || command.Fence != nil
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

// isGroupWithinReserve reports whether reserves keep the live members from storing an entry.
// The leader then proposes only orders, ticks, snapshot points and what can end the reserve.
func (m *Member) isGroupWithinReserve() bool {
	live := m.getLiveSeats()
	within := live.Filter(func(i seat.Index) bool {
		return i == m.config.Seat && m.isWithinReserve || m.peers.rows[i].IsWithinReserve
	})
	return within != 0 && (live&^within).GetSize() < seat.Threshold
}
