package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/operator/fleetstatus"
	"github.com/dilmun-keyvault/dilmun/internal/operator/provision"
	"github.com/dilmun-keyvault/dilmun/internal/server/apiserver"
)

// operatorSession is an open operator directory, with a client once it has a topology.
type operatorSession struct {
	*provision.Operator
	app *application
	sdk *client.Client
	// isOwnOrderDiscarded is the result of provision.Operator.Reconcile.
	isOwnOrderDiscarded bool
	// verifiesReplacements is set by a command whose success says that the earlier replace orders are in effect.
	verifiesReplacements bool
	// afterConfirmation, if set, completes an order once every group has applied it.
	afterConfirmation func() error
	// savedTopology and heldTopologies are those of the directory and of each node before the present order.
	savedTopology  *topology.Signed
	heldTopologies []*topology.Signed
}

// openSession opens the operator directory of an enrolled cluster for an order, and reconciles it with the nodes.
func (a *application) openSession(ctx context.Context) (*operatorSession, error) {
	return a.openReconciledSession(ctx, false)
}

func (a *application) openReconciledSession(ctx context.Context, mayTransfer bool) (*operatorSession, error) {
	session, err := a.openOperatorDirectory(ctx)
	if err != nil {
		return nil, err
	}
	if session.Topology == nil {
		return nil, provision.ErrNotEnrolled
	}
	session.MayTransfer = mayTransfer
	return session, session.reconcileTopology(ctx)
}

// openOperatorDirectory locks the directory of the profile until Close or the end of the process.
func (a *application) openOperatorDirectory(ctx context.Context) (*operatorSession, error) {
	directory, err := a.getProfileDirectory()
	if err != nil {
		return nil, err
	}
	session := &operatorSession{app: a}
	session.Operator, err = readUntilSignal(func() (*provision.Operator, error) { return provision.OpenOperator(directory) })
	if errors.Is(err, provision.ErrNoOperator) {
		return nil, fmt.Errorf("%w; this command needs the profile that `dilmun fleet enroll` or `dilmun cluster up` wrote, in its original directory", err)
	} else if err != nil || session.Topology == nil {
		return session, err
	}
	if err := session.SaveProfile(); err != nil {
		return nil, err
	}
	session.sdk, err = a.openClient(ctx)
	return session, err
}

// fetchHeldTopologies returns the arguments of provision.Operator.Reconcile.
func (s *operatorSession) fetchHeldTopologies(ctx context.Context) (held []*topology.Signed, isProven []bool, err error) {
	if s.Topology == nil {
		return nil, nil, nil
	}
	held, isProven, rivals, err := fetchNodeTopologies(ctx, s.sdk, s.Topology, s.MayTransfer)
	for _, rival := range rivals {
		if !s.CanTrustAuthorities(rival) {
			continue
		}
		// The rival supplies only CAs and addresses. It counts as held only if an authenticated node reports it.
		sdk, err := s.app.openClientFrom(ctx, rival)
		if err != nil {
			return nil, nil, err
		}
		nextHeld, isNextProven, _, err := fetchNodeTopologies(ctx, sdk, s.Topology, s.MayTransfer)
		if err == nil && slices.Contains(isNextProven, true) {
			s.sdk, held, isProven = sdk, nextHeld, isNextProven
			break
		}
		sdk.Close()
	}
	s.savedTopology, s.heldTopologies = s.Topology, held
	return held, isProven, err
}

// openClientFrom returns a client that starts from signed in place of the profile's topology.
func (a *application) openClientFrom(ctx context.Context, signed *topology.Signed) (*client.Client, error) {
	profile, err := a.loadProfile()
	if err != nil {
		return nil, err
	}
	profile.TopologyDocument, profile.LastTopology = signed.Document, nil
	return client.New(ctx, profile, client.Options{})
}

// fetchNodeTopologies returns each node's topology, unless that is forged against own. rivals is as for fetchUnauthenticatedTopologies, if no node answers sdk.
func fetchNodeTopologies(ctx context.Context, sdk *client.Client, own *topology.Signed, mayTransfer bool) (held []*topology.Signed, isProven []bool, rivals []*topology.Signed, err error) {
	receipts := sdk.FetchTopologyReceipts(ctx)
	known := map[topology.ID]*topology.Signed{own.ID: own}
	held, isProven = make([]*topology.Signed, len(receipts)), make([]bool, len(receipts))
	for node, receipt := range receipts {
		if receipt.Err != nil {
			continue
		}
		if known[receipt.ID] == nil {
			fetched, err := sdk.FetchNodeTopology(ctx, node)
			if err != nil {
				continue
			}
			signed, err := topology.Parse(fetched.Document, own.GetRootKey())
			if err != nil {
				return nil, nil, nil, err
			}
			known[signed.ID] = signed
		}
		if signed := known[receipt.ID]; signed != nil {
			held[node], isProven[node] = signed, receipt.IsProven
		}
	}
	if !slices.ContainsFunc(receipts, func(receipt client.TopologyReceipt) bool { return receipt.Err == nil }) {
		var successors []*topology.Signed
		successors, rivals = fetchUnauthenticatedTopologies(ctx, own)
		copy(held, successors)
	}
	provision.RemoveForgeries(own, held, isProven, mayTransfer)
	return held, isProven, rivals, nil
}

// reconcileTopology follows the nodes, because the directory may have been restored from a backup, or another copy
// may be in use. It succeeds also while every node is down: the nodes refuse an order that would undo another.
func (s *operatorSession) reconcileTopology(ctx context.Context) error {
	held, isProven, err := s.fetchHeldTopologies(ctx)
	if err != nil || s.Topology == nil {
		return err
	}
	if provision.FindHomeGroupLimit(held, isProven) < s.Topology.CountHomeGroups() {
		if err := s.checkNodeReleases(ctx); err != nil {
			return err
		}
	}
	ownVersion := s.Topology.Version
	s.isOwnOrderDiscarded, err = s.Reconcile(held, isProven)
	if errors.Is(err, provision.ErrUndecidedConflict) {
		s.fetchNodeReports(ctx)
		s.isOwnOrderDiscarded, err = s.Reconcile(held, isProven)
	}
	if s.isOwnOrderDiscarded {
		fmt.Fprintf(os.Stderr, "dilmun: warning: this directory's unconfirmed orders up to topology version %d conflict with another copy's, and are discarded%s\n", ownVersion, s.describeKeptReadmissions())
	}
	if len(s.DiscardedAddresses) > 0 && (err == nil || errors.Is(err, provision.ErrNeedsApproval)) {
		fmt.Fprintf(os.Stderr, "dilmun: warning: stop the nodes at %v and keep their disks, because a conflicting order has given their group numbers to other machines\n", s.DiscardedAddresses)
	}
	return err
}

// describeKeptReadmissions returns the end of a sentence about discarded orders.
func (s *operatorSession) describeKeptReadmissions() string {
	if len(s.KeptReadmissionNodes) == 0 {
		return ""
	}
	return fmt.Sprintf(", except the readmission of nodes %v, which may have been confirmed and TAKES EFFECT; `dilmun node declare-lost` undoes it", s.KeptReadmissionNodes)
}

// fetchNodeReports sets NodeReports.
func (s *operatorSession) fetchNodeReports(ctx context.Context) {
	fleet, err := s.sdk.GetStatus(ctx) // The nodes may refuse the key of a restored directory.
	receipts := s.sdk.FetchTopologyReceipts(ctx)
	s.NodeReports = make([]provision.NodeReport, len(receipts))
	for node, receipt := range receipts {
		// The keys count only if they were there before the node reported its topology.
		isUnchanged := node < len(s.heldTopologies) && s.heldTopologies[node] != nil && s.heldTopologies[node].ID == receipt.ID
		s.NodeReports[node].HasKeys = err == nil && isUnchanged && fleet.Nodes[node].KeyCount > 0
		if receipt.IsProven && !receipt.IsLogged {
			s.NodeReports[node].UnloggedID, s.NodeReports[node].FirstUnloggedVersion = receipt.ID, receipt.FirstUnloggedVersion
		}
	}
}

// checkNodeReleases returns an error if a node runs an earlier release, which ignores Topology.HomeGroupCount.
func (s *operatorSession) checkNodeReleases(ctx context.Context) error {
	report, err := fleetstatus.FetchReport(ctx, s.sdk)
	if err != nil {
		return err
	}
	for number, node := range report.Nodes {
		if node.IsReachable && node.WireVersion != apiserver.GetWireVersion() {
			return fmt.Errorf("the directory has more home groups than the nodes, and node %d runs %s, which would give labels and request IDs second keys; upgrade the nodes first", number, node.FormatVersion())
		}
	}
	return nil
}

// pushOrder ends every order. It succeeds once s.Confirmation holds for the directory's topology, and then prints result or text.
func (s *operatorSession) pushOrder(ctx context.Context, result object, text string) error {
	// A recovery order may be what a saved order waits for.
	if len(s.Confirmation.RecoveredGroups) > 0 {
		return s.confirmRecoveries(ctx, result, text)
	}
	if err := s.checkSavedOrders(ctx); err != nil {
		return err
	}
	if nodes := s.Confirmation.WaitingNodes; len(nodes) > 0 {
		failures := s.pushToAllNodes(ctx)
		for _, node := range nodes {
			if err := failures[node]; err != nil {
				return fmt.Errorf("node %d has not stored the order; repeat the order's command: %w", node, err)
			}
		}
		return s.confirmStorage(ctx, nodes, result, text)
	}
	acceptedCount, err := s.sdk.PushTopology(ctx, s.Topology.Document)
	if apierror.GetCode(err) == apierror.NoQuorum && len(s.Confirmation.ReadmittedNodes) > 0 {
		return s.confirmStorage(ctx, s.Confirmation.ReadmittedNodes, result, text)
	}
	if err != nil {
		remedy := "Run `dilmun fleet push`"
		if s.Topology.Operators.IsZero() {
			remedy = "Repeat the command"
		}
		return fmt.Errorf("%w\nThe order is saved. %s to complete it, once `dilmun status` shows 4 current members in those groups%s", err, remedy, adviseFormerRevocations(s.Topology))
	}
	reportUnstartedGroups(ctx, s.sdk, s.Topology, acceptedCount)
	verificationErr := s.fetchIgnoredReplacements(ctx)
	if err := s.RecordConfirmation(); err != nil {
		return err
	}
	if s.afterConfirmation != nil {
		if err := s.afterConfirmation(); err != nil {
			return err
		}
	}
	if s.verifiesReplacements {
		if err := errors.Join(verificationErr, s.checkIgnoredReplacements(ctx)); err != nil {
			return fmt.Errorf("the groups have applied topology version %d, but %w", s.Topology.Version, err)
		}
	} else if verificationErr != nil {
		fmt.Fprintf(os.Stderr, "dilmun: warning: %v\n", verificationErr)
	}
	return s.app.printOrderResult(s.Topology, acceptedCount, result, text)
}

// pushToAllNodes returns each node's error. Every node gets the order, because a corrupt member can claim to wait, and pass it to no peer.
func (s *operatorSession) pushToAllNodes(ctx context.Context) []error {
	failures := make([]error, s.Topology.GetNodeCount())
	var pushes sync.WaitGroup
	for node := range failures {
		pushes.Go(func() { _, failures[node] = s.sdk.PushNodeTopology(ctx, node, s.Topology.Document) })
	}
	pushes.Wait()
	return failures
}

// adviseFormerRevocations returns the remedy for an unconfirmed order whose document a group may refuse, or "".
func adviseFormerRevocations(signed *topology.Signed) string {
	ids := signed.ListFormerRevocations()
	if len(ids) == 0 {
		return ""
	}
	return fmt.Sprintf(".\nA replaced operator has revoked the credentials %q, which some members may refuse. First run `dilmun credential revoke ID --operator-key FILE` for each, with a present operator's key", ids)
}

// confirmStorage ends an order for nodes that needs no quorum: a member acts on it once it has stored it, and passes it on.
func (s *operatorSession) confirmStorage(ctx context.Context, nodes []int, result object, text string) error {
	storedNodes, err := checkStorageReceipts(s.sdk.FetchTopologyReceipts(ctx), s.Topology.ID, nodes)
	if err != nil {
		return err
	}
	result["stored_nodes"] = storedNodes
	return s.app.printOrderResult(s.Topology, len(storedNodes), result, fmt.Sprintf("%s\nNodes %v report that they stored the order. No quorum has confirmed it.", text, storedNodes))
}

// checkStorageReceipts returns the nodes that report the topology id. In the group of each of nodes, at least 2 members must, and every one that answers.
func checkStorageReceipts(receipts []client.TopologyReceipt, id topology.ID, nodes []int) (storedNodes []int, err error) {
	membersWithOrder, membersWithoutOrder := map[int][]int{}, map[int][]int{}
	for node, receipt := range receipts {
		if group := node / seat.Count; receipt.Err == nil && receipt.ID == id {
			storedNodes, membersWithOrder[group] = append(storedNodes, node), append(membersWithOrder[group], node)
		} else if receipt.Err == nil {
			membersWithoutOrder[group] = append(membersWithoutOrder[group], node)
		}
	}
	for _, node := range nodes {
		if group := node / seat.Count; len(membersWithOrder[group]) < provision.MinStorageReceiptCount || len(membersWithoutOrder[group]) > 0 {
			return nil, fmt.Errorf("in group %d, nodes %v report topology version %d and nodes %v report another, expected it from at least 2 members and from all that answer\n"+
				"The order is saved, and the members that have it act on it. Start more members, repair or stop those that do not store it, and repeat the command",
				group, membersWithOrder[group], id.Version, membersWithoutOrder[group])
		}
	}
	return storedNodes, nil
}

func (a *application) printOrderResult(signed *topology.Signed, acceptedCount int, result object, text string) error {
	result["topology_version"], result["accepted_count"], result["node_count"] = signed.Version, acceptedCount, signed.GetNodeCount()
	return a.printResult(result, "%s\n%d of %d nodes accepted topology version %d.", text, acceptedCount, signed.GetNodeCount(), signed.Version)
}

// fetchTopology returns the newest topology that the profile or a node has.
func (a *application) fetchTopology(ctx context.Context, sdk *client.Client) (*topology.Signed, error) {
	newest, err := sdk.FetchTopology(ctx)
	if err != nil {
		return nil, err
	}
	profile, err := a.loadProfile()
	if err != nil {
		return nil, err
	}
	var rootKey roster.Key
	if err := rootKey.UnmarshalText([]byte(profile.OperatorPublicKey)); err != nil {
		return nil, err
	}
	return topology.Parse(newest.Document, rootKey)
}
