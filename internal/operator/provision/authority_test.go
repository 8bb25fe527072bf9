package provision

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEachReplacementMakesANewAuthority(t *testing.T) {
	operator, host := createEnrolledCluster(t)
	require.NoError(t, operator.ReplaceAuthority())
	leaked := operator.GetIssuerCertificate()
	require.NoError(t, operator.ReplaceAuthority())
	require.Contains(t, operator.Topology.CACertificates, leaked)
	require.NoError(t, operator.RetireAuthorities())
	require.NotContains(t, operator.Topology.CACertificates, leaked)
	_, err := host.InstallManifest(loadSavedManifest(t, operator))
	require.NoError(t, err)
	loadIdentity(t, host, 0)
}

func TestRivalDocumentRestoresNoRetiredAuthority(t *testing.T) {
	operator, _ := createEnrolledCluster(t)
	firstBackup := openBackup(t, operator)
	require.NoError(t, operator.ReplaceAuthority())
	replaced, secondBackup := operator.Topology, openBackup(t, operator)
	require.NoError(t, firstBackup.ReadmitNode(6))
	require.True(t, firstBackup.CanTrustAuthorities(replaced))

	require.NoError(t, secondBackup.ReplaceAuthority())
	require.True(t, operator.CanTrustAuthorities(secondBackup.Topology))
	require.NoError(t, operator.RetireAuthorities())
	require.False(t, operator.CanTrustAuthorities(replaced), "a replayed ancestor")
	require.False(t, operator.CanTrustAuthorities(secondBackup.Topology), "a rival that lists the retired CA")

	require.NoError(t, firstBackup.adoptTopology(signHandover(t, firstBackup, firstBackup.Topology, "a", "b", "c")))
	require.False(t, firstBackup.CanTrustAuthorities(replaced), "a document of replaced operators")
}
