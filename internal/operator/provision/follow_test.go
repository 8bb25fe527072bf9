package provision

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/operator/ordering"
	"github.com/dilmun-keyvault/dilmun/internal/testing/ordertest"
)

// describeMember returns the receipt of a proven member that holds one document, and has logged another.
func describeMember(group int, held, logged *topology.Signed) topology.Receipt {
	status := topology.OrderStatus{
		ApprovedID: held.ApprovedID, Term: held.Root.Term, OrderIDs: topology.ListOrderIDs(held.Orders), GroupKey: ordertest.GetGroupKey(),
		LoggedID: logged.ApprovedID, LoggedOrderIDs: topology.ListOrderIDs(logged.Orders),
	}
	for i, member := range logged.Groups[group].Members {
		status.DecidedSerials[i] = member.Replacement.Serial
	}
	return topology.Receipt{ID: held.ID, IsProven: true, IsLogged: held.ID == logged.ID, OrderStatus: status}
}

// followGroups connects the directory to groups whose members have each logged one of documents.
func followGroups(t *testing.T, operator *Operator, documents ...*topology.Signed) *ordering.Survey {
	var receipts []client.TopologyReceipt
	for group, signed := range documents {
		receipt := describeMember(min(group, len(signed.Groups)-1), signed, signed)
		receipts = append(receipts, slices.Repeat([]client.TopologyReceipt{{Receipt: receipt}}, seat.Count)...)
	}
	survey, err := ordering.NewSurvey(operator.Topology, receipts, documents)
	require.NoError(t, err)
	require.NoError(t, operator.FollowSurvey(survey))
	operator.Certify = ordertest.Certify
	return survey
}

// signAsRelease returns the successor of base as release 9fe3d9d signs it.
func signAsRelease(t *testing.T, operator *Operator, base *topology.Signed, change func(*topology.Topology)) *topology.Signed {
	next := base.Clone()
	next.Version, next.Root, next.SchemaVersion, next.Ancestors = base.Version+1, topology.Root{}, 2, append(slices.Clone(base.Ancestors), base.ID)
	change(next)
	key, err := operator.loadSingleKey()
	require.NoError(t, err)
	signed, err := topology.Sign(next, key)
	require.NoError(t, err)
	return signed
}

func requireAcceptedBy(t *testing.T, next *topology.Signed, holders ...*topology.Signed) {
	for _, held := range holders {
		merged, err := held.Merge(next)
		require.NoError(t, err)
		require.Equal(t, next.ID, merged.ID)
		require.NoError(t, next.CheckContinuity(held.Topology))
		require.NoError(t, next.CheckOrdersOf(held, uint16(len(held.Groups)-1)))
	}
}

func addGroup(next *topology.Topology) { next.Groups = append(next.Groups, next.Groups[0]) }

func changeSettings(next *topology.Topology) { next.Settings.SpareShards++ }

func TestFirstVersionKeepsTheHomeGroupsBesideAnUnpushedGroup(t *testing.T) {
	operator, _ := createEnrolledCluster(t)
	pushed := signAsRelease(t, operator, operator.Topology, func(next *topology.Topology) { next.Groups[0].Generation = 0 })
	unpushed := signAsRelease(t, operator, pushed, addGroup)
	require.NoError(t, operator.adoptTopology(unpushed))
	require.False(t, followGroups(t, operator, pushed, unpushed).IsOwnDiscarded)
	require.True(t, operator.HasUnknownHomeGroups())
	require.NoError(t, operator.PublishOrders())
	require.Equal(t, []any{2, 1, pushed.ID}, []any{len(operator.Topology.Groups), operator.Topology.CountHomeGroups(), operator.Topology.Parent})
	requireAcceptedBy(t, operator.Topology, pushed, unpushed)
}

func TestManifestOfTheReleasesIsReadAndSavedInTheNextFormat(t *testing.T) {
	operator, _ := createEnrolledCluster(t)
	operator.Manifest.Format = formatVersion
	require.NoError(t, writeJSON(operator.GetManifestPath(), operator.Manifest, publicMode))
	require.NoError(t, operator.loadFiles())
	require.NoError(t, operator.UpdateSettings(topology.Settings{SpareShards: 3}))
	require.Equal(t, manifestFormat, loadSavedManifest(t, operator).Format)
}

// An earlier release has left each of two groups with another directory's version.
func TestFirstVersionEndsAStoredConflict(t *testing.T) {
	for name, isOwnInRoot := range map[string]bool{"the root has the directory's version": true, "the root has the conflicting version": false} {
		t.Run(name, func(t *testing.T) {
			operator, _ := createEnrolledCluster(t)
			base := signAsRelease(t, operator, operator.Topology, func(next *topology.Topology) {
				addGroup(next)
				next.Credentials = append(next.Credentials, topology.Credential{ID: "revoked", AddedVersion: next.Version})
			})
			root := signAsRelease(t, operator, base, func(next *topology.Topology) {
				next.Credentials = append(next.Credentials, topology.Credential{ID: "added", AddedVersion: next.Version})
			})
			other := signAsRelease(t, operator, signAsRelease(t, operator, base, changeSettings), func(next *topology.Topology) {
				next.RemoveCredentials("revoked")
				// The key of "added" is valid here too, so these two versions have not revoked it.
				next.Credentials = append(next.Credentials, topology.Credential{ID: "same-key", AddedVersion: next.Version})
				next.GetMember(8).Replacement, next.GetMember(9).ReadmitSerial = topology.Replacement{Serial: 1, MemberKey: roster.Key{1}}, 1
				next.Groups[1].KeyRecoveries = []roster.KeyRecovery{{TimeMS: 1}}
			})
			require.NoError(t, operator.adoptTopology(map[bool]*topology.Signed{true: root, false: other}[isOwnInRoot]))
			require.Equal(t, !isOwnInRoot, followGroups(t, operator, root, other).IsOwnDiscarded)
			require.NoError(t, operator.PublishOrders())
			result := operator.Topology
			requireAcceptedBy(t, result, root, other)
			require.Equal(t, root.Settings, result.Settings)
			require.Equal(t, other.Groups[1], result.Groups[1])
			require.Nil(t, result.FindCredential("revoked"))
			require.NotNil(t, result.FindCredential("added"))
		})
	}
}

// Each directory has enrolled other machines as group 1 under an earlier release.
func TestDirectoryCertifiesNoMachineOfADiscardedGroup(t *testing.T) {
	operator, _ := createEnrolledCluster(t)
	base := signAsRelease(t, operator, operator.Topology, func(*topology.Topology) {})
	enrollGroup := func(key byte) *topology.Signed {
		return signAsRelease(t, operator, base, func(next *topology.Topology) {
			addGroup(next)
			next.Groups[1].Generation, next.Groups[1].Checkpoint.Keys[0][0] = 2, key
		})
	}
	require.NoError(t, operator.adoptTopology(enrollGroup(1)))
	operator.Manifest.Nodes[seat.Count].Request.MemberKey = roster.Key{1}
	require.True(t, followGroups(t, operator, enrollGroup(2)).IsOwnDiscarded)
	require.Zero(t, loadSavedManifest(t, operator).Nodes[seat.Count].Request)
}

func TestDirectorySavesNoUncertifiedVersion(t *testing.T) {
	operator, _ := createEnrolledCluster(t)
	present := operator.Topology
	followGroups(t, operator, present)
	var candidate *topology.Signed
	operator.Certify = func(signed *topology.Signed) (*topology.Signed, error) {
		candidate = signed
		return nil, ordering.ErrUncertified
	}
	require.ErrorIs(t, operator.ReplaceAuthority(), ordering.ErrUncertified)
	issued := operator.Manifest.Nodes[0].Certificate
	require.NoError(t, operator.loadFiles())
	require.Equal(t, present.ID, operator.Topology.ID)
	require.NotEqual(t, issued, operator.Manifest.Nodes[0].Certificate)

	// The root certifies the version after the command has ended.
	certified, err := ordertest.Certify(candidate)
	require.NoError(t, err)
	followGroups(t, operator, certified)
	require.Equal(t, issued, loadSavedManifest(t, operator).Nodes[0].Certificate)
	require.NoFileExists(t, filepath.Join(operator.directory, pendingName))
}

func TestDirectoryDropsAReplacementThatTheLogHasRefused(t *testing.T) {
	operator, _ := createEnrolledCluster(t)
	backup := openBackup(t, operator)
	winner, loser := replaceWithNewMachine(t, operator, 3, roster.Roster{}), replaceWithNewMachine(t, backup, 3, roster.Roster{})
	survey := followGroups(t, backup, operator.Topology)
	require.Equal(t, winner.MemberKey, backup.Topology.GetMember(3).Replacement.MemberKey)
	require.False(t, backup.Manifest.IsEnrolled(loser), "`node install` would erase the machine that holds the seat")
	require.True(t, survey.IsReplaced(3))
}

func TestLateWithdrawalEnrollsTheNewMachineAgain(t *testing.T) {
	operator, _ := createEnrolledCluster(t)
	request := replaceWithNewMachine(t, operator, 3, roster.Roster{})
	applied := operator.Topology
	require.NoError(t, operator.WithdrawReplacement(3))
	followGroups(t, operator, applied)
	require.True(t, operator.Topology.IsEqual(applied))
	require.True(t, operator.Manifest.IsEnrolled(request))
	require.NotEmpty(t, operator.Manifest.Nodes[3].Certificate)
}
