package provision

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
)

func TestIgnoredReplacementStaysUnconfirmedAndAllowsAnother(t *testing.T) {
	operator, _ := createEnrolledCluster(t)
	replaceWithNewMachine(t, operator, 3, roster.Roster{})
	replaceWithNewMachine(t, operator, 4, roster.Roster{})
	operator.IgnoredReplacementNodes = []int{3}
	require.NoError(t, operator.RecordConfirmation())
	nodes := loadSavedManifest(t, operator).Nodes
	require.NotNil(t, nodes[3].Replaced, "`node install` would erase the machine that holds the seat")
	require.Nil(t, nodes[4].Replaced)

	replaceWithNewMachine(t, operator, 3, roster.Roster{})
	require.EqualValues(t, 2, operator.Topology.GetMember(3).Replacement.Serial)
}
