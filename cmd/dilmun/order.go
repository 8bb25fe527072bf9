package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/operator/fleetstatus"
	"github.com/dilmun-keyvault/dilmun/internal/operator/localcluster"
	"github.com/dilmun-keyvault/dilmun/internal/operator/provision"
)

// The times for which a replacement waits for the other members.
const (
	replaceAnswerTimeout  = 5 * time.Second
	replaceCatchUpTimeout = 2 * time.Minute
)

// installHint tells the operator how a changed manifest reaches a node's machine.
const installHint = "Copy manifest.json to its machine and run `dilmun node install` there."

type nodeDrainCommand struct {
	nodeArgument
	Timeout time.Duration `default:"10m" help:"Fail after this time."`
}

func (c *nodeDrainCommand) Run(ctx context.Context, app *application) error {
	sdk, err := app.openClient(ctx)
	if err != nil {
		return err
	}
	defer sdk.Close()
	if c.Node >= sdk.GetNodeCount() {
		// If no node answers, the profile's topology decides.
		_, _ = sdk.FetchTopology(ctx)
	}
	if c.Node < 0 || c.Node >= sdk.GetNodeCount() {
		return fmt.Errorf("node %d does not exist, expected 0 to %d", c.Node, sdk.GetNodeCount()-1)
	}
	if err := fleetstatus.WaitUntil(ctx, sdk, c.Timeout, func(report *fleetstatus.Report) error { return report.CheckDrain(c.Node) }); err != nil {
		return fmt.Errorf("node %d must keep running until the other members are back: %w", c.Node, err)
	}
	return app.printResult(object{"node": c.Node}, "Node %d may stop: at least %d other members of its group are current.", c.Node, fleetstatus.DrainThreshold)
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

type nodeReplaceCommand struct {
	nodeArgument
	Request string `type:"path" placeholder:"FILE" help:"The request that 'dilmun node init --replace I' wrote on the new machine. A local cluster needs none."`
	placementFlags
	Force bool `help:"Replace the node although fewer than 4 other members are known to hold shares. This can destroy every key of the group."`
}

func (c *nodeReplaceCommand) Run(ctx context.Context, app *application) error {
	return app.issueOrder(ctx, func(session *operatorSession) (object, string, error) {
		if err := session.ValidateMember(c.Node); err != nil {
			return nil, "", err
		}
		cluster, err := app.openLocalCluster()
		switch {
		case err == nil && (c.Request != "" || c.placementFlags != placementFlags{}):
			return nil, "", errors.New("a local cluster makes the new node itself; omit --request, --host and --port")
		case err == nil:
			if err = c.checkShares(ctx, session); err == nil {
				err = cluster.ReplaceNode(ctx, session.Operator, c.Node)
			}
			return object{"node": c.Node}, fmt.Sprintf("Node %d is replaced. To start it: dilmun cluster start-node --dir %s %[1]d", c.Node, cluster.GetDirectory()), err
		case errors.Is(err, localcluster.ErrNotFound):
			return object{"node": c.Node}, fmt.Sprintf("Node %d is replaced. %s Then start it.", c.Node, installHint), c.replaceMachine(ctx, session)
		default:
			return nil, "", err
		}
	})
}

func (c *nodeReplaceCommand) replaceMachine(ctx context.Context, session *operatorSession) error {
	if c.Request == "" {
		return fmt.Errorf("--request is missing; run `dilmun node init --replace %d` on the new machine and pass the file that it writes", c.Node)
	}
	requests, err := provision.LoadRequests(c.Request)
	if err != nil {
		return err
	}
	if len(requests) != 1 || requests[0].Node != c.Node {
		return fmt.Errorf("%s is not the request of node %d alone; pass its request-%[2]d.json", c.Request, c.Node)
	}
	placement, err := c.applyTo(session.Manifest.Nodes[c.Node].Placement)
	if err != nil {
		return err
	}
	if err := c.checkShares(ctx, session); err != nil {
		return err
	}
	return session.ReplaceNode(requests[0], placement)
}

func (c *nodeReplaceCommand) checkShares(ctx context.Context, session *operatorSession) error {
	if c.Force {
		return nil
	}
	err := fleetstatus.WaitUntil(ctx, session.sdk, replaceAnswerTimeout, func(report *fleetstatus.Report) error { return report.CheckReplace(c.Node, true) })
	if err == nil {
		err = fleetstatus.WaitUntil(ctx, session.sdk, replaceCatchUpTimeout, func(report *fleetstatus.Report) error { return report.CheckReplace(c.Node, false) })
	}
	if errors.Is(err, fleetstatus.ErrTimeout) {
		return fmt.Errorf("node %d may hold shares that the group needs: %w\nStart or readmit the other members first. If its shares are lost for certain, add --force", c.Node, err)
	}
	return err
}

type nodeReadmitCommand struct{ nodeArgument }

func (c *nodeReadmitCommand) Run(ctx context.Context, app *application) error {
	return app.issueOrder(ctx, func(session *operatorSession) (object, string, error) {
		return object{"node": c.Node}, fmt.Sprintf("Node %d is readmitted, and catches up when it runs.", c.Node), session.ReadmitNode(c.Node)
	})
}

type nodeSetAddressCommand struct {
	nodeArgument
	placementFlags
}

func (c *nodeSetAddressCommand) Run(ctx context.Context, app *application) error {
	if c.placementFlags == (placementFlags{}) {
		return errors.New("the new address is missing; pass --host, --port or both")
	}
	return app.issueOrder(ctx, func(session *operatorSession) (object, string, error) {
		if err := session.ValidateMember(c.Node); err != nil {
			return nil, "", err
		}
		placement, err := c.applyTo(session.Manifest.Nodes[c.Node].Placement)
		if err != nil {
			return nil, "", err
		}
		addresses := placement.GetAddresses()
		return object{"node": c.Node, "peer_address": addresses.Peer, "api_address": addresses.API},
			fmt.Sprintf("Node %d is at %s (peers) and %s (API). %s", c.Node, addresses.Peer, addresses.API, installHint),
			session.SetAddress(c.Node, placement)
	})
}
