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
	Force      bool `help:"Refuse the old node at once, although fewer than 4 other members are known to hold shares. The seat changes when 4 do."`
	Withdraw   bool `help:"Give the seat back to the old node, if the group has not yet applied the replacement, or needs its shares."`
	AbandonLog bool `help:"End the restart check of the members that wait for the old node. Every change that only its log holds is lost."`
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
	awaitedNodes, err := c.signOrder(ctx, session, request, placement, members)
	if err != nil {
		return err
	}
	if len(awaitedNodes) > 0 {
		text = fmt.Sprintf("The replacement of node %d is stored. It takes effect when nodes %v have returned or are replaced too.", c.Node, awaitedNodes)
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

// signOrder returns the other nodes whose logs must be abandoned before the group can apply the order.
func (c *nodeReplaceCommand) signOrder(
	ctx context.Context, session *operatorSession, request provision.Request, placement provision.Placement, members []client.NodeStatus,
) (awaitedNodes []int, err error) {
	result := evaluateAbandonment(members, c.Node)
	if len(result.contradictingNodes) > 0 {
		fmt.Fprintf(os.Stderr, "dilmun: warning: nodes %v ask to abandon the log of node %d, but nodes %v contradict them, so this command abandons no log. "+
			"If the order is not applied, compare them in `dilmun status`, stop the faulty node or refuse it with `dilmun node replace I --force`, and repeat this command\n",
			result.waitingNodes, c.Node, result.contradictingNodes)
	} else if result.certifiedIndex == nil && c.AbandonLog {
		fmt.Fprintf(os.Stderr, "dilmun: warning: no member waits for the log of node %d at present, so --abandon-log has no effect\n", c.Node)
	} else if result.certifiedIndex != nil && !c.mayAbandonLog(session, request, result) {
		fmt.Fprintf(os.Stderr, "dilmun: warning: nodes %v wait for the log of node %d, but this order does not abandon it. "+
			"If no member that they wait for can return, repeat this command with --abandon-log, which can undo acknowledged changes\n", result.waitingNodes, c.Node)
		result.certifiedIndex = nil
	} else if result.certifiedIndex != nil {
		fmt.Fprintf(os.Stderr, "dilmun: the order abandons the log of node %d: nodes %v wait for it, and no answering member contradicts them\n", c.Node, result.waitingNodes)
		for _, other := range members {
			// The topology keeps the abandonment of a completed replacement, which does not cover the seat's present log.
			isAbandoned := session.Manifest.Nodes[other.Node].Replaced != nil && session.Topology.GetMember(other.Node).IsLogAbandoned()
			if other.Node != c.Node && !isAbandoned && evaluateAbandonment(members, other.Node).certifiedIndex != nil {
				awaitedNodes, session.Confirmation.WaitingNodes = append(awaitedNodes, other.Node), result.waitingNodes
			}
		}
	}
	var newest roster.Roster
	if !session.Manifest.IsEnrolled(request) || slices.ContainsFunc(members, func(status client.NodeStatus) bool { return status.Node != c.Node && namesReplacement(status, c.Node) }) {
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
	return awaitedNodes, session.ReplaceNode(request, placement, c.Force, result.certifiedIndex, newest)
}

// mayAbandonLog is false if corrupt members alone may have asked for the abandonment, and the operator has not.
func (c *nodeReplaceCommand) mayAbandonLog(session *operatorSession, request provision.Request, result abandonment) bool {
	isRepetition := session.Manifest.IsEnrolled(request) && session.Topology.GetMember(c.Node).IsLogAbandoned()
	return c.AbandonLog || isRepetition || len(result.waitingNodes) >= seat.Threshold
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

// checkPending returns errReplacementApplied if the group has applied the node's last replacement.
func (c *nodeReplaceCommand) checkPending(ctx context.Context, session *operatorSession) error {
	group, index := topology.LocateNode(c.Node)
	serial := session.Topology.GetMember(c.Node).Replacement.Serial
	members, err := session.sdk.FetchRoster(ctx, int(group))
	if err == nil && serial > 0 && members.Serials[index] >= serial {
		return fmt.Errorf("%w of node %d; run `dilmun node replace %[2]d` to complete it, or repeat --withdraw if the group needs the former machine's shares", errReplacementApplied, c.Node)
	}
	return err
}

// checkWithdrawnOrders returns an error if a group has applied a replacement that the topology withdraws.
func (s *operatorSession) checkWithdrawnOrders(ctx context.Context) (err error) {
	for node := range s.Topology.GetNodeCount() {
		if s.Topology.GetMember(node).Replacement.IsWithdrawn {
			command := &nodeReplaceCommand{nodeArgument: nodeArgument{Node: node}}
			err = errors.Join(err, command.checkPending(ctx, s))
		}
	}
	return err
}

// checkWithdrawal checks a withdrawal before it is submitted, and has it checked again after its confirmation.
func (c *nodeReplaceCommand) checkWithdrawal(ctx context.Context, session *operatorSession) error {
	session.afterConfirmation = func() error { return c.checkPending(ctx, session) }
	if err := c.checkPending(ctx, session); errors.Is(err, errReplacementApplied) {
		return err
	}
	return nil
}

func (c *nodeReplaceCommand) withdrawOrder(ctx context.Context, session *operatorSession) error {
	order := session.Topology.GetMember(c.Node).Replacement
	if session.Manifest.Nodes[c.Node].IsReversal && !order.IsWithdrawn {
		return c.pushReversal(ctx, session)
	}
	// Without answers from 4 members, only the check after the order decides.
	if err := c.checkPending(ctx, session); errors.Is(err, errReplacementApplied) {
		machines := session.ListFormerMachines(c.Node, order.Serial)
		if len(machines) == 0 {
			return fmt.Errorf("%w of node %d, and this operator directory has no former machine of it; run `dilmun node replace %[2]d` to complete it", errReplacementApplied, c.Node)
		}
		return c.reverseOrder(ctx, session, machines[len(machines)-1])
	} else if entry := session.Manifest.Nodes[c.Node]; err != nil && entry.Replaced == nil && !order.IsWithdrawn && len(entry.FormerMachines) > 0 {
		return fmt.Errorf("the replacement of node %d is applied, and its reversal needs a quorum; follow the remedies of the members without a log first: %w", c.Node, err)
	}
	return c.withdrawPendingOrder(ctx, session)
}

func (c *nodeReplaceCommand) withdrawPendingOrder(ctx context.Context, session *operatorSession) error {
	session.afterConfirmation = func() error { return c.checkPending(ctx, session) }
	if err := session.WithdrawReplacement(c.Node); err != nil {
		return err
	}
	return session.pushOrder(ctx, object{"node": c.Node}, fmt.Sprintf("The replacement of node %d is withdrawn.", c.Node))
}

var errReplacementApplied = errors.New("the group has already applied the replacement")
