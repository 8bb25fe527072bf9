package simulator

import (
	"reflect"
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

// UpdateTopology signs the orders that change makes, or else the next body. That starts a term, so that it
// needs no quorum; ProposeTopology takes the root's path. No running node knows the result before PushTopology.
func (g *Group) UpdateTopology(change func(*topology.Topology)) {
	present, next := g.Topology, g.Topology.Clone()
	change(next)
	if orders := topology.DeriveOrders(present.Topology, next); len(orders) > 0 {
		signed, err := present.SignOrders(orders, g.OperatorKey)
		g.requireNoError(err)
		g.Topology, err = present.AddOrders(signed...)
		g.requireNoError(err)
		if next.Groups[0].Checkpoint == present.Groups[0].Checkpoint && next.Settings == present.Settings && reflect.DeepEqual(next.Credentials, present.Credentials) {
			return
		}
	}
	draft := g.Topology.DraftSuccessor()
	next.Version, next.Parent, next.Ancestors = draft.Version, draft.Parent, nil
	if draft.Groups[0].Checkpoint = next.Groups[0].Checkpoint; len(next.Groups) == 1 && g.Topology != present {
		next.Groups = draft.Groups
	}
	next.Groups[0].KeyRestore = nil
	next.StartTerm(0)
	g.signTopology(next)
}

// ProposeTopology signs the next body, and gives it to the running nodes among seats as a candidate.
func (g *Group) ProposeTopology(seats seat.Set, change func(*topology.Topology)) *topology.Signed {
	next := g.Topology.DraftSuccessor()
	if next.Root.Term == "" {
		next.StartTerm(0)
		next.Parent = g.Topology.ApprovedID
	}
	groupKey, _ := g.GetCertifiedState().FindGroupKey()
	next.Root.GroupKey = groupKey.PublicKey
	change(next)
	candidate, err := topology.Sign(next, g.OperatorKey)
	g.requireNoError(err)
	for index := range seats.All() {
		if node := g.Nodes[index]; node.IsRunning() {
			node.process.Submit(func() {
				if node.Member != nil {
					node.Member.ProposeCandidate(candidate)
					node.ScheduleFlush()
				}
			})
		}
	}
	return candidate
}

// dropDecidedOrders follows the operator directory, which forgets an order against which the log has decided.
func (g *Group) dropDecidedOrders() {
	if logged := g.GetCertifiedState().GetLoggedTopology(); logged != nil {
		kept, err := g.Topology.FilterOrders(func(order *topology.SignedOrder) bool {
			return order.Kind != topology.OrderReplacement || logged.HasOrder(order.ID) || order.Serial > logged.GetMember(int(order.Seat)).Replacement.Serial
		})
		g.requireNoError(err)
		g.Topology = kept
	}
}

// GetTopologyID returns the ApprovedID of the topology that the node's member has adopted last.
func (n *Node) GetTopologyID() topology.ID { return n.topology.ApprovedID }

// HasTopology reports whether a node with the given status has the latest topology.
func (g *Group) HasTopology(status *member.Status) bool {
	g.dropDecidedOrders()
	return status.TopologyVersion == g.Topology.Version && status.OrderDigest == g.Topology.OrderDigest
}

// IsTopologyLogged reports whether the certified log has the latest topology.
func (g *Group) IsTopologyLogged() bool {
	g.dropDecidedOrders()
	logged := g.GetCertifiedState().GetLoggedTopology()
	return logged != nil && logged.IsEqual(g.Topology)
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
	return g.planRecoveryWithSeats(seat.Full, options)
}

// planRecoveryWithSeats gets an answer only from the seats in reachable.
func (g *Group) planRecoveryWithSeats(reachable seat.Set, options fleetstatus.RecoveryOptions) (*fleetstatus.RecoveryPlan, error) {
	var status fleetstatus.GroupStatus
	for index := range reachable.All() {
		status.AddMember(g.Topology, roster.GetPublicKey(g.OperatorKey), index, new(g.Nodes[index].GetStatus().Recovery))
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
