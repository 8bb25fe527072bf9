package topology

import (
	"cmp"
	"crypto/ed25519"
	"encoding/hex"
	"encoding/json"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
)

// SignedOrder is an order with a quorum's approvals.
type SignedOrder struct {
	Order
	// ID is a prefix of the signed digest, in hex.
	ID string

	envelope orderEnvelope
	// chainDigest is that of its operators.
	chainDigest roster.Key
}

// orderEnvelope is the JSON of a SignedOrder. Its operators are those after HandoverCount links of the document's chain.
type orderEnvelope struct {
	Order         json.RawMessage `json:"order"`
	HandoverCount int             `json:"handover_count"`
	Approvals     []Signature     `json:"approvals"`
}

func (s *Signed) digestOrder(outer *orderEnvelope) ([32]byte, error) {
	digest, err := digestBody(outer.Order)
	return codec.ComputeDigest("order", s.ClusterID, s.chainDigests[outer.HandoverCount], digest), err
}

// newOrderEnvelope returns an envelope for the present operators of s, and what they sign.
func (s *Signed) newOrderEnvelope(order *Order) (outer orderEnvelope, digest [32]byte, err error) {
	outer.HandoverCount = len(s.envelope.Chain)
	if outer.Order, err = json.Marshal(order); err == nil {
		digest, err = s.digestOrder(&outer)
	}
	return outer, digest, cmp.Or(err, order.validateFields(len(s.Groups)))
}

func (s *Signed) verifyOrder(outer orderEnvelope) (SignedOrder, error) {
	operators := s.getOperatorsAfter(outer.HandoverCount)
	outer.Approvals = operators.selectSignatures(outer.Approvals)
	digest, err := s.digestOrder(&outer)
	signed := SignedOrder{ID: hex.EncodeToString(digest[:8]), envelope: outer, chainDigest: s.chainDigests[outer.HandoverCount]}
	if err = cmp.Or(err, operators.VerifyQuorum(digest, outer.Approvals)); err == nil {
		err = json.Unmarshal(outer.Order, &signed.Order)
	}
	return signed, cmp.Or(err, signed.validateFields(len(s.Groups)))
}

func compareSignedOrders(a, b SignedOrder) int {
	return cmp.Or(compareOrders(&a.Order, &b.Order), cmp.Compare(a.ID, b.ID))
}

// loadOrders ignores the list from its first invalid or repeated order on, so that padding costs one verification.
func (s *Signed) loadOrders() {
	var envelopes []orderEnvelope
	if json.Unmarshal(s.envelope.Orders, &envelopes) != nil {
		return
	}
	var orders []SignedOrder
	for i, outer := range envelopes {
		// Under several operators from the start, the root key is a hash for which nobody can sign.
		if outer.HandoverCount < 0 || outer.HandoverCount > len(s.envelope.Chain) || outer.HandoverCount == 0 && !isValidPublicKey(s.rootKey) {
			break
		}
		order, err := s.verifyOrder(outer)
		if err != nil || i > 0 && compareSignedOrders(orders[i-1], order) >= 0 {
			break
		}
		orders = append(orders, order)
	}
	if s.Orders = s.normalizeOrders(orders); len(s.Orders) == 0 {
		return
	}
	s.Topology = s.body.Clone()
	for i := range s.Orders {
		s.Orders[i].applyTo(&s.Groups[s.Orders[i].Group])
	}
	digest := codec.ComputeDigest("order-set", ListOrderIDs(s.Orders))
	s.OrderDigest = hex.EncodeToString(digest[:8])
}

// normalizeOrders returns, sorted, those of orders that belong in a document with the body and the chain of s.
func (s *Signed) normalizeOrders(orders []SignedOrder) []SignedOrder {
	orders = slices.DeleteFunc(slices.Clone(orders), func(order SignedOrder) bool {
		return !s.ContinuesChain(order.chainDigest) || int(order.Group) >= len(s.Groups) || order.isCoveredBy(&s.body.Groups[order.Group])
	})
	slices.SortFunc(orders, compareSignedOrders)
	orders = slices.CompactFunc(orders, func(a, b SignedOrder) bool { return a.ID == b.ID })
	// Of the large and the frequent kinds, the last order overrides the others. That bounds the set while the root is down.
	type register struct {
		kind OrderKind
		node int
		lost bool
	}
	lastIDs := map[register]string{}
	for _, order := range orders {
		lastIDs[register{order.Kind, order.GetNode(), order.Lost}] = order.ID
	}
	return slices.DeleteFunc(orders, func(order SignedOrder) bool {
		return slices.Contains([]OrderKind{OrderKeyRestore, OrderIntact, OrderAdmission}, order.Kind) && order.ID != lastIDs[register{order.Kind, order.GetNode(), order.Lost}]
	})
}

// ListOrderIDs returns the ID of each order.
func ListOrderIDs(orders []SignedOrder) (ids []string) {
	for _, order := range orders {
		ids = append(ids, order.ID)
	}
	return ids
}

// HasOrder reports whether the set of s has the order with the given ID.
func (s *Signed) HasOrder(id string) bool {
	return slices.ContainsFunc(s.Orders, func(order SignedOrder) bool { return order.ID == id })
}

// SignOrders signs orders for the cluster of s with the key of a single operator. Several operators use a Proposal.
func (s *Signed) SignOrders(orders []Order, operatorKey ed25519.PrivateKey) ([]SignedOrder, error) {
	signed := make([]SignedOrder, len(orders))
	for i := range orders {
		outer, digest, err := s.newOrderEnvelope(&orders[i])
		if err != nil {
			return nil, err
		}
		outer.Approvals = []Signature{{roster.GetPublicKey(operatorKey), ed25519.Sign(operatorKey, digest[:])}}
		if signed[i], err = s.verifyOrder(outer); err != nil {
			return nil, err
		}
	}
	return signed, nil
}

// AddOrders returns s with orders from a trusted source.
func (s *Signed) AddOrders(orders ...SignedOrder) (*Signed, error) {
	return s.replaceSets(slices.Concat(s.Orders, orders), s.envelope.Revocations)
}

// FilterOrders returns s with only the orders that satisfy keeps.
func (s *Signed) FilterOrders(keeps func(*SignedOrder) bool) (*Signed, error) {
	return s.replaceSets(slices.DeleteFunc(slices.Clone(s.Orders), func(order SignedOrder) bool { return !keeps(&order) }), s.envelope.Revocations)
}

// SelectGroup returns s with only the orders for one group.
func (s *Signed) SelectGroup(group uint16) (*Signed, error) {
	return s.FilterOrders(func(order *SignedOrder) bool { return order.Group == group })
}

// HasPresentOperators reports whether the operators of s have signed order.
func (s *Signed) HasPresentOperators(order *SignedOrder) bool {
	return order.chainDigest == s.Authority.ChainDigest
}
