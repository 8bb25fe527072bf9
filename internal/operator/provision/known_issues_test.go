package provision

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

func TestOfflineBackupCertifiesNoReplacedMachine(t *testing.T) {
	operator, _ := createEnrolledCluster(t)
	backup := openBackup(t, operator)
	replaceWithNewMachine(t, operator, 3, roster.Roster{})
	require.NoError(t, operator.RecordConfirmation())
	err := backup.RenewCertificates(time.Hour)
	testenv.ExpectFailure(t, "An offline renewal certifies a replaced machine", func(t require.TestingT) { require.Error(t, err) })
}

// Both groups are of the first enrollment, so neither order can be confirmed.
func TestResolutionKeepsAnUnconfirmedRevocationOfAnApprovedOrder(t *testing.T) {
	operator, _ := createEnrolledCluster(t)
	base := signSuccessor(t, operator, operator.Topology, func(next *topology.Topology) { next.Groups = append(next.Groups, next.Groups[0]) })
	rival := signSuccessor(t, operator, base, func(next *topology.Topology) { next.RemoveCredentials(AdminCredentialID) })
	own := signSuccessor(t, operator, base, func(next *topology.Topology) { next.Settings.SpareShards = 3 })
	require.NoError(t, operator.adoptTopology(own))
	held := append(slices.Repeat([]*topology.Signed{rival}, seat.Count), slices.Repeat([]*topology.Signed{own}, seat.Count)...)
	_, err := operator.Reconcile(held, slices.Repeat([]bool{true}, len(held)))
	require.NoError(t, err)
	require.Nil(t, operator.Topology.FindCredential(AdminCredentialID))
}

// Node 6 is lost, and no member has applied either order.
func TestPushResolvesATieOfTwoHandovers(t *testing.T) {
	operator, _ := createEnrolledCluster(t)
	base := signHandover(t, operator, operator.Topology, "a", "b", "c")
	own, rival := signHandover(t, operator, base, "b", "c", "d"), signHandover(t, operator, base, "b", "c", "e")
	require.NoError(t, operator.adoptTopology(own))
	held := []*topology.Signed{own, own, own, rival, rival, rival, nil}
	isProven := append(slices.Repeat([]bool{true}, seat.Count-1), false)
	operator.MayTransfer, operator.NodeReports = true, make([]NodeReport, seat.Count)
	for node, signed := range held[:seat.Count-1] {
		operator.NodeReports[node].UnloggedID = signed.ID
	}
	RemoveForgeries(own, held, isProven, true)
	_, err := operator.Reconcile(held, isProven)
	testenv.ExpectFailure(t, "A tie between two changes of operators blocks every order", func(t require.TestingT) { require.ErrorIs(t, err, ErrNeedsApproval) })
}

// The backup has a second CA. The fleet makes a third and retires both, while the backup saves 2 orders.
func TestRestoredDirectoryTrustsTheCAOfAConflictingRetirement(t *testing.T) {
	operator, _ := createEnrolledCluster(t)
	require.NoError(t, operator.ReplaceAuthority())
	backup := openBackup(t, operator)
	require.NoError(t, operator.ReplaceAuthority())
	require.NoError(t, operator.RetireAuthorities())
	require.NoError(t, backup.ReadmitNode(5))
	require.NoError(t, backup.ReadmitNode(6))
	require.Equal(t, operator.Topology.Version, backup.Topology.Version)
	isTrusted := backup.CanTrustAuthorities(operator.Topology)
	testenv.ExpectFailure(t, "Saved orders lock a restored directory out after `retire-ca`", func(t require.TestingT) { require.True(t, isTrusted) })
}
