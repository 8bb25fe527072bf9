package topology

import (
	"crypto/ed25519"
	"encoding/pem"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
)

// buildRevocationBranch returns an approved topology with count spare credentials, and its
// successor in which operator "a" has revoked them. The latter has a high version without any approval.
func buildRevocationBranch(t *testing.T, count int) (approved, branch *Signed) {
	approved = applyChange(t, buildMigrated(t), func(next *Topology) {
		for index := range count {
			next.Credentials = append(next.Credentials, Credential{ID: fmt.Sprint("spare", index)})
		}
	}, "a", "b")
	var orders []revocation
	for _, credential := range approved.Credentials[len(approved.Credentials)-count:] {
		key, digest := getKey("a"), approved.digestRevocation(&credential)
		orders = append(orders, revocation{credential.ID, Signature{roster.GetPublicKey(key), ed25519.Sign(key, digest[:])}})
	}
	branch, err := approved.encodeWith(nil, orders)
	require.NoError(t, err)
	return approved, branch
}

func TestDraftSupersedesNoOrderUnseen(t *testing.T) {
	for _, count := range []int{2, 258} {
		approved, branch := buildRevocationBranch(t, count)
		present := applyChange(t, approved, func(next *Topology) { next.RemoveCredentials("client") }, "b", "c")
		require.False(t, branch.Succeeds(present), "%d revocations", count)
		require.Equal(t, approved.ApprovedID, applyChange(t, branch, func(*Topology) {}, "a", "b").Parent, "the root would accept it after the present version")
		require.False(t, applyChange(t, branch, func(next *Topology) { next.StartTerm(0) }, "a", "b").Succeeds(present), "%d revocations", count)

		for name, change := range map[string]func(*Topology){
			"another parent":    func(draft *Topology) { draft.Parent = present.ApprovedID },
			"no parent":         func(draft *Topology) { draft.Parent = ID{} },
			"a higher version":  func(draft *Topology) { draft.Version++ },
			"another root":      func(draft *Topology) { draft.Root.AfterVersion++ },
			"another group key": func(draft *Topology) { draft.Root.GroupKey[0]++ },
			"no term":           func(draft *Topology) { draft.Root = Root{} },
			"ancestors":         func(draft *Topology) { draft.Ancestors = []ID{branch.ID} },
			"an unseen term":    func(draft *Topology) { draft.Root.Term = "other" },
		} {
			draft := branch.DraftSuccessor()
			change(draft)
			_, err := (&Proposal{RootKey: operatorPublicKey, Base: branch.Document, Draft: draft}).Verify()
			require.ErrorContains(t, err, "does not follow its base", name)
		}
	}
}

func TestRevocationsDoNotExtendAnAbandonedHandover(t *testing.T) {
	approved, branch := buildRevocationBranch(t, 2)
	abandoned := applyChange(t, branch, setOperators("a", "x", "y"), "a", "b", "x")
	require.NoError(t, abandoned.CheckAuthority(approved.Authority))
	present := applyChange(t, approved, addCredential, "b", "c")
	require.ErrorContains(t, abandoned.CheckAuthority(present.Authority), "approvals from before")
}

func TestDraftHidesNoCertificateAuthority(t *testing.T) {
	encodeCertificate := func(content string) string {
		return string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: []byte(content)}))
	}
	base := applyChange(t, buildMigrated(t), func(next *Topology) { next.CACertificates = encodeCertificate("a") + encodeCertificate("b") }, "a", "b")
	// Package pem skips a block after a byte order mark, and OpenSSL does not.
	for _, certificates := range []string{"\ufeff" + encodeCertificate("hidden") + encodeCertificate("a"), ""} {
		draft := base.DraftSuccessor()
		draft.CACertificates = certificates
		_, err := (&Proposal{RootKey: operatorPublicKey, Base: base.Document, Draft: draft}).Verify()
		require.ErrorContains(t, err, "ca_certificates")
	}
}

func TestDescriptionShowsEveryFieldOfANewGroup(t *testing.T) {
	base := buildMigrated(t)
	describeGroup := func(change func(*Group)) string {
		return strings.Join(proposeChange(t, base, func(next *Topology) {
			group := Group{Checkpoint: roster.Roster{Authority: base.Authority}, Members: next.Groups[0].Members, Generation: next.GetNextGeneration()}
			change(&group)
			next.Groups = append(next.Groups, group)
		}).DescribeChanges(), "\n")
	}
	regular := describeGroup(func(*Group) {})
	require.NotContains(t, regular, "OTHER OPERATORS")
	require.Contains(t, describeGroup(func(group *Group) { group.Checkpoint.Authority = roster.Authority{} }), "OTHER OPERATORS")
	require.NotEqual(t, regular, describeGroup(func(group *Group) { group.Checkpoint.Serials[1] = 1 }))
	require.NotEqual(t, regular, describeGroup(func(group *Group) { group.Checkpoint.Version = 1 }))
	require.NotEqual(t, regular, describeGroup(func(group *Group) { group.Generation = 0 }))
}
