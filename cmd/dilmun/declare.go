package main

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/operator/fleetstatus"
)

type nodeDeclareLostCommand struct{ nodeArgument }

func (c *nodeDeclareLostCommand) Run(ctx context.Context, app *application) error {
	return app.issueOrder(ctx, func(session *operatorSession) (object, string, error) {
		if err := session.ValidateMember(c.Node); err != nil {
			return nil, "", err
		}
		// A node that was killed a moment ago is still current in its peers' view.
		err := fleetstatus.WaitUntil(ctx, session.sdk, replaceAnswerTimeout, func(report *fleetstatus.Report) error {
			refusable := []client.NodeState{client.NodeUnreachable, client.NodeExpired, client.NodeFrozen}
			if c.Node < len(report.Nodes) && !slices.Contains(refusable, report.Nodes[c.Node].State) {
				return fmt.Errorf("its state is %s", report.Nodes[c.Node].State)
			}
			return nil
		})
		if err != nil {
			return nil, "", fmt.Errorf("node %d is running, so it is not declared lost; stop it, or use `dilmun node replace %[1]d`: %w", c.Node, err)
		}
		text := fmt.Sprintf("Node %d is declared lost, and its peers refuse it. `dilmun node replace %[1]d` fills its seat; `dilmun node readmit %[1]d` withdraws the order.", c.Node)
		return object{"node": c.Node}, text, session.DeclareLost(c.Node)
	})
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

func (c *nodeDeclareIntactCommand) Run(ctx context.Context, app *application) error {
	return app.issueOrder(ctx, func(session *operatorSession) (object, string, error) {
		bootIDs := map[int]topology.BootID{}
		for _, start := range c.Starts {
			if err := start.checkIsWaiting(ctx, session); err != nil {
				return nil, "", err
			}
			bootIDs[start.node] = start.bootID
		}
		nodes := slices.Sorted(maps.Keys(bootIDs))
		return object{"nodes": nodes}, fmt.Sprintf("The disks of nodes %v are declared intact for their present start.", nodes), session.DeclareIntact(bootIDs)
	})
}

// checkIsWaiting refuses an order that would have no effect, unless it repeats one.
func (s nodeStart) checkIsWaiting(ctx context.Context, session *operatorSession) error {
	if err := session.ValidateMember(s.node); err != nil || session.Topology.GetMember(s.node).IntactBootID == s.bootID && s.bootID != 0 {
		return err
	}
	status, err := session.sdk.GetNodeStatus(ctx, s.node)
	if err != nil {
		return fmt.Errorf("node %d must be running: %w", s.node, err)
	}
	if !strings.Contains(status.Remedy, fmt.Sprintf("%d:%s", s.node, s.bootID)) {
		return fmt.Errorf("node %d is %s and does not wait for an order with boot ID %s; each start has a new one, which `dilmun status` shows", s.node, status.State, s.bootID)
	}
	return nil
}
