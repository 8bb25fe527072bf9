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
