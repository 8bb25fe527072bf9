package topology

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
)

// maxTransferCount bounds Topology.Transfers. A further one displaces the oldest.
const maxTransferCount = 4

// Transfer is the consent of a discarded document's operators that its holders follow another chain of handovers.
// Their signatures are in the envelope. The signed body lists the transfer, so that nobody can remove those unnoticed.
type Transfer struct {
	// Operators, AfterVersion and PreviousDigest are the last handover of the discarded document.
	Operators      OperatorSet `json:"operators,omitzero"`
	AfterVersion   uint64      `json:"after_version"`
	PreviousDigest roster.Key  `json:"previous_digest"`
	// Version is that of the discarded document. Any later order of its operators voids the transfer.
	Version uint64 `json:"version"`
	// TargetDigest is the digest of the other chain.
	TargetDigest roster.Key `json:"target_digest"`
}

func newTransfer(rival *Signed, targetDigest roster.Key) Transfer {
	transfer := Transfer{Operators: rival.Operators, Version: rival.ApprovedID.Version, TargetDigest: targetDigest}
	if last := len(rival.envelope.Chain) - 1; last >= 0 {
		transfer.AfterVersion, transfer.PreviousDigest = rival.envelope.Chain[last].AfterVersion, rival.chainDigests[last]
	}
	return transfer
}

func (t Transfer) computeSourceDigest(rootKey roster.Key) roster.Key {
	return handover{Operators: t.Operators, AfterVersion: t.AfterVersion}.computeDigest(rootKey, t.PreviousDigest)
}

// computeDigest returns the value that the operators of t sign.
func (t Transfer) computeDigest(rootKey roster.Key, clusterID string) roster.Key {
	return codec.ComputeDigest("authority-transfer", rootKey, clusterID, t.computeSourceDigest(rootKey), t.Version, t.TargetDigest)
}

// getTransferApprovals returns the unverified signatures by the digest of their transfer.
func (s *Signed) getTransferApprovals() (approvals map[roster.Key][]Signature) {
	if json.Unmarshal(s.envelope.TransferApprovals, &approvals) != nil {
		return nil
	}
	return approvals
}

func (s *Signed) lacksApprovals(t Transfer) bool {
	digest := t.computeDigest(s.rootKey, s.ClusterID)
	return len(s.Transfers) > maxTransferCount || t.Operators.Validate() != nil || t.Operators.verifyQuorum(digest, s.getTransferApprovals()[digest]) != nil
}

// hasTransferFrom reports whether the operators of present have consented to a chain that s continues.
func (s *Signed) hasTransferFrom(present roster.Authority) bool {
	return slices.ContainsFunc(s.Transfers, func(t Transfer) bool {
		return t.Version >= present.Version && t.computeSourceDigest(s.rootKey) == present.ChainDigest && slices.Contains(s.chainDigests, t.TargetDigest) && !s.lacksApprovals(t)
	})
}

// IgnoreTransfers makes s follow the rules of the releases up to 6f5d503. Call it before s is shared.
func (s *Signed) IgnoreTransfers() { s.envelope.TransferApprovals = nil }

// AddTransfers adds one from the operators of each of rivals whose holders would refuse the draft's chain of handovers.
func (p *Proposal) AddTransfers(rivals ...*Signed) error {
	review, err := p.Verify()
	if err != nil {
		return err
	}
	chain := review.envelope.Chain
	draft := &Signed{Topology: &Topology{}, Authority: roster.Authority{Version: p.Draft.Version}, envelope: envelope{Chain: chain}, chainDigests: chain.listDigests(p.RootKey)}
	for _, rival := range rivals {
		if draft.CheckAuthority(rival.Authority) != nil {
			transfers := append(slices.Clone(p.Draft.Transfers), newTransfer(rival, review.chainDigest))
			p.Rivals, p.Draft.Transfers = append(p.Rivals, rival.Document), transfers[max(0, len(transfers)-maxTransferCount):]
		}
	}
	return nil
}

// verifyTransfers checks that each transfer of the draft is approved in base, or is that of a discarded document.
func (r *Review) verifyTransfers(base *Signed, documents []json.RawMessage) error {
	inherited := base.getTransferApprovals()
	r.inheritedApprovals, r.rivals = map[roster.Key][]Signature{}, map[roster.Key]*Signed{}
	rivals := map[roster.Key]*Signed{}
	for _, document := range documents {
		rival, err := Parse(document, r.rootKey)
		if err != nil {
			return fmt.Errorf("invalid conflicting topology: %w", err)
		}
		// A transfer to an earlier part of the rival's own chain would return the fleet to former operators.
		if slices.Contains(r.Draft.Ancestors, rival.ID) && !slices.Contains(rival.chainDigests, r.chainDigest) {
			rivals[newTransfer(rival, r.chainDigest).computeDigest(r.rootKey, rival.ClusterID)] = rival
		}
	}
	for index, transfer := range r.Draft.Transfers {
		switch digest := transfer.computeDigest(r.rootKey, r.Draft.ClusterID); {
		case index == maxTransferCount:
			return fmt.Errorf("invalid draft: it has %d transfers, expected at most %d", len(r.Draft.Transfers), maxTransferCount)
		case rivals[digest] != nil:
			r.rivals[digest] = rivals[digest]
		case base.lacksApprovals(transfer):
			return errors.New("invalid draft: a transfer is neither approved in the base, nor that of a discarded topology")
		default:
			r.inheritedApprovals[digest] = inherited[digest]
		}
	}
	return nil
}

// collectTransferApprovals returns envelope.TransferApprovals.
func (r *Review) collectTransferApprovals(approvals []Approval) (json.RawMessage, error) {
	collected := map[roster.Key][]Signature{}
	for _, transfer := range r.Draft.Transfers {
		digest := transfer.computeDigest(r.rootKey, r.Draft.ClusterID)
		collected[digest] = slices.Clone(r.inheritedApprovals[digest])
		for _, approval := range approvals {
			if approval.PublicKey.Verify(digest, approval.Transfers[digest]) {
				collected[digest] = append(collected[digest], Signature{approval.PublicKey, approval.Transfers[digest]})
			}
		}
		if err := transfer.Operators.verifyQuorum(digest, collected[digest]); err != nil {
			return nil, fmt.Errorf("the operators of the conflicting topology version %d must approve too: %w", transfer.Version, err)
		}
	}
	if len(collected) == 0 {
		return nil, nil
	}
	return json.Marshal(collected)
}

// describeTransfers shows what the draft changes for the holders of each discarded document with a new transfer.
func (r *Review) describeTransfers() (sentences []string) {
	for _, transfer := range r.Draft.Transfers {
		rival := r.rivals[transfer.computeDigest(r.rootKey, r.Draft.ClusterID)]
		if rival == nil {
			continue
		}
		prefix := fmt.Sprintf("On the nodes that hold the conflicting version %d: ", rival.Version)
		sentences = append(sentences, prefix+"Follow this proposal's changes of operators. A quorum of that version's operators must approve too.")
		for _, sentence := range (&Review{Base: rival.Topology, Draft: r.Draft, authority: rival.Authority}).DescribeChanges() {
			sentences = append(sentences, prefix+sentence)
		}
	}
	return sentences
}
