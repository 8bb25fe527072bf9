package agent_test

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/network/pki"
	"github.com/dilmun-keyvault/dilmun/internal/server/agent"
	"github.com/dilmun-keyvault/dilmun/internal/testing/apitest"
)

func TestStoredTopologyOutlastsANewCertificateFile(t *testing.T) {
	c, stateDirectory := apitest.StartCluster(t, 1), filepath.Join(t.TempDir(), "state")
	profile, err := client.LoadProfile(c.ProfilePath)
	require.NoError(t, err)
	openClient := func() *client.Client {
		sdk, err := agent.OpenClient(t.Context(), *profile, client.Options{}, stateDirectory, slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		t.Cleanup(func() { sdk.Close() })
		return sdk
	}
	firstPEM, err := os.ReadFile(profile.CACertificateFile)
	require.NoError(t, err)
	nextPEM, _, err := pki.CreateAuthority("cluster")
	require.NoError(t, err)
	otherPEM, _, err := pki.CreateAuthority("other")
	require.NoError(t, err)
	c.PublishTopology(func(next *topology.Topology) {
		next.CACertificates, next.Groups = string(nextPEM)+string(firstPEM), append(next.Groups, next.Groups[0])
	})
	_, err = openClient().FetchTopology(t.Context())
	require.NoError(t, err)

	require.NoError(t, os.WriteFile(profile.CACertificateFile, nextPEM, 0o600))
	require.Equal(t, 2, openClient().GetGroupCount())
	require.NoError(t, os.WriteFile(profile.CACertificateFile, otherPEM, 0o600))
	require.Equal(t, 1, openClient().GetGroupCount())
}
