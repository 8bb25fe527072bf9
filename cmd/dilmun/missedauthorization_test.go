package main

import (
	"encoding/json"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
)

func (s shell) deleteManifestFields(names ...string) {
	manifestPath := s.getPath("cluster", "manifest.json")
	text, err := os.ReadFile(manifestPath)
	require.NoError(s.t, err)
	var manifest map[string]json.RawMessage
	require.NoError(s.t, json.Unmarshal(text, &manifest))
	for _, name := range names {
		require.Contains(s.t, manifest, name)
		delete(manifest, name)
	}
	text, err = json.Marshal(manifest)
	require.NoError(s.t, err)
	require.NoError(s.t, os.WriteFile(manifestPath, text, 0o600))
}

func TestDirectoryThatMissedAnAuthorizationChangesNoDefaultNamespace(t *testing.T) {
	const creation = "key create --scheme ed25519 --label user --json"
	s, _ := startLocalCluster(t, "")
	var earlierProfiles []shell
	for _, id := range []string{"fees", "rotated"} {
		s.runCommand("credential add %s --role create --namespace fees --out %[1]s", id)
		_, signed := s.loadTopology()
		earlierProfiles = append(earlierProfiles,
			s.saveEarlierProfile(id, "replaced", func(profile *client.Profile) { profile.TopologyFile = s.getPath("cluster", "topology.json") }),
			s.saveEarlierProfile(id, "seeded", func(profile *client.Profile) {
				profile.TopologyFile, profile.Seeds = "", []client.Seed{{Address: signed.GetMember(0).APIAddress}}
			}))
	}
	expected := s.useProfile("fees/profile.json").runCommand(creation)
	for _, earlier := range earlierProfiles {
		require.Equal(t, expected, earlier.runCommand(creation))
	}
	_, signed := s.loadTopology()
	s.runCommand("credential revoke fees")
	s.runCommand("credential revoke rotated")
	s.runCommand("credential add reader --role read --out reader")

	// A directory of release 82e9f125 has recorded no namespace. The profiles get the new key file.
	s.deleteManifestFields("first_namespaces")
	s.runCommand("credential add rotated --role create --out new-key")
	require.NoError(t, os.Rename(s.getPath("new-key", "credential.key"), s.getPath("rotated", "credential.key")))
	// Another directory has not even seen the revocation.
	s.deleteManifestFields("revoked_credentials")
	s.runCommand("credential add fees --role create --public-key %x --out widened", signed.FindCredential("fees").PublicKey[:])
	for _, earlier := range earlierProfiles {
		earlier.requireFailure(`add "namespace"`, creation)
	}
}
