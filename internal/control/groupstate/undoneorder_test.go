package groupstate_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// A forked root has certified both successors of approved.
func TestRevokingOrderOfADiscardedBranchIsListed(t *testing.T) {
	f := newFixture(t, testScope)
	base, err := topology.Sign(f.topology, f.OperatorKey)
	require.NoError(t, err)
	approved := f.approveChange(base, setOperators)
	revoked := f.approveChange(approved, func(draft *topology.Topology) {
		draft.RemoveCredentials("client")
		draft.SchemaVersion = topology.SchemaVersion
		draft.RecordChanges(approved)
	})
	f.requireCommands(groupstate.Command{Topology: revoked.Document})
	require.Equal(t, []string{"client"}, f.State.ListUndoneRevocations(f.approveChange(approved, func(*topology.Topology) {}).Topology))
	require.Empty(t, f.State.ListUndoneRevocations(revoked.Topology))
}
