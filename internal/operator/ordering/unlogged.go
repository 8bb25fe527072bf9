package ordering

import (
	"slices"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// A group whose members refuse the terms that move their addresses or their CA has no quorum, so no log confirms its body.
// The survey then relies on what they have stored. A corrupt member can at worst replay a body that the
// operators have approved, and each honest holder of a later one refuses the successors of that.

// countHolders returns the number of members of group that have stored the body of signed.
func (s *Survey) countHolders(group int, signed *topology.Signed) int {
	return client.CountReceipts(s.getMembers(group), func(receipt *topology.Receipt) bool { return receipt.ApprovedID == signed.ApprovedID })
}

// listUnloggedBodies returns those of documents that conflict with Topology and that members of group have stored, unless its log confirms a body.
func (s *Survey) listUnloggedBodies(group int, documents []*topology.Signed) []*topology.Signed {
	if s.Topology.Root.Term == "" || s.findLoggedBody(group, documents) != nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(documents), func(signed *topology.Signed) bool {
		count := s.countHolders(group, signed)
		// Former operators can still sign, so their body needs an honest holder.
		isAuthorized := count >= seat.Threshold || signed.ContinuesChain(s.Topology.Authority.ChainDigest) && signed.CheckHandoverBinding(s.Topology.Authority) == nil
		return count == 0 || !isAuthorized || signed.CheckCertificate() != nil || !s.isConflicting(signed)
	})
}

// findMajorityBody returns the one of listUnloggedBodies that most answering members of group have stored, or nil.
func (s *Survey) findMajorityBody(group int, documents []*topology.Signed) *topology.Signed {
	answerCount := client.CountReceipts(s.getMembers(group), func(*topology.Receipt) bool { return true })
	for _, signed := range s.listUnloggedBodies(group, documents) {
		if 2*s.countHolders(group, signed) > answerCount {
			return signed
		}
	}
	return nil
}
