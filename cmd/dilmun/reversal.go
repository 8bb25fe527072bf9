package main

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/operator/fleetstatus"
	"github.com/dilmun-keyvault/dilmun/internal/operator/ordering"
	"github.com/dilmun-keyvault/dilmun/internal/operator/provision"
)

// enrollFormerMachine gives the seat back to the machine that made the request, unless that is new to the seat.
// The member key in such a request is obsolete, so an ordinary replace order would fence the seat.
func (s *operatorSession) enrollFormerMachine(ctx context.Context, change seatChange, isWithdrawal bool) (isFormer bool, err error) {
	request, node := change.request, change.request.Node
	entry, order := s.Manifest.Nodes[node], s.Topology.GetMember(node).Replacement
	isRequested := func(machine provision.FormerMachine) bool { return machine.Request.IsSameMachine(request) }
	machines := s.ListFormerMachines(node, order.Serial)
	index := slices.IndexFunc(machines, isRequested)
	switch {
	case index < 0 && (!entry.Request.IsSameMachine(request) || !entry.IsReversal), !isWithdrawal && s.hasReturnedSinceBackup(ctx, request):
		return false, nil
	case change.placementFlags != placementFlags{}:
		return true, fmt.Errorf("the request is that of a former machine of node %d, which returns at its former address; omit --host and --port", node)
	case index < 0:
		return true, s.repeatReversal(ctx, node)
	}
	if !errors.Is(s.checkPending(ctx, node), ordering.ErrReplacementApplied) {
		// The machine that the pending order replaces has not lost the seat yet.
		if machines[index].OrderSerial == order.Serial && (entry.Replaced != nil || order.IsWithdrawn) {
			return true, s.withdrawPendingOrders(ctx, false, node)
		} else if entry.Replaced != nil {
			return true, fmt.Errorf("the last replacement of node %d is unconfirmed; run `dilmun fleet push`, or pass the request of the machine that it replaces", node)
		}
	}
	return true, s.reverseOrder(ctx, machines[index])
}

// hasReturnedSinceBackup reports whether another copy of the operator directory has given the seat back to the machine that made request.
func (s *operatorSession) hasReturnedSinceBackup(ctx context.Context, request provision.Request) bool {
	if !isUnrecordedMachine(ctx, s, request) {
		return false
	}
	members, err := s.fetchMemberStatus(ctx)
	return err == nil && slices.ContainsFunc(members, func(status client.NodeStatus) bool {
		return status.Node == request.Node && status.State == client.NodeCurrent && status.TopologyVersion >= s.Topology.Version
	})
}

// checkReversal returns an error if the group can gain no share from a former machine, or if no member reports a status.
func (s *operatorSession) checkReversal(ctx context.Context, node int) error {
	hasAnswer := false
	err := fleetstatus.WaitUntil(ctx, s.sdk, replaceAnswerTimeout, func(report *fleetstatus.Report) error {
		hasAnswer = slices.ContainsFunc(report.Nodes[node-node%seat.Count:][:seat.Count], func(member fleetstatus.Node) bool { return member.IsReachable })
		if report.Groups[node/seat.Count].LostShardCount > 0 && report.NeedsFormerMachine(node) {
			return errors.New("a former machine may hold a shard that is declared lost")
		} else if report.Nodes[node].State == client.NodeCurrent {
			return nil
		}
		return report.CheckReplace(node, false)
	})
	switch {
	case err == nil:
		return fmt.Errorf("%w of node %d, and does not need a former machine's shares: node %[2]d or 4 other members are current; run `dilmun node replace %[2]d` with a new machine's request",
			ordering.ErrReplacementApplied, node)
	case !hasAnswer || !errors.Is(err, fleetstatus.ErrTimeout):
		return fmt.Errorf("no status shows that the group of node %d needs a former machine's shares; check `dilmun status`, and repeat this command: %w", node, err)
	}
	return nil
}

// reverseOrder gives a seat back to a machine whose replacement the group has applied.
func (s *operatorSession) reverseOrder(ctx context.Context, former provision.FormerMachine) error {
	node := former.Request.Node
	if err := s.checkReversal(ctx, node); err != nil {
		return err
	}
	fleet, err := s.fetchMemberStatus(ctx)
	if err != nil {
		return err
	}
	formerKey, err := s.fetchFormerKey(ctx, former)
	if err != nil {
		return err
	}
	if err := s.ReverseReplacement(former, formerKey, s.fetchOrderRosters(ctx, fleet, []int{node})[node]); err != nil {
		return err
	}
	return s.pushReversal(ctx, node)
}

func (s *operatorSession) pushReversal(ctx context.Context, node int) error {
	s.Confirmation.Kind, s.Confirmation.Nodes = topology.OrderReplacement, []int{node}
	steps := "Stop the other machine,"
	if s.Topology.GetMember(node).Lost {
		steps = fmt.Sprintf("It is declared lost. If it stayed in safe custody, stop the other machine, run `dilmun node readmit %d`,", node)
	}
	advice := fmt.Sprintf("Keep the disks of the seat's other machines: `dilmun node replace %d --request FILE`, with the request.json of one, gives it the seat back.", node)
	err := s.pushOrder(ctx, describeNodes([]int{node}), fmt.Sprintf("The seat of node %d belongs to its former machine at %s again. %s and start it with its keystore and data.\n%s",
		node, s.Topology.GetMember(node).PeerAddress, steps, advice))
	if err != nil {
		return fmt.Errorf("%w\n%s", err, advice)
	}
	return nil
}
