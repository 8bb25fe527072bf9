package provision

import (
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
	Confirmation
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

// signTopology is the one path to a new topology. It signs next, the successor of base that discards rivals,
// with the key of a single operator. For several it writes a proposal and returns ErrNeedsApproval.
func (o *Operator) signTopology(base *topology.Signed, next *topology.Topology, rivals ...*topology.Signed) error {
	if next.SchemaVersion > topology.SchemaVersion {
		return fmt.Errorf("the topology has schema_version %d, expected at most %d; use the binary of the release that signed it", next.SchemaVersion, topology.SchemaVersion)
	}
	next.SchemaVersion = topology.SchemaVersion
	// Without a readable key file, or with one from a backup, the topology keeps its status key.
	if key, err := o.loadAdminPublicKey(); err == nil && !slices.Contains(o.Manifest.ReplacedStatusKeys, key) {
		next.StatusKey = key
	}
	if !next.Operators.IsZero() {
		return o.proposeTopology(base, next, rivals)
	}
	key, err := o.loadSingleKey()
	if err != nil {
		return err
	}
	defer clear(key)
	signed, err := topology.Sign(next, key)
	if err != nil {
		return err
	}
	return o.adoptTopology(signed)
}

func (o *Operator) proposeTopology(base *topology.Signed, next *topology.Topology, rivals []*topology.Signed) error {
	proposal := proposalFile{formatVersion, topology.NewProposal(o.Manifest.OperatorKey, base, next)}
	if err := proposal.AddTransfers(rivals...); err != nil {
		return err
	}
	review, err := proposal.Verify()
	if err != nil {
		return err
	}
	notice := o.describeReplacedProposal(review)
	o.Manifest.DiscardedCredentials = slices.DeleteFunc(o.listUnappliedCredentials(base), func(key roster.Key) bool {
		return slices.ContainsFunc(next.Credentials, func(credential topology.Credential) bool { return credential.PublicKey == key })
	})
	path := filepath.Join(o.directory, proposalName)
	pending := pendingOrder{proposal, o.manifestDigest, o.Manifest, o.Confirmation}
	if err := errors.Join(writeJSON(filepath.Join(o.directory, pendingName), pending, publicMode), writeJSON(path, proposal, publicMode)); err != nil {
		return err
	}
	approvers := fmt.Sprintf("%d operators", next.Operators.Threshold)
	if review.IsHandover() && !review.Base.Operators.RemoveBinding().IsEqual(next.Operators.RemoveBinding()) {
		approvers = fmt.Sprintf("%d of the new operators", next.Operators.Threshold)
		if threshold := base.Operators.Threshold; threshold > 0 {
			approvers += fmt.Sprintf(" and %d of the present ones", threshold)
		}
	}
	if len(proposal.Rivals) > 0 {
		approvers += ", and to a quorum of the conflicting topology's operators"
	}
	return fmt.Errorf("%w.%s\nSend %s to %s. Each runs `dilmun operator approve` on it. Pass their approvals to `dilmun fleet submit`", ErrNeedsApproval, notice, path, approvers)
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
	if proposal.Draft == nil {
		return nil, fmt.Errorf("%s lacks draft, expected the %s that an order wrote", path, proposalName)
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
	if readJSON(path, &file) != nil || file.Topology == nil && file.Handover == nil {
		return fmt.Errorf("%s exists and is no approval; name another file", path)
	}
	return nil
}

// SaveApproval writes an approval file.
func SaveApproval(path string, approval topology.Approval) error {
	return writeJSON(path, approvalFile{formatVersion, approval}, publicMode)
}

// SubmitApprovals completes the directory's proposal. held lists the nodes'
// topologies, as for Reconcile. checkOrder runs last, with the proposal's Confirmation; after its error the proposal stays.
func (o *Operator) SubmitApprovals(paths []string, held []*topology.Signed, checkOrder func(*topology.Review) error) (*topology.Review, error) {
	var pending pendingOrder
	pendingPath := filepath.Join(o.directory, pendingName)
	if !hasFile(pendingPath) {
		return nil, fmt.Errorf("%s holds no proposed order; `dilmun fleet push` completes one that was already submitted", o.directory)
	}
	if err := readJSON(pendingPath, &pending); err != nil {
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
	signed, err := review.Complete(approvals)
	if err != nil {
		return nil, fmt.Errorf("%w; an approval counts only for the proposal that it was given for", err)
	}
	held = append(slices.Clone(held), o.Topology)
	if signed, err = signed.MergeRevocations(held...); err != nil {
		return nil, err
	}
	if pending.Manifest == nil || pending.BaseDigest != o.manifestDigest ||
		slices.ContainsFunc(held, func(other *topology.Signed) bool { return other != nil && !signed.Supersedes(other) }) {
		return nil, errors.New("the fleet or its manifest has changed since the proposal; repeat the order's command, and have the new proposal approved")
	}
	o.Confirmation = pending.Confirmation
	if err := checkOrder(review); err != nil {
		return nil, fmt.Errorf("the order is not submitted, because the fleet has changed since the proposal: %w", err)
	}
	o.Manifest = pending.Manifest
	if err := o.adoptTopology(signed); err != nil {
		return nil, err
	}
	return review, errors.Join(os.Remove(pendingPath), os.RemoveAll(filepath.Join(o.directory, proposalName)))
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
	return o.updateTopology(func(t *topology.Topology) error {
		t.Operators = operators.BindToCluster(t.ClusterID)
		return t.Operators.Validate()
	})
}
