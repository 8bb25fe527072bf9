package main

import (
	"encoding/json"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

func TestDirectoryThatMissedAnAuthorizationChangesNoDefaultNamespace(t *testing.T) {
	s, _ := startLocalCluster(t, "")
	s.runCommand("credential add fees --role create --namespace fees --out fees")
	_, signed := s.loadTopology()
	s.runCommand("credential revoke fees")
	s.runCommand("credential add reader --role read --out reader")

	// A directory of release 82e9f125 has recorded no namespace.
	manifestPath := s.getPath("cluster", "manifest.json")
	text, err := os.ReadFile(manifestPath)
	require.NoError(t, err)
	var manifest map[string]json.RawMessage
	require.NoError(t, json.Unmarshal(text, &manifest))
	require.Contains(t, manifest, "first_namespaces")
	delete(manifest, "first_namespaces")
	text, err = json.Marshal(manifest)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(manifestPath, text, 0o600))

	s.runCommand("credential add fees --role create --public-key %x --out widened", signed.FindCredential("fees").PublicKey[:])
	profile, err := client.LoadProfile(s.getPath("fees", "profile.json"))
	require.NoError(t, err)
	profile.Namespace, profile.TopologyFile = "", s.getPath("cluster", "topology.json")
	sdk, err := client.New(t.Context(), profile, client.Options{})
	require.NoError(t, err)
	defer sdk.Close()
	namespace, err := sdk.ResolveNamespace(t.Context())
	testenv.ExpectFailure(t, "An earlier profile can change its wallets", func(t require.TestingT) {
		require.True(t, namespace == "fees" || client.GetErrorCode(err) == client.CodeInvalidArgument, "the namespace is %q, and the error %v", namespace, err)
	})
}
