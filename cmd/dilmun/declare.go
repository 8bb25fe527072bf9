package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/base/wait"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/recovery"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

type nodeDeclareLostCommand struct{ nodesArgument }

func (c *nodeDeclareLostCommand) Run(ctx context.Context, session *operatorSession) error {
	if err := session.validateNodes(c.Nodes); err != nil {
		return err
	}
	if err := session.checkStopped(ctx, c.Nodes); err != nil {
		return err
	}
	if err := session.DeclareLost(c.Nodes...); err != nil {
		return err
	}
	return session.pushOrder(ctx, describeNodes(c.Nodes), fmt.Sprintf("Nodes %v are declared lost, and their peers refuse them. "+
		"`dilmun node replace` fills their seats; `dilmun node readmit` withdraws the order.", c.Nodes))
}

var refusableStates = []client.NodeState{client.NodeUnreachable, client.NodeExpired, client.NodeFrozen}

// getReportedState returns the state of node in the view of reporter. NodeStatus.State can come from any one peer.
func getReportedState(reporter client.NodeStatus, node int) client.NodeState {
	if reporter.Err != nil {
		return client.NodeUnreachable
	}
	return reporter.Seats[node%seat.Count].State
}

// checkPeerViews returns an error if most answering peers reach node. One corrupt peer among others cannot block the order.
func checkPeerViews(fleet *client.FleetStatus, node int) error {
	if node >= len(fleet.Nodes) {
		return nil
	}
	var reachingNodes []int
	answerCount := 0
	for _, peer := range fleet.Nodes[node-node%seat.Count:][:seat.Count] {
		if peer.Node == node {
			if peer.State != client.NodeUnreachable {
				return nil
			}
		} else if peer.Err == nil {
			if answerCount++; !slices.Contains(refusableStates, getReportedState(peer, node)) {
				reachingNodes = append(reachingNodes, peer.Node)
			}
		}
	}
	if 2*len(reachingNodes) > answerCount {
		return fmt.Errorf("nodes %v reach it", reachingNodes)
	}
	return nil
}

// waitForStatus returns the last error of check, unless that accepts a status in time. A node that was killed a moment ago is still current in its peers' view.
func (s *operatorSession) waitForStatus(ctx context.Context, check func(*client.FleetStatus) error) error {
	return wait.Retry(ctx, replaceAnswerTimeout, recoveryPollInterval, func() error {
		fleet, err := s.sdk.GetStatus(ctx)
		if err != nil {
			return err
		}
		return check(fleet)
	})
}

// minHaltTime exceeds the time between two refreshes of a leader that works off a backlog.
const minHaltTime = 4 * time.Second

// isBlamedBy reports whether an alert of reporter names node as the leader of a halt, or as the source of a conflict.
// Refresh is also overdue after an outage, so that counts only if it has not advanced since the status earlier, which may be nil.
func isBlamedBy(reporter client.NodeStatus, earlier *client.FleetStatus, node int) bool {
	_, index := topology.LocateNode(node)
	isRefreshHalted := earlier != nil && reporter.Node < len(earlier.Nodes) && earlier.Nodes[reporter.Node].Leader == node &&
		earlier.Nodes[reporter.Node].Err == nil && earlier.Nodes[reporter.Node].Counters.RefreshedKeys == reporter.Counters.RefreshedKeys
	return slices.ContainsFunc(reporter.Alerts, func(alert client.Alert) bool {
		name := member.AlertName(alert.Name)
		return name == member.AlertLogConflict && reporter.Recovery.Unmerged.Has(index) ||
			(name == member.AlertRefreshOverdue && isRefreshHalted || name == member.AlertLogHalted) && reporter.Leader == node
	})
}

// isExcludable reports whether 4 current members blame node, and are not among the nodes of the order.
// One of them is honest, and they hold every share, so the group can do without a machine that its operators cannot stop.
func isExcludable(fleet, earlier *client.FleetStatus, node int, nodes []int) bool {
	blameCount := 0
	for _, peer := range selectGroup(fleet.Nodes, node) {
		if peer.Err == nil && peer.State == client.NodeCurrent && !slices.Contains(nodes, peer.Node) && isBlamedBy(peer, earlier, node) {
			blameCount++
		}
	}
	return blameCount >= seat.Threshold
}

// checkStopped returns an error if a group may still count on one of nodes.
func (s *operatorSession) checkStopped(ctx context.Context, nodes []int) error {
	if len(nodes) == 0 {
		return nil
	}
	var first *client.FleetStatus
	var firstAt time.Time
	return s.waitForStatus(ctx, func(fleet *client.FleetStatus) error {
		if first == nil {
			first, firstAt = fleet, time.Now()
		}
		if time.Since(firstAt) < minHaltTime {
			return checkDispensable(fleet, nil, nodes)
		}
		return checkDispensable(fleet, first, nodes)
	})
}

func checkDispensable(fleet, earlier *client.FleetStatus, nodes []int) error {
	for _, node := range nodes {
		if node >= len(fleet.Nodes) || isExcludable(fleet, earlier, node, nodes) {
			continue
		}
		cause := checkPeerViews(fleet, node)
		if !slices.Contains(refusableStates, fleet.Nodes[node].State) {
			cause = fmt.Errorf("its state is %s", fleet.Nodes[node].State)
		}
		if cause != nil {
			return fmt.Errorf("node %d is running, so it is not declared lost; stop it, or use `dilmun node replace %[1]d`: %w", node, cause)
		}
	}
	return nil
}

// nodeStart is one start of a node, written as NODE:BOOT_ID.
type nodeStart struct {
	node   int
	bootID topology.BootID
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *nodeStart) UnmarshalText(text []byte) (err error) {
	number, bootID, hasBootID := strings.Cut(string(text), ":")
	if s.node, err = strconv.Atoi(number); err != nil || !hasBootID {
		return fmt.Errorf("%q is not NODE:BOOT_ID; copy it from the node's remedy in `dilmun status`", text)
	}
	return s.bootID.UnmarshalText([]byte(bootID))
}

type nodeDeclareIntactCommand struct {
	Starts []nodeStart `arg:"" optional:"" name:"node:boot-id" help:"Each waiting node with its present boot ID, as 'dilmun status' shows them."`
	All    bool        `help:"Cover every node that waits in its restart check, and shows no restored disk."`
}

func (c *nodeDeclareIntactCommand) Run(ctx context.Context, session *operatorSession) error {
	if c.All == (len(c.Starts) > 0) {
		return errors.New("pass either --all or each NODE:BOOT_ID")
	}
	bootIDs, err := c.collectBootIDs(ctx, session)
	if err != nil {
		return err
	}
	if len(bootIDs) == 0 {
		return session.app.printResult(object{"nodes": []int{}}, "No node that answers waits in its restart check.")
	}
	nodes := slices.Sorted(maps.Keys(bootIDs))
	text := fmt.Sprintf("Nodes %v sign during their present start, and do not vote. If one of their disks was restored, they can sign against a change "+
		"that they missed, until a member that has it returns.", nodes)
	if err := session.DeclareIntact(bootIDs); err != nil {
		return err
	}
	return session.pushOrder(ctx, object{"nodes": nodes}, text)
}

// collectBootIDs returns the boot IDs by node. It refuses a start that does not wait, unless the order repeats an earlier one.
func (c *nodeDeclareIntactCommand) collectBootIDs(ctx context.Context, session *operatorSession) (map[int]topology.BootID, error) {
	groups, err := session.fetchRecoveryStatus(ctx)
	if err != nil {
		return nil, err
	}
	waiting := map[int]topology.BootID{}
	for node := range session.Topology.GetNodeCount() {
		group, index := topology.LocateNode(node)
		if status := groups[group].Members[index]; status != nil && status.Remedy.Kind == recovery.RemedySilentPeers && !status.IsRolledBack {
			waiting[node] = status.BootID
		}
	}
	if c.All {
		return waiting, nil
	}
	bootIDs := map[int]topology.BootID{}
	for _, start := range c.Starts {
		if err := session.ValidateMember(start.node); err != nil {
			return nil, err
		}
		if start.bootID == 0 || start.bootID != waiting[start.node] && start.bootID != session.Topology.GetMember(start.node).IntactBootID {
			status, err := session.sdk.GetNodeStatus(ctx, start.node)
			if err != nil {
				return nil, fmt.Errorf("node %d must be running: %w", start.node, err)
			}
			return nil, fmt.Errorf("node %d is %s and does not wait for an order with boot ID %s; each start has a new boot ID, and `dilmun status` shows the order that the node accepts",
				start.node, status.State, start.bootID)
		}
		bootIDs[start.node] = start.bootID
	}
	return bootIDs, nil
}
