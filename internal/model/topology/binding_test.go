package topology

import (
	"crypto/ed25519"
	"encoding/json"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
)

func enrollCluster(t *testing.T, clusterID string, operators OperatorSet) *Signed {
	draft := buildSigned(t).Clone()
	draft.ClusterID, draft.Version, draft.Ancestors, draft.Operators = clusterID, 1, nil, operators
	draft.StartTerm(0)
	review, err := (&Proposal{RootKey: operators.ComputeRootKey(), Draft: draft}).Verify()
	require.NoError(t, err)
	signed, err := review.Complete(collectApprovals(t, review, "alice", "bob"))
	require.NoError(t, err)
	return signed
}

func signDigest(digest [32]byte, names ...string) (signatures []Signature) {
	for _, name := range names {
		signatures = append(signatures, Signature{roster.GetPublicKey(getKey(name)), ed25519.Sign(getKey(name), digest[:])})
	}
	return signatures
}

// appendHandover signs a handover as release 5de5922 does, whether or not it names a cluster.
func appendHandover(links chain, rootKey roster.Key, operators OperatorSet, names ...string) chain {
	links = append(slices.Clone(links), handover{Operators: operators, AfterVersion: 100})
	links[len(links)-1].Approvals = signDigest(links.listDigests(rootKey)[len(links)], names...)
	return links
}

// replayHandovers returns a successor of target that the testers sign under the given chain.
func replayHandovers(t *testing.T, target *Signed, links chain) (*Signed, error) {
	draft := target.DraftSuccessor()
	draft.Operators = links[len(links)-1].Operators
	draft.GetMember(0).Replacement = Replacement{Serial: 1, MemberKey: roster.GetPublicKey(getKey("tester1"))}
	outer, bodyDigest, err := newEnvelope(quorumFormat, draft)
	require.NoError(t, err)
	outer.Chain, outer.Approvals = links, signDigest(digestApproval(links.listDigests(target.rootKey)[len(links)], bodyDigest), "tester1", "tester2")
	return outer.encodeAndParse(target.rootKey)
}

func TestHandoverIsBoundToItsCluster(t *testing.T) {
	operators := buildSet("alice", "bob", "carol")
	for _, isEnrolledBound := range []bool{true, false} {
		productionSet, stagingSet := operators, operators
		if isEnrolledBound {
			productionSet, stagingSet = operators.BindToCluster("production"), operators.BindToCluster("staging")
		}
		production, staging := enrollCluster(t, "production", productionSet), enrollCluster(t, "staging", stagingSet)
		require.Equal(t, isEnrolledBound, production.rootKey != staging.rootKey)
		handedOver := applyChange(t, staging, setOperators("tester1", "tester2", "tester3"), "alice", "bob", "tester1", "tester2")
		_, err := replayHandovers(t, staging, handedOver.envelope.Chain)
		require.NoError(t, err)
		_, err = replayHandovers(t, production, handedOver.envelope.Chain)
		require.Error(t, err, "production accepts a replace order that none of its operators approved")
	}
}

func TestHandoverOfRelease5de5922DoesNotReplay(t *testing.T) {
	production, testers := enrollCluster(t, "production", buildSet("alice", "bob", "carol")), buildSet("tester1", "tester2", "tester3")
	stagingChain := appendHandover(production.envelope.Chain, production.rootKey, testers, "alice", "bob")
	migrated := applyChange(t, production, func(*Topology) {}, "alice", "bob")
	require.NoError(t, migrated.CheckHandoverBinding(production.Authority))
	require.Equal(t, production.Operators, migrated.Operators.RemoveBinding())

	for _, links := range []chain{stagingChain, appendHandover(stagingChain, production.rootKey, testers.BindToCluster("production"), "tester1", "tester2")} {
		forged, err := replayHandovers(t, migrated, links)
		require.NoError(t, err)
		require.ErrorContains(t, forged.CheckHandoverBinding(production.Authority), "names no cluster", "a member before the first order")
		require.ErrorContains(t, forged.CheckAuthority(migrated.Authority), "have been replaced", "any holder after the first order")
		require.NoError(t, forged.CheckHandoverBinding(production.Authority, forged.Authority), "a member whose log has the handover")
	}
}

func TestApproverSignsOnlyForTheClusterOfTheBase(t *testing.T) {
	staging := enrollCluster(t, "staging", buildSet("alice", "bob", "carol"))
	for expected, change := range map[string]func(*Topology){
		"not bound to cluster": setOperators("x", "y", "z"),
		`not bound to cluster "staging"`: func(draft *Topology) {
			draft.ClusterID, draft.Operators = "production", draft.Operators.BindToCluster("production")
		},
		`appointed for cluster "production"`: func(draft *Topology) { draft.Operators = draft.Operators.BindToCluster("production") },
	} {
		draft := staging.DraftSuccessor()
		change(draft)
		_, err := (&Proposal{RootKey: staging.rootKey, Base: staging.Document, Draft: draft}).Verify()
		require.ErrorContains(t, err, expected)
	}
}

// Release 5de5922 wrote the file.
func TestReleasedDocumentsOpenAndTakeOrders(t *testing.T) {
	data, err := os.ReadFile("../../../test/testdata/operator-chain.json")
	require.NoError(t, err)
	var documents map[string]string
	require.NoError(t, json.Unmarshal(data, &documents))
	parseDocument := func(name, rootName string) *Signed {
		var rootKey roster.Key
		require.NoError(t, rootKey.UnmarshalText([]byte(documents[rootName])))
		signed, err := Parse([]byte(documents[name]), rootKey)
		require.NoError(t, err, name)
		return signed
	}
	single, migrated, revoked := parseDocument("single", "root_key"), parseDocument("migrated", "root_key"), parseDocument("revoked", "root_key")
	require.Equal(t, []string{"client"}, revoked.ListRevocations())
	require.True(t, revoked.Succeeds(migrated) && migrated.Succeeds(single))
	require.NoError(t, revoked.CheckHandoverBinding(single.Authority))
	require.ErrorContains(t, parseDocument("forged", "root_key").CheckAuthority(revoked.Authority), "have been replaced")

	first := parseDocument("first", "first_root_key")
	require.Equal(t, first.Operators.ComputeFirstAuthority().ChainDigest, first.Authority.ChainDigest)
	for base, names := range map[*Signed][]string{first: {"a", "b"}, revoked: {"d", "e"}} {
		next, err := base.Merge(applyChange(t, base, addCredential, names...))
		require.NoError(t, err)
		require.True(t, next.Operators.IsBound())
	}
}
