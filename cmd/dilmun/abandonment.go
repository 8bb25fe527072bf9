package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/base/wait"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

const abandonmentPollInterval = 200 * time.Millisecond

var errMemberRefused = errors.New("an order refuses this member")

// abandonment is what the members of a group say about giving up the log of a node that is being replaced.
type abandonment struct {
	// waitingNodes ask for it to end their restart check. contradictingNodes are empty if none asks.
	waitingNodes, contradictingNodes []int
	// certifiedIndex is nil unless a member asks and none contradicts.
	certifiedIndex *uint64
}

func namesReplacement(status client.NodeStatus, node int) bool {
	return strings.Contains(status.Remedy, fmt.Sprintf("`dilmun node replace %d`", node)) || strings.Contains(status.Remedy, fmt.Sprintf("`dilmun node replace %d --abandon-log`", node))
}

// getReportedState returns the state of node in the view of reporter. NodeStatus.State can come from any one peer.
func getReportedState(reporter client.NodeStatus, node int) client.NodeState {
	if reporter.Err != nil {
		return client.NodeUnreachable
	}
	return reporter.Seats[node%seat.Count].State
}

// evaluateAbandonment compares the statuses of the members that report on node.
func evaluateAbandonment(members []client.NodeStatus, node int) (result abandonment) {
	var currentCount int
	var indexes []uint64
	for _, status := range members {
		switch state := getReportedState(status, status.Node); {
		case state == client.NodeCurrent:
			currentCount, indexes = currentCount+1, append(indexes, status.CertifiedIndex)
		case (state == client.NodeUnproven || state == client.NodeCatchingUp) && status.Node != node && namesReplacement(status, node):
			result.waitingNodes, indexes = append(result.waitingNodes, status.Node), append(indexes, status.CertifiedIndex)
		}
	}
	if len(result.waitingNodes) == 0 {
		return result
	}
	for _, status := range members {
		isCurrent := func(other int) bool { return getReportedState(status, other) == client.NodeCurrent }
		isUnproven := getReportedState(status, status.Node) == client.NodeUnproven
		// Four current members end every restart check.
		if isCurrent(status.Node) && currentCount >= seat.Threshold ||
			status.Node != node && (isCurrent(node) || slices.ContainsFunc(result.waitingNodes, isCurrent) || isUnproven && !namesReplacement(status, node)) {
			result.contradictingNodes = append(result.contradictingNodes, status.Node)
		}
	}
	if len(result.contradictingNodes) == 0 {
		// One member cannot move the median outside the range of the others.
		slices.Sort(indexes)
		result.certifiedIndex = &indexes[(len(indexes)-1)/2]
	}
	return result
}

// hasContradiction covers every member, because an order also depends on which other logs are awaited.
func hasContradiction(members []client.NodeStatus) bool {
	return slices.ContainsFunc(members, func(status client.NodeStatus) bool {
		return len(evaluateAbandonment(members, status.Node).contradictingNodes) > 0
	})
}

// fetchGroupStatus returns the statuses of node's group, in which a member that an order refuses counts as unreachable.
// Honest members contradict each other briefly after a start or a failure, so it waits up to replaceAnswerTimeout for them to agree.
func (s *operatorSession) fetchGroupStatus(ctx context.Context, node int) ([]client.NodeStatus, error) {
	for deadline := time.Now().Add(replaceAnswerTimeout); ; {
		fleet, err := s.sdk.GetStatus(ctx)
		if err != nil {
			return nil, err
		}
		members := fleet.Nodes[node-node%seat.Count:][:seat.Count]
		for i, status := range members {
			if s.Topology.GetMember(status.Node).Lost || s.Manifest.Nodes[status.Node].Replaced != nil {
				members[i] = client.NodeStatus{Node: status.Node, Err: errMemberRefused, RosterVersion: status.RosterVersion}
			}
		}
		if !hasContradiction(members) || time.Now().After(deadline) {
			return members, nil
		}
		if err := wait.Sleep(ctx, abandonmentPollInterval); err != nil {
			return nil, err
		}
	}
}
