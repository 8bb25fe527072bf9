package simulator

import (
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/operator/fleetstatus"
	"github.com/dilmun-keyvault/dilmun/internal/testing/memkv"
)

func (g *Group) signTopology(next *topology.Topology) {
	signed, err := topology.Sign(next, g.OperatorKey)
	g.requireNoError(err)
	g.Topology = signed
}

// UpdateTopology signs the next version. No running node knows it before PushTopology.
func (g *Group) UpdateTopology(change func(*topology.Topology)) {
	next := g.Topology.Clone()
	next.Version, next.Groups[0].KeyRestore = next.Version+1, nil
	// A list of ancestors must be complete. Without one, every earlier version counts as included.
	if len(next.Ancestors) > 0 {
		next = g.Topology.DraftSuccessor()
	}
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

// PlanRecovery follows the command `fleet recover`.
func (g *Group) PlanRecovery(options fleetstatus.RecoveryOptions) (*fleetstatus.RecoveryPlan, error) {
	var status fleetstatus.GroupStatus
	for index, node := range g.Nodes {
		status.AddMember(g.Topology, roster.GetPublicKey(g.OperatorKey), seat.Index(index), new(node.GetStatus().Recovery))
	}
	return status.PlanRecovery(options)
}

// HasRecovery reports whether order is the last recovery order, apart from its serial.
func (g *Group) HasRecovery(order topology.Recovery) bool {
	last := g.Topology.Groups[0].Recovery
	order.Serial = last.Serial
	return order == last
}

// SignRecovery signs a recovery order under the next serial.
func (g *Group) SignRecovery(plan *fleetstatus.RecoveryPlan) {
	g.UpdateTopology(func(next *topology.Topology) {
		group := &next.Groups[0]
		plan.Order.Serial, group.IsSigningHeld = group.Recovery.Serial+1, group.IsSigningHeld || plan.Order.UsesSnapshot
		if group.Recovery = plan.Order; plan.KeyRecovery != nil {
			group.KeyRecoveries = append(slices.Clone(group.KeyRecoveries), *plan.KeyRecovery)
		}
	})
}

// ReadBranch returns the verified state in the log of a stopped machine.
func (g *Group) ReadBranch(node *Node) (*groupstate.State, error) {
	rows, err := memkv.Open(node.Disk.Clone(), LogStorePath)
	if err != nil {
		return nil, err
	}
	group := &g.Topology.Groups[0]
	return member.ReadCertifiedState(rows, node.OpenChunks(), g.GetScope(), node.Seat, roster.GetPublicKey(g.OperatorKey), &group.Checkpoint, group.KeyRecoveries...)
}

// RestoreKeys follows the command `node restore-keys`, with the comparison of one current member. It returns that comparison's differences.
func (g *Group) RestoreKeys(branch *groupstate.State, current *Node) (differences []groupstate.RestoreDifference) {
	for _, part := range branch.SplitRestoreItems(branch.ListRestoreItems(), groupstate.MaxRestorePartSize) {
		comparison, err := current.Member.CompareBranch(&part)
		g.requireNoError(err)
		missing := groupstate.RestorePart{UnlinkedDigest: part.UnlinkedDigest}
		for _, position := range comparison.MissingItems {
			missing.Items = append(missing.Items, part.Items[position])
		}
		differences = append(differences, comparison.Differences...)
		g.UpdateTopology(func(next *topology.Topology) {
			next.Groups[0].KeyRestore = &topology.KeyRestore{Data: codec.Marshal(missing)}
		})
		g.PushTopology(seat.NewSet(current.Seat))
		g.WaitUntil(quorumTimeout, "the restored keys", func() bool {
			comparison, err = current.Member.CompareBranch(&part)
			return err == nil && len(comparison.MissingItems) == 0
		})
	}
	return differences
}

// DeclareLost signs the statement that the seat's machine will not return.
func (g *Group) DeclareLost(index seat.Index) {
	g.UpdateTopology(func(next *topology.Topology) { next.GetMember(int(index)).Lost = true })
}
