package main

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/operator/fleetstatus"
)

type nodeDeclareLostCommand struct{ nodeArgument }

func (c *nodeDeclareLostCommand) Run(ctx context.Context, session *operatorSession) error {
	if err := session.ValidateMember(c.Node); err != nil {
		return err
	}
	if err := checkStopped(ctx, session, c.Node); err != nil {
		return err
	}
	text := fmt.Sprintf("Node %d is declared lost, and its peers refuse it. `dilmun node replace %[1]d` fills its seat; `dilmun node readmit %[1]d` withdraws the order.", c.Node)
	if err := session.DeclareLost(c.Node); err != nil {
		return err
	}
	return session.pushOrder(ctx, object{"node": c.Node}, text)
}

var refusableStates = []client.NodeState{client.NodeUnreachable, client.NodeExpired, client.NodeFrozen}

// checkPeerViews returns an error if most answering peers reach node. One corrupt peer among others cannot block the order.
func checkPeerViews(ctx context.Context, session *operatorSession, node int) error {
	fleet, err := session.sdk.GetStatus(ctx)
	if err != nil || node >= len(fleet.Nodes) {
		return err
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

// checkStopped returns an error if the group may still count on node.
func checkStopped(ctx context.Context, session *operatorSession, node int) error {
	// A node that was killed a moment ago is still current in its peers' view.
	err := fleetstatus.WaitUntil(ctx, session.sdk, replaceAnswerTimeout, func(report *fleetstatus.Report) error {
		if node < len(report.Nodes) && !slices.Contains(refusableStates, report.Nodes[node].State) {
			return fmt.Errorf("its state is %s", report.Nodes[node].State)
		}
		return checkPeerViews(ctx, session, node)
	})
	if err != nil {
		return fmt.Errorf("node %d is running, so it is not declared lost; stop it, or use `dilmun node replace %[1]d`: %w", node, err)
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
	Starts []nodeStart `arg:"" name:"node:boot-id" help:"Each waiting node with its present boot ID, as 'dilmun status' shows them."`
}

func (c *nodeDeclareIntactCommand) Run(ctx context.Context, session *operatorSession) error {
	bootIDs, err := collectWaitingStarts(ctx, session, c.Starts, "declare-intact", func(member *topology.Member, bootID topology.BootID) bool {
		return member.IntactBootID == bootID
	})
	if err != nil {
		return err
	}
	nodes := slices.Sorted(maps.Keys(bootIDs))
	session.Confirmation.WaitingNodes = nodes
	text := fmt.Sprintf("Nodes %v sign during their present start, and do not vote. If one of their disks was restored, they can sign against a change "+
		"that they missed, until a member that has it returns.", nodes)
	if err := session.DeclareIntact(bootIDs); err != nil {
		return err
	}
	return session.pushOrder(ctx, object{"nodes": nodes}, text)
}

type nodeAdoptStateCommand struct {
	State  topology.StateID `arg:"" name:"index:digest" help:"The surviving state, as 'dilmun status' shows it. Every change that it lacks is lost."`
	Starts []nodeStart      `arg:"" name:"node:boot-id" help:"Each rejoining node with its present boot ID, as 'dilmun status' shows them."`

	AllowNoShares bool `help:"Accept nodes without shard files. Keys with fewer than 4 shares are lost; do not mount the former volumes afterwards."`
	AllowUnsigned bool `help:"Accept a state that no signature covers. A corrupt survivor can forge the keys' owners in it."`
}

func (c *nodeAdoptStateCommand) Run(ctx context.Context, session *operatorSession) error {
	order, adoption := c.State.String(), topology.Adoption{State: c.State, AllowsNoShares: c.AllowNoShares, AllowsUnsigned: c.AllowUnsigned}
	if !c.AllowNoShares && !c.AllowUnsigned {
		order = "adopt-state " + order
	}
	bootIDs, err := collectWaitingStarts(ctx, session, c.Starts, order, func(member *topology.Member, bootID topology.BootID) bool {
		adoption.BootID = bootID
		return member.Adoption == adoption
	})
	if err != nil {
		return err
	}
	nodes := slices.Sorted(maps.Keys(bootIDs))
	text := fmt.Sprintf("Nodes %v adopt the state at index %d. The group discards its spare keys, and generates new ones once all 7 members run.", nodes, c.State.Index)
	if err := session.AdoptState(adoption, bootIDs); err != nil {
		return err
	}
	return session.pushOrder(ctx, object{"nodes": nodes, "state": c.State}, text)
}

// collectWaitingStarts returns the boot IDs by node. It refuses an order that a node's remedy
// does not name, unless hasOrder shows that it repeats one.
func collectWaitingStarts(
	ctx context.Context, session *operatorSession, starts []nodeStart, order string, hasOrder func(*topology.Member, topology.BootID) bool,
) (map[int]topology.BootID, error) {
	bootIDs := map[int]topology.BootID{}
	for _, start := range starts {
		if err := session.ValidateMember(start.node); err != nil {
			return nil, err
		}
		if bootIDs[start.node] = start.bootID; start.bootID != 0 && hasOrder(session.Topology.GetMember(start.node), start.bootID) {
			continue
		}
		status, err := session.sdk.GetNodeStatus(ctx, start.node)
		if err != nil {
			return nil, fmt.Errorf("node %d must be running: %w", start.node, err)
		}
		if !strings.Contains(status.Remedy, fmt.Sprintf("%s %d:%s", order, start.node, start.bootID)) {
			return nil, fmt.Errorf("node %d is %s and does not wait for an order with boot ID %s of the form `%s`; each start has a new boot ID, and `dilmun status` shows the order that the node accepts",
				start.node, status.State, start.bootID, order)
		}
	}
	return bootIDs, nil
}
