package simulator

import (
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/operator/fleetstatus"
	"github.com/dilmun-keyvault/dilmun/internal/testing/memfs"
)

const (
	// orderDelay is the time for which status must ask for an order before the operator gives it.
	orderDelay = 1500 * time.Millisecond
	// healingEntryCount is the number of entries after a loss that a member applies
	// before it counts as healed. Earlier ones may be sealed to a key that it has lost.
	healingEntryCount = 3
)

// orderPattern matches the command and the arguments of an order in a remedy.
var orderPattern = regexp.MustCompile("`dilmun (?:node|fleet) ([a-z-]+) ?([^`]*)`")

// seatRecord is what the random test knows of one seat.
type seatRecord struct {
	downUntil, pausedUntil time.Duration
	// installedTopology is the file that the machine was installed with.
	installedTopology *topology.Signed
	backups           []*memfs.FS

	// isDegraded is true from a loss of data until the member holds every share again.
	isDegraded      bool
	degradedAtIndex uint64
	// While rotatingKey is the seat's member key, a rotation to a key that the seat has lost may still take effect.
	rotatingKey roster.Key
	// isLost is true from the destruction of the machine until the replace order.
	isLost bool

	remedy      string
	remedySince time.Duration
}

func (r *run) getDegradedSeats() seat.Set {
	return seat.Full.Filter(func(i seat.Index) bool { return r.seats[i].isDegraded })
}

// startMachines starts the nodes in random order, and the tasks of the service manager and the operator.
func (r *run) startMachines() {
	for index := range seat.Full.All() {
		r.installMachine(index)
		r.seats[index].downUntil, r.seats[index].pausedUntil = r.DrawDuration(0, 300*time.Millisecond), -1
		r.repeatTask(50*time.Millisecond, func() { r.restartNode(index) })
		r.repeatTask(300*time.Millisecond, func() { r.superviseSeat(index) })
		r.repeatTask(3*time.Second, func() { r.seats[index].backups = append(r.seats[index].backups, r.Nodes[index].Disk.Clone()) })
	}
	r.repeatTask(time.Second, r.pushOrders)
}

func (r *run) installMachine(index seat.Index) {
	record := &r.seats[index]
	record.installedTopology, record.backups, record.isLost, record.remedy = r.Topology, []*memfs.FS{r.Nodes[index].Disk.Clone()}, false, ""
}

func (r *run) restartNode(index seat.Index) {
	if node, record := r.Nodes[index], &r.seats[index]; !node.IsRunning() && !record.isLost && r.now >= record.downUntil {
		node.StartWithTopology(record.installedTopology)
	}
}

// pushOrders reaches one node, so that the others depend on their peers. After the
// faults it also reaches one on the other side of a partition, which no peer can reach.
func (r *run) pushOrders() {
	index := r.drawSeat()
	targets := seat.NewSet(index)
	if !r.isInjecting && r.Blocked[index] != 0 {
		targets = targets.With(r.drawNode(r.Blocked[index]).Seat)
	}
	r.PushTopology(targets.Filter(func(i seat.Index) bool { return !r.HasTopology(new(r.Nodes[i].GetStatus())) }))
}

// superviseSeat gives one of the orders in the node's remedy, at random and whether or not its condition holds.
func (r *run) superviseSeat(index seat.Index) {
	record, node, orders := &r.seats[index], r.Nodes[index], r.Topology.GetMember(int(index))
	status := node.GetStatus()
	if status.Remedy != record.remedy {
		record.remedy, record.remedySince = status.Remedy, r.now
	}
	if staleUntil := &r.checker.changes.staleUntil[index]; status.BootID != orders.IntactBootID || node.Member != nil && node.Member.IsProven() {
		*staleUntil = min(*staleUntil, r.now)
	}
	switch printed := orderPattern.FindAllStringSubmatch(record.remedy, -1); {
	case record.isLost && r.now >= record.downUntil:
		r.replaceSeat(index)
	case record.isLost && !orders.Lost && r.drawChance(0.2):
		r.issueOrder("declare-lost", index, r.DeclareLost)
	case len(printed) > 0 && r.now-record.remedySince > orderDelay:
		chosen := drawElement(r, printed)
		r.followRemedy(index, &status, chosen[1], strings.Fields(chosen[2]))
	case record.isDegraded && r.isHealed(index, &status):
		r.Logf("seat %d: healed", index)
		record.isDegraded = false
	}
}

// followRemedy gives an order that the node in seat index has printed, unless it has been given.
func (r *run) followRemedy(index seat.Index, status *member.Status, command string, arguments []string) {
	record, orders := &r.seats[index], r.Topology.GetMember(int(index))
	switch {
	case command == "readmit" && r.HasTopology(status):
		for _, argument := range arguments {
			r.issueOrder(command, index, func(seat.Index) { r.ReadmitSeat(r.parseSeat(argument)) })
		}
	case command == "declare-intact" && orders.IntactBootID != status.BootID:
		if record.isDegraded {
			r.CountMark("declare-intact for a restored disk")
			r.checker.changes.staleUntil[index] = math.MaxInt64
		}
		r.issueOrder(command, index, r.DeclareIntact)
	case command == "recover":
		r.recoverGroup(index)
	case slices.Contains(arguments, "--withdraw"):
		// Only fork.go keeps a former machine.
	case command == "replace" && r.parseSeat(arguments[0]) != index:
		// The simulator's orders name no roster, so none has to be repeated.
	// A node that asks for its own replacement without a loss of data fails to converge.
	case command == "replace" && record.isDegraded && !r.isReplacementRunning(index):
		r.replaceSeat(index)
	}
}

func (r *run) parseSeat(text string) seat.Index {
	number, err := strconv.Atoi(text)
	r.requireNoError(err)
	return seat.Index(number)
}

// recoverGroup also abandons machines that are only cut off or stopped, and replaces some of them. Each counts as a lost disk; fork.go has no such limit.
func (r *run) recoverGroup(waiting seat.Index) {
	plan, err := r.PlanRecovery(fleetstatus.RecoveryOptions{})
	// The command rightly gives up no later log that it can read. The others must recover without that machine all the same.
	if later := r.findSilencedLaterSeats(waiting); later != 0 && err != nil && strings.Contains(err.Error(), "show a later state") {
		r.CountMark("recovery without a silenced later log")
		plan, err = r.planRecoveryWithSeats(seat.Full&^later, fleetstatus.RecoveryOptions{})
	}
	if err != nil || r.HasRecovery(plan.Order) {
		return
	}
	unavailable := plan.Order.Abandoned | r.getDegradedSeats()
	// requireCoreRecovers needs every seat that it has not silenced, and a remedy from before it may name one of those.
	if !r.isInjecting {
		unavailable |= r.Blocked[waiting]
	}
	if unavailable.GetSize() > maxDegradedCount || !r.isInjecting && r.now < r.faultsEndAt+orderDelay {
		return
	}
	r.issueRecovery(waiting, plan)
	for index := range plan.Order.Abandoned.All() {
		r.degradeSeat(index)
		if !r.Topology.GetMember(int(index)).Replacement.IsPending(r.checker.state.Roster.Serials[index]) && r.drawChance(0.5) {
			r.replaceSeat(index)
		}
	}
}

// findSilencedLaterSeats returns the seats that stay silent after the faults, and have certified more than all that waiting can reach.
func (r *run) findSilencedLaterSeats(waiting seat.Index) seat.Set {
	if r.isInjecting {
		return 0
	}
	var lastIndex uint64
	for index := range (seat.Full &^ r.Blocked[waiting]).All() {
		lastIndex = max(lastIndex, r.Nodes[index].GetStatus().CertifiedIndex)
	}
	return r.Blocked[waiting].Filter(func(i seat.Index) bool { return r.Nodes[i].GetStatus().CertifiedIndex > lastIndex })
}

func (r *run) issueRecovery(waiting seat.Index, plan *fleetstatus.RecoveryPlan) {
	if plan.Order.Abandoned != 0 {
		r.CountMark("log abandoned")
	}
	if plan.Order.State != (topology.StateID{}) {
		r.CountMark("surviving state ordered")
	}
	r.issueOrder("fleet recover", waiting, func(seat.Index) { r.SignRecovery(plan) })
}

func (r *run) replaceSeat(index seat.Index) {
	r.issueOrder("replace", index, func(seat.Index) { r.ReplaceMachine(index).Kill() })
	r.installMachine(index)
}

// isReplacementRunning reports whether the machine of the last replace order has yet to rejoin.
func (r *run) isReplacementRunning(index seat.Index) bool {
	state := r.checker.state
	return state.Seats[index].IsVacant && !state.Seats[index].IsFenced || r.Topology.GetMember(int(index)).Replacement.Serial > state.Roster.Serials[index]
}

func (r *run) issueOrder(name string, index seat.Index, sign func(seat.Index)) {
	r.Logf("ORDER %s, seat %d", name, index)
	r.CountMark("order: " + name)
	sign(index)
	r.seats[index].remedySince = r.now
	r.pushOrders()
}

func (r *run) isHealed(index seat.Index, status *member.Status) bool {
	state := r.checker.state
	// A current member has pending updates while it holds a shard that it may yet find to need repair.
	return status.Seats[index].State == member.StateCurrent && status.Seats[index].PendingUpdates == 0 && status.WaitingFor == "" && len(r.Nodes[index].audit.damagedShards) == 0 &&
		state.Roster.Keys[index] != r.seats[index].rotatingKey &&
		status.CertifiedIndex >= max(state.Index, r.seats[index].degradedAtIndex+healingEntryCount) && r.HasTopology(status)
}
