package topology

import (
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
)

// listOrderApprovers returns nil under a single operator.
func (s *Signed) listOrderApprovers(order *SignedOrder) []string {
	if s.Operators.IsZero() {
		return nil
	}
	digest, _ := s.digestOrder(&order.envelope) // The order has been verified.
	return s.getOperatorsAfter(order.envelope.HandoverCount).listApprovers(digest, order.envelope.Approvals)
}

// listApprovers omits a member whose signature is invalid, because anyone can add one to a document.
func (s OperatorSet) listApprovers(digest [32]byte, signatures []Signature) (names []string) {
	for _, member := range s.RemoveBinding().Members {
		index := slices.IndexFunc(signatures, func(signature Signature) bool { return signature.PublicKey == member.PublicKey })
		if index >= 0 && member.PublicKey.Verify(digest, signatures[index].Bytes) {
			names = append(names, member.Name)
		}
	}
	slices.Sort(names)
	return names
}

// findNames returns the newest name of key, as a list.
func (c chain) findNames(key roster.Key) []string {
	for _, link := range slices.Backward(c) {
		if index := slices.IndexFunc(link.Operators.Members, func(member Operator) bool { return member.PublicKey == key }); index >= 0 {
			return []string{link.Operators.Members[index].Name}
		}
	}
	return nil
}
