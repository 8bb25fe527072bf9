package provision

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

func appendCredential(id string, key byte) func(*Operator) error {
	return func(o *Operator) error {
		return o.updateTopology(func(next *topology.Topology) error {
			next.Credentials = append(next.Credentials, topology.Credential{ID: id, PublicKey: roster.Key{key}, Roles: topology.AllRoles, AddedVersion: next.Version})
			return nil
		})
	}
}

func TestSecondMoveOfTheRootKeepsItsOwnValuesAndNamesTheOthers(t *testing.T) {
	operator, conflicting := splitRoots(t, func(o *Operator) error {
		return o.updateTopology(func(next *topology.Topology) error {
			next.Settings.SpareShards, next.Settings.ShardSize, next.GetMember(3).Zone = 3, 7, "own"
			return nil
		})
	}, func(o *Operator) error {
		return o.updateTopology(func(next *topology.Topology) error {
			next.Settings.SpareShards, next.GetMember(3).ReadmitSerial = 5, 1
			return nil
		})
	})
	var fields []string
	for _, difference := range operator.ListDiscardedValues(conflicting) {
		fields = append(fields, difference.Field)
	}
	require.Contains(t, fields, "settings.spare_shards")
	expected := operator.Topology.Settings
	require.NoError(t, operator.MoveRoot(0))
	require.Equal(t, expected, operator.Topology.Settings)
	require.Equal(t, "own", operator.Topology.GetMember(3).Zone)
	require.EqualValues(t, 1, operator.Topology.GetMember(3).ReadmitSerial)
}

func TestSecondMoveOfTheRootKeepsANewCredentialUnlessItMayBeRevoked(t *testing.T) {
	for name, test := range map[string]struct {
		changeOwn         func(*Operator) error
		isRevoked, isKept bool
	}{
		"another change":           {changeOwn: appendCredential("own", 2), isKept: true},
		"the move revokes it":      {changeOwn: setSpareShards(3), isRevoked: true},
		"its key under another ID": {changeOwn: appendCredential("own", 1)},
		"its key was revoked under another ID": {changeOwn: func(o *Operator) error {
			require.NoError(t, appendCredential("own", 1)(o))
			return o.RevokeCredential("own")
		}},
	} {
		t.Run(name, func(t *testing.T) {
			operator, conflicting := splitRoots(t, test.changeOwn, appendCredential("other", 1))
			previous := operator.Topology
			if operator.NextRootGroup = new(uint16(0)); test.isRevoked {
				require.NoError(t, operator.RevokeCredential("other"))
			} else {
				require.NoError(t, operator.MoveRoot(0))
			}
			require.Equal(t, test.isKept, operator.Topology.FindCredential("other") != nil)
			requireAcceptedBy(t, operator.Topology, conflicting)
			requireAcceptedBy(t, operator.Topology, previous)
		})
	}
}

// The later body of the other side has revoked what its earlier one has.
func TestMergeRevivesNoCredentialOfAnEarlierConflictingBody(t *testing.T) {
	var earlier *topology.Signed
	operator, later := splitRoots(t, setSpareShards(3), func(o *Operator) error {
		require.NoError(t, appendCredential("other", 1)(o))
		earlier = o.Topology
		return o.RevokeCredential("other")
	})
	next := operator.Topology.DraftSuccessor()
	operator.supersedeBodies(operator.Topology, next, 0, []*topology.Signed{earlier, later})
	require.Nil(t, next.FindCredential("other"))
}
