package simulator

import (
	"fmt"
	"strings"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/storage/vfs/memfs"
)

const (
	// orderDelay is the time for which status must ask for an order before the operator gives it.
	orderDelay = 1500 * time.Millisecond
	// healingEntryCount is the number of entries after a loss that a member applies
	// before it counts as healed. Earlier ones may be sealed to a key that it has lost.
	healingEntryCount = 3
)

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
	r.PushTopology(targets.Filter(func(i seat.Index) bool { return r.Nodes[i].GetStatus().TopologyVersion < r.Topology.Version }))
}

// superviseSeat gives the order that the node's status asks for. It replaces only
// machines that have lost data, so a healthy node that asks for it fails to converge.
func (r *run) superviseSeat(index seat.Index) {
	record, status, orders := &r.seats[index], r.Nodes[index].GetStatus(), r.Topology.GetMember(int(index))
	if status.Remedy != record.remedy {
		record.remedy, record.remedySince = status.Remedy, r.now
	}
	asksFor := func(order string) bool {
		return r.now-record.remedySince > orderDelay && strings.HasPrefix(record.remedy, "run `dilmun node "+order)
	}
	switch {
	case record.isLost && r.now >= record.downUntil, asksFor("replace") && record.isDegraded && !r.isReplacementRunning(index):
		r.issueOrder("replace", index, func(seat.Index) { r.ReplaceMachine(index).Kill() })
		r.installMachine(index)
	case record.isLost && !orders.Lost && r.drawChance(0.2):
		r.issueOrder("declare-lost", index, r.DeclareLost)
	case asksFor("readmit") && status.TopologyVersion == r.Topology.Version:
		// A member without a quorum may ask for the readmission of another.
		var expired seat.Index
		_, err := fmt.Sscanf(record.remedy, "run `dilmun node readmit %d`", &expired)
		r.requireNoError(err)
		r.issueOrder("readmit", index, func(seat.Index) { r.ReadmitSeat(expired) })
	case r.now-record.remedySince > orderDelay && strings.Contains(record.remedy, "declare-intact") && !record.isDegraded && orders.IntactBootID != status.BootID:
		r.issueOrder("declare-intact", index, r.DeclareIntact)
	case record.isDegraded && r.isHealed(index, &status):
		r.Logf("seat %d: healed", index)
		record.isDegraded = false
	}
}

// isReplacementRunning reports whether the machine of the last replace order has yet to rejoin.
func (r *run) isReplacementRunning(index seat.Index) bool {
	state := r.checker.state
	return state.Seats[index].IsVacant && !state.Seats[index].IsFrozen || r.Topology.GetMember(int(index)).Replacement.Serial > state.Roster.Serials[index]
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
	return status.Seats[index].State == member.StateCurrent && status.WaitingFor == "" && len(r.Nodes[index].audit.damagedShards) == 0 &&
		state.Roster.Keys[index] != r.seats[index].rotatingKey &&
		status.CertifiedIndex >= max(state.Index, r.seats[index].degradedAtIndex+healingEntryCount) && status.TopologyVersion == r.Topology.Version
}
