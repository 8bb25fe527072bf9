package provision

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

func TestBackupWithAnUnloggedReplacementCertifiesNoReplacedMachine(t *testing.T) {
	for name, hasLaterWithdrawal := range map[string]bool{"confirmed replacement": false, "later withdrawn replacement": true} {
		t.Run(name, func(t *testing.T) {
			operator, _ := createEnrolledCluster(t)
			backup := openBackup(t, operator)
			replaceWithNewMachine(t, operator, 3, roster.Roster{})
			confirmReplacements(t, operator)
			if hasLaterWithdrawal {
				replaceWithNewMachine(t, operator, 3, roster.Roster{Version: 1, Serials: [seat.Count]uint64{3: 1}})
				require.NoError(t, operator.WithdrawReplacement(3))
			}
			replaceWithNewMachine(t, backup, 3, roster.Roster{})
			require.NoError(t, backup.WithdrawReplacement(3))
			followGroups(t, backup, operator.Topology)
			require.ErrorContains(t, backup.RenewCertificates(time.Hour), "lacks the request of node 3")
		})
	}
}

func TestReplacementExceedsTheSerialOfTheRoster(t *testing.T) {
	operator, _ := createEnrolledCluster(t)
	replaceWithNewMachine(t, operator, 3, roster.Roster{Version: 1, Serials: [seat.Count]uint64{3: 2}})
	require.EqualValues(t, 3, operator.Topology.GetMember(3).Replacement.Serial)
}
