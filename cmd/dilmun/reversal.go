package main

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/api/routing"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/network/pki"
	"github.com/dilmun-keyvault/dilmun/internal/operator/fleetstatus"
	"github.com/dilmun-keyvault/dilmun/internal/operator/provision"
)

// rosterSearchLinkCount is the first step of the search in fetchReplacementRosters.
const rosterSearchLinkCount = 256

// enrollFormerMachine gives the seat back to the machine that made request, unless that is new to the seat.
// The member key in such a request is obsolete, so an ordinary replace order would freeze the seat.
func (c *nodeReplaceCommand) enrollFormerMachine(ctx context.Context, session *operatorSession, request provision.Request) (isFormer bool, err error) {
	entry, order := session.Manifest.Nodes[c.Node], session.Topology.GetMember(c.Node).Replacement
	isRequested := func(machine provision.FormerMachine) bool { return machine.Request.IsSameMachine(request) }
	machines := session.ListFormerMachines(c.Node, order.Serial)
	index := slices.IndexFunc(machines, isRequested)
	switch {
	case index < 0 && (!entry.Request.IsSameMachine(request) || !entry.IsReversal), !c.Withdraw && hasReturnedSinceBackup(ctx, session, request):
		return false, nil
	case c.placementFlags != placementFlags{}:
		return true, fmt.Errorf("%s is the request of a former machine of node %d, which returns at its former address; omit --host and --port", c.Request, c.Node)
	case index < 0:
		return true, c.pushReversal(ctx, session)
	}
	if !errors.Is(c.checkPending(ctx, session), errReplacementApplied) {
		// The machine that the pending order replaces has not lost the seat yet.
		if machines[index].OrderSerial == order.Serial && (entry.Replaced != nil || order.IsWithdrawn) {
			return true, c.withdrawPendingOrder(ctx, session)
		} else if entry.Replaced != nil {
			return true, fmt.Errorf("the last replacement of node %d is unconfirmed; run `dilmun fleet push`, or pass the request of the machine that it replaces", c.Node)
		}
	}
	return true, c.reverseOrder(ctx, session, machines[index])
}

// hasReturnedSinceBackup reports whether another copy of the operator directory has given the seat back to the machine that made request.
func hasReturnedSinceBackup(ctx context.Context, session *operatorSession, request provision.Request) bool {
	if !isUnrecordedMachine(ctx, session, request) {
		return false
	}
	members, err := session.fetchGroupStatus(ctx, request.Node)
	return err == nil && slices.ContainsFunc(members, func(status client.NodeStatus) bool {
		return status.Node == request.Node && status.State == client.NodeCurrent && status.TopologyVersion >= session.Topology.Version
	})
}

// checkReversal returns an error if the group can gain no share from a former machine, or if no member reports a status.
func (c *nodeReplaceCommand) checkReversal(ctx context.Context, session *operatorSession) error {
	hasAnswer := false
	err := fleetstatus.WaitUntil(ctx, session.sdk, replaceAnswerTimeout, func(report *fleetstatus.Report) error {
		hasAnswer = slices.ContainsFunc(report.Nodes[c.Node-c.Node%seat.Count:][:seat.Count], func(node fleetstatus.Node) bool { return node.IsReachable })
		if report.Nodes[c.Node].State == client.NodeCurrent {
			return nil
		}
		return report.CheckReplace(c.Node, false)
	})
	switch {
	case err == nil:
		return fmt.Errorf("%w of node %d, and does not need a former machine's shares: node %[2]d or 4 other members are current; run `dilmun node replace %[2]d` with a new machine's request",
			errReplacementApplied, c.Node)
	case !hasAnswer || !errors.Is(err, fleetstatus.ErrTimeout):
		return fmt.Errorf("no status shows that the group of node %d needs a former machine's shares; check `dilmun status`, and repeat this command: %w", c.Node, err)
	}
	return nil
}

// reverseOrder gives a seat back to a machine whose replacement the group has applied.
func (c *nodeReplaceCommand) reverseOrder(ctx context.Context, session *operatorSession, former provision.FormerMachine) error {
	if err := c.checkReversal(ctx, session); err != nil {
		return err
	}
	members, err := session.fetchGroupStatus(ctx, c.Node)
	if err != nil {
		return err
	}
	formerKey, err := fetchFormerKey(ctx, session.Topology, former, members)
	if err != nil {
		return err
	}
	group, _ := topology.LocateNode(c.Node)
	newest := fetchNewestRoster(ctx, session.Topology, group, members)
	session.replaceLostCheckpoint(ctx, group, newest)
	if err := session.ReverseReplacement(former, formerKey, newest); err != nil {
		return err
	}
	return c.pushReversal(ctx, session)
}

func (c *nodeReplaceCommand) pushReversal(ctx context.Context, session *operatorSession) error {
	steps := "Stop the other machine,"
	if session.Topology.GetMember(c.Node).Lost {
		steps = fmt.Sprintf("It is declared lost. If it stayed in safe custody, stop the other machine, run `dilmun node readmit %d`,", c.Node)
	}
	advice := fmt.Sprintf("Keep the disks of the seat's other machines: `dilmun node replace %d --request FILE`, with the request.json of one, gives it the seat back.", c.Node)
	err := session.pushOrder(ctx, object{"node": c.Node}, fmt.Sprintf("The seat of node %d belongs to its former machine at %s again. %s and start it with its keystore and data.\n%s",
		c.Node, session.Topology.GetMember(c.Node).PeerAddress, steps, advice))
	if err != nil {
		return fmt.Errorf("%w\n%s", err, advice)
	}
	return nil
}

// fetchFormerKey returns the member key that the seat had when the group applied the order that replaced former.
// The order's own roster may be older, and a key that was replaced since may be stolen.
func fetchFormerKey(ctx context.Context, signed *topology.Signed, former provision.FormerMachine, members []client.NodeStatus) (roster.Key, error) {
	node := former.Request.Node
	group, index := topology.LocateNode(node)
	order := topology.Replacement{Serial: former.OrderSerial, Roster: former.OrderRoster}
	if signed.Groups[group].Checkpoint.Serials[index] >= order.Serial && order.Roster.Version > 0 {
		// The links before the checkpoint are deleted.
		return order.Roster.Keys[index], nil
	}
	if before, _, isProven := fetchReplacementRosters(ctx, signed, node, order, members); isProven {
		return before.Keys[index], nil
	}
	return roster.Key{}, fmt.Errorf("no member proves the last member key of the former node %d; start the members of its group, and repeat this command", node)
}

// fetchReplacementRosters returns the last roster in which the serial of node's seat is below order.Serial, and the next one.
func fetchReplacementRosters(
	ctx context.Context, signed *topology.Signed, node int, order topology.Replacement, members []client.NodeStatus,
) (before, after roster.Roster, isProven bool) {
	group, index := topology.LocateNode(node)
	trusted := signed.Groups[group].Checkpoint
	if order.Roster.Version > trusted.Version && order.Roster.Serials[index] < order.Serial {
		trusted = order.Roster
	}
	router := routing.NewRouter(routing.Config{Roots: pki.AnyAuthority, GetTopology: func() *topology.Signed { return signed }})
	defer router.Close()
	for _, status := range members {
		for linkCount := uint64(rosterSearchLinkCount); trusted.Serials[index] < order.Serial; {
			_, next, err := followRosterChain(ctx, router.GetNode(status.Node), signed.Topology, trusted, trusted.Version+linkCount)
			if next.Serials[index] >= order.Serial {
				if linkCount = (next.Version - trusted.Version) / 2; linkCount == 0 {
					return trusted, next, true
				}
			} else if trusted = next; err != nil {
				break
			}
		}
	}
	return before, after, false
}
