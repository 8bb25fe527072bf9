package provision

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

func TestHostReplacesTheCAOfARefusedTermWithTheFirstCA(t *testing.T) {
	operator, host := createEnrolledCluster(t)
	backup, first := openBackup(t, operator), loadSavedManifest(t, operator)
	require.NoError(t, operator.UpdateSettings(topology.Settings{SpareShards: 3}))
	require.NoError(t, backup.MoveRoot(0))
	require.NoError(t, backup.ReplaceAuthority())
	require.NoError(t, backup.MoveRoot(0))
	_, err := host.InstallManifest(loadSavedManifest(t, backup))
	require.NoError(t, err)
	_, err = host.InstallManifest(first)
	require.ErrorContains(t, err, "copy the newest manifest")

	foreignOperator, _ := createEnrolledCluster(t)
	forged, foreignCA := loadSavedManifest(t, operator), loadSavedManifest(t, foreignOperator).CACertificate
	for _, forged.CACertificate = range []string{foreignCA, first.CACertificate + foreignCA} {
		_, err = host.InstallManifest(forged)
		require.ErrorContains(t, err, "no order has changed it")
	}

	manifest := loadSavedManifest(t, operator)
	_, err = host.InstallManifest(manifest)
	require.NoError(t, err)
	require.Equal(t, first.CACertificate, readFileText(t, filepath.Join(host.Directory, caName)))
	require.Equal(t, manifest.Nodes[0].Certificate, readFileText(t, loadNodeConfig(t, host, 0).TLS.CertificateFile))
}
