package topology

import (
	"crypto/ed25519"
	"fmt"
	"regexp"
	"slices"

	"filippo.io/edwards25519"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
)

const (
	minOperatorThreshold = 2
	// maxMemberCount includes the binding.
	maxMemberCount = 32
)

var operatorNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._@-]{0,63}$`)

// Operator is a person whose key approves orders.
type Operator struct {
	Name      string     `json:"name"`
	PublicKey roster.Key `json:"public_key"`
}

// OperatorSet says who approves orders. The zero value stands for a single
// operator, whose public key is the cluster's root key.
type OperatorSet struct {
	// Threshold is the number of members that must approve an order.
	Threshold int        `json:"threshold"`
	Members   []Operator `json:"members"`
}

// IsZero reports whether s stands for a single operator.
func (s OperatorSet) IsZero() bool { return s.IsEqual(OperatorSet{}) }

// IsEqual reports whether both sets have the same threshold, and the same members in the same order.
func (s OperatorSet) IsEqual(other OperatorSet) bool {
	return s.Threshold == other.Threshold && slices.Equal(s.Members, other.Members)
}

// HasKey reports whether a member has the given public key.
func (s OperatorSet) HasKey(key roster.Key) bool {
	return slices.ContainsFunc(s.Members, func(member Operator) bool { return member.PublicKey == key })
}

// Validate checks that no single key can give an order, and that none is needed for one.
func (s OperatorSet) Validate() error {
	if count := len(s.RemoveBinding().Members); s.Threshold < minOperatorThreshold || s.Threshold >= count || len(s.Members) > maxMemberCount {
		return fmt.Errorf("the threshold is %d of %d operators, expected %d to %d operators and a threshold from %d to one less than their number",
			s.Threshold, count, minOperatorThreshold+1, maxMemberCount-1, minOperatorThreshold)
	}
	for index, member := range s.Members {
		if !operatorNamePattern.MatchString(member.Name) {
			return fmt.Errorf("the operator name %q does not match %s", member.Name, operatorNamePattern)
		}
		if !isValidPublicKey(member.PublicKey) {
			return fmt.Errorf("the key of operator %s is not a valid Ed25519 public key", member.Name)
		}
		for _, other := range s.Members[:index] {
			if other.Name == member.Name || other.PublicKey == member.PublicKey {
				return fmt.Errorf("operators %s and %s have the same name or key", other.Name, member.Name)
			}
		}
	}
	return nil
}

// isValidPublicKey refuses a point of small order, under which anyone can sign.
func isValidPublicKey(key roster.Key) bool {
	point, err := new(edwards25519.Point).SetBytes(key[:])
	return err == nil && point.MultByCofactor(point).Equal(edwards25519.NewIdentityPoint()) == 0
}

// ComputeRootKey returns the root key of a cluster that starts with these
// operators. It is a hash, so no private key belongs to it.
func (s OperatorSet) ComputeRootKey() roster.Key { return codec.ComputeDigest("first-operators", s) }

// ComputeFirstAuthority returns the authority of a cluster that starts with these operators, before its first topology.
func (s OperatorSet) ComputeFirstAuthority() roster.Authority {
	if s.IsZero() {
		return roster.Authority{}
	}
	return roster.Authority{ChainDigest: chain{{Operators: s}}.listDigests(s.ComputeRootKey())[1]}
}

// getSigners resolves the zero set.
func (s OperatorSet) getSigners(rootKey roster.Key) OperatorSet {
	if s.IsZero() {
		return OperatorSet{Threshold: 1, Members: []Operator{{Name: "the single operator", PublicKey: rootKey}}}
	}
	return s
}

// Signature is one operator's signature.
type Signature struct {
	PublicKey roster.Key `json:"public_key"`
	Bytes     []byte     `json:"signature"`
}

// VerifyQuorum verifies at most one signature per member.
func (s OperatorSet) VerifyQuorum(digest [32]byte, signatures []Signature) error {
	var missing []string
	s = s.RemoveBinding()
	for _, member := range s.Members {
		index := slices.IndexFunc(signatures, func(signature Signature) bool { return signature.PublicKey == member.PublicKey })
		if index < 0 || !member.PublicKey.Verify(digest, signatures[index].Bytes) {
			missing = append(missing, member.Name)
		}
	}
	if count := len(s.Members) - len(missing); count < s.Threshold {
		return fmt.Errorf("%d valid approvals, expected %d; there is none from %q", count, s.Threshold, missing)
	}
	return nil
}

// handover is one link of the chain that leads from the root key to the present operators.
type handover struct {
	Operators OperatorSet `json:"operators"`
	// AfterVersion is the last topology version that the previous operators may have approved.
	// Any later order of theirs thus voids the approvals of a handover that was abandoned.
	AfterVersion uint64 `json:"after_version"`
	// Approvals are those of the previous operators.
	Approvals []Signature `json:"approvals,omitempty"`
}

// chain lists handovers, oldest first.
type chain []handover

func (c chain) hasKey(key roster.Key) bool {
	return slices.ContainsFunc(c, func(link handover) bool { return link.Operators.HasKey(key) })
}

func (h handover) computeDigest(rootKey, previous roster.Key) roster.Key {
	return codec.ComputeDigest("handover", rootKey, previous, h.Operators, h.AfterVersion)
}

// listDigests returns the digest of each prefix of c, from the empty one, whose digest is zero.
func (c chain) listDigests(rootKey roster.Key) []roster.Key {
	digests := []roster.Key{{}}
	for index, link := range c {
		digests = append(digests, link.computeDigest(rootKey, digests[index]))
	}
	return digests
}

// verifyLinks returns the last operators of c, and the result of listDigests. It hashes no link after an invalid one.
func (c chain) verifyLinks(rootKey roster.Key) (operators OperatorSet, digests []roster.Key, err error) {
	digests = []roster.Key{{}}
	for index, link := range c {
		if err = link.Operators.Validate(); err == nil {
			digests = append(digests, link.computeDigest(rootKey, digests[index]))
			// The root key covers no AfterVersion, so any other value would give the same operators a second chain.
			if index > 0 || link.AfterVersion != 0 || link.Operators.ComputeRootKey() != rootKey {
				err = operators.getSigners(rootKey).VerifyQuorum(digests[index+1], link.Approvals)
			}
		}
		if err != nil {
			return OperatorSet{}, nil, fmt.Errorf("the change of operators after topology version %d: %w", link.AfterVersion, err)
		}
		operators = link.Operators
	}
	return operators, digests, nil
}

// CheckAuthority returns an error unless the operators of s are those of present, were appointed by them, or have their consent.
// Operators who were replaced can still sign a document that Parse accepts, so whoever holds a topology checks this before it adopts another.
func (s *Signed) CheckAuthority(present roster.Authority) error {
	if s.hasConsentOf(present) {
		return nil
	}
	return s.CheckHandovers(present)
}

// CheckHandovers is CheckAuthority without consents.
func (s *Signed) CheckHandovers(present roster.Authority) error {
	index := slices.Index(s.chainDigests, present.ChainDigest)
	if index < 0 {
		return fmt.Errorf("topology version %d is signed by operators who have been replaced", s.Version)
	}
	if s.Authority.Version < present.Version || index < len(s.envelope.Chain) && s.envelope.Chain[index].AfterVersion < present.Version {
		return fmt.Errorf("topology version %d rests on approvals from before version %d", s.Version, present.Version)
	}
	return nil
}

// ContinuesChain reports whether the operators of s are those with the given chain digest, or were appointed by them.
func (s *Signed) ContinuesChain(digest roster.Key) bool {
	return slices.Contains(s.chainDigests, digest)
}

// HasOperatorsOf is ContinuesChain for the operators of other. Their consent counts too.
func (s *Signed) HasOperatorsOf(other *Signed) bool {
	return s.ContinuesChain(other.Authority.ChainDigest) || s.hasConsentOf(other.Authority)
}

// countHandoversBefore returns the length of the part of the chain that leads to the operators of authority, or of the whole chain if none does.
func (s *Signed) countHandoversBefore(authority roster.Authority) int {
	if count := slices.Index(s.chainDigests, authority.ChainDigest); count >= 0 {
		return count
	}
	return len(s.envelope.Chain)
}

// getOperatorsAfter returns the signers after handoverCount links of the chain.
func (s *Signed) getOperatorsAfter(handoverCount int) OperatorSet {
	if handoverCount == 0 {
		return OperatorSet{}.getSigners(s.rootKey)
	}
	return s.envelope.Chain[handoverCount-1].Operators
}

// selectSignatures returns the signatures that VerifyQuorum can count.
func (s OperatorSet) selectSignatures(signatures []Signature) (selected []Signature) {
	for _, member := range s.Members {
		index := slices.IndexFunc(signatures, func(signature Signature) bool { return signature.PublicKey == member.PublicKey })
		if index >= 0 && len(signatures[index].Bytes) == ed25519.SignatureSize {
			selected = append(selected, signatures[index])
		}
	}
	return selected
}
