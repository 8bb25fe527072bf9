package main

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
)

func TestCredentialAddNeverReusesARevokedKey(t *testing.T) {
	s, _ := startLocalCluster(t, "")
	key := s.createKey("ed25519")
	s.proposeOrder("fleet set-operators %s", s.createOperators("alice", "bob", "carol"))
	s.submitProposal("alice", "bob")
	const addCommand = "credential add payments --role sign,read --out payments"
	payments := s.useProfile("payments/profile.json")

	t.Log("a repetition keeps the key of a proposed and of a present credential")
	s.proposeOrder(addCommand)
	privateKey := s.loadKey("payments/credential.key")
	s.proposeOrder(addCommand)
	t.Log("also after other orders have replaced its proposal")
	s.proposeOrder("fleet configure --spare-shards 3")
	s.proposeOrder(addCommand)
	s.runOrder("fleet configure --spare-shards 3")
	s.proposeOrder(addCommand)
	backup := map[string][]byte{}
	for _, name := range []string{"manifest.json", "pending.json", "proposal.json", "topology.json"} {
		backup[name] = readTestFile(t, s.getPath("cluster", name))
	}
	s.submitProposal("alice", "bob")
	s.runCommand(addCommand)
	require.Equal(t, privateKey, s.loadKey("payments/credential.key"))
	payments.signAndVerify(key, key.PublicKey, "")

	s.runCommand("credential revoke payments --operator-key alice.key")
	s.requireFailure("name a new directory", addCommand)

	t.Log("a backup of the operator directory that still has the proposal")
	for name, data := range backup {
		require.NoError(t, os.WriteFile(s.getPath("cluster", name), data, 0o600))
	}
	s.requireFailure("name a new directory", addCommand)

	s.runOrder(addCommand + "-2")
	s.useProfile("payments-2/profile.json").signAndVerify(key, key.PublicKey, "")
	payments.requireFailure("does not match", "sign %s --message-hex 00", key.KeyID)
}

func TestPartialRevocationOfAReplacedOperatorBlocksNoOther(t *testing.T) {
	s, cluster := startLocalCluster(t, "")
	key := s.createKey("ed25519")
	for _, name := range []string{"first", "second"} {
		s.runCommand("credential add %s --role sign,read --out %[1]s", name)
	}
	// The nodes do not watch this copy's topology file.
	operator := s.copyOperator("operator")
	operator.proposeOrder("fleet set-operators %s", s.createOperators("alice", "bob", "carol"))
	operator.submitProposal("alice", "bob")
	startNodes := func(nodes ...int) {
		for _, node := range nodes {
			require.NoError(t, cluster.StartNode(t.Context(), node))
		}
		for _, node := range nodes {
			s.waitForState(node, client.NodeCurrent)
		}
	}
	killNodes(t, cluster, 0, 1, 2, 3)
	operator.requireFailure("3 members stored it", "credential revoke first --operator-key alice.key")
	killNodes(t, cluster, 4, 5, 6)
	startNodes(0, 1, 2, 3)
	operator.proposeOrder("fleet set-operators %s", s.createOperators("bob", "carol", "dave"))
	operator.submitProposal("bob", "carol")
	startNodes(4, 5, 6)
	// A leader that holds alice's revocation must log bob's without it. A restarted member does not lead soon.
	for deadline := time.Now().Add(waitTimeout); ; time.Sleep(pollInterval) {
		leader := s.getStatus().Groups[0].Leader
		if leader >= 4 {
			break
		}
		require.True(t, time.Now().Before(deadline), "node %d leads, expected one of nodes 4 to 6", leader)
		if leader >= 0 {
			killNodes(t, cluster, leader)
			startNodes(leader)
		}
	}

	output, err := operator.newCommand("fleet push").CombinedOutput()
	require.NoError(t, err, string(output))
	require.Contains(t, string(output), `revoked the credentials ["first"]`)
	require.Contains(t, operator.runCommand("credential list"), "first")
	for _, name := range []string{"second", "first"} {
		operator.runCommand("credential revoke %s --operator-key bob.key", name)
		s.useProfile(name+"/profile.json").requireFailure("revoked or never added", "sign %s --message-hex 00", key.KeyID)
	}
	operator.runCommand("fleet push")
}
