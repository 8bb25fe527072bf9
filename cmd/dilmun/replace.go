package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/recovery"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/operator/localcluster"
	"github.com/dilmun-keyvault/dilmun/internal/operator/provision"
)

type nodeReplaceCommand struct {
	Nodes    []int    `arg:"" optional:"" name:"node" help:"The number of each node. The default is the node of each request."`
	Request  string   `xor:"requests" type:"path" placeholder:"FILE" help:"The request that 'dilmun node init --replace I' wrote on the new machine. A local cluster needs none. A former machine's request gives it the seat back."`
	Requests string   `xor:"requests" type:"path" placeholder:"DIR" help:"A directory with the request of each new machine, at any depth."`
	Hosts    []string `name:"host" placeholder:"HOST" help:"The new host of each node, in the order of the nodes."`
	Port     int      `placeholder:"PORT" help:"The first of a single node's 3 new ports."`
	Force    bool     `help:"Refuse the old nodes at once, although fewer than 4 other members are known to hold shares. A seat changes when 4 do. With --withdraw, declare the old nodes of a silent lost group lost."`
	Withdraw bool     `help:"Give each seat back to the old node, if the group has not yet applied the replacement, or needs its shares."`

	MemberKey roster.Key `placeholder:"KEY" help:"For a reversal that asks for it, or to correct one: the last member_key in the former node's output, read on its own machine."`

	LostGroup bool `help:"Replace all 7 machines of a group whose keys are lost for good. The root confirms the order; see the runbook."`
}

// seatChange is one seat's part of a replace order.
type seatChange struct {
	request provision.Request
	placementFlags
}

func (c *nodeReplaceCommand) Run(ctx context.Context, session *operatorSession) error {
	changes, err := c.loadChanges(session)
	if err != nil {
		return err
	}
	if session.formerKey = c.MemberKey; c.MemberKey != (roster.Key{}) && (!c.Withdraw || len(c.Nodes) > 1) {
		return errors.New("--member-key needs --withdraw, and a single node")
	}
	if c.LostGroup {
		return c.replaceLostGroups(ctx, session, changes)
	}
	if c.Withdraw && c.Request+c.Requests == "" {
		return session.withdrawReplacements(ctx, c.Nodes, c.Force)
	}
	if c.Request != "" {
		if isFormer, err := session.enrollFormerMachine(ctx, changes[0], c.Withdraw); isFormer || err != nil {
			return err
		}
	}
	if c.Withdraw {
		return fmt.Errorf("%s is not the request of a former machine of node %d in this operator directory", c.Request+c.Requests, c.Nodes[0])
	}
	text := fmt.Sprintf("Nodes %v are replaced. Copy manifest.json to each new machine, run `dilmun node install` there, and start the node.", c.Nodes)
	cluster, err := session.app.openLocalCluster()
	switch {
	case err == nil && (c.Request+c.Requests != "" || len(c.Hosts) > 0 || c.Port != 0):
		err = errors.New("a local cluster makes the new node itself; omit --request, --host and --port")
	case err == nil:
		text = fmt.Sprintf("Nodes %v are replaced. To start each: dilmun cluster start-node --dir %s I", c.Nodes, cluster.GetDirectory())
		err = session.stageLocalReplacements(ctx, cluster, changes)
	case errors.Is(err, localcluster.ErrNotFound) && c.Request+c.Requests == "":
		err = fmt.Errorf("--request is missing; run `dilmun node init --replace %d` on the new machine and pass the file that it writes", c.Nodes[0])
	case errors.Is(err, localcluster.ErrNotFound):
		err = nil
	}
	if err != nil {
		return err
	}
	if changes, err = session.recordRunningMachines(ctx, changes); err != nil {
		return err
	} else if len(changes) == 0 {
		return session.app.printResult(describeNodes(c.Nodes), "The requests are those of the running nodes %v. The manifest has them again, and no order is needed.", c.Nodes)
	}
	if err := session.orderReplacements(ctx, changes, c.Force); err != nil {
		return err
	}
	return session.pushOrder(ctx, describeNodes(c.Nodes), text)
}

// loadChanges returns one change per node, whose request has only the node's number if the command has no requests. It completes c.Nodes.
func (c *nodeReplaceCommand) loadChanges(session *operatorSession) ([]seatChange, error) {
	requests, path := map[int]provision.Request{}, c.Request+c.Requests
	if path != "" {
		loaded, err := provision.LoadRequests(path)
		if err != nil {
			return nil, err
		}
		for _, request := range loaded {
			if other, isRepeated := requests[request.Node]; isRepeated && other != request {
				return nil, fmt.Errorf("%s has two different requests for node %d; keep only that of its new machine", path, request.Node)
			}
			requests[request.Node] = request
		}
	}
	if len(c.Nodes) == 0 {
		c.Nodes = slices.Sorted(maps.Keys(requests))
	}
	switch err := session.validateNodes(c.Nodes); {
	case err != nil:
		return nil, err
	case len(c.Nodes) == 0:
		return nil, errors.New("no node is named; pass the number of each, or --requests DIR with their requests")
	case c.Request != "" && (len(c.Nodes) != 1 || len(requests) != 1 || requests[c.Nodes[0]].Node != c.Nodes[0]):
		return nil, fmt.Errorf("%s is not the request of node %d alone; pass its request-%[2]d.json, or --requests DIR for several nodes", c.Request, c.Nodes[0])
	case len(c.Hosts) > 0 && len(c.Hosts) != len(c.Nodes):
		return nil, fmt.Errorf("--host names %d hosts, expected one for each of the nodes %v", len(c.Hosts), c.Nodes)
	case c.Port != 0 && len(c.Nodes) > 1:
		return nil, errors.New("--port is for a single node; replace the nodes with other ports one by one")
	}
	changes := make([]seatChange, len(c.Nodes))
	for i, node := range c.Nodes {
		request, isPresent := requests[node]
		if path != "" && !isPresent {
			return nil, fmt.Errorf("%s lacks the request of node %d; run `dilmun node init --replace %[2]d` on its new machine and pass the file that it writes", path, node)
		}
		request.Node = node
		if changes[i] = (seatChange{request, placementFlags{Port: c.Port}}); len(c.Hosts) > 0 {
			changes[i].Host = c.Hosts[i]
		}
	}
	return changes, nil
}

// stageLocalReplacements sets the requests of changes, and has each replacement installed once its group has confirmed it.
func (s *operatorSession) stageLocalReplacements(ctx context.Context, cluster *localcluster.Cluster, changes []seatChange) (err error) {
	var staged []int
	for i := range changes {
		staged = append(staged, changes[i].request.Node)
		if changes[i].request, err = cluster.StageReplacement(s.Manifest, staged[i]); err != nil {
			return err
		}
	}
	s.afterReplacements = func(confirmed []int) error {
		// An earlier command may have confirmed a staged node.
		nodes := slices.Concat(confirmed, slices.DeleteFunc(staged, func(node int) bool { return slices.Contains(confirmed, node) || !s.Survey.IsReplaced(node) }))
		nodes = slices.DeleteFunc(nodes, func(node int) bool { return !cluster.HasStagedSuccessor(s.Manifest, node) })
		if len(nodes) == 0 {
			return nil
		}
		if err := provision.RunInParallel(len(nodes), func(i int) error { return cluster.StopNode(ctx, nodes[i]) }); err != nil {
			return err
		}
		_, err := installManifest(ctx, cluster.Host, s.Manifest)
		return err
	}
	return nil
}

// orderReplacements signs or proposes one order for all changes.
func (s *operatorSession) orderReplacements(ctx context.Context, changes []seatChange, isForced bool) error {
	var newNodes []int
	for _, change := range changes {
		if !s.Manifest.IsEnrolled(change.request) {
			newNodes = append(newNodes, change.request.Node)
		}
	}
	if s.Confirmation.IsForced = isForced; !isForced {
		if err := s.checkShares(ctx, newNodes); err != nil {
			return err
		}
	}
	fleet, err := s.fetchMemberStatus(ctx)
	if err != nil {
		return err
	}
	var rosterNodes []int
	for _, change := range changes {
		node := change.request.Node
		if slices.Contains(newNodes, node) || slices.ContainsFunc(selectGroup(fleet, node), func(status client.NodeStatus) bool {
			remedy := &status.Recovery.Remedy
			return remedy.Kind == recovery.RemedyForeignReplacement && slices.Contains(topology.ListNodes(uint16(node/seat.Count), remedy.Seats), node)
		}) {
			rosterNodes = append(rosterNodes, node)
		}
	}
	rosters := s.fetchOrderRosters(ctx, fleet, rosterNodes)
	return s.CombineOrders(func() error {
		for _, change := range changes {
			node := change.request.Node
			placement, err := change.applyTo(s.Manifest.Nodes[node].Placement)
			if err != nil {
				return err
			}
			_, index := topology.LocateNode(node)
			hasOwnEntries := slices.ContainsFunc(selectGroup(fleet, node), func(status client.NodeStatus) bool { return status.Recovery.Unmerged.Has(index) })
			if err := s.ReplaceNode(change.request, placement, isForced, hasOwnEntries, rosters[node]); err != nil {
				return err
			}
		}
		return nil
	})
}
