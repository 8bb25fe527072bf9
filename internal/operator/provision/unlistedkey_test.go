package provision

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

func TestMoveOfTheRootRevivesNoKeyWhoseRevocationHasNoEntry(t *testing.T) {
	for name, test := range map[string]struct {
		laterRevocationCount byte
		isEarlierRelease     bool
	}{
		"32 later revocations": {laterRevocationCount: 32},
		"a body of 82e9f125":   {isEarlierRelease: true},
	} {
		t.Run(name, func(t *testing.T) {
			operator, conflicting := splitRoots(t, appendCredential("own", 1), func(o *Operator) error {
				for index := range test.laterRevocationCount + 1 {
					require.NoError(t, appendAndRevokeCredential(fmt.Sprint(index), index+1)(o))
				}
				return nil
			})
			if test.isEarlierRelease {
				conflicting.ChangeVersions = nil
			}
			next := operator.Topology.DraftSuccessor()
			operator.supersedeBodies(operator.Topology, next, 0, []*topology.Signed{conflicting})
			require.Nil(t, next.FindCredential("own"))

			operator.Survey.ConflictingBodies = []*topology.Signed{conflicting}
			require.ErrorContains(t, operator.MoveRoot(0), `It revokes the credentials ["own"]`)
			operator.DiscardsConflicts = true
			require.NoError(t, operator.MoveRoot(0))
			require.Nil(t, operator.Topology.FindCredential("own"))
		})
	}
}

// The first move knows no credential for the key, and the second one's base has never seen the revocation.
func TestMoveOfTheRootPassesOnThatRevocationsAreUnrecorded(t *testing.T) {
	first, _ := createEnrolledCluster(t)
	revoking, third := openBackup(t, first), openBackup(t, first)
	require.NoError(t, appendAndRevokeCredential("other", 1)(revoking))
	require.NoError(t, appendCredential("own", 1)(third))
	revoking.Topology.ChangeVersions = nil
	operatorKey, err := first.loadSingleKey()
	require.NoError(t, err)
	next := first.Topology.DraftSuccessor()
	first.supersedeBodies(first.Topology, next, 0, []*topology.Signed{revoking.Topology})
	moved, err := topology.Sign(next, operatorKey)
	require.NoError(t, err)
	require.Equal(t, []string{"own"}, third.Topology.ListPossiblyRevokedBy(moved))
}

// The shared version of one term's two bodies exceeds that of the entry.
func TestMoveOfAForkedRootRevivesNoKey(t *testing.T) {
	operator, conflicting := splitRoots(t, func(o *Operator) error {
		require.NoError(t, setSpareShards(3)(o))
		require.NoError(t, setSpareShards(4)(o))
		return appendCredential("own", 1)(o)
	}, appendAndRevokeCredential("other", 1))
	conflicting.Root, conflicting.SupersededTerms = operator.Topology.Root, operator.Topology.SupersededTerms
	next := operator.Topology.DraftSuccessor()
	operator.supersedeBodies(operator.Topology, next, 0, []*topology.Signed{conflicting})
	require.Nil(t, next.FindCredential("own"))
}

func TestFirstVersionRevivesNoKeyOfAStoredConflict(t *testing.T) {
	operator, _ := createEnrolledCluster(t)
	addCredential := func(next *topology.Topology) {
		next.Credentials = append(next.Credentials, topology.Credential{ID: fmt.Sprint(next.Settings.SpareShards), AddedVersion: next.Version})
	}
	base := signAsRelease(t, operator, operator.Topology, addGroup)
	root := signAsRelease(t, operator, base, addCredential)
	other := signAsRelease(t, operator, base, func(next *topology.Topology) { changeSettings(next); addCredential(next) })
	other = signAsRelease(t, operator, other, func(next *topology.Topology) { next.Credentials = base.Credentials })
	require.NoError(t, operator.adoptTopology(root))
	followGroups(t, operator, root, other)
	require.ErrorContains(t, operator.PublishOrders(), "may have revoked the keys")
	operator.DiscardsConflicts = true
	require.NoError(t, operator.MoveRoot(0))
	require.Equal(t, base.Credentials[0].ID, operator.Topology.Credentials[0].ID)
	require.Len(t, operator.Topology.Credentials, 1)
	requireAcceptedBy(t, operator.Topology, root, other)
}
