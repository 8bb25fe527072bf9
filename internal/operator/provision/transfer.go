package provision

import (
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// RemoveForgeries clears the entries of held and isProven whose document is forged against own.
// With mayTransfer it keeps one that a group holds, and that was signed without knowledge of own: that order was concurrent with a handover.
func RemoveForgeries(own *topology.Signed, held []*topology.Signed, isProven []bool, mayTransfer bool) {
	all := slices.Clone(held)
	for node, signed := range all {
		if signed != nil && signed.IsForgedAgainst(own) &&
			(!mayTransfer || signed.Includes(own.ApprovedID) || !hasQuorum(all, isProven, func(other *topology.Signed) bool { return other.ApprovedID == signed.ApprovedID })) {
			held[node], isProven[node] = nil, false
		}
	}
}

// isSuccessor is Supersedes, except for a document of operators whom other has replaced.
func isSuccessor(signed, other *topology.Signed) bool {
	return signed.Supersedes(other) && !hasFormerOperators(signed, other)
}

func hasFormerOperators(signed, other *topology.Signed) bool {
	return other.HasOperatorsOf(signed) && !signed.HasOperatorsOf(other)
}

// selectOperators returns those of kept, unless a rival has replaced them. A resolution never returns the fleet to former operators.
func selectOperators(kept *topology.Signed, rivals []*topology.Signed) topology.OperatorSet {
	for _, rival := range rivals {
		if hasFormerOperators(kept, rival) {
			kept = rival
		}
	}
	return kept.Operators
}

// listStrandedAncestors returns the documents that kept has discarded without a transfer, and whose groups therefore refuse it.
func listStrandedAncestors(kept *topology.Signed, held []*topology.Signed, isProven []bool) (stranded []*topology.Signed) {
	for _, signed := range held {
		hasSameOrder := func(other *topology.Signed) bool { return other.ApprovedID == signed.ApprovedID }
		if signed != nil && kept.Supersedes(signed) && kept.CheckAuthority(signed.Authority) != nil && !slices.ContainsFunc(stranded, hasSameOrder) && hasQuorum(held, isProven, hasSameOrder) {
			stranded = append(stranded, signed)
		}
	}
	return stranded
}
