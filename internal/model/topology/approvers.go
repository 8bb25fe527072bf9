package topology

import (
	"fmt"
	"slices"
	"strings"

	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// ApproverFinder returns the names of the operators who approved a Difference.
type ApproverFinder func(Difference) []string

// NewApproverFinder serves the differences from previous to s. Of the versions between the two, s has only the approvals of
// the last. The finder returns nil under a single operator.
func (s *Signed) NewApproverFinder(previous *Topology) ApproverFinder {
	var bodyApprovers []string
	if previous.Version < s.ApprovedID.Version {
		bodyApprovers = s.Operators.listApprovers(s.approvedDigest, s.envelope.Approvals)
	}
	byPrefix := map[string][]string{}
	for _, order := range s.Orders {
		if int(order.Group) < len(previous.Groups) && order.IsInEffect(previous) {
			continue
		}
		digest, _ := s.digestOrder(&order.envelope) // The order has been verified.
		names := s.getOperatorsAfter(order.envelope.HandoverCount).listApprovers(digest, order.envelope.Approvals)
		for _, prefix := range order.listFieldPrefixes() {
			byPrefix[prefix] = slices.Compact(slices.Sorted(slices.Values(slices.Concat(byPrefix[prefix], names))))
		}
	}
	return func(difference Difference) []string {
		if s.Operators.IsZero() {
			return nil
		}
		for _, order := range slices.Concat(s.envelope.ChainedRevocations, s.envelope.Revocations) {
			if difference.Field == "credentials."+order.CredentialID {
				return s.envelope.Chain.findNames(order.PublicKey)
			}
		}
		if parts := strings.SplitAfterN(difference.Field, ".", 3); len(parts) == 3 && byPrefix[parts[0]+parts[1]] != nil {
			return byPrefix[parts[0]+parts[1]]
		}
		return bodyApprovers
	}
}

// listFieldPrefixes covers each Difference.Field that the order can change.
func (o *Order) listFieldPrefixes() []string {
	if o.Kind == OrderReplacement || o.Kind == OrderAdmission || o.Kind == OrderIntact {
		return []string{fmt.Sprintf("nodes.%d.", o.GetNode())}
	}
	prefixes := []string{fmt.Sprintf("groups.%d.", o.Group)}
	for index := range seat.Full.All() {
		prefixes = append(prefixes, fmt.Sprintf("nodes.%d.", GetNodeNumber(o.Group, index)))
	}
	return prefixes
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
