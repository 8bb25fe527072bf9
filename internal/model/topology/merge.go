package topology

import (
	"cmp"
	"encoding/json"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
)

// Merge returns the document that a holder of s keeps after it has received next: the later body, with the orders and the revocations of both.
// The result is s itself if next adds nothing. An error says why the body of next is refused; the result still has its orders and revocations.
func (s *Signed) Merge(next *Signed) (*Signed, error) {
	var refusal error
	if next.Succeeds(s) || next.ApprovedID != s.ApprovedID && !s.Supersedes(next) {
		if refusal = cmp.Or(next.CheckSuccessorOf(s), next.CheckHistoryOf(s)); refusal == nil {
			merged, err := next.Admit(s, next, s.Authority)
			if err == nil {
				err = merged.checkRevocationsOf(s)
			}
			if refusal = err; err == nil {
				return merged, nil
			}
		}
	}
	merged, err := s.Admit(s, next, s.Authority)
	return cmp.Or(merged, s), cmp.Or(refusal, err)
}

// Admit returns the body of s with the orders and revocations of trusted, and with those of offered that the operators of authority or their successors have signed.
// Former operators can still sign, so what they have signed counts only where it arrived before their replacement. trusted may be nil.
func (s *Signed) Admit(trusted, offered *Signed, authority roster.Authority) (*Signed, error) {
	var orders []SignedOrder
	var revocations []revocation
	handoverCount := s.countHandoversBefore(authority)
	// Of two signatures of one revocation, every holder accepts a present operator's, so that stays.
	if trusted != nil {
		orders, revocations = slices.Clone(trusted.Orders), s.appendRevocations(nil, trusted, len(s.envelope.Chain))
	}
	if offered.ClusterID == s.ClusterID {
		orders = append(orders, slices.DeleteFunc(slices.Clone(offered.Orders), func(order SignedOrder) bool { return order.envelope.HandoverCount < handoverCount })...)
		revocations = s.appendRevocations(revocations, offered, handoverCount)
	}
	if trusted != nil {
		revocations = s.appendRevocations(revocations, trusted, 0)
	}
	return s.replaceSets(orders, revocations)
}

// IsEqual reports whether both documents have the same body, revocations and orders.
func (s *Signed) IsEqual(other *Signed) bool {
	return s.ID == other.ID && s.OrderDigest == other.OrderDigest
}

// replaceSets returns s itself if it has those orders and revocations.
func (s *Signed) replaceSets(orders []SignedOrder, revocations []revocation) (*Signed, error) {
	orders = s.normalizeOrders(orders)
	revocations = slices.SortedFunc(slices.Values(revocations), compareRevocations)
	if slices.Equal(ListOrderIDs(orders), ListOrderIDs(s.Orders)) && slices.EqualFunc(revocations, s.envelope.Revocations, func(a, b revocation) bool {
		return a.CredentialID == b.CredentialID && a.PublicKey == b.PublicKey
	}) {
		return s, nil
	}
	return s.encodeWith(orders, revocations)
}

// encodeWith omits the signatures that no check reads. Anybody can add those until no revocation fits.
func (s *Signed) encodeWith(orders []SignedOrder, revocations []revocation) (*Signed, error) {
	outer := envelope{Format: s.envelope.Format, Topology: s.envelope.Topology, ChainedRevocations: s.envelope.ChainedRevocations, Revocations: revocations}
	if outer.Format == singleOperatorFormat {
		outer.Signature = s.envelope.Signature
	}
	outer.Approvals, outer.Chain = s.Operators.selectSignatures(s.envelope.Approvals), slices.Clone(s.envelope.Chain)
	for index, link := range outer.Chain {
		outer.Chain[index].Approvals = s.getOperatorsAfter(index).selectSignatures(link.Approvals)
	}
	if s.listConsents() != nil {
		outer.Consents = s.envelope.Consents
	}
	// The types always encode.
	if s.certificate != nil {
		outer.Certificate, _ = json.Marshal(s.certificate)
	}
	if len(orders) > 0 {
		envelopes := make([]orderEnvelope, len(orders))
		for i := range orders {
			envelopes[i] = orders[i].envelope
		}
		outer.Orders, _ = json.Marshal(envelopes)
	}
	return outer.encodeAndParse(s.rootKey)
}

// AddSignatures returns s with the orders and revocations of trusted that apply to it.
func (s *Signed) AddSignatures(trusted *Signed) (*Signed, error) {
	return s.replaceSets(slices.Concat(s.Orders, trusted.Orders), s.appendRevocations(slices.Clone(s.envelope.Revocations), trusted, 0))
}
