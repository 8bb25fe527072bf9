package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/operator/fleetstatus"
	"github.com/dilmun-keyvault/dilmun/internal/operator/ordering"
	"github.com/dilmun-keyvault/dilmun/internal/operator/provision"
	"github.com/dilmun-keyvault/dilmun/internal/operator/rosterchain"
)

// This file has what a replace order learns from the nodes first.

// The times for which a replacement waits for the other members.
const (
	replaceAnswerTimeout  = 5 * time.Second
	replaceCatchUpTimeout = 2 * time.Minute
)

var errMemberRefused = errors.New("an order refuses this member")

// fetchMemberStatus returns each node's status, in which a member that an order refuses counts as unreachable.
func (s *operatorSession) fetchMemberStatus(ctx context.Context) ([]client.NodeStatus, error) {
	fleet, err := s.sdk.GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	for node, status := range fleet.Nodes[:min(len(fleet.Nodes), s.GetEnrolledCount())] {
		if s.Topology.GetMember(node).Lost || s.Manifest.Nodes[node].Replaced != nil {
			fleet.Nodes[node] = client.NodeStatus{Node: node, Err: errMemberRefused, RosterVersion: status.RosterVersion}
		}
	}
	return fleet.Nodes, nil
}

// selectGroup returns the statuses of node's group.
func selectGroup(fleet []client.NodeStatus, node int) []client.NodeStatus {
	return fleet[node-node%seat.Count:][:seat.Count]
}

// fetchOrderRosters returns, for each of nodes, the newest roster of its group. It replaces the checkpoints that those logs lack.
func (s *operatorSession) fetchOrderRosters(ctx context.Context, fleet []client.NodeStatus, nodes []int) map[int]roster.Roster {
	groups := (&ordering.Confirmation{Nodes: nodes}).ListGroups()
	newest, substitutes := make([]roster.Roster, len(groups)), make([]*roster.Roster, len(groups))
	_ = provision.RunInParallel(len(groups), func(i int) error {
		// A refused machine may prove a roster that the group has lost. Every other member is asked, so that none can select an old one.
		members := slices.DeleteFunc(slices.Clone(selectGroup(fleet, groups[i]*seat.Count)), func(status client.NodeStatus) bool {
			return slices.Contains(nodes, status.Node) || s.Topology.GetMember(status.Node).Lost
		})
		chain := rosterchain.Open(s.Topology.Topology, groups[i])
		defer chain.Close()
		newest[i] = chain.FetchNewest(ctx, members)
		// No new machine could verify its rejoin from a lost checkpoint.
		if proven, isLost := chain.FetchSubstitute(ctx); isLost && proven.Version >= newest[i].Version {
			fmt.Fprintf(os.Stderr, "dilmun: the log of group %d lacks its checkpoint, so the order moves that to roster version %d\n", groups[i], proven.Version)
			substitutes[i] = &proven
		}
		return nil
	})
	rosters := map[int]roster.Roster{}
	for _, node := range nodes {
		i := slices.Index(groups, node/seat.Count)
		if rosters[node] = newest[i]; substitutes[i] != nil {
			s.SetNextCheckpoint(uint16(groups[i]), *substitutes[i])
		}
	}
	return rosters
}

// checkShares spares the groups an order that would stop them. Each group's leader protects the shares themselves.
func (s *operatorSession) checkShares(ctx context.Context, nodes []int) error {
	if len(nodes) == 0 {
		return nil
	}
	var blockedNode int
	waitForHolders := func(timeout time.Duration, countsCatchingUp bool) error {
		return fleetstatus.WaitUntil(ctx, s.sdk, timeout, func(report *fleetstatus.Report) error {
			for _, blockedNode = range nodes {
				if err := report.CheckReplace(blockedNode, countsCatchingUp, nodes...); err != nil {
					return err
				}
			}
			return nil
		})
	}
	err := waitForHolders(replaceAnswerTimeout, true)
	if err == nil {
		err = waitForHolders(replaceCatchUpTimeout, false)
	}
	if errors.Is(err, fleetstatus.ErrTimeout) {
		return fmt.Errorf("node %d may hold shares that the group needs: %w\nStart or readmit the other members first. To refuse it at once, add --force", blockedNode, err)
	}
	return err
}

// recordRunningMachines gives the manifest the requests of machines that hold their seats already, and returns the other changes.
func (s *operatorSession) recordRunningMachines(ctx context.Context, changes []seatChange) (others []seatChange, err error) {
	for _, change := range changes {
		if !isUnrecordedMachine(ctx, s, change.request) {
			others = append(others, change)
		} else if err := s.RecordRequest(change.request); err != nil {
			return nil, err
		}
	}
	return others, nil
}

// isUnrecordedMachine reports whether the manifest lacks the seat's request, and the machine at its address has made request and holds the seat.
func isUnrecordedMachine(ctx context.Context, session *operatorSession, request provision.Request) bool {
	entry := session.Manifest.Nodes[request.Node]
	if entry.Request != (provision.Request{}) || entry.Replaced != nil && entry.Replaced.Request.HasSameKeys(request) || !presentsKeyOf(ctx, session, request) {
		return false
	}
	if order := session.Topology.GetMember(request.Node).Replacement; order.Serial == 0 || order.MemberKey == request.MemberKey && !order.IsWithdrawn {
		return true
	}
	// After a withdrawal or a reversal the topology names no request. A replaced machine that has the topology gives no proven receipt.
	own, err := session.Topology.SelectGroup(uint16(request.Node / seat.Count))
	receipt := session.sdk.ProposeTopology(ctx, request.Node, nil)
	return err == nil && receipt.IsProven && receipt.ID == own.ID && slices.Equal(receipt.OrderIDs, topology.ListOrderIDs(own.Orders))
}
