package provision

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

func TestOfflineBackupCertifiesNoReplacedMachine(t *testing.T) {
	operator, _ := createEnrolledCluster(t)
	backup := openBackup(t, operator)
	replaceWithNewMachine(t, operator, 3, roster.Roster{})
	confirmReplacements(t, operator)
	err := backup.RenewCertificates(time.Hour)
	testenv.ExpectFailure(t, "An offline renewal certifies a replaced machine", func(t require.TestingT) { require.Error(t, err) })
}
