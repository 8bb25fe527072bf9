package member

import (
	"errors"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/control/exchange"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupclock"
	"github.com/dilmun-keyvault/dilmun/internal/control/grouplog"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/memberkey"
	"github.com/dilmun-keyvault/dilmun/internal/control/proposal"
	"github.com/dilmun-keyvault/dilmun/internal/control/refresh"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// takeoverDelay is the silence of a seat's intact process before another may rejoin in it.
const takeoverDelay = reachableTimeout

// leadership is the state of the Raft leader. None of it outlives the role.
type leadership struct {
	// firstIndex is the last index when the role began.
	firstIndex uint64
	queue      proposal.Queue
	collector  groupclock.Collector
	// reportRosterVersion is the roster version under which the collected reports were last verified.
	reportRosterVersion uint64
	// hasInput is set by input that arrived after the last advanceLeadership.
	hasInput  bool
	scheduler *refresh.Scheduler
	// drivers holds the exchanges that run, or whose records wait for the log.
	drivers []*exchange.Driver
	// proposed holds the subjects of the records in flight, and isVoiding is true if a command in flight voids every exchange.
	proposed  []groupstate.Subject
	isVoiding bool
	// scrubRound precedes the proposal of a replacement.
	scrubRound scrubRound
	// candidate awaits its proposal, or is nil.
	candidate *topology.Signed
}

func (m *Member) receiveCommand(from seat.Index, command *groupstate.Command) {
	switch rejoin := command.Rejoin; {
	case len(command.Topology) > 0 || len(command.Tick) > 0:
		m.rejectMessage(from, errors.New("only the leader makes topology and tick commands"))
	case len(command.Candidate) > 0:
		m.rejectMessage(from, m.receiveCandidate(from, command.Candidate))
	case rejoin == nil:
		if command.Request != nil && m.holdCancellation(command.Request) {
			m.sendCommand(&groupstate.Command{Request: command.Request})
		} else if command.Request != nil {
			m.relayRequest(from, command.Request)
		}
		m.queueCommand(from, command)
	case rejoin.Nonce == m.state.Seats[from].RejoinNonce:
		m.sendSnapshotOffer(from)
	// A rejoin while the seat's intact process still sends heartbeats comes from a copy of the member key.
	case rejoin.Seat == from && m.authority.isPeerAuthorized(from) && m.getUptime()-max(m.peers.rows[from].intactAt, m.openedAt) > takeoverDelay:
		m.queueCommand(from, &groupstate.Command{Rejoin: rejoin})
	}
}

func (m *Member) queueCommand(from seat.Index, command *groupstate.Command) {
	if l := m.leadership; l != nil && l.queue.AddCommand(from, command, m.getUptime()) {
		l.hasInput = true
		// The request must wait for the entry in flight.
		if command.Request != nil && m.state.Index < m.store.GetLastIndex() {
			m.state.PrefetchRequest(command.Request)
		}
	}
}

func (m *Member) advanceLeadership() {
	if !m.log.IsLeader() {
		m.leadership = nil
		return
	}
	if m.leadership == nil {
		m.leadership = &leadership{firstIndex: m.store.GetLastIndex(), scheduler: refresh.NewScheduler(m.config.Seat, IdleTickInterval)}
		// This entry is the barrier. No other is proposed before it has been applied.
		if !(host{m}).IsPastBarrier(m.store.GetLastIndex()) {
			m.log.ProposeEntry(groupstate.EncodeEntry(nil, nil))
		}
	}
	l := m.leadership
	l.hasInput = false
	m.advanceExchanges()
	if m.log.CanPropose() && m.state.Index == m.store.GetLastIndex() {
		m.proposeEntries()
	}
	m.startExchanges()
}

// proposeEntries proposes one entry per finished record. The last one also holds the commands.
func (m *Member) proposeEntries() {
	l := m.leadership
	// A topology may change the roster or the shards.
	l.proposed, l.isVoiding = nil, true
	if m.proposeKeyRecovery() || m.proposeBarrier() {
		return
	}
	if signed := m.selectLoggableTopology(); signed != nil {
		m.log.ProposeEntry(groupstate.EncodeEntry(nil, []groupstate.Command{{Topology: signed.Document}}))
		return
	}
	// No slot may be assigned before the order has closed the free ones.
	if m.hasUnloggedRecovery() {
		// The order's share check may wait for these claims.
		if claims := l.queue.TakeShareClaims(m.state); len(claims) > 0 {
			m.log.ProposeEntry(groupstate.EncodeEntry(nil, claims))
		}
		return
	}
	if m.proposeCandidate() {
		return
	}
	if m.isGroupWithinReserve() {
		m.proposeWithinReserve()
		return
	}
	var last *groupstate.Record
	for _, record := range m.takeRecords() {
		if last != nil {
			m.log.ProposeEntry(groupstate.EncodeEntry(last, nil))
		}
		last, l.proposed = record, append(l.proposed, record.Plan.Subject)
	}
	m.proposeCommands(last, grouplog.MaxEntrySize)
}

// proposeWithinReserve proposes only what the followers' budgets admit. A due tick is part of any entry, so no command delays it.
func (m *Member) proposeWithinReserve() {
	budget, queue := m.getLeaderBudget(), &m.leadership.queue
	queue.RetainCommands(m.canEndReserve)
	if maxSize := budget.getMaxProposalSize(queue.GetFirstSize()); maxSize > 0 {
		if size := m.proposeCommands(nil, maxSize); size > 0 && budget.chargeEntry(size) {
			m.peers.rows[m.config.Seat].reserveUse = budget.reserveUse
		}
	}
}

// proposeCommands proposes an entry of at most maxSize bytes with a due tick, queued commands and record, which may be nil. It returns its size, or 0 for none.
func (m *Member) proposeCommands(record *groupstate.Record, maxSize int) int {
	l := m.leadership
	var commands []groupstate.Command
	if reports := m.collectTick(); reports != nil {
		commands = append(commands, groupstate.Command{Tick: reports})
	}
	commands = l.queue.TakeCommands(commands, &proposal.View{
		State: m.state, Scheduler: l.scheduler, Now: m.getUptime(), Live: m.getExpectedSeats(), IsExchangeRunning: len(l.drivers) > 0,
		OldKeys: m.filterKeysOlderThan(memberkey.GetLifetime(m.topology.Settings) / 4), Record: record, MaxEntrySize: maxSize,
	})
	l.isVoiding = slices.ContainsFunc(commands, groupstate.Command.IsVoidingExchanges)
	var data []byte
	switch {
	case m.isSnapshotPointDue(commands):
		data = groupstate.EncodeSnapshotPoint(record, commands)
	case record != nil || len(commands) > 0:
		data = groupstate.EncodeEntry(record, commands)
	default:
		return 0
	}
	m.log.ProposeEntry(data)
	return len(data)
}
