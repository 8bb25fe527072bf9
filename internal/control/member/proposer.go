package member

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/api/auth"
	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/exchange"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/refresh"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

const (
	maxQueuedPerMember = maxPendingRequests
	// maxCommandSize bounds a queued command, so that a full entry fits grouplog.MaxEntrySize.
	// It holds the largest valid request: an owner set with the assertions of all its passkeys.
	maxCommandSize = 7 << 10
	// queueTimeout drops a command that its sender no longer repeats.
	queueTimeout = 8 * resendInterval
	// takeoverDelay is the silence of a seat's intact process before another may rejoin in it.
	takeoverDelay = reachableTimeout
)

// leadership is the state of the Raft leader. None of it outlives the role.
type leadership struct {
	// firstIndex is the last index when the role began.
	firstIndex uint64
	queue      []*queuedCommand
	queued     map[[32]byte]*queuedCommand
	counts     [seat.Count]int
	collection *reportCollection
	// hasInput is set by input that arrived after the last advanceLeadership.
	hasInput  bool
	scheduler *refresh.Scheduler
	// driver is nil unless an exchange runs.
	driver *exchange.Driver
}

type queuedCommand struct {
	command *groupstate.Command
	digest  [32]byte
	from    seat.Index
	// receivedAt is the time of the command's last repetition.
	receivedAt time.Duration
}

func (m *Member) hasLeaderWork() bool { return m.leadership != nil && m.leadership.hasInput }

func (m *Member) receiveCommand(from seat.Index, command *groupstate.Command) {
	switch rejoin := command.Rejoin; {
	case len(command.Topology) > 0 || len(command.Tick) > 0:
		m.rejectMessage(from, errors.New("only the leader makes topology and tick commands"))
	case rejoin == nil:
		m.queueCommand(from, command)
	case m.rejoinServer.FindOffer(from, rejoin.Nonce) != nil:
		m.sendMessage(from, &Message{SnapshotOffer: m.rejoinServer.FindOffer(from, rejoin.Nonce)})
	// A rejoin while the seat's intact process still sends heartbeats comes from a copy of the member key.
	case rejoin.Seat == from && m.isPeerAuthorized(from) && m.getUptime()-max(m.peers[from].intactAt, m.openedAt) > takeoverDelay:
		m.queueCommand(from, &groupstate.Command{Rejoin: rejoin})
	}
}

func (m *Member) queueCommand(from seat.Index, command *groupstate.Command) {
	l := m.leadership
	if l == nil || len(codec.Marshal(command)) > maxCommandSize {
		return
	}
	digest := codec.ComputeDigest("command", command)
	item := l.queued[digest]
	if item == nil {
		if l.counts[from] >= maxQueuedPerMember {
			return
		}
		item = &queuedCommand{command: command, digest: digest, from: from}
		l.queue, l.queued[digest], l.hasInput = append(l.queue, item), item, true
		l.counts[from]++
	}
	item.receivedAt = m.getUptime()
}

func (m *Member) advanceLeadership() {
	if !m.log.IsLeader() {
		m.leadership = nil
		return
	}
	if m.leadership == nil {
		m.leadership = &leadership{firstIndex: m.store.GetLastIndex(), queued: map[[32]byte]*queuedCommand{}, scheduler: refresh.NewScheduler(m.config.Seat, IdleTickInterval)}
	}
	l := m.leadership
	l.hasInput = false
	m.advanceExchange()
	if !m.log.CanPropose() || m.state.Index != m.store.GetLastIndex() {
		return
	}
	if m.state.GetTopologyVersion() < m.topology.Version && m.canSpareReplacedSeats() {
		m.log.ProposeEntry(groupstate.EncodeEntry(nil, []groupstate.Command{{Topology: m.topology.Document}}))
		return
	}
	record := m.takeRecord()
	var commands []groupstate.Command
	if reports := m.collectTick(); reports != nil {
		commands, l.collection = append(commands, groupstate.Command{Tick: reports}), nil
	}
	if commands = m.takeCommands(commands); record != nil || len(commands) > 0 {
		m.log.ProposeEntry(groupstate.EncodeEntry(record, commands))
	}
	if record == nil && l.driver == nil && !slices.ContainsFunc(commands, groupstate.Command.IsVoidingExchanges) {
		m.startExchange()
	}
}

// takeCommands moves the valid commands from the queue to the end of commands.
func (m *Member) takeCommands(commands []groupstate.Command) []groupstate.Command {
	l := m.leadership
	l.scheduler.ExhaustedCurve = 0
	if len(l.queue) == 0 {
		return commands
	}
	freeSlots := map[curve.ID]int{}
	for _, c := range curve.IDs {
		freeSlots[c] = m.state.CountFreeSlots(c)
	}
	canGenerate := l.scheduler.CanGenerate(m.state, m.getLiveSeats())
	l.queue = slices.DeleteFunc(l.queue, func(item *queuedCommand) bool {
		command := item.command
		isFresh := m.getUptime()-item.receivedAt < queueTimeout
		if isFresh && (len(commands) == groupstate.MaxCommandCount || command.IsVoidingExchanges() && l.driver != nil) {
			return false
		}
		if request := command.Request; isFresh && request != nil && request.Operation == auth.CreateKey && request.Scheme.IsValid() {
			keyCurve, slotCount := request.Scheme.GetCurve(), m.state.CountRequiredSlots(request)
			if canGenerate && freeSlots[keyCurve] < slotCount {
				l.scheduler.ExhaustedCurve = cmp.Or(l.scheduler.ExhaustedCurve, keyCurve)
				return false
			}
			freeSlots[keyCurve] = max(freeSlots[keyCurve]-slotCount, 0)
		}
		if isFresh && m.admitCommand(item) {
			commands = append(commands, *command)
		}
		delete(l.queued, item.digest)
		l.counts[item.from]--
		return true
	})
	return commands
}

// admitCommand checks a command against the state.
func (m *Member) admitCommand(item *queuedCommand) bool {
	err := m.state.CheckCommand(item.command)
	if rotation := item.command.Rotation; err == nil && rotation != nil && rotation.Seat.IsValid() {
		return m.getKeyAge(&m.state.Seats[rotation.Seat]) > m.getKeyLifetime()/4 || m.leadership.scheduler.AdmitEarlyRotation(m.state, rotation.Seat)
	}
	return err == nil
}
