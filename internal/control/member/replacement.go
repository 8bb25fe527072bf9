package member

import (
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/control/deadline"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/recovery"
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
	request  ScrubRequest
	topology *topology.Signed
	// index is the state's index at the start. A holder of the epochs at index has the later records in its log.
	index               uint64
	timeoutAt, resendAt time.Duration
	reports             [seat.Count]*ScrubReport
}

// advanceScrubRound reports whether, for every shard, 4 members that stay have read their shares in the present round.
func (m *Member) advanceScrubRound() bool {
	round, now := &m.leadership.scrubRound, m.getUptime()
	if round.topology != m.topology.Signed || now >= round.timeoutAt {
		*round = scrubRound{
			request: ScrubRequest{BootID: m.bootID, Uptime: now}, topology: m.topology.Signed, index: m.state.Index,
			timeoutAt: now + scrubRoundTimeout + time.Duration(len(m.state.Shards))*scrubTimeoutPerShard,
		}
	}
	remaining, bootIDs := m.getRemainingSeats(), host{m}.GetBootIDs()
	reporters := remaining.Filter(func(i seat.Index) bool { return round.reports[i] != nil && round.reports[i].BootID == bootIDs[i] })
	if m.isDue(&round.resendAt, deadline.ResendInterval) {
		m.multicastMessage(remaining&^reporters, &Message{ScrubRequest: new(round.request)})
	}
	for number, shard := range m.state.Shards {
		lacking := reporters.Filter(func(i seat.Index) bool {
			_, isMissing := slices.BinarySearch(round.reports[i].Missing, uint32(number))
			return isMissing
		})
		holders := m.filterHolders(reporters&^lacking, uint32(number)).Filter(func(i seat.Index) bool {
			return round.reports[i].SettledIndex >= min(shard.RecordIndex, round.index)
		})
		if !m.passesShareCheck(uint32(number), holders, lacking) {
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
	if own := m.config.Seat; m.getRefusal() == StateFenced && m.topology.getOrders(own).Replacement.Serial > m.state.Roster.Serials[own] &&
		m.peers.getWithLog().Filter(func(i seat.Index) bool { return m.peers.rows[i].State == StateCurrent }).GetSize() < seat.Threshold {
		seats = seats.With(own)
	}
	return seats | m.findFormerHolders(m.listUnrepairableShards())
}

// listRefreshedShards returns the unrepairable shards that were refreshed after the replacement of each of seats.
func (m *Member) listRefreshedShards(seats seat.Set) []uint32 {
	return slices.DeleteFunc(m.listUnrepairableShards(), func(number uint32) bool {
		shard := m.state.Shards[number]
		return seats.Filter(func(i seat.Index) bool {
			isApplied := m.topology.getOrders(i).Replacement.Serial <= m.state.Roster.Serials[i]
			return !isApplied || shard.ReplacedEpochs[i] == shard.Epoch
		}) != 0
	})
}

// findFormerHolders returns the seats that lack one of the shards, and whose former machine may hold it.
func (m *Member) findFormerHolders(shards []uint32) (seats seat.Set) {
	intact := m.authority.getIntactPeers().With(m.config.Seat)
	for _, number := range shards {
		shard := m.state.Shards[number]
		seats |= (seat.Full &^ m.filterHolders(intact, number)).Filter(func(i seat.Index) bool {
			// A refresh after the replacement has made the former machine's share obsolete.
			return m.state.Roster.Serials[i] > 0 && shard.ReplacedEpochs[i] == shard.Epoch
		})
	}
	return seats
}

// findForeignReplacements returns the seats whose pending replace order names a roster that this log has not had.
// A thief could replay it to a member that is cut off, and so add a later stolen key to that member's roster.
func (m *Member) findForeignReplacements(orders *topology.Topology) seat.Set {
	if int(m.config.Group) >= len(orders.Groups) {
		return 0
	}
	return seat.Full.Filter(func(i seat.Index) bool {
		order := orders.Groups[m.config.Group].Members[i].Replacement
		checkpoint := m.topology.Groups[m.config.Group].Checkpoint
		if !order.IsPending(m.log.Roster.GetDecidedSerial(i)) {
			return false
		}
		// An order that the checkpoint includes may have lost its roster. Any other needs only its own roster, because
		// the log may have lost the checkpoint, which the operator moves only after the order is logged.
		if checkpoint.Serials[i] < order.Serial && (order.Roster.Version == 0 || m.log.HasHadRoster(order.Roster)) {
			return false
		}
		// The links before the checkpoint are deleted.
		if checkpoint.Version > order.Roster.Version {
			order.Roster = checkpoint
		}
		return !m.log.HasHadRoster(order.Roster)
	})
}

// canSpareReplacedSeats reports whether 4 members hold every shard without the
// seats that the topology replaces. Until then the leader keeps those orders out
// of the log, where a replacement would make the old shares unusable for good.
// It judges by heartbeats, so only advanceScrubRound permits the proposal.
func (m *Member) canSpareReplacedSeats() bool {
	return !m.needsShareCheck() || m.listShardsBelowThreshold(m.getRemainingSeats()) == nil
}

// listShardsBelowThreshold returns up to maxListedShardCount of the shards that fail the share check if only seats remain.
func (m *Member) listShardsBelowThreshold(seats seat.Set) (shards []uint32) {
	for number := range uint32(len(m.state.Shards)) {
		if holders := m.filterHolders(seats, number); len(shards) < maxListedShardCount && !m.passesShareCheck(number, holders, seats&^holders) {
			shards = append(shards, number)
		}
	}
	return shards
}

func (m *Member) needsShareCheck() bool {
	return seat.Full.Filter(func(i seat.Index) bool {
		return m.authority.isBeingReplaced(i) && !m.topology.getOrders(i).Replacement.SkipsShareCheck
	}) != 0
}

// getRemainingSeats returns the live seats that the topology does not replace.
// It omits a member that is catching up, which may lack shares that it does not yet report.
func (m *Member) getRemainingSeats() seat.Set {
	return m.getLiveSeats().Filter(func(i seat.Index) bool {
		state := m.peers.rows[i].State
		if i == m.config.Seat {
			state = m.getOwnStatus().State
		}
		return !m.authority.isBeingReplaced(i) && (state == StateCurrent || state == StateRepairing)
	})
}

// isLeaderWithBlockedReplacement reports whether this member leads a quorum, and keeps a replace order out of the log.
func (m *Member) isLeaderWithBlockedReplacement() bool {
	return m.replica != nil && m.log.IsLeader() && m.hasQuorum() && (m.findForeignReplacements(m.topology.Topology) != 0 || !m.canSpareReplacedSeats())
}

// classifyBlockedReplacement also sets remedy.Shards if all other members run, and still fail the share check.
func (m *Member) classifyBlockedReplacement(remedy *recovery.Remedy) (recovery.RemedyKind, seat.Set) {
	if foreign := m.findForeignReplacements(m.topology.Topology); foreign != 0 {
		return recovery.RemedyForeignReplacement, foreign
	}
	replaced := seat.Full.Filter(m.authority.isBeingReplaced)
	remaining, checked := seat.Full&^replaced, replaced.Filter(func(i seat.Index) bool { return !m.topology.getOrders(i).Replacement.SkipsShareCheck })
	if checked != 0 && remaining.Without(m.config.Seat)&^m.authority.getIntactPeers() == 0 {
		remedy.Shards, remedy.Checked = m.listShardsBelowThreshold(remaining), checked
	}
	return recovery.RemedyBlockedReplacement, replaced
}
