// Package proposal holds the commands that wait at the leader, and selects those of
// the next log entry. Start with Queue. It is passive.
package proposal

import (
	"cmp"
	"crypto/sha256"
	"maps"
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/refresh"
	"github.com/dilmun-keyvault/dilmun/internal/control/requests"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

const (
	maxQueuedPerMember = requests.MaxPendingCount
	queueTimeout       = requests.QueueTimeout
	// repairedInterval separates a seat's Repaired commands for one epoch of a shard. Each voids a running exchange.
	repairedInterval = refresh.ExclusionTime
)

// Queue holds each command once, in order of arrival. Its zero value is ready for use.
type Queue struct {
	items    []*queuedCommand
	byDigest map[[32]byte]*queuedCommand
	counts   [seat.Count]int
	// AwaitsExchanges is true if TakeCommands has kept a command that would void a running exchange.
	AwaitsExchanges bool
	// repairedUntil holds the end of each running repairedInterval.
	repairedUntil map[repairedShare]time.Duration
}

type repairedShare struct {
	seat  seat.Index
	shard uint32
	epoch uint64
}

type queuedCommand struct {
	command *groupstate.Command
	digest  [32]byte
	load    entryLoad
	// isRetained is the result of RetainCommands.
	isRetained bool
	from       seat.Index
	// receivedAt is the time of the command's last repetition.
	receivedAt time.Duration
	// check belongs to a request, and holds for the state before the entry nextIndex.
	check     groupstate.RequestCheck
	nextIndex uint64
}

// View is the leader's knowledge of its group at one time.
type View struct {
	State *groupstate.State
	// Scheduler learns from TakeCommands which curve needs a new shard.
	Scheduler *refresh.Scheduler
	Now       time.Duration
	Live      seat.Set
	// OldKeys holds the seats whose member key may be replaced without a refresh request.
	OldKeys           seat.Set
	IsExchangeRunning bool
	// Record is that of the next entry, or nil. MaxEntrySize bounds that entry in bytes.
	Record       *groupstate.Record
	MaxEntrySize int
}

// AddCommand reports whether the command is new and within the limits. A repetition keeps it in the queue.
func (q *Queue) AddCommand(from seat.Index, command *groupstate.Command, now time.Duration) bool {
	if command.Request != nil {
		// The check of a request covers no other field.
		command = &groupstate.Command{Request: command.Request}
	}
	data := codec.Marshal(command)
	load := measureLoad(data)
	if !load.fitsQueue() {
		return false
	}
	digest := sha256.Sum256(data)
	if item := q.byDigest[digest]; item != nil {
		item.receivedAt = now
		return false
	}
	if q.counts[from] >= maxQueuedPerMember {
		return false
	}
	if q.byDigest == nil {
		q.byDigest = map[[32]byte]*queuedCommand{}
	}
	item := &queuedCommand{command: command, digest: digest, load: load, from: from, receivedAt: now}
	q.items, q.byDigest[digest] = append(q.items, item), item
	q.counts[from]++
	return true
}

// TakeShareClaims removes the share claims from the queue, and returns the valid ones without any other field.
func (q *Queue) TakeShareClaims(state *groupstate.State) (commands []groupstate.Command) {
	q.items = slices.DeleteFunc(q.items, func(item *queuedCommand) bool {
		command := groupstate.Command{ShareClaim: item.command.ShareClaim}
		if command.ShareClaim == nil || len(commands) == groupstate.MaxCommandCount {
			return false
		}
		if state.CheckCommand(&command) == nil {
			commands = append(commands, command)
		}
		return q.releaseItem(item)
	})
	return commands
}

// GetFirstSize returns the bytes of the oldest command, or 0 if there is none.
func (q *Queue) GetFirstSize() int {
	if len(q.items) == 0 {
		return 0
	}
	return q.items[0].load.size
}

// RetainCommands removes the commands that isKept refuses. Their senders repeat them.
func (q *Queue) RetainCommands(isKept func(*groupstate.Command) bool) {
	q.items = slices.DeleteFunc(q.items, func(item *queuedCommand) bool {
		// An applicable cancellation costs a verification, and TakeCommands checks it again.
		item.isRetained = item.isRetained || isKept(item.command)
		return !item.isRetained && q.releaseItem(item)
	})
}

// releaseItem precedes the removal of an item, and returns true.
func (q *Queue) releaseItem(item *queuedCommand) bool {
	delete(q.byDigest, item.digest)
	q.counts[item.from]--
	return true
}

// TakeCommands moves the valid commands from the queue to the end of commands, until the entry is full.
func (q *Queue) TakeCommands(commands []groupstate.Command, view *View) []groupstate.Command {
	view.Scheduler.ExhaustedCurve, view.Scheduler.ImportCurve, q.AwaitsExchanges = 0, 0, false
	maps.DeleteFunc(q.repairedUntil, func(_ repairedShare, until time.Duration) bool { return until <= view.Now })
	if len(q.items) == 0 {
		return commands
	}
	// The state does not show reservedSlots, which the earlier reservations of this entry take.
	freeSlots, reservedSlots := map[curve.ID]int{}, map[curve.ID]int{}
	for _, c := range curve.IDs {
		freeSlots[c] = view.State.CountFreeSlots(c)
	}
	// A request that cannot wait still asks for a shard, because only a successful generation ends a series of failures.
	canGenerate := view.Scheduler.CanGenerate(view.State, view.Live)
	checkRequests(view.State, q.items[:min(len(q.items), groupstate.MaxCommandCount)])
	load, isFull := measureEntry(view.Record, commands), false
	q.items = slices.DeleteFunc(q.items, func(item *queuedCommand) bool {
		command := item.command
		isFresh := view.Now-item.receivedAt < queueTimeout
		isBlocked := command.IsVoidingExchanges() && view.IsExchangeRunning
		// No smaller command overtakes one that does not fit, which could then wait for good.
		isFull = isFull || isFresh && (len(commands) == groupstate.MaxCommandCount || !load.addLoad(item.load).fitsEntry(view.MaxEntrySize))
		if isFresh && (isFull || isBlocked) {
			q.AwaitsExchanges = q.AwaitsExchanges || isBlocked
			return false
		}
		if isFresh {
			// A later item gets its turn only if earlier ones wait or are dropped.
			checkRequests(view.State, []*queuedCommand{item})
		}
		if request := command.Request; isFresh && request != nil && request.Operation == auth.CreateKey && request.Scheme.IsValid() {
			keyCurve, slotCount := request.Scheme.GetCurve(), item.check.RequiredSlotCount
			if freeSlots[keyCurve] < slotCount {
				if view.Scheduler.ExhaustedCurve = cmp.Or(view.Scheduler.ExhaustedCurve, keyCurve); canGenerate {
					return false
				}
			}
			freeSlots[keyCurve] = max(freeSlots[keyCurve]-slotCount, 0)
		}
		if request := command.Request; isFresh && request != nil && view.State.IsReservationDue(request) {
			keyCurve := request.Scheme.GetCurve()
			if _, freeCount := view.State.FindImportShard(request); freeCount > reservedSlots[keyCurve] {
				reservedSlots[keyCurve] += int(request.Count)
			} else if view.Scheduler.ImportCurve = cmp.Or(view.Scheduler.ImportCurve, keyCurve); canGenerate {
				return false
			}
		}
		if isFresh && view.admitCommand(item) && q.admitRepaired(command.Repaired, commands, view) {
			commands, load = append(commands, *command), load.addLoad(item.load)
		}
		return q.releaseItem(item)
	})
	return commands
}

// checkRequests checks together those requests among items that have no check for this state.
func checkRequests(state *groupstate.State, items []*queuedCommand) {
	var unchecked []*queuedCommand
	var uncheckedRequests []*auth.Request
	for _, item := range items {
		if item.command.Request != nil && item.nextIndex != state.Index+1 {
			unchecked, uncheckedRequests = append(unchecked, item), append(uncheckedRequests, item.command.Request)
		}
	}
	for i, check := range state.CheckRequests(uncheckedRequests) {
		unchecked[i].check, unchecked[i].nextIndex = check, state.Index+1
	}
}

// admitCommand checks a command against the state.
func (v *View) admitCommand(item *queuedCommand) bool {
	command := item.command
	if command.Request != nil {
		return item.check.Err == nil
	}
	err := v.State.CheckCommand(command)
	if rotation := command.Rotation; err == nil && rotation != nil && rotation.Seat.IsValid() {
		return v.OldKeys.Has(rotation.Seat) || v.Scheduler.AdmitEarlyRotation(v.State, rotation.Seat)
	}
	return err == nil
}

// admitRepaired records a valid command, which may be nil, and reports false within the interval of an earlier one.
func (q *Queue) admitRepaired(repaired *groupstate.Repaired, taken []groupstate.Command, view *View) bool {
	if repaired == nil {
		return true
	}
	share := repairedShare{repaired.Seat, repaired.Shard, repaired.Epoch}
	// A second command for the shard in one entry would have an outdated revision, and must start no interval.
	if q.repairedUntil[share] > view.Now || slices.ContainsFunc(taken, func(other groupstate.Command) bool {
		return other.Repaired != nil && other.Repaired.Shard == repaired.Shard
	}) {
		return false
	}
	if q.repairedUntil == nil {
		q.repairedUntil = map[repairedShare]time.Duration{}
	}
	q.repairedUntil[share] = view.Now + repairedInterval
	return true
}
