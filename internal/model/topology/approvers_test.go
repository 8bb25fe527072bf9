package topology

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEachDifferenceHasItsOwnApprovers(t *testing.T) {
	mapApprovers := func(previous, next *Signed) map[string][]string {
		approvers := map[string][]string{}
		changes, _ := next.ListChanges(previous.Topology, true)
		for _, change := range changes {
			approvers[change.Field] = change.Approvers
		}
		return approvers
	}
	base := buildMigrated(t)
	added := applyChange(t, base, addCredential, "a", "b")
	declared := applyOrders(t, added, declareLost, "b", "c")
	revoked := revokeCredential(t, declared, "client", "c")
	approvers := mapApprovers(base, revoked)
	require.Equal(t, [][]string{{"a", "b"}, {"b", "c"}, {"c"}}, [][]string{approvers["credentials.added"], approvers["nodes.3.lost"], approvers["credentials.client"]})
	require.Equal(t, map[string][]string{"credentials.client": {"c"}}, mapApprovers(declared, revoked))

	added.envelope.Approvals = append(added.envelope.Approvals, signDigest([32]byte{}, "c")...)
	require.Equal(t, []string{"a", "b"}, mapApprovers(base, added)["credentials.added"])
}
