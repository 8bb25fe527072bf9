package topology

import (
	"crypto/ed25519"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
)

// Proposal is a topology that awaits its operators' approvals. Its author is not
// trusted: an approval is valid only under RootKey and the operators of Base, so
// a false base, which could hide a change from the approver, gains nothing.
type Proposal struct {
	RootKey roster.Key `json:"operator_public_key"`
	// Base is the signed document that Draft changes. It is empty for a cluster's first topology.
	Base  json.RawMessage `json:"base,omitempty"`
	Draft *Topology       `json:"draft"`
}

// NewProposal proposes a copy of draft, the successor of base. If base is not nil, it binds the operators to the cluster.
func NewProposal(rootKey roster.Key, base *Signed, draft *Topology) Proposal {
	proposal := Proposal{RootKey: rootKey, Draft: draft.Clone()}
	if base != nil {
		proposal.Base, proposal.Draft.Operators = base.Document, draft.Operators.BindToCluster(draft.ClusterID)
		proposal.Draft.Version += countRemovedCredentials(base.Topology, draft)
	}
	return proposal
}

// countRemovedCredentials returns the number of versions that draft skips. A concurrent
// revocation of such a credential takes a version, and cannot be merged into draft.
func countRemovedCredentials(base, draft *Topology) (count uint64) {
	for _, credential := range base.Credentials {
		if draft.FindCredential(credential.ID) == nil {
			count++
		}
	}
	return count
}

// Approval is one operator's consent to a proposal.
type Approval struct {
	PublicKey roster.Key `json:"public_key"`
	// Topology is set by an operator of the draft.
	Topology []byte `json:"topology_signature,omitempty"`
	// Handover is set by an operator of the base, if the draft has other operators.
	Handover []byte `json:"handover_signature,omitempty"`
}

// Review is a verified proposal.
type Review struct {
	// Base is empty for a cluster's first topology.
	Base, Draft *Topology
	// Discarded lists the documents that Draft supersedes and Base does not include.
	Discarded []ID

	// authority is that of Base, or the cluster's first.
	authority                   roster.Authority
	rootKey                     roster.Key
	revokedIDs                  []string
	envelope                    envelope
	chainDigest, approvalDigest [32]byte
}

// Verify checks the base and the draft.
func (p *Proposal) Verify() (*Review, error) {
	if p.Draft == nil {
		return nil, errors.New("the proposal has no draft")
	}
	outer, bodyDigest, err := newEnvelope(quorumFormat, p.Draft)
	if err = errors.Join(err, p.Draft.Validate(), p.Draft.Operators.Validate(), p.Draft.Operators.checkBinding(p.Draft.ClusterID)); err != nil {
		return nil, fmt.Errorf("invalid draft: %w", err)
	}
	base := &Signed{Topology: &Topology{}}
	if len(p.Base) > 0 {
		if base, err = Parse(p.Base, p.RootKey); err != nil {
			return nil, fmt.Errorf("invalid base: %w", err)
		}
		if p.Draft.ClusterID != base.ClusterID || !p.Draft.Operators.IsBound() {
			return nil, fmt.Errorf("the draft is not bound to cluster %q of its base; repeat the order's command with the current binary", base.ClusterID)
		}
	} else if p.Draft.Operators.ComputeRootKey() != p.RootKey {
		return nil, errors.New("the proposal has no base, and its operators are not the cluster's first")
	}
	r := &Review{Base: base.Topology, Draft: p.Draft, Discarded: slices.DeleteFunc(slices.Clone(p.Draft.Ancestors), base.Includes), rootKey: p.RootKey, revokedIDs: base.ListRevocations()}
	expected := &Topology{Version: 1}
	if r.authority = p.Draft.Operators.ComputeFirstAuthority(); len(p.Base) > 0 {
		expected, r.authority = base.draftSuccessorDiscarding(r.Discarded), base.Authority
	}
	// A draft includes every version below its ancestors, so one that omits any could supersede documents unseen.
	if p.Draft.Version != expected.Version+countRemovedCredentials(base.Topology, p.Draft) || !slices.Equal(p.Draft.Ancestors, expected.Ancestors) {
		return nil, fmt.Errorf("the draft of version %d does not follow its base of version %d", p.Draft.Version, base.Version)
	}
	if p.Draft.CACertificates != base.CACertificates && !isCanonicalPEM(p.Draft.CACertificates) {
		return nil, errors.New("invalid draft: ca_certificates is not one or more PEM certificates without other text")
	}
	if outer.Chain = slices.Clone(base.envelope.Chain); !base.Operators.IsEqual(p.Draft.Operators) {
		// Revocations do not count, because one operator can add them to the base without publishing them.
		lastApproved := slices.MaxFunc(append(slices.Clone(r.Discarded), base.ApprovedID), compareIDs)
		outer.Chain = append(outer.Chain, handover{Operators: p.Draft.Operators, AfterVersion: lastApproved.Version})
	}
	r.envelope, r.chainDigest = outer, outer.Chain.listDigests(p.RootKey)[len(outer.Chain)]
	r.approvalDigest = digestApproval(r.chainDigest, bodyDigest)
	return r, nil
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

// Approve signs the proposal with an operator's key.
func (r *Review) Approve(key ed25519.PrivateKey) (Approval, error) {
	approval := Approval{PublicKey: roster.GetPublicKey(key)}
	if r.Draft.Operators.HasKey(approval.PublicKey) {
		approval.Topology = ed25519.Sign(key, r.approvalDigest[:])
	}
	if r.IsHandover() && r.Base.Operators.getSigners(r.rootKey).HasKey(approval.PublicKey) {
		approval.Handover = ed25519.Sign(key, r.chainDigest[:])
	}
	if approval.Topology == nil && approval.Handover == nil {
		return Approval{}, fmt.Errorf("the key %x belongs to no operator of this cluster", approval.PublicKey[:])
	}
	return approval, nil
}

// Complete returns the signed document, if the approvals suffice. It ignores those of other proposals.
func (r *Review) Complete(approvals []Approval) (*Signed, error) {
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
