package topology

import (
	"fmt"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
)

// bindingKey marks the member of an OperatorSet whose name is the cluster's ID. It is the
// first hash that is a valid public key, so nobody can sign for that member. The root key and
// the handovers cover their operators, and thus the cluster, in a form that released SDKs verify.
var bindingKey = func() roster.Key {
	for counter := 0; ; counter++ {
		if key := roster.Key(codec.ComputeDigest("cluster-binding", counter)); isValidPublicKey(key) {
			return key
		}
	}
}()

func isBinding(member Operator) bool { return member.PublicKey == bindingKey }

// IsBound reports whether s names its cluster. The sets that release 5de5922 wrote do not.
func (s OperatorSet) IsBound() bool { return s.HasKey(bindingKey) }

// RemoveBinding returns a copy of s that has only the members who can sign.
func (s OperatorSet) RemoveBinding() OperatorSet {
	s.Members = slices.DeleteFunc(slices.Clone(s.Members), isBinding)
	return s
}

// BindToCluster returns a copy of s that names the cluster. A single operator's key is unique to its cluster already.
func (s OperatorSet) BindToCluster(clusterID string) OperatorSet {
	if !s.IsZero() {
		s = s.RemoveBinding()
		s.Members = append(s.Members, Operator{Name: clusterID, PublicKey: bindingKey})
	}
	return s
}

func (s OperatorSet) checkBinding(clusterID string) error {
	if index := slices.IndexFunc(s.Members, isBinding); index >= 0 && s.Members[index].Name != clusterID {
		return fmt.Errorf("its operators were appointed for cluster %q, expected %q", s.Members[index].Name, clusterID)
	}
	return nil
}

// CheckHandoverBinding returns an error if the first handover of s after all the trusted authorities could
// be another cluster's. Release 5de5922 signed such handovers, unless the cluster began with a single operator.
func (s *Signed) CheckHandoverBinding(trusted ...roster.Authority) error {
	links, trustedCount := s.envelope.Chain, 1
	for _, authority := range trusted {
		trustedCount = max(trustedCount, slices.Index(s.chainDigests, authority.ChainDigest))
	}
	if trustedCount >= len(links) || links[0].Operators.ComputeRootKey() != s.rootKey || links[:trustedCount+1].hasKey(bindingKey) {
		return nil
	}
	return fmt.Errorf("topology version %d has a change of operators that names no cluster; if it is this cluster's, run `dilmun node install` and restart the node", s.Version)
}
