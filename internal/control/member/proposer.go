package member

import (
	"errors"
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/control/exchange"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupclock"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/memberkey"
	"github.com/dilmun-keyvault/dilmun/internal/control/proposal"
	"github.com/dilmun-keyvault/dilmun/internal/control/refresh"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

const (
	// takeoverDelay is the silence of a seat's intact process before another may rejoin in it.
	takeoverDelay = reachableTimeout
	// maxCommandDeferral is the age of an exchange at which commands stop waiting for its record.
	maxCommandDeferral = 250 * time.Millisecond
)

// leadership is the state of the Raft leader. None of it outlives the role.
type leadership struct {
	// firstIndex is the last index when the role began.
	firstIndex uint64
	queue      proposal.Queue
	collector  groupclock.Collector
	// hasInput is set by input that arrived after the last advanceLeadership.
	hasInput  bool
	scheduler *refresh.Scheduler
	// driver is nil unless an exchange runs.
	driver *exchange.Driver
	// exchangeStartedAt is the uptime at which driver was started.
	exchangeStartedAt time.Duration
}

func (m *Member) receiveCommand(from seat.Index, command *groupstate.Command) {
	switch rejoin := command.Rejoin; {
	case len(command.Topology) > 0 || len(command.Tick) > 0:
		m.rejectMessage(from, errors.New("only the leader makes topology and tick commands"))
	case rejoin == nil:
		m.queueCommand(from, command)
	case m.rejoinServer.FindOffer(from, rejoin.Nonce) != nil:
		m.sendMessage(from, &Message{SnapshotOffer: m.rejoinServer.FindOffer(from, rejoin.Nonce)})
	// A rejoin while the seat's intact process still sends heartbeats comes from a copy of the member key.
	case rejoin.Seat == from && m.authority.isPeerAuthorized(from) && m.getUptime()-max(m.peers.rows[from].intactAt, m.openedAt) > takeoverDelay:
		m.queueCommand(from, &groupstate.Command{Rejoin: rejoin})
	}
}

func (m *Member) queueCommand(from seat.Index, command *groupstate.Command) {
	if l := m.leadership; l != nil && l.queue.AddCommand(from, command, m.getUptime()) {
		l.hasInput = true
	}
}

// shouldDeferCommands reports whether queued commands wait for the entry of the running exchange. One entry
// is in flight at a time, so an entry of their own would delay that record, and thus every overdue shard.
func (m *Member) shouldDeferCommands() bool {
	l := m.leadership
	return l.driver != nil && m.getUptime()-l.exchangeStartedAt < maxCommandDeferral && m.buildRefreshView().HasOverdueShard()
}

func (m *Member) advanceLeadership() {
	if !m.log.IsLeader() {
		m.leadership = nil
		return
	}
	if m.leadership == nil {
		m.leadership = &leadership{firstIndex: m.store.GetLastIndex(), scheduler: refresh.NewScheduler(m.config.Seat, IdleTickInterval)}
		// The members certify an entry of an earlier format only once a current one follows it.
		if (host{m}).EndsInEarlierFormat(m.store.GetLastIndex()) {
			m.log.ProposeEntry(groupstate.EncodeEntry(nil, nil))
		}
	}
	l := m.leadership
	l.hasInput = false
	m.advanceExchange()
	if !m.log.CanPropose() || m.state.Index != m.store.GetLastIndex() {
		return
	}
	if m.hasUnloggedAdoption() {
		m.proposeAdoption()
		return
	}
	if m.canLogTopology() {
		m.log.ProposeEntry(groupstate.EncodeEntry(nil, []groupstate.Command{{Topology: m.topology.Document}}))
		return
	}
	record := m.takeRecord()
	var commands []groupstate.Command
	if reports := m.collectTick(); reports != nil {
		commands = append(commands, groupstate.Command{Tick: reports})
	}
	if len(commands) == 0 && m.shouldDeferCommands() {
		return
	}
	commands = l.queue.TakeCommands(commands, &proposal.View{
		State: m.state, Scheduler: l.scheduler, Now: m.getUptime(), Live: m.getLiveSeats(), IsExchangeRunning: l.driver != nil,
		OldKeys: m.filterKeysOlderThan(memberkey.GetLifetime(m.topology.Settings) / 4),
	})
	if record != nil || len(commands) > 0 {
		m.log.ProposeEntry(groupstate.EncodeEntry(record, commands))
	}
	if l.driver == nil && !slices.ContainsFunc(commands, groupstate.Command.IsVoidingExchanges) {
		m.startExchange(record)
	}
}
