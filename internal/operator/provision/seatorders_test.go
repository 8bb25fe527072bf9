package provision

import (
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/node"
	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

func TestBackupWithUnsentReplacementsCertifiesNoReplacedMachine(t *testing.T) {
	for name, hasLaterWithdrawal := range map[string]bool{"confirmed replacement": false, "later withdrawn replacement": true} {
		t.Run(name, func(t *testing.T) {
			operator, _ := createEnrolledCluster(t)
			backup := openBackup(t, operator)
			replaceWithNewMachine(t, operator, 3, roster.Roster{})
			require.NoError(t, operator.RecordConfirmation())
			if hasLaterWithdrawal {
				replaceWithNewMachine(t, operator, 3, roster.Roster{Version: 1, Serials: [seat.Count]uint64{3: 1}})
				require.NoError(t, operator.WithdrawReplacement(3))
			}
			for range 3 {
				replaceWithNewMachine(t, backup, 3, roster.Roster{})
				require.NoError(t, backup.WithdrawReplacement(3))
			}
			reconcileGroups(t, backup, backup.Topology, operator.Topology)
			require.ErrorContains(t, backup.RenewCertificates(time.Hour), "lacks the request of node 3")
		})
	}
}

func TestReplacementExceedsTheSerialOfTheRoster(t *testing.T) {
	operator, _ := createEnrolledCluster(t)
	replaceWithNewMachine(t, operator, 3, roster.Roster{Version: 1, Serials: [seat.Count]uint64{3: 2}})
	require.EqualValues(t, 3, operator.Topology.GetMember(3).Replacement.Serial)
}

func TestResolutionDiscardsOnlyAnUnsentReadmission(t *testing.T) {
	for name, test := range map[string]struct{ answerCount, holderCount, expectedSerial int }{
		"unsent":                      {answerCount: 6},
		"stored by one member":        {answerCount: 7, holderCount: 1, expectedSerial: 1},
		"confirmed by silent members": {answerCount: 5, expectedSerial: 1},
	} {
		t.Run(name, func(t *testing.T) {
			operator, _ := createEnrolledCluster(t)
			confirmed := signSuccessor(t, operator, operator.Topology, changeSettings)
			require.NoError(t, operator.ReadmitNode(6))
			held := make([]*topology.Signed, seat.Count)
			copy(held, slices.Repeat([]*topology.Signed{confirmed}, test.answerCount))
			copy(held, slices.Repeat([]*topology.Signed{operator.Topology}, test.holderCount))
			_, err := operator.Reconcile(held, slices.Repeat([]bool{true}, seat.Count))
			require.NoError(t, err)
			require.EqualValues(t, test.expectedSerial, operator.Topology.GetMember(6).ReadmitSerial)
		})
	}
}

func TestResolutionReportsAKeptReadmission(t *testing.T) {
	for answerCount, expectedNodes := range map[int][]int{5: {6}, 6: nil} {
		operator, _ := createEnrolledCluster(t)
		confirmed := signSuccessor(t, operator, operator.Topology, changeSettings)
		require.NoError(t, operator.ReadmitNode(6))
		held := make([]*topology.Signed, seat.Count)
		copy(held, slices.Repeat([]*topology.Signed{confirmed}, answerCount))
		isOwnDiscarded, err := operator.Reconcile(held, slices.Repeat([]bool{true}, seat.Count))
		require.NoError(t, err)
		require.True(t, isOwnDiscarded)
		require.Equal(t, expectedNodes, operator.KeptReadmissionNodes)
	}
}

// A rival readmits node 6 on 2 receipts. Both cases give the resolution the same orders for that node.
func TestResolutionKeepsTheReadmissionOfALostNode(t *testing.T) {
	declareLost := func(next *topology.Topology) { next.GetMember(6).Lost = true }
	isLostAfterResolution := func(sharedOrder, keptOrder func(*topology.Topology)) bool {
		operator, _ := createEnrolledCluster(t)
		base := signSuccessor(t, operator, operator.Topology, sharedOrder)
		kept := signSuccessor(t, operator, base, keptOrder)
		rival := signSuccessor(t, operator, base, func(next *topology.Topology) { next.GetMember(6).ReadmitSerial, next.GetMember(6).Lost = 1, false })
		require.NoError(t, operator.adoptTopology(kept))
		_, err := operator.Reconcile([]*topology.Signed{rival, rival, kept, kept, kept, kept, nil}, slices.Repeat([]bool{true}, seat.Count))
		require.NoError(t, err)
		require.EqualValues(t, 1, operator.Topology.GetMember(6).ReadmitSerial)
		return operator.Topology.GetMember(6).Lost
	}
	require.True(t, isLostAfterResolution(changeSettings, declareLost), "the readmission did not know of this declaration")
	isLost := isLostAfterResolution(declareLost, changeSettings)
	testenv.ExpectFailure(t, "A resolution undoes the readmission of a lost node", func(t require.TestingT) { require.False(t, isLost) })
}

// Group 0 does not answer, so the resolution withdraws the backup's last order in place of the confirmed one.
func TestBackupFollowsAReplacementThatAResolutionHides(t *testing.T) {
	operator, _ := createEnrolledCluster(t)
	backup := openBackup(t, operator)
	addGroup := func(next *topology.Topology) { next.Groups = append(next.Groups, operator.Topology.Groups[0]) }
	confirmed := signSuccessor(t, operator, signSuccessor(t, operator, operator.Topology, addGroup), newReplacement(1))
	for range 2 {
		replaceWithNewMachine(t, backup, 1, roster.Roster{})
		require.NoError(t, backup.WithdrawReplacement(1))
	}
	require.NoError(t, backup.adoptTopology(signSuccessor(t, backup, backup.Topology, addGroup)))
	held := append(make([]*topology.Signed, seat.Count), slices.Repeat([]*topology.Signed{confirmed}, seat.Count)...)
	_, err := backup.Reconcile(held, slices.Repeat([]bool{true}, len(held)))
	require.NoError(t, err)
	for appliedSerial := range uint64(2) {
		require.True(t, backup.MayHideReplacement(1))
		require.NoError(t, backup.FollowHiddenReplacement(1, appliedSerial))
		require.Equal(t, appliedSerial == 0, loadSavedManifest(t, backup).IsEnrolled(operator.Manifest.Nodes[1].Request))
	}
}

func TestDiscardedAddressLeavesTheCertificateOfThePresentHost(t *testing.T) {
	operator, host := createEnrolledCluster(t)
	confirmed, expected := signSuccessor(t, operator, operator.Topology, changeSettings), operator.Manifest.Nodes[3]
	require.NoError(t, operator.SetAddress(3, Placement{Host: "discarded.example.com", Port: expected.Port, Zone: expected.Zone}))
	reconcileGroups(t, operator, operator.Topology, confirmed)
	_, err := host.InstallManifest(operator.Manifest)
	require.NoError(t, err)
	config, err := node.LoadConfig(host.GetConfigPath(3))
	require.NoError(t, err)
	installed, err := os.ReadFile(config.TLS.CertificateFile)
	require.NoError(t, err)
	require.Equal(t, expected.Certificate, string(installed))
}
