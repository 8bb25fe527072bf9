package provision

import (
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/dilmun-keyvault/dilmun/internal/base/inputfile"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/operator/ordering"
)

const (
	proposalName = "proposal.json"
	// pendingName holds the manifest that goes with the proposal.
	pendingName = "pending.json"
)

// ErrNeedsApproval is returned by an order that was only proposed. The directory's topology is unchanged.
var ErrNeedsApproval = errors.New("the order is proposed, and not yet in effect")

type proposalFile struct {
	Format int `json:"format"`
	topology.Proposal
}

type approvalFile struct {
	Format int `json:"format"`
	topology.Approval
}

type pendingOrder struct {
	proposalFile
	// BaseDigest identifies the manifest that Manifest was made from.
	BaseDigest string    `json:"base_digest"`
	Manifest   *Manifest `json:"manifest"`
	// DraftID is the ID that the draft has once it is approved.
	DraftID topology.ID `json:"draft_id,omitzero"`
	ordering.Confirmation
}

func hashToHex(data []byte) string { return fmt.Sprintf("%x", sha256.Sum256(data)) }

// computeDigest omits the topology and the format, which a revocation may change while a proposal waits.
func (m *Manifest) computeDigest() string {
	rest := *m
	rest.Topology, rest.Format = nil, formatVersion
	data, _ := json.Marshal(rest) // The manifest was decoded from JSON.
	return hashToHex(data)
}

func (o *Operator) loadSingleKey() (ed25519.PrivateKey, error) {
	key, err := inputfile.LoadEd25519Key(filepath.Join(o.directory, operatorKeyName))
	if err == nil && roster.GetPublicKey(key) != o.Manifest.OperatorKey {
		clear(key)
		return nil, fmt.Errorf("%s and %s in %s belong to different clusters", operatorKeyName, manifestName, o.directory)
	}
	return key, err
}

func (o *Operator) loadAdminPublicKey() (roster.Key, error) {
	key, err := inputfile.LoadEd25519Key(filepath.Join(o.directory, adminKeyName))
	if err != nil {
		return roster.Key{}, err
	}
	defer clear(key)
	return roster.GetPublicKey(key), nil
}

func (o *Operator) loadPending() (pending pendingOrder, err error) {
	path := filepath.Join(o.directory, pendingName)
	if !hasFile(path) {
		return pending, fmt.Errorf("%s holds no proposed order; `dilmun fleet push` completes one that was already submitted", o.directory)
	}
	if err = readJSON(path, &pending); err == nil && pending.Manifest == nil {
		err = fmt.Errorf("%s lacks manifest; repeat the order's command", path)
	}
	return pending, err
}

func (o *Operator) savePending(proposal topology.Proposal, draftID topology.ID) error {
	return writeJSON(filepath.Join(o.directory, pendingName), pendingOrder{proposalFile{formatVersion, proposal}, o.manifestDigest, o.Manifest, draftID, o.Confirmation}, publicMode)
}

// writeProposal returns ErrNeedsApproval. next may be nil.
func (o *Operator) writeProposal(base *topology.Signed, next *topology.Topology, orders []topology.Order) error {
	proposal := topology.NewProposal(o.Manifest.OperatorKey, base, next, orders...)
	review, err := proposal.Verify()
	if err != nil {
		return err
	}
	notice := o.describeReplacedProposal(review)
	o.Manifest.DiscardedCredentials = slices.DeleteFunc(o.listUnappliedCredentials(base), func(key roster.Key) bool {
		return slices.ContainsFunc(review.Draft.Credentials, func(credential topology.Credential) bool { return credential.PublicKey == key })
	})
	path := filepath.Join(o.directory, proposalName)
	if err := errors.Join(o.savePending(proposal, review.DraftID), writeJSON(path, proposalFile{formatVersion, proposal}, publicMode)); err != nil {
		return err
	}
	operators := review.Draft.Operators
	approvers := fmt.Sprintf("%d operators", operators.Threshold)
	if review.IsHandover() && !review.Base.Operators.RemoveBinding().IsEqual(operators.RemoveBinding()) {
		approvers = fmt.Sprintf("%d of the new operators", operators.Threshold)
		if threshold := base.Operators.Threshold; threshold > 0 {
			approvers += fmt.Sprintf(" and %d of the present ones", threshold)
		}
	}
	if review.IsRootMove() && slices.ContainsFunc(o.ListConflictingBodies(), func(conflicting *topology.Signed) bool {
		return !base.ContinuesChain(conflicting.Authority.ChainDigest)
	}) {
		approvers += ", and to a quorum of the conflicting topology's operators"
	}
	return fmt.Errorf("%w.%s\nSend %s to %s. Each runs `dilmun operator approve` on it. Pass their approvals to `dilmun fleet submit`", ErrNeedsApproval, notice, path, approvers)
}

// ListConflictingBodies returns the bodies that a move of the root supersedes beside its base.
func (o *Operator) ListConflictingBodies() []*topology.Signed {
	if o.Survey == nil {
		return nil
	}
	return slices.Concat(o.Survey.ConflictingBodies, o.Survey.UnloggedBodies)
}

// describeReplacedProposal lists the changes of the directory's proposal that next lacks. It returns "" if there are none.
func (o *Operator) describeReplacedProposal(next *topology.Review) string {
	previous, err := LoadProposal(filepath.Join(o.directory, proposalName))
	if err != nil {
		return "" // A missing or invalid proposal cannot be approved.
	}
	kept := next.DescribeChanges()
	discarded := slices.DeleteFunc(previous.DescribeChanges(), func(change string) bool { return slices.Contains(kept, change) })
	if len(discarded) == 0 {
		return ""
	}
	return "\nIt replaces a proposal that was not submitted, and omits these changes of it:\n- " + strings.Join(discarded, "\n- ")
}

// LoadProposal reads and verifies a proposal file.
func LoadProposal(path string) (*topology.Review, error) {
	var proposal proposalFile
	if err := readJSON(path, &proposal); err != nil {
		return nil, err
	}
	if proposal.Draft == nil && len(proposal.Orders) == 0 {
		return nil, fmt.Errorf("%s lacks draft and orders, expected the %s that an order wrote", path, proposalName)
	}
	review, err := proposal.Verify()
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return review, nil
}

// CheckApprovalPath returns an error if path is a file with other content than an approval.
func CheckApprovalPath(path string) error {
	if info, _ := os.Stat(path); info == nil || !info.Mode().IsRegular() || info.Size() == 0 {
		return nil
	}
	var file approvalFile
	if readJSON(path, &file) != nil || file.Topology == nil && file.Handover == nil && file.Orders == nil {
		return fmt.Errorf("%s exists and is no approval; name another file", path)
	}
	return nil
}

// SaveApproval writes an approval file.
func SaveApproval(path string, approval topology.Approval) error {
	return writeJSON(path, approvalFile{formatVersion, approval}, publicMode)
}

// SubmitApprovals completes the directory's proposal. checkOrder runs last, with the proposal's Confirmation. The proposal
// stays after an error. One with orders for single groups stays until CloseProposal, because no member may have stored them.
func (o *Operator) SubmitApprovals(paths []string, checkOrder func(*topology.Review) error) (*topology.Review, error) {
	pending, err := o.loadPending()
	if err != nil {
		return nil, err
	}
	review, err := pending.Verify()
	if err != nil {
		return nil, err
	}
	approvals, err := o.loadApprovals(review, paths)
	if err != nil {
		return nil, err
	}
	orders, orderErr := review.CompleteOrders(approvals)
	signed, err := review.Complete(approvals)
	if err = cmp.Or(orderErr, err); err != nil {
		return nil, fmt.Errorf("%w; an approval counts only for the proposal that it was given for", err)
	}
	if review.IsRootMove() {
		if signed, err = signed.AddConsents(approvals, o.ListConflictingBodies()...); err != nil {
			return nil, err
		}
	}
	// A move of the root has the effect of the conflicting bodies' orders too.
	isOutdated := signed != nil && o.Topology != nil && (len(orders) > 0 || !review.IsRootMove()) && coversUnseenOrder(&pending.Proposal, orders, o.Topology)
	if pending.BaseDigest != o.manifestDigest || o.Topology != nil && !o.canTake(orders, signed) || isOutdated && len(orders) == 0 {
		return nil, errors.New("the fleet or its manifest has changed since the proposal; repeat the order's command, and have the new proposal approved")
	}
	o.Confirmation = pending.Confirmation
	if err = checkOrder(review); err == nil && signed != nil && o.Topology != nil && !review.IsRootMove() && len(signed.Groups) > len(o.Topology.Groups) {
		err = o.checkGroupNumbers()
	}
	if err != nil {
		return nil, fmt.Errorf("the order is not submitted, because the fleet has changed since the proposal: %w", err)
	}
	if o.Manifest = pending.Manifest; len(orders) > 0 {
		if !isOutdated {
			o.publication = signed
		}
		return review, o.addOrders(orders)
	}
	if err := o.submitVersion(signed); err != nil {
		return nil, err
	}
	return review, o.CloseProposal()
}

// canTake reports whether the approved orders, or else the approved body, follow the directory's topology.
func (o *Operator) canTake(orders []topology.SignedOrder, body *topology.Signed) bool {
	if len(orders) > 0 {
		return o.Topology.HasPresentOperators(&orders[0])
	}
	return body.CheckCandidateOf(o.Topology) == nil && body.CheckHistoryOf(o.Topology) == nil && (body.Root.Term != o.Topology.Root.Term || body.Parent == o.Topology.ApprovedID)
}

// coversUnseenOrder reports whether the draft of proposal, whose own orders are given, would make the holders of present drop an order whose effect it lacks.
func coversUnseenOrder(proposal *topology.Proposal, own []topology.SignedOrder, present *topology.Signed) bool {
	base, err := topology.Parse(proposal.Base, proposal.RootKey)
	return err != nil || slices.ContainsFunc(present.Orders, func(order topology.SignedOrder) bool {
		return !base.HasOrder(order.ID) && !slices.Contains(topology.ListOrderIDs(own), order.ID) && proposal.Draft.CoversOrder(&order.Order)
	})
}

// CloseProposal removes the proposal after its submission.
func (o *Operator) CloseProposal() error {
	return errors.Join(os.RemoveAll(filepath.Join(o.directory, pendingName)), os.RemoveAll(filepath.Join(o.directory, proposalName)))
}

// loadApprovals adds the approval of the single operator, whose key is in the directory, to its handover.
func (o *Operator) loadApprovals(review *topology.Review, paths []string) ([]topology.Approval, error) {
	var approvals []topology.Approval
	for _, path := range paths {
		var file approvalFile
		if err := readJSON(path, &file); err != nil {
			return nil, err
		}
		if file.PublicKey == (roster.Key{}) {
			return nil, fmt.Errorf("%s lacks public_key, expected a file that `dilmun operator approve` wrote", path)
		}
		approvals = append(approvals, file.Approval)
	}
	if !review.IsHandover() || !review.Base.Operators.IsZero() {
		return approvals, nil
	}
	key, err := o.loadSingleKey()
	if err != nil {
		return nil, err
	}
	defer clear(key)
	approval, err := review.Approve(key)
	return append(approvals, approval), err
}

// SetOperators orders that the given operators approve all later orders.
func (o *Operator) SetOperators(operators topology.OperatorSet) error {
	o.Confirmation.NeedsEveryGroup, o.Confirmation.IsHandover = true, true
	return o.updateTopology(func(t *topology.Topology) error {
		t.Operators = operators.BindToCluster(t.ClusterID)
		return cmp.Or(o.CheckUnloggedOrders(), t.Operators.Validate())
	})
}

// CheckUnloggedOrders returns an error if a change of the operators would drop a replacement, a withdrawal or a recovery, because a log takes no order of former operators.
// Confirmation.IsForced skips the withdrawals and recoveries of a group without a quorum, which must not delay the replacement of a stolen key in the other groups.
func (o *Operator) CheckUnloggedOrders() error {
	if o.Survey == nil {
		return nil
	}
	for node := range o.GetEnrolledCount() {
		if o.Manifest.Nodes[node].Replaced != nil && !o.Survey.IsReplaced(node) {
			return fmt.Errorf("the replacement of node %d is unconfirmed, and the new operators would have to repeat it; run `dilmun fleet push`, or `dilmun node replace %[1]d --withdraw`", node)
		}
	}
	for _, order := range o.Topology.Orders {
		switch {
		case !order.ConcernsClients() || o.Survey.IsLogged(&order):
		case o.Survey.IsWaiting(&order):
			return fmt.Errorf("group %d has not logged this order, which the new operators would have to repeat; run `dilmun fleet push` first: %s", order.Group, order.Describe())
		case !o.Confirmation.IsForced:
			return fmt.Errorf("group %d has no quorum that confirms this order, which the new operators may have to repeat; "+
				"run `dilmun fleet push` once it has one, or add --force to `dilmun fleet set-operators`: %s", order.Group, order.Describe())
		}
	}
	return nil
}
