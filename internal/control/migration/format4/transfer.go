package format4

import (
	"encoding/json"
	"fmt"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// maxTransferCount bounds Topology.Transfers.
const maxTransferCount = 4

// hasTransferFrom reports whether the operators of present have consented to a chain of handovers that signed continues.
func hasTransferFrom(signed *topology.Signed, present roster.Authority) bool {
	var approvals map[roster.Key][]topology.Signature
	if signed.Authority.Version <= present.Version || len(signed.Transfers) > maxTransferCount || json.Unmarshal(signed.GetTransferApprovals(), &approvals) != nil {
		return false
	}
	return slices.ContainsFunc(signed.Transfers, func(t topology.Transfer) bool {
		source := t.ComputeChainDigest(signed.GetRootKey())
		digest := codec.ComputeDigest("authority-transfer", signed.GetRootKey(), signed.ClusterID, source, t.Version, t.TargetDigest)
		return t.Version >= present.Version && source == present.ChainDigest && signed.ContinuesChain(t.TargetDigest) &&
			t.Operators.Validate() == nil && t.Operators.VerifyQuorum(digest, approvals[digest]) == nil
	})
}

// checkRevocations refuses a new revocation by an operator whom the log has replaced.
func (s *State) checkRevocations(next *topology.Signed) error {
	for _, id := range next.ListFormerRevocations(s.Authority) {
		if !slices.Contains(s.RevokedCredentials, id) {
			return fmt.Errorf("credential %q is revoked by an operator who has been replaced", id)
		}
	}
	return nil
}
