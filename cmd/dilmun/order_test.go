package main

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// copyOperator returns a shell for a copy of a local cluster's operator files, which no node watches.
func (s shell) copyOperator(name string) shell {
	require.NoError(s.t, os.Mkdir(s.getPath(name), 0o700))
	for _, file := range []string{"manifest.json", "operator.key", "ca.key", "admin.key", "profile.json"} {
		data, err := os.ReadFile(s.getPath("cluster", file))
		require.NoError(s.t, err)
		require.NoError(s.t, os.WriteFile(s.getPath(name, file), data, 0o600))
	}
	return s.useProfile(name + "/profile.json")
}

func TestOrderSucceedsOnlyWithFourMembers(t *testing.T) {
	s, cluster := startLocalCluster(t, "")
	key, operator := s.createKey("ed25519"), s.copyOperator("operator")
	backend := s.useProfile("backend/profile.json")
	for range 2 {
		operator.runCommand("credential add backend --role sign,read --out backend")
	}
	backend.signAndVerify(key, key.PublicKey, "")

	killNodes(t, cluster, 0, 1, 2, 3)
	operator.requireFailure(rootRefusal, "credential revoke backend")
	s.runCommand("cluster start-node --dir cluster 3")
	operator.runCommand("credential revoke backend")
	for node := range 3 {
		s.runCommand("cluster start-node --dir cluster %d", node)
	}
	backend.requireFailure("backend", "sign %s --message-hex %s", key.KeyID, testDigest)
	operator.requireFailure("name a new directory", "credential add backend --role sign,read --out backend")
}

func TestRestoredOperatorDirectoryUndoesNoOrder(t *testing.T) {
	s, _ := startLocalCluster(t, "")
	s.runCommand("credential add backend --role sign --out backend")
	operator, restored := s.copyOperator("operator"), s.copyOperator("restored")
	operator.runCommand("credential revoke backend")

	// The restored copy would sign the revocation's version and the next one, while it reaches no node.
	s.runCommand("cluster down --dir cluster")
	restored.requireFailure(rootRefusal, "credential add first --role read --out first")
	restored.requireFailure(rootRefusal, "credential add second --role read --out second")
	s.runCommand("cluster up --dir cluster")

	restored.runCommand("fleet push")
	restored.runCommand("credential add second --role read --out second")
	credentials := restored.runCommand("credential list")
	require.Contains(t, credentials, "second")
	require.NotContains(t, credentials, "backend")
	s.useProfile("second/profile.json").runCommand("key list")
}

func TestLargeFilesAndDevicesAreRefused(t *testing.T) {
	s := newShell(t)
	require.NoError(t, os.WriteFile(s.getPath("large"), nil, 0o600))
	require.NoError(t, os.Truncate(s.getPath("large"), 8<<30))
	for _, commandLine := range []string{
		"status --profile", "node run --config", "node install --manifest", "fleet init --dir operator --hosts", "fleet enroll",
		"sign K --message-file", "sign K --message-hex 00 --owner-key",
	} {
		s.requireFailure("which is the limit", "%s large", commandLine)
		s.requireFailure("is a device", "%s /dev/zero", commandLine)
	}
}
