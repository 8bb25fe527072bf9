package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/operator/fleetstatus"
	"github.com/dilmun-keyvault/dilmun/internal/operator/provision"
)

// installHint tells the operator how a changed manifest reaches a node's machine.
const installHint = "Copy manifest.json to its machine and run `dilmun node install` there."

type nodeDrainCommand struct {
	nodeArgument
	Timeout time.Duration `default:"10m" help:"Fail after this time."`
}

func (c *nodeDrainCommand) Run(ctx context.Context, app *application, sdk *client.Client) error {
	if c.Node >= sdk.GetNodeCount() {
		// If no node answers, the profile's topology decides.
		_, _ = sdk.FetchTopology(ctx)
	}
	if c.Node < 0 || c.Node >= sdk.GetNodeCount() {
		return fmt.Errorf("node %d does not exist, expected 0 to %d", c.Node, sdk.GetNodeCount()-1)
	}
	hasLease, err := fleetstatus.DrainNode(ctx, sdk, c.Node, c.Timeout)
	if err != nil {
		return fmt.Errorf("node %d must keep running: %w", c.Node, err)
	}
	result := object{"node": c.Node, "leased": hasLease}
	if !hasLease {
		return app.printResult(result, "At least %d other members of its group are current. Node %d does not answer, and holds no lease; repeat this command if it starts before you stop it.",
			fleetstatus.DrainThreshold, c.Node)
	}
	return app.printResult(result, "Node %d may stop within %.0f minutes: at least %d other members of its group are current.", c.Node, fleetstatus.StopWindow.Minutes(), fleetstatus.DrainThreshold)
}

type placementFlags struct {
	Host string `placeholder:"HOST" help:"The node's new host."`
	Port int    `placeholder:"PORT" help:"The first of the node's 3 new ports."`
}

// applyTo returns placement with the given flags.
func (f placementFlags) applyTo(placement provision.Placement) (_ provision.Placement, err error) {
	placement.Port = cmp.Or(f.Port, placement.Port)
	placement.Host, err = provision.ParseHost(cmp.Or(f.Host, placement.Host))
	return placement, err
}

type nodesArgument struct {
	Nodes []int `arg:"" name:"node" help:"The number of each node."`
}

// describeNodes returns the result of an order for nodes.
func describeNodes(nodes []int) object {
	if len(nodes) == 1 {
		return object{"nodes": nodes, "node": nodes[0]}
	}
	return object{"nodes": nodes}
}

func (s *operatorSession) validateNodes(nodes []int) error {
	for i, node := range nodes {
		if slices.Contains(nodes[:i], node) {
			return fmt.Errorf("node %d is named twice", node)
		}
		if err := s.ValidateMember(node); err != nil {
			return err
		}
	}
	return nil
}

type nodeReadmitCommand struct{ nodesArgument }

func (c *nodeReadmitCommand) Run(ctx context.Context, session *operatorSession) error {
	if err := session.ReadmitNode(c.Nodes...); err != nil {
		return err
	}
	return session.pushOrder(ctx, describeNodes(c.Nodes), fmt.Sprintf("Nodes %v are readmitted, and catch up when they run.", c.Nodes))
}

type nodeSetAddressCommand struct {
	nodeArgument
	placementFlags
	rootFlag
}

func (c *nodeSetAddressCommand) Run(ctx context.Context, session *operatorSession) error {
	if c.placementFlags == (placementFlags{}) {
		return errors.New("the new address is missing; pass --host, --port or both")
	}
	if err := session.ValidateMember(c.Node); err != nil {
		return err
	}
	placement, err := c.applyTo(session.Manifest.Nodes[c.Node].Placement)
	if err != nil {
		return err
	}
	addresses := placement.GetAddresses()
	if err := session.applyRootFlag(c.rootFlag); err != nil {
		return err
	}
	if err := session.SetAddress(c.Node, placement); err != nil {
		return err
	}
	return session.pushOrder(ctx, object{"node": c.Node, "peer_address": addresses.Peer, "api_address": addresses.API},
		fmt.Sprintf("Node %d is at %s (peers) and %s (API). %s", c.Node, addresses.Peer, addresses.API, installHint))
}
