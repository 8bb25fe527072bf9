package provision

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

func appendAndRevokeCredential(id string, key byte) func(*Operator) error {
	return func(o *Operator) error {
		if err := appendCredential(id, key)(o); err != nil {
			return err
		}
		return o.RevokeCredential(id)
	}
}

func TestMoveOfTheRootRevokesItsOwnCredentialWhoseKeyTheOtherSideHasRevoked(t *testing.T) {
	for name, test := range map[string]struct {
		changeOther func(*Operator) error
		isKept      bool
	}{
		"the key":     {changeOther: appendAndRevokeCredential("other", 1)},
		"another key": {changeOther: appendAndRevokeCredential("other", 2), isKept: true},
		"the key, which it has restored": {isKept: true, changeOther: func(o *Operator) error {
			require.NoError(t, appendAndRevokeCredential("other", 1)(o))
			return appendCredential("restored", 1)(o)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			operator, conflicting := splitRoots(t, appendCredential("own", 1), test.changeOther)
			require.Equal(t, test.isKept, len(operator.Topology.ListRevokedBy(conflicting)) == 0)
			previous := operator.Topology
			require.NoError(t, operator.MoveRoot(0))
			require.Equal(t, test.isKept, operator.Topology.FindCredential("own") != nil)
			requireAcceptedBy(t, operator.Topology, conflicting)
			requireAcceptedBy(t, operator.Topology, previous)
		})
	}
}

func TestMoveOfTheRootKeepsAKeyThatWasRestoredAfterItsRevocation(t *testing.T) {
	operator, _ := createEnrolledCluster(t)
	require.NoError(t, appendCredential("first", 1)(operator))
	other := openBackup(t, operator)
	for _, directory := range []*Operator{operator, other} {
		require.NoError(t, directory.RevokeCredential("first"))
	}
	require.NoError(t, appendCredential("restored", 1)(operator))
	next := operator.Topology.DraftSuccessor()
	operator.supersedeBodies(operator.Topology, next, 0, []*topology.Signed{other.Topology})
	require.NotNil(t, next.FindCredential("restored"))
}

func TestTopologyRecordsOnlyTheLastRevokedKeys(t *testing.T) {
	var entryCounts []int
	operator, conflicting := splitRoots(t, appendCredential("own", 40), func(o *Operator) error {
		for key := range byte(40) {
			require.NoError(t, appendAndRevokeCredential(fmt.Sprint(key), key+1)(o))
			entryCounts = append(entryCounts, len(o.Topology.ChangeVersions))
		}
		return nil
	})
	require.Equal(t, entryCounts[32], entryCounts[39])
	require.Equal(t, []string{"own"}, operator.Topology.ListRevokedBy(conflicting))
}
