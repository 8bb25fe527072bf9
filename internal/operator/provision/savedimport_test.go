package provision

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

func newEmptyImport(index uint64) topology.KeyImport {
	return topology.KeyImport{Index: index, Data: codec.Marshal(map[int]int{})}
}

func TestLaterOrderKeepsAnImportUntilItsGroupHasAppliedIt(t *testing.T) {
	operator, _ := createEnrolledCluster(t)
	order := newEmptyImport(1)
	require.NoError(t, operator.ImportKeys(0, order))
	for loggedCount, expected := range []*topology.KeyImport{&order, &order, &order, &order, nil} {
		// Node 7 belongs to another group, and node 6 has logged an earlier order.
		operator.LoggedIDs = map[int]topology.ID{seat.Count: operator.Topology.ApprovedID, 6: operator.Topology.Ancestors[0]}
		for node := range loggedCount {
			operator.LoggedIDs[node] = operator.Topology.ApprovedID
		}
		require.NoError(t, operator.ReadmitNode(0))
		require.Equal(t, expected, operator.Topology.Groups[0].KeyImport, "loggedCount %d", loggedCount)
	}
}

func TestImportReplacesOnlyAConfirmedImport(t *testing.T) {
	operator, _ := createEnrolledCluster(t)
	for range 2 {
		require.NoError(t, operator.ImportKeys(0, newEmptyImport(1)))
	}
	require.ErrorContains(t, operator.ImportKeys(0, newEmptyImport(2)), "dilmun fleet push")
	require.NoError(t, operator.RecordConfirmation())
	require.NoError(t, operator.ImportKeys(0, newEmptyImport(2)))
}

func TestSavedImportBlocksNoImportIntoAnotherGroup(t *testing.T) {
	saved, order := newEmptyImport(1), newEmptyImport(2)
	base := &topology.Signed{Topology: &topology.Topology{Groups: []topology.Group{{KeyImport: &saved}, {}}}, ApprovedID: topology.ID{Version: 1}}
	next := &topology.Topology{Groups: []topology.Group{{}, {KeyImport: &order}}}
	require.NoError(t, (&Operator{}).keepUnappliedImports(base, next))
	require.Equal(t, []topology.Group{{KeyImport: &saved}, {KeyImport: &order}}, next.Groups)
}
