package topology

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/rosterproof"
)

// getKey returns the key of a named operator. The name "single" has the root key of buildSigned.
func getKey(name string) ed25519.PrivateKey {
	if name == "single" {
		return operatorKey
	}
	seed := sha256.Sum256([]byte(name))
	return ed25519.NewKeyFromSeed(seed[:])
}

func buildSet(names ...string) OperatorSet {
	operators := OperatorSet{Threshold: 2}
	for _, name := range names {
		operators.Members = append(operators.Members, Operator{name, roster.GetPublicKey(getKey(name))})
	}
	return operators
}

// signAsRoot signs with every share of a constant polynomial.
func signAsRoot(digest [32]byte) rosterproof.ShareSignature {
	signature, _ := rosterproof.SignWithShare(digest, append([]byte{7}, make([]byte, 31)...))
	return signature
}

func certifyTopology(t testing.TB, candidate *Signed) *Signed {
	signature := signAsRoot(candidate.ComputeCertifiedDigest())
	signed, err := candidate.AddCertificate(&rosterproof.Certificate{signature, signature, signature, signature})
	require.NoError(t, err)
	return signed
}

func draftCandidate(base *Signed) *Topology {
	draft := base.DraftSuccessor()
	if draft.Root.Term == "" {
		draft.Root = Root{Term: "first", AfterVersion: base.ApprovedID.Version}
	}
	draft.Root.GroupKey = signAsRoot([32]byte{}).PublicShare
	return draft
}

func proposeChange(t testing.TB, base *Signed, change func(*Topology)) *Review {
	draft := draftCandidate(base)
	change(draft)
	proposal := NewProposal(base.rootKey, base, draft)
	review, err := proposal.Verify()
	require.NoError(t, err)
	return review
}

func collectApprovals(t testing.TB, review *Review, names ...string) (approvals []Approval) {
	for _, name := range names {
		approval, err := review.Approve(getKey(name))
		require.NoError(t, err)
		approvals = append(approvals, approval)
	}
	return approvals
}

func applyChange(t testing.TB, base *Signed, change func(*Topology), names ...string) *Signed {
	review := proposeChange(t, base, change)
	signed, err := review.Complete(collectApprovals(t, review, names...))
	require.NoError(t, err)
	return certifyTopology(t, signed)
}

func setOperators(names ...string) func(*Topology) {
	return func(next *Topology) { next.Operators = buildSet(names...) }
}

func addCredential(next *Topology) {
	next.Credentials = append(next.Credentials, Credential{ID: "added", Roles: AllRoles, AddedVersion: next.Version})
}

func buildMigrated(t testing.TB) *Signed {
	return applyChange(t, buildSigned(t), setOperators("a", "b", "c"), "single", "a", "b")
}

func TestOrderNeedsDistinctApprovalsOfThatOrder(t *testing.T) {
	base := buildMigrated(t)
	review, other := proposeChange(t, base, addCredential), proposeChange(t, base, func(next *Topology) { next.Settings.SpareShards++ })
	outsider := Approval{PublicKey: operatorPublicKey, Topology: ed25519.Sign(operatorKey, review.approvalDigest[:])}
	for name, approvals := range map[string][]Approval{
		"one":                   collectApprovals(t, review, "a"),
		"one twice":             collectApprovals(t, review, "a", "a"),
		"one for another order": append(collectApprovals(t, review, "a"), collectApprovals(t, other, "b")...),
		"one of the former key": append(collectApprovals(t, review, "a"), outsider),
	} {
		_, err := review.Complete(approvals)
		require.ErrorContains(t, err, "1 valid approvals, expected 2", name)
	}
	signed := applyChange(t, base, addCredential, "b", "c")
	require.NotNil(t, signed.FindCredential("added"))
	require.NoError(t, signed.CheckAuthority(base.Authority))
	require.ErrorContains(t, base.CheckAuthority(signed.Authority), "approvals from before")
}

func TestHandoverNeedsBothQuorumsAndEndsTheOldOne(t *testing.T) {
	first, second := buildSigned(t), buildMigrated(t)
	review := proposeChange(t, second, setOperators("c", "d", "e"))
	for _, names := range [][]string{{"a", "b", "d"}, {"c", "d", "e"}} {
		_, err := review.Complete(collectApprovals(t, review, names...))
		require.ErrorContains(t, err, "1 valid approvals, expected 2")
	}
	third := applyChange(t, second, setOperators("c", "d", "e"), "a", "c", "d")
	fourth := applyChange(t, third, addCredential, "d", "e")
	for _, earlier := range []*Signed{first, second, third} {
		require.NoError(t, fourth.CheckAuthority(earlier.Authority), "a holder of version %d follows the chain", earlier.Version)
	}

	draft := fourth.DraftSuccessor()
	draft.Operators = OperatorSet{}
	bySingle, err := Sign(draft, operatorKey)
	require.NoError(t, err)
	for _, forged := range []*Signed{bySingle, applyChange(t, second, addCredential, "a", "b"), applyChange(t, second, setOperators("a", "b", "x"), "a", "b")} {
		require.ErrorContains(t, forged.CheckAuthority(third.Authority), "have been replaced")
		merged, _ := third.Merge(forged)
		require.Same(t, third, merged)
	}
}

func TestLaterOrderVoidsAnAbandonedHandover(t *testing.T) {
	base := buildMigrated(t)
	abandoned := applyChange(t, base, setOperators("a", "x", "y"), "a", "b", "x")
	successor := applyChange(t, applyChange(t, abandoned, addCredential, "x", "y"), func(next *Topology) { next.Settings.SpareShards++ }, "x", "y")
	present := applyChange(t, base, addCredential, "b", "c")
	require.ErrorContains(t, successor.CheckAuthority(present.Authority), "approvals from before")
}

func TestOneOperatorCanOnlyRevoke(t *testing.T) {
	base := applyChange(t, buildMigrated(t), addCredential, "a", "b")
	first, err := base.RevokeCredential("client", getKey("a"))
	require.NoError(t, err)
	second, err := first.RevokeCredential("added", getKey("c"))
	require.NoError(t, err)
	require.Empty(t, second.Credentials)
	require.Same(t, second, mergeSuccessor(t, mergeSuccessor(t, second, first), base))
	require.Equal(t, second.ID, mergeSuccessor(t, first, second).ID)
	require.Equal(t, []any{base.Version + 2, base.ID, base.Authority}, []any{second.Version, second.ApprovedID, second.Authority})
	repeated, err := second.RevokeCredential("client", getKey("b"))
	require.NoError(t, err)
	require.Equal(t, second.ID, repeated.ID)

	_, err = base.RevokeCredential("client", operatorKey)
	require.ErrorContains(t, err, "not signed by one of this cluster's operators")
	_, err = base.RevokeCredential("absent", getKey("a"))
	require.ErrorContains(t, err, "names no credential")

	// A revocation does not carry over to a topology that has the credential again.
	restored := applyChange(t, second, func(next *Topology) { next.Credentials = []Credential{{ID: "client", AddedVersion: next.Version}} }, "a", "b").envelope
	restored.Revocations = first.envelope.Revocations
	_, err = restored.encodeAndParse(operatorPublicKey)
	require.ErrorContains(t, err, "not signed")
}

func TestNoAlteredByteChangesAQuorumDocument(t *testing.T) {
	signed, err := applyChange(t, buildMigrated(t), addCredential, "a", "b").RevokeCredential("client", getKey("c"))
	require.NoError(t, err)
	for offset := range signed.Document {
		altered := bytes.Clone(signed.Document)
		altered[offset] ^= 1
		// Without its revocations, the document is the earlier version that the operators approved.
		if parsed, err := Parse(altered, operatorPublicKey); err == nil && parsed.ID != signed.ApprovedID {
			require.Equal(t, signed.Topology, parsed.Topology, "offset %d", offset)
			require.Equal(t, signed.Authority, parsed.Authority, "offset %d", offset)
		}
	}
}

func TestFalseBaseHidesNoChange(t *testing.T) {
	base := buildMigrated(t)
	draft := base.DraftSuccessor()
	addCredential(draft)
	genuine, err := (&Proposal{RootKey: operatorPublicKey, Base: base.Document, Draft: draft}).Verify()
	require.NoError(t, err)

	// The former key signs a base that already has the credential.
	falseBase := draft.Clone()
	falseBase.Version, falseBase.Parent, falseBase.Operators = base.Version, ID{}, OperatorSet{}
	forged, err := Sign(falseBase, operatorKey)
	require.NoError(t, err)
	_, err = (&Proposal{RootKey: operatorPublicKey, Base: forged.Document, Draft: draft}).Verify()
	require.ErrorContains(t, err, "does not follow its base")
	covering := forged.DraftSuccessor()
	covering.Operators = base.Operators
	covering.StartTerm(0, base)
	review, err := (&Proposal{RootKey: operatorPublicKey, Base: forged.Document, Draft: covering}).Verify()
	require.NoError(t, err)
	require.Contains(t, strings.Join(review.DescribeChanges(), "\n"), "MOVE THE ROOT")
	signed, err := review.Complete(collectApprovals(t, review, "single", "a", "b"))
	require.NoError(t, err)
	require.ErrorContains(t, signed.CheckAuthority(base.Authority), "have been replaced")
	require.Contains(t, genuine.DescribeChanges()[0], `Add credential "added" with the roles [create sign read operate]`)
}

func TestDescriptionCoversEveryChangeInPrintableText(t *testing.T) {
	review := proposeChange(t, buildMigrated(t), func(next *Topology) {
		next.RemoveCredentials("client")
		next.Settings.RefreshIntervalMS, next.Settings.ShardSize = 3600_000, 16
		next.GetMember(1).APIAddress = "a\x1b\u202eb:1"
		next.GetMember(2).Replacement = Replacement{Serial: 1, MemberKey: roster.Key{0xab}}
		next.GetMember(3).Lost = true
	})
	require.Equal(t, []string{
		`Revoke credential "client".`,
		`Set the API address of node 1 to "a\u001b\u202eb:1".`,
		"REPLACE node 2: the machine with the member key ab" + string(bytes.Repeat([]byte("0"), 62)) + " receives a share of every key of its group.",
		"Declare node 3 lost: its peers refuse it.",
		"Change the refresh interval from 4h0m0s to 1h0m0s.",
		"Change settings.shard_size from 1024 to 16.",
	}, review.DescribeChanges())
}

func TestOperatorSetRefusesASinglePointOfFailure(t *testing.T) {
	for expected, operators := range map[string]OperatorSet{
		"threshold is 1 of 3":  {Threshold: 1, Members: buildSet("a", "b", "c").Members},
		"threshold is 2 of 2":  buildSet("a", "b"),
		"the same name or key": {Threshold: 2, Members: append(buildSet("a", "b").Members, Operator{"c", roster.GetPublicKey(getKey("a"))})},
		"not a valid Ed25519":  {Threshold: 2, Members: append(buildSet("a", "b").Members, Operator{"c", roster.Key{1}})},
		"does not match":       buildSet("a", "b", "c\n"),
	} {
		require.ErrorContains(t, operators.Validate(), expected)
	}
}
