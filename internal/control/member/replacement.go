package member

import (
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/control/deadline"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/migration"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// A scrubRound ends after scrubRoundTimeout, plus scrubTimeoutPerShard for each shard.
const (
	scrubRoundTimeout    = 2 * time.Second
	scrubTimeoutPerShard = 10 * time.Millisecond
)

// scrubRound is the leader's evidence for one topology that the other members have their shares on disk.
// A heartbeat is none: its sender may have failed since, and reports only what it remembers of its files.
type scrubRound struct {
	request    ScrubRequest
	topologyID topology.ID
	// index is the state's index at the start. A holder of the epochs at index has the later records in its log.
	index               uint64
	timeoutAt, resendAt time.Duration
	reports             [seat.Count]*ScrubReport
}

// advanceScrubRound reports whether, for every shard, 4 members that stay have read their shares in the present round.
func (m *Member) advanceScrubRound() bool {
	round, now := &m.leadership.scrubRound, m.getUptime()
	if round.topologyID != m.topology.ID || now >= round.timeoutAt {
		*round = scrubRound{
			request: ScrubRequest{BootID: m.bootID, Uptime: now}, topologyID: m.topology.ID, index: m.state.Index,
			timeoutAt: now + scrubRoundTimeout + time.Duration(len(m.state.Shards))*scrubTimeoutPerShard,
		}
	}
	remaining, bootIDs := m.getRemainingSeats(), host{m}.GetBootIDs()
	reporters := remaining.Filter(func(i seat.Index) bool { return round.reports[i] != nil && round.reports[i].BootID == bootIDs[i] })
	if m.isDue(&round.resendAt, deadline.ResendInterval) {
		m.multicastMessage(remaining&^reporters, &Message{ScrubRequest: new(round.request)})
	}
	for number, shard := range m.state.Shards {
		holders := m.filterHolders(reporters, uint32(number)).Filter(func(i seat.Index) bool {
			report := round.reports[i]
			_, isMissing := slices.BinarySearch(report.Missing, uint32(number))
			return !isMissing && report.SettledIndex >= min(shard.RecordIndex, round.index)
		})
		if holders.GetSize() < seat.Threshold {
			return false
		}
	}
	return true
}

func (m *Member) receiveScrubReport(from seat.Index, report *ScrubReport) {
	if l := m.leadership; l != nil && report.Request == l.scrubRound.request && len(report.Missing) <= groupstate.MaxShardCount {
		l.scrubRound.reports[from], l.hasInput = report, true
	}
}

// filterReplacements returns the seats for which an entry has a pending replace order that matches.
func (m *Member) filterReplacements(data []byte, matches func(seat.Index, topology.Replacement) bool) (seats seat.Set) {
	entry, _ := migration.DecodeEntry(data) // A malformed entry is empty.
	for _, command := range entry.Commands {
		if len(command.Topology) == 0 || command.IsKeyRecovery() {
			continue
		}
		if signed, err := topology.Parse(command.Topology, m.config.OperatorKey); err == nil && int(m.config.Group) < len(signed.Groups) {
			seats |= seat.Full.Filter(func(i seat.Index) bool {
				order := signed.Groups[m.config.Group].Members[i].Replacement
				return order.IsPending(m.log.Roster.Serials[i]) && matches(i, order)
			})
		}
	}
	return seats
}

func (h host) HasOwnReplacement(data []byte) bool {
	// A member accepts entries only from a leader whose topology it has.
	m := h.m
	return m.topology.getOrders(m.config.Seat).Replacement.Serial > m.log.Roster.Serials[m.config.Seat] &&
		m.filterReplacements(data, func(i seat.Index, _ topology.Replacement) bool { return i == m.config.Seat }) != 0
}

func (h host) HasWithdrawnOrder(data []byte) bool {
	m := h.m
	// Each status asks, and parsing a large topology that often would stall the member.
	withdrawn := seat.Full.Filter(func(i seat.Index) bool {
		newest := m.topology.getOrders(i).Replacement
		return newest.IsWithdrawn && newest.Serial > m.log.Roster.Serials[i]
	})
	return withdrawn != 0 && m.filterReplacements(data, func(i seat.Index, order topology.Replacement) bool {
		return withdrawn.Has(i) && m.topology.getOrders(i).Replacement.Serial >= order.Serial
	}) != 0
}

func (h host) CanBeCertified(index uint64, data []byte) bool {
	m := h.m
	replaced := m.filterReplacements(data, func(seat.Index, topology.Replacement) bool { return true })
	withLog := m.peers.getWithLog()
	// An unreachable member counts as a signer until an order gives it up.
	signers := (seat.Full &^ replaced &^ (m.peers.getReachable() &^ withLog)).Filter(func(i seat.Index) bool {
		return !m.topology.getOrders(i).Lost && !m.authority.isBeingReplaced(i)
	})
	withCertificate := withLog.Filter(func(i seat.Index) bool { return m.peers.rows[i].Certified.Index >= index })
	return signers.GetSize() >= seat.Threshold || signers.Without(m.config.Seat)&^withLog != 0 || withCertificate != 0
}

// findNeededFormerMachines returns the seats whose former machine may have the fourth log, or the fourth share of a shard.
func (m *Member) findNeededFormerMachines() (seats seat.Set) {
	if m.replica == nil {
		return 0
	}
	replaced, withLog := seat.Full.Filter(m.authority.isBeingReplaced), m.peers.getWithLog().With(m.config.Seat)
	if (withLog &^ replaced).GetSize() < seat.Threshold {
		seats = replaced &^ m.getUnreturnedSeats()
	}
	// A replaced machine never learns that the group has applied its replacement.
	if own := m.config.Seat; m.getRefusal() == StateFrozen && m.topology.getOrders(own).Replacement.Serial > m.state.Roster.Serials[own] &&
		m.peers.getWithLog().Filter(func(i seat.Index) bool { return m.peers.rows[i].State == StateCurrent }).GetSize() < seat.Threshold {
		seats = seats.With(own)
	}
	for _, number := range m.listUnrepairableShards() {
		shard := m.state.Shards[number]
		seats |= (seat.Full &^ m.filterHolders(m.authority.getIntactPeers(), number)).Filter(func(i seat.Index) bool {
			// A refresh after the replacement has made the former machine's share obsolete.
			return m.state.Roster.Serials[i] > 0 && shard.ReplacedEpochs[i] == shard.Epoch
		})
	}
	return seats
}
