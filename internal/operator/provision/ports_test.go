package provision

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/node"
)

func TestInstallationMovesListenersOnlyAfterAChangeOfPort(t *testing.T) {
	operator, host := createEnrolledCluster(t)
	config, err := node.LoadConfig(host.GetConfigPath(4))
	require.NoError(t, err)
	config.PeerListen, config.APIListen = ":9400", ":9401"
	require.NoError(t, host.saveConfig(config, ""))
	installManifest := func() (peerListen string) {
		_, err := host.InstallManifest(operator.Manifest)
		require.NoError(t, err)
		config, err := node.LoadConfig(host.GetConfigPath(4))
		require.NoError(t, err)
		return config.PeerListen
	}
	require.Equal(t, ":9400", installManifest())
	// The releases wrote no such file.
	require.NoError(t, os.Remove(host.getNodePath(4, "topology-port")))
	require.Equal(t, ":9400", installManifest())

	placement := operator.Manifest.Nodes[4].Placement
	placement.Port = 7500
	require.NoError(t, operator.SetAddress(4, placement))
	require.Equal(t, ":7500", installManifest())
}
