package main

import (
	"encoding/json"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
)

// saveEarlierProfile writes a copy of a credential's profile as the earlier releases did, without a namespace.
func (s shell) saveEarlierProfile(id, name string, change func(*client.Profile)) shell {
	profile, err := client.LoadProfile(s.getPath(id, "profile.json"))
	require.NoError(s.t, err)
	profile.Namespace = ""
	change(profile)
	text, err := json.Marshal(profile)
	require.NoError(s.t, err)
	require.NoError(s.t, os.WriteFile(s.getPath(id, name+".json"), text, 0o600))
	return s.useProfile(id + "/" + name + ".json")
}

func TestEarlierProfileKeepsItsDefaultNamespaceOrIsRefused(t *testing.T) {
	const creation = "key create --scheme ed25519 --label user --json"
	s, _ := startLocalCluster(t, "")
	s.runOrder("fleet set-operators %s", s.createOperators("alice", "bob", "carol"))

	// A repeated proposal adds the credential later than the successor of its profile's topology.
	s.proposeOrder("credential add all --role create --out all")
	s.runOrder("credential add fees --role create --namespace fees --out fees")
	s.runOrder("credential add all --role create --out all")
	require.NotContains(t, s.saveEarlierProfile("all", "earlier", func(*client.Profile) {}).runCommand(creation), "namespace")

	_, signed := s.loadTopology()
	replaced := s.saveEarlierProfile("fees", "replaced", func(profile *client.Profile) { profile.TopologyFile = s.getPath("cluster", "topology.json") })
	seeded := s.saveEarlierProfile("fees", "seeded", func(profile *client.Profile) {
		profile.TopologyFile, profile.Seeds = "", []client.Seed{{Address: signed.GetMember(0).APIAddress}}
	})
	expected := replaced.runCommand(creation)
	require.Contains(t, expected, `"namespace":"fees"`)
	authorizeAgain := func(directory, flags string) {
		s.runCommand("credential revoke fees --operator-key carol.key")
		// The body of this order has no trace of the credential.
		s.runOrder("credential add %s --role read --out %[1]s", directory+"-reader")
		s.runOrder("credential add fees --role create --public-key %x --out %s %s", signed.FindCredential("fees").PublicKey[:], directory, flags)
	}
	authorizeAgain("widened", "")
	replaced.requireFailure(`add "namespace"`, creation)
	seeded.requireFailure(`add "namespace"`, creation)
	require.Equal(t, expected, s.useProfile("fees/profile.json").runCommand(creation))

	authorizeAgain("restored", "--namespace fees")
	require.Equal(t, expected, replaced.runCommand(creation))
}
