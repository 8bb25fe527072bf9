package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/operator/fleetstatus"
	"github.com/dilmun-keyvault/dilmun/internal/operator/localcluster"
	"github.com/dilmun-keyvault/dilmun/internal/operator/provision"
)

// The times for which a replacement waits for the other members.
const (
	replaceAnswerTimeout  = 5 * time.Second
	replaceCatchUpTimeout = 2 * time.Minute
)

type nodeReplaceCommand struct {
	nodeArgument
	Request string `type:"path" placeholder:"FILE" help:"The request that 'dilmun node init --replace I' wrote on the new machine. A local cluster needs none. A former machine's request gives it the seat back."`
	placementFlags
	Force    bool `help:"Refuse the old node at once, although fewer than 4 other members are known to hold shares. The seat changes when 4 do."`
	Withdraw bool `help:"Give the seat back to the old node, if the group has not yet applied the replacement, or needs its shares."`
}

func (c *nodeReplaceCommand) Run(ctx context.Context, session *operatorSession) error {
	if err := session.ValidateMember(c.Node); err != nil {
		return err
	}
	session.verifiesReplacements = true
	if c.Request != "" {
		request, err := c.loadRequest()
		if err != nil {
			return err
		}
		if isFormer, err := c.enrollFormerMachine(ctx, session, request); isFormer || err != nil {
			return err
		} else if c.Withdraw {
			return fmt.Errorf("%s is not the request of a former machine of node %d in this operator directory", c.Request, c.Node)
		}
	} else if c.Withdraw {
		return c.withdrawOrder(ctx, session)
	}
	var request provision.Request
	text := fmt.Sprintf("Node %d is replaced. %s Then start it.", c.Node, installHint)
	cluster, err := session.app.openLocalCluster()
	switch {
	case err == nil && (c.Request != "" || c.placementFlags != placementFlags{}):
		err = errors.New("a local cluster makes the new node itself; omit --request, --host and --port")
	case err == nil:
		request, err = cluster.StageReplacement(session.Manifest, c.Node)
		text = fmt.Sprintf("Node %d is replaced. To start it: dilmun cluster start-node --dir %s %[1]d", c.Node, cluster.GetDirectory())
		session.afterConfirmation = c.planLocalInstallation(ctx, session, cluster)
	case errors.Is(err, localcluster.ErrNotFound):
		request, err = c.loadRequest()
	}
	if err != nil {
		return err
	}
	if isUnrecordedMachine(ctx, session, request) {
		if err := session.RecordRequest(request); err != nil {
			return err
		}
		return session.app.printResult(object{"node": c.Node}, "The request is that of the running node %d. The manifest has it again, and no order is needed.", c.Node)
	}
	session.Confirmation.IsForced = c.Force
	placement, err := c.applyTo(session.Manifest.Nodes[c.Node].Placement)
	if err == nil && !c.Force && !session.Manifest.IsEnrolled(request) {
		err = c.checkShares(ctx, session)
	}
	if err != nil {
		return err
	}
	members, err := session.fetchGroupStatus(ctx, c.Node)
	if err != nil {
		return err
	}
	if err := c.signOrder(ctx, session, request, placement, members); err != nil {
		return err
	}
	return session.pushOrder(ctx, object{"node": c.Node}, text)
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
	receipts := session.sdk.FetchTopologyReceipts(ctx)
	return request.Node < len(receipts) && receipts[request.Node].IsProven && receipts[request.Node].ID == session.Topology.ID
}

// planLocalInstallation includes the earlier replacements that this order's confirmation completes.
func (c *nodeReplaceCommand) planLocalInstallation(ctx context.Context, session *operatorSession, cluster *localcluster.Cluster) func() error {
	nodes := []int{c.Node}
	for node, entry := range session.Manifest.Nodes {
		if entry.Replaced != nil && node != c.Node {
			nodes = append(nodes, node)
		}
	}
	return func() error {
		for _, node := range nodes {
			if err := cluster.StopNode(ctx, node); err != nil {
				return err
			}
		}
		_, err := installManifest(ctx, cluster.Host, session.Manifest)
		return err
	}
}

func (c *nodeReplaceCommand) loadRequest() (provision.Request, error) {
	if c.Request == "" {
		return provision.Request{}, fmt.Errorf("--request is missing; run `dilmun node init --replace %d` on the new machine and pass the file that it writes", c.Node)
	}
	requests, err := provision.LoadRequests(c.Request)
	if err != nil {
		return provision.Request{}, err
	}
	if len(requests) != 1 || requests[0].Node != c.Node {
		return provision.Request{}, fmt.Errorf("%s is not the request of node %d alone; pass its request-%[2]d.json", c.Request, c.Node)
	}
	return requests[0], nil
}

var errMemberRefused = errors.New("an order refuses this member")

// fetchGroupStatus returns the statuses of node's group, in which a member that an order refuses counts as unreachable.
func (s *operatorSession) fetchGroupStatus(ctx context.Context, node int) ([]client.NodeStatus, error) {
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
	return members, nil
}

func (c *nodeReplaceCommand) signOrder(ctx context.Context, session *operatorSession, request provision.Request, placement provision.Placement, members []client.NodeStatus) error {
	_, index := topology.LocateNode(c.Node)
	hasOwnEntries := slices.ContainsFunc(members, func(status client.NodeStatus) bool { return status.Recovery.Unmerged.Has(index) })
	isRequested := slices.ContainsFunc(members, func(status client.NodeStatus) bool {
		return status.Node != c.Node && strings.Contains(status.Remedy, fmt.Sprintf("`dilmun node replace %d`", c.Node))
	})
	var newest roster.Roster
	if !session.Manifest.IsEnrolled(request) || isRequested {
		// A refused machine may prove a roster that the group has lost. Every other member is asked, so that none can select an old one.
		members = slices.DeleteFunc(slices.Clone(members), func(status client.NodeStatus) bool {
			return status.Node == c.Node || session.Topology.GetMember(status.Node).Lost
		})
		group, _ := topology.LocateNode(c.Node)
		newest = fetchNewestRoster(ctx, session.Topology, group, members)
		session.replaceLostCheckpoint(ctx, group, newest)
	}
	if newest.Serials[c.Node%seat.Count] >= session.Topology.GetMember(c.Node).Replacement.Serial && session.Manifest.Nodes[c.Node].Replaced != nil {
		_ = session.fetchIgnoredReplacements(ctx) // ReplaceNode refuses a second machine for an unverified replacement.
	}
	return session.ReplaceNode(request, placement, c.Force, hasOwnEntries, newest)
}

// checkShares spares the group an order that would stop it. The group's leader protects the shares themselves.
func (c *nodeReplaceCommand) checkShares(ctx context.Context, session *operatorSession) error {
	err := fleetstatus.WaitUntil(ctx, session.sdk, replaceAnswerTimeout, func(report *fleetstatus.Report) error { return report.CheckReplace(c.Node, true) })
	if err == nil {
		err = fleetstatus.WaitUntil(ctx, session.sdk, replaceCatchUpTimeout, func(report *fleetstatus.Report) error { return report.CheckReplace(c.Node, false) })
	}
	if errors.Is(err, fleetstatus.ErrTimeout) {
		return fmt.Errorf("node %d may hold shares that the group needs: %w\nStart or readmit the other members first. To refuse it at once, add --force", c.Node, err)
	}
	return err
}
