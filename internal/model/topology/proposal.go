package topology

import (
	"cmp"
	"crypto/ed25519"
	"encoding/hex"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"reflect"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
)

const (
	// maxVersionStep bounds the versions that one draft supersedes, so that no order can use them up.
	maxVersionStep = 1 << 32
	// maxSerialStep does the same for each serial, which the approver does not see. It allows for orders that the base omits.
	maxSerialStep = 1 << 10
)

// Proposal holds orders and a body that await the operators' approvals. Its author is not
// trusted: an approval is valid only under RootKey and the operators of Base, so
// a false base, which could hide a change from the approver, gains nothing.
type Proposal struct {
	RootKey roster.Key `json:"operator_public_key"`
	// Base is the signed document that the proposal changes. It is empty for a cluster's first topology.
	Base   json.RawMessage `json:"base,omitempty"`
	Orders []Order         `json:"orders,omitempty"`
	// Draft is the next body, or nil. It is submitted after the groups have logged Orders, and covers them.
	Draft *Topology `json:"draft,omitempty"`
}

// NewProposal proposes orders, and a copy of draft unless that is nil. If base is not nil, the draft binds the operators to the cluster.
func NewProposal(rootKey roster.Key, base *Signed, draft *Topology, orders ...Order) Proposal {
	proposal := Proposal{RootKey: rootKey, Orders: orders}
	if draft != nil {
		proposal.Draft = draft.Clone()
	}
	if base != nil {
		if proposal.Base = base.Document; draft != nil {
			proposal.Draft.Operators = draft.Operators.BindToCluster(draft.ClusterID)
		}
	}
	return proposal
}

// Approval is one operator's consent to a proposal.
type Approval struct {
	PublicKey roster.Key `json:"public_key"`
	// Topology is the signature of the draft.
	Topology []byte `json:"topology_signature,omitempty"`
	// Handover is set by an operator of the base, if the draft has other operators.
	Handover []byte `json:"handover_signature,omitempty"`
	// Orders holds the signature of each order.
	Orders [][]byte `json:"order_signatures,omitempty"`
}

// Review is a verified proposal.
type Review struct {
	Orders []Order
	// Base has the effect of Orders, and is empty for a cluster's first topology. Draft is Base if the proposal has none.
	Base, Draft *Topology
	// DraftID is the ApprovedID that the draft will have, or zero.
	DraftID ID

	base *Signed
	// authority is that of Base, or the cluster's first.
	authority                   roster.Authority
	rootKey                     roster.Key
	envelope                    envelope
	chainDigest, approvalDigest [32]byte
	orderEnvelopes              []orderEnvelope
	orderDigests                [][32]byte
}

// Verify checks the base, the orders and the draft.
func (p *Proposal) Verify() (*Review, error) {
	base, err := p.verifyBase()
	if err != nil {
		return nil, err
	}
	r := &Review{Orders: p.Orders, base: base, authority: base.Authority, rootKey: p.RootKey}
	for i := range p.Orders {
		outer, digest, err := base.newOrderEnvelope(&p.Orders[i])
		if err == nil {
			err = p.Orders[i].checkSerials(&base.Groups[p.Orders[i].Group])
		}
		if err != nil {
			return nil, fmt.Errorf("invalid order: %w", err)
		}
		r.orderEnvelopes, r.orderDigests = append(r.orderEnvelopes, outer), append(r.orderDigests, digest)
	}
	r.Base = base.ApplyOrders(p.Orders...)
	if r.Draft = r.Base; p.Draft == nil {
		return r, nil
	}
	r.Draft = p.Draft
	return r, r.verifyDraft()
}

// verifyBase omits what former operators have signed, so that the approver sees its effect as a change.
func (p *Proposal) verifyBase() (*Signed, error) {
	if len(p.Base) == 0 {
		if p.Draft == nil || len(p.Orders) > 0 || p.Draft.Operators.ComputeRootKey() != p.RootKey {
			return nil, errors.New("the proposal has no base, and its operators are not the cluster's first")
		}
		return &Signed{Topology: &Topology{}, Authority: p.Draft.Operators.ComputeFirstAuthority()}, nil
	}
	base, err := Parse(p.Base, p.RootKey)
	if err == nil {
		err = base.CheckCertificate()
	}
	if err != nil {
		return nil, fmt.Errorf("invalid base: %w", err)
	}
	if p.Draft == nil && len(p.Orders) == 0 {
		return nil, errors.New("the proposal has neither a draft nor an order")
	}
	return base.Admit(nil, base, base.Authority)
}

func (r *Review) verifyDraft() error {
	base, draft := r.base, r.Draft
	outer, bodyDigest, err := newEnvelope(quorumFormat, draft)
	if err = errors.Join(err, draft.Validate(), draft.Operators.Validate(), draft.Operators.checkBinding(draft.ClusterID)); err != nil {
		return fmt.Errorf("invalid draft: %w", err)
	}
	if base.Version > 0 && (draft.ClusterID != base.ClusterID || !draft.Operators.IsBound()) {
		return fmt.Errorf("the draft is not bound to cluster %q of its base; repeat the order's command with the current binary", base.ClusterID)
	}
	if !draft.followsBase(base) {
		return fmt.Errorf("the draft of version %d does not follow its base of version %d", draft.Version, base.Version)
	}
	for number := range draft.Groups {
		previous := &Group{}
		if number < len(base.Groups) {
			previous = &base.Groups[number]
		}
		if err := checkSerialSteps(draft.Groups[number].listSerials(), previous.listSerials()); err != nil {
			return fmt.Errorf("invalid draft: group %d: %w", number, err)
		}
	}
	// The audit log names the approvers for these replacements, so they must see each as a change.
	for _, node := range draft.ReplacedNodes {
		if node < 0 || node >= min(draft.GetNodeCount(), r.Base.GetNodeCount()) || draft.GetMember(node).Replacement == r.Base.GetMember(node).Replacement {
			return fmt.Errorf("invalid draft: replaced_nodes has node %d, which the draft does not replace", node)
		}
	}
	if draft.CACertificates != base.CACertificates && !isCanonicalPEM(draft.CACertificates) {
		return errors.New("invalid draft: ca_certificates is not one or more PEM certificates without other text")
	}
	if outer.Chain = slices.Clone(base.envelope.Chain); !base.Operators.IsEqual(draft.Operators) {
		// Revocations do not count, because one operator can add them to the base without publishing them.
		outer.Chain = append(outer.Chain, handover{Operators: draft.Operators, AfterVersion: max(base.ApprovedID.Version, draft.Root.AfterVersion)})
	}
	r.envelope, r.chainDigest = outer, outer.Chain.listDigests(r.rootKey)[len(outer.Chain)]
	r.approvalDigest = digestApproval(r.chainDigest, bodyDigest)
	r.DraftID = ID{Version: draft.Version, Digest: hex.EncodeToString(r.approvalDigest[:8])}
	return nil
}

func (g *Group) listSerials() []uint64 {
	serials := []uint64{g.Recovery.Serial, g.ErasureSerial, g.LostShards.Serial, g.RestoreSerial, g.KeyRecoverySerial}
	for _, member := range g.Members {
		serials = append(serials, max(member.AdmissionSerial, member.ReadmitSerial), member.IntactSerial, member.Replacement.Serial, member.Replacement.Revision)
	}
	return serials
}

// checkSerials also bounds the serials by which the order names a replacement or a recovery.
func (o *Order) checkSerials(g *Group) error {
	changed, replacement := *g, &g.Members[o.Seat].Replacement
	o.applyTo(&changed)
	return cmp.Or(checkSerialSteps(changed.listSerials(), g.listSerials()),
		checkSerialSteps([]uint64{o.Replacement.Serial, o.Replacement.Revision, o.Recovery.Serial}, []uint64{replacement.Serial, replacement.Revision, g.Recovery.Serial}))
}

func checkSerialSteps(serials, baseSerials []uint64) error {
	for i, serial := range serials {
		if serial > baseSerials[i] && serial-baseSerials[i] > maxSerialStep {
			return fmt.Errorf("a serial rises from %d to %d, expected a step of at most %d", baseSerials[i], serial, maxSerialStep)
		}
	}
	return nil
}

// followsBase reports whether the draft t either needs the certificate that only a successor of base can get, or starts a term.
func (t *Topology) followsBase(base *Signed) bool {
	minVersion, root := base.getLastRevocationVersion()+1, base.Root
	switch {
	case t.Root.Term == "" || len(t.Ancestors)+len(t.Transfers) > 0:
		return false
	case base.Version == 0:
		return t.Version == 1 && t.Parent == ID{} && t.Root.GroupKey == roster.Key{}
	case t.Root.Term == root.Term:
		if root.GroupKey == (roster.Key{}) {
			root.GroupKey = t.Root.GroupKey
		}
		return t.Root == root && reflect.DeepEqual(t.SupersededTerms, base.SupersededTerms) && t.Parent == base.ApprovedID && t.Version == minVersion
	// The first term follows the version in the log of group 0, which may lack the last orders of an earlier release.
	case t.Parent != ID{} && (root.Term != "" || t.Root.Group != 0 || t.Parent != base.ApprovedID && !base.descendsFrom(t.Parent)):
		return false
	// Only a proposal of release 82e9f125 names no term.
	case (t.SupersededTerms != nil || t.SchemaVersion >= schemaWithSupersededTerms) && !t.SupersededTerms.coversVersions(base.getHistory()):
		return false
	}
	return t.Version >= minVersion && t.Version-minVersion < maxVersionStep && t.Root.AfterVersion >= base.ApprovedID.Version
}

// isCanonicalPEM reports whether text is exactly the encoding of its certificates. Parsers
// differ on any other text, so a client could trust a certificate that DescribeChanges omits.
func isCanonicalPEM(text string) bool {
	var encoded []byte
	for _, certificate := range decodeCertificates(text) {
		encoded = append(encoded, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})...)
	}
	return text != "" && string(encoded) == text
}

func decodeCertificates(text string) (certificates [][]byte) {
	for block, rest := pem.Decode([]byte(text)); block != nil; block, rest = pem.Decode(rest) {
		certificates = append(certificates, block.Bytes)
	}
	return certificates
}

// IsHandover reports whether the draft replaces the operators. It then needs a
// quorum of the old ones, and a quorum of the new ones, which shows that their keys work.
func (r *Review) IsHandover() bool {
	return r.Base.Version > 0 && !r.Base.Operators.IsEqual(r.Draft.Operators)
}

// IsRootMove reports whether the draft starts a term without a certificate.
func (r *Review) IsRootMove() bool {
	return r.Base.Version > 0 && r.DraftID != ID{} && r.Draft.Parent == ID{}
}

// Approve signs the proposal with an operator's key. Any key can consent to a move of the root.
func (r *Review) Approve(key ed25519.PrivateKey) (Approval, error) {
	approval := Approval{PublicKey: roster.GetPublicKey(key)}
	if r.DraftID != (ID{}) && r.Draft.Operators.HasKey(approval.PublicKey) || r.IsRootMove() {
		approval.Topology = ed25519.Sign(key, r.approvalDigest[:])
	}
	if r.Base.Operators.getSigners(r.rootKey).HasKey(approval.PublicKey) {
		if r.IsHandover() {
			approval.Handover = ed25519.Sign(key, r.chainDigest[:])
		}
		for _, digest := range r.orderDigests {
			approval.Orders = append(approval.Orders, ed25519.Sign(key, digest[:]))
		}
	}
	if approval.Topology == nil && approval.Handover == nil && approval.Orders == nil {
		return Approval{}, fmt.Errorf("the key %x belongs to no operator of this cluster", approval.PublicKey[:])
	}
	return approval, nil
}

// CompleteOrders returns the signed orders, if the approvals suffice. It ignores those of other proposals.
func (r *Review) CompleteOrders(approvals []Approval) (orders []SignedOrder, err error) {
	orders = make([]SignedOrder, len(r.Orders))
	for i, outer := range r.orderEnvelopes {
		for _, approval := range approvals {
			if i < len(approval.Orders) && approval.PublicKey.Verify(r.orderDigests[i], approval.Orders[i]) {
				outer.Approvals = append(outer.Approvals, Signature{approval.PublicKey, approval.Orders[i]})
			}
		}
		if orders[i], err = r.base.verifyOrder(outer); err != nil {
			return nil, fmt.Errorf("the order is not approved by this cluster's operators: %w", err)
		}
	}
	return orders, nil
}

// Complete is CompleteOrders for the draft. The result lacks the root's certificate, and is nil if the proposal has no draft.
func (r *Review) Complete(approvals []Approval) (*Signed, error) {
	if r.DraftID == (ID{}) {
		return nil, nil
	}
	outer := r.envelope
	outer.Chain = slices.Clone(outer.Chain)
	for _, approval := range approvals {
		if approval.PublicKey.Verify(r.approvalDigest, approval.Topology) {
			outer.Approvals = append(outer.Approvals, Signature{approval.PublicKey, approval.Topology})
		}
		if link := &outer.Chain[len(outer.Chain)-1]; r.IsHandover() && approval.PublicKey.Verify(r.chainDigest, approval.Handover) {
			link.Approvals = append(link.Approvals, Signature{approval.PublicKey, approval.Handover})
		}
	}
	return outer.encodeAndParse(r.rootKey)
}
