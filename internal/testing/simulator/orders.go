package simulator

import (
	"fmt"
	"strings"

	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

func (g *Group) signTopology(next *topology.Topology) {
	signed, err := topology.Sign(next, g.OperatorKey)
	g.requireNoError(err)
	g.Topology = signed
}

// UpdateTopology signs the next version. No running node knows it before PushTopology.
func (g *Group) UpdateTopology(change func(*topology.Topology)) {
	next := g.Topology.Clone()
	next.Version++
	change(next)
	g.signTopology(next)
}

// PushTopology gives the latest topology to the running nodes among seats.
func (g *Group) PushTopology(seats seat.Set) {
	document := g.Topology.Document
	for index := range seats.All() {
		if node := g.Nodes[index]; node.IsRunning() {
			node.process.Submit(func() {
				if node.Member != nil {
					g.requireNoError(node.Member.AdoptTopology(document))
					node.ScheduleFlush()
				}
			})
		}
	}
}

// ReplaceMachine puts a new, stopped machine in the seat, signs the replace order
// and returns the previous machine, whose process it leaves running.
func (g *Group) ReplaceMachine(index seat.Index) (previous *Node) {
	previous, g.Nodes[index] = g.Nodes[index], g.addMachine(index)
	key := g.Nodes[index].FormatDisks()
	g.UpdateTopology(func(next *topology.Topology) {
		orders := next.GetMember(int(index))
		orders.Replacement, orders.Lost = topology.Replacement{Serial: orders.Replacement.Serial + 1, MemberKey: key}, false
		g.abandonAwaitedLog(next, index)
	})
	return previous
}

// WithdrawReplacement signs the order that gives a seat back to its former machine, and starts that in place of the new one.
func (g *Group) WithdrawReplacement(former *Node) {
	g.UpdateTopology(func(next *topology.Topology) { next.GetMember(int(former.Seat)).Replacement.IsWithdrawn = true })
	g.Nodes[former.Seat].Kill()
	g.Nodes[former.Seat] = former
	former.Start()
}

// AbandonAwaitedLog repeats the replace order of a seat, for which a restart check now waits.
func (g *Group) AbandonAwaitedLog(index seat.Index) {
	g.UpdateTopology(func(next *topology.Topology) { g.abandonAwaitedLog(next, index) })
}

// abandonAwaitedLog follows the command `node replace`.
func (g *Group) abandonAwaitedLog(next *topology.Topology, index seat.Index) {
	for _, node := range g.Nodes {
		if status := node.GetStatus(); node.GetState() == member.StateUnproven && strings.Contains(status.Remedy, fmt.Sprintf("`dilmun node replace %d --abandon-log`", index)) {
			g.CountMark("log abandoned")
			next.GetMember(int(index)).AbandonLog(status.CertifiedIndex)
			return
		}
	}
}

// ReadmitSeat signs a readmit order.
func (g *Group) ReadmitSeat(index seat.Index) {
	g.UpdateTopology(func(next *topology.Topology) {
		orders := next.GetMember(int(index))
		orders.ReadmitSerial, orders.Lost = orders.ReadmitSerial+1, false
	})
}

// DeclareIntact signs the statement that the disk of the seat's running member was not restored.
func (g *Group) DeclareIntact(index seat.Index) {
	bootID := g.Nodes[index].GetStatus().BootID
	g.UpdateTopology(func(next *topology.Topology) { next.GetMember(int(index)).IntactBootID = bootID })
}

// AdoptState signs the order that lets the running members among seats adopt a surviving state.
func (g *Group) AdoptState(state topology.StateID, seats seat.Set) {
	g.UpdateTopology(func(next *topology.Topology) {
		for index := range seats.All() {
			next.GetMember(int(index)).Adoption = topology.Adoption{BootID: g.Nodes[index].GetStatus().BootID, State: state}
		}
	})
}

// DeclareLost signs the statement that the seat's machine will not return.
func (g *Group) DeclareLost(index seat.Index) {
	g.UpdateTopology(func(next *topology.Topology) { next.GetMember(int(index)).Lost = true })
}
