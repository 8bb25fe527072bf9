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
