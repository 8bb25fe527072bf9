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
	// Rivals holds the discarded documents of the transfers that Draft adds.
	Rivals []json.RawMessage `json:"rivals,omitempty"`
}

// NewProposal proposes a copy of draft, the successor of base. If base is not nil, it binds the operators to the cluster.
func NewProposal(rootKey roster.Key, base *Signed, draft *Topology) Proposal {
	proposal := Proposal{RootKey: rootKey, Draft: draft.Clone()}
	if base != nil {
		proposal.Base, proposal.Draft.Operators = base.Document, draft.Operators.BindToCluster(draft.ClusterID)
		proposal.Draft.Version = max(draft.Version+countRemovedCredentials(base.Topology, draft), base.getLastRevocationVersion()+1)
		for i, credential := range draft.Credentials {
			if credential.AddedVersion == draft.Version {
				proposal.Draft.Credentials[i].AddedVersion = proposal.Draft.Version
			}
		}
		// A node of a release drops those approvals when it merges a revocation.
		proposal.Draft.Transfers = slices.DeleteFunc(slices.Clone(draft.Transfers), base.lacksApprovals)
	}
	return proposal
}

// getLastRevocationVersion returns the highest version that single operators can give t.
// An order skips past it, because the log and released SDKs compare only versions.
func (t *Topology) getLastRevocationVersion() uint64 {
	if t.Operators.IsZero() {
		return t.Version
	}
	return t.Version + uint64(len(t.Credentials))
}

// countRemovedCredentials returns the least number of versions that draft skips. A concurrent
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
	// Transfers holds, by the digest of each new transfer, the signature of one of its operators.
	Transfers map[roster.Key][]byte `json:"transfer_signatures,omitempty"`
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
	// rivals and inheritedApprovals are indexed by the digests of the draft's new and earlier transfers.
	rivals             map[roster.Key]*Signed
	inheritedApprovals map[roster.Key][]Signature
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
	minVersion := expected.Version + countRemovedCredentials(base.Topology, p.Draft)
	maxVersion := max(minVersion, base.getLastRevocationVersion()+1)
	if len(r.Discarded) > 0 {
		// The proposal lacks the discarded documents, each of which has fewer credentials than bytes.
		maxVersion += MaxDocumentSize
	}
	// A draft includes every version below its ancestors, so one that omits any could supersede documents unseen.
	if p.Draft.Version < minVersion || p.Draft.Version > maxVersion || !slices.Equal(p.Draft.Ancestors, expected.Ancestors) {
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
	if err := r.verifyTransfers(base, p.Rivals); err != nil {
		return nil, err
	}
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
	approval := Approval{PublicKey: roster.GetPublicKey(key), Transfers: map[roster.Key][]byte{}}
	if r.Draft.Operators.HasKey(approval.PublicKey) {
		approval.Topology = ed25519.Sign(key, r.approvalDigest[:])
	}
	if r.IsHandover() && r.Base.Operators.getSigners(r.rootKey).HasKey(approval.PublicKey) {
		approval.Handover = ed25519.Sign(key, r.chainDigest[:])
	}
	for digest, rival := range r.rivals {
		if rival.Operators.HasKey(approval.PublicKey) {
			approval.Transfers[digest] = ed25519.Sign(key, digest[:])
		}
	}
	if approval.Topology == nil && approval.Handover == nil && len(approval.Transfers) == 0 {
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
	var err error
	if outer.TransferApprovals, err = r.collectTransferApprovals(approvals); err != nil {
		return nil, err
	}
	return outer.encodeAndParse(r.rootKey)
}
