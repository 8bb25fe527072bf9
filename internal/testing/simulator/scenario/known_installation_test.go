package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

func TestMemberThatIsRestoredToItsInstallationAdmitsNoExpiredOne(t *testing.T) {
	const limit = 6 * time.Second
	c := newCluster(t, topology.Settings{MaxAbsenceMS: limit.Milliseconds()})
	c.DisableChecker()
	restored, expired, intact := c.Nodes[0], c.Nodes[5], c.Nodes[6]
	installation := restored.Disk.Clone()
	c.startWithKeys()
	expired.Kill()
	c.AdvanceTime(limit + 4*time.Second)
	killNodes(c.Nodes[:]...)
	startNodes(expired, intact)
	c.AdvanceTime(time.Second / 2)
	refusedIndex := expired.GetStatus().CertifiedIndex
	require.Less(t, refusedIndex, intact.GetStatus().CertifiedIndex)

	restored.RestoreFiles(installation, simulator.DataDirectory, simulator.KeystoreDirectory)
	restored.Start()
	c.AdvanceTime(5 * time.Second)
	testenv.ExpectFailure(t, "A restored member admits an expired one", func(t require.TestingT) {
		require.Equal(t, refusedIndex, expired.GetStatus().CertifiedIndex, "the expired member has caught up without an order")
	})
}
