package provision

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

// appendGroup returns a change that enrolls a group, whose machines differ for each key.
func appendGroup(key byte) func(*topology.Topology) error {
	return func(next *topology.Topology) error {
		group := topology.Group{Generation: next.GetNextGeneration(), RecordsStart: true, Members: next.Groups[0].Members, Checkpoint: next.Groups[0].Checkpoint}
		group.Checkpoint.Keys[0] = roster.Key{key}
		next.Groups = append(next.Groups, group)
		return nil
	}
}

// splitRoots returns a directory that has made changeOwn and whose root has that, and the body that group 1 has logged after changeOther.
func splitRoots(t *testing.T, changeOwn, changeOther func(*Operator) error) (*Operator, *topology.Signed) {
	own, _ := createEnrolledCluster(t)
	require.NoError(t, own.updateTopology(appendGroup(1)))
	other := openBackup(t, own)
	require.NoError(t, changeOwn(own))
	require.NoError(t, changeOther(other))
	require.Len(t, followGroups(t, own, own.Topology, other.Topology).ConflictingBodies, 1)
	return own, other.Topology
}

func setSpareShards(count int) func(*Operator) error {
	return func(o *Operator) error { return o.UpdateSettings(topology.Settings{SpareShards: count}) }
}

func TestMoveOfTheRootDropsAnotherEnrollmentOnlyOnRequest(t *testing.T) {
	const node = 2 * seat.Count
	operator, conflicting := splitRoots(t, func(o *Operator) error { return o.updateTopology(appendGroup(2)) }, func(o *Operator) error {
		require.NoError(t, o.updateTopology(appendGroup(3)))
		return o.updateTopology(func(next *topology.Topology) error {
			next.GetMember(node).Replacement = topology.Replacement{Serial: 1, MemberKey: roster.Key{4}}
			return nil
		})
	})
	expected := operator.Topology.Groups[2]
	require.ErrorContains(t, operator.MoveRoot(0), "enrolled as group 2")

	operator.DiscardsConflicts = true
	require.NoError(t, operator.MoveRoot(0))
	require.Equal(t, expected, operator.Topology.Groups[2])
	require.True(t, operator.Topology.Supersedes(conflicting))
}

func TestMoveOfTheRootRecognizesAGroupAfterItsCheckpoints(t *testing.T) {
	for _, checkpointCount := range []uint64{1, 4, 6} {
		operator, conflicting := splitRoots(t, setSpareShards(3), func(o *Operator) error {
			for version := range checkpointCount {
				require.NoError(t, o.updateTopology(func(next *topology.Topology) error {
					next.Groups[1].Checkpoint.Version, next.GetMember(seat.Count).ReadmitSerial = version+1, 1
					return nil
				}))
			}
			return nil
		})
		require.NoError(t, operator.MoveRoot(0))
		requireAcceptedBy(t, operator.Topology, conflicting)
	}
}

func TestMoveOfTheRootTrustsARetiredCAOnlyOnRequest(t *testing.T) {
	operator, _ := splitRoots(t, (*Operator).ReplaceAuthority, (*Operator).ReplaceAuthority)
	require.NoError(t, operator.MoveRoot(0))

	operator, conflicting := splitRoots(t, setSpareShards(3), func(o *Operator) error {
		require.NoError(t, o.ReplaceAuthority())
		return o.RetireAuthorities()
	})
	require.ErrorContains(t, operator.MoveRoot(0), "may have retired")
	operator.DiscardsConflicts = true
	require.NoError(t, operator.MoveRoot(0))
	requireAcceptedBy(t, operator.Topology, conflicting)
}

func TestSecondMoveOfTheRootKeepsTheChangesOfBothSides(t *testing.T) {
	operator, conflicting := splitRoots(t, func(o *Operator) error { return o.MoveRoot(0) }, func(o *Operator) error {
		return o.updateTopology(func(next *topology.Topology) error {
			next.Settings.SpareShards, next.GetMember(3).Zone = 5, "other"
			return nil
		})
	})
	require.Empty(t, operator.ListDiscardedValues(conflicting))
	require.NoError(t, operator.MoveRoot(0))
	require.Equal(t, conflicting.Settings, operator.Topology.Settings)
	require.Equal(t, "other", operator.Topology.GetMember(3).Zone)
}

func TestHandoverWaitsForTheRecoveryOfAGroupWithoutAQuorum(t *testing.T) {
	operator, _ := createEnrolledCluster(t)
	require.NoError(t, operator.RecoverGroups(map[uint16]topology.Recovery{0: {SharedIndex: 1}}, nil))
	followHolders(t, operator, operator.Topology)
	require.ErrorContains(t, operator.SetOperators(topology.OperatorSet{}), "group 0 has no quorum that confirms this order")
	operator.Confirmation.IsForced = true
	require.NoError(t, operator.CheckUnloggedOrders())
}

// Only members that do not answer have stored another directory's recovery.
func TestHandoverKeepsAnOrderThatNoAnsweringNodeHas(t *testing.T) {
	d := createQuorumDirectory(t)
	base := d.Topology
	d.addOrder(holdSigning)
	held := d.Topology
	d.Topology = base
	d.followRoot()
	operators := base.Operators.RemoveBinding()
	operators.Members = append([]topology.Operator{{Name: "added", PublicKey: roster.Key{9}}}, operators.Members...)
	require.ErrorIs(t, d.SetOperators(operators), ErrNeedsApproval)
	require.NoError(t, d.submitProposal())
	merged, _ := d.Topology.Merge(held) // Its body is outdated.
	testenv.ExpectFailure(t, "A change of the operators drops an order that no answering node has", func(t require.TestingT) {
		require.True(t, merged.Groups[0].IsSigningHeld)
	})
}

func TestSimultaneousDeclarationsLeaveAQuorum(t *testing.T) {
	first, _ := createEnrolledCluster(t)
	second := openBackup(t, first)
	require.NoError(t, first.DeclareLost(0, 1))
	require.NoError(t, second.DeclareLost(2, 3))
	merged, err := first.Topology.Merge(second.Topology)
	require.NoError(t, err)
	admitted := seat.Full.Filter(func(i seat.Index) bool { return !merged.Groups[0].Members[i].Lost })
	testenv.ExpectFailure(t, "Simultaneous orders pass each other's checks", func(t require.TestingT) {
		require.GreaterOrEqual(t, admitted.GetSize(), seat.Threshold)
	})
}
