package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/operator/provision"
)

// The commands are those of docs/operations.md#move-the-root.
func TestOrdersOfABackupUndoNoRevocationAndDropNoGroup(t *testing.T) {
	const nodeCount, firstNewMachine = 2 * seat.Count, 20
	f := startFleet(t)
	f.runOrder("credential add stolen --role sign --out stolen")
	f.copyOperatorDirectory("backup")
	f.addGroup("add-groups")
	f.updateBackendTopology()
	keys := append(runJSON[keyResult](f.backend, "key create --scheme ed25519 --group 0"), runJSON[keyResult](f.backend, "key create --scheme ed25519 --group 1")...)
	f.runOrder("credential revoke stolen")
	installations := append(f.killGroup(0), f.killGroup(1)...)
	require.NoError(t, os.RemoveAll(f.getPath("operator")))
	require.NoError(t, os.Rename(f.getPath("backup"), f.getPath("operator")))

	moveQuorum := func() {
		for node := range seat.Threshold {
			f.proposeOrder("node set-address %d --host %s --root 0", node, f.getHost(firstNewMachine+node))
			// The order is saved even if no quorum confirms it.
			_, err := f.tryCommand("fleet submit %s", f.approveProposal("alice", "bob"))
			manifest, _ := f.loadTopology()
			require.Equal(t, f.getHost(firstNewMachine+node), manifest.Nodes[node].Host, err)
		}
		for machine := range seat.Count {
			// The backup lacks the certificate of the host's second node.
			if _, err := f.tryCommand("node install %s %s", manifestFlags, f.getHost(machine)); err != nil {
				require.ErrorContains(t, err, fmt.Sprintf("nodes [%d] are installed", machine))
			}
		}
	}
	for node, installation := range installations[:seat.Threshold] {
		config, err := os.ReadFile(installation.ConfigPath)
		require.NoError(t, err)
		moved := strings.ReplaceAll(string(config), f.getHost(node)+":", f.getHost(firstNewMachine+node)+":")
		require.NoError(t, os.WriteFile(installation.ConfigPath, []byte(moved), 0o600))
	}
	moveQuorum()
	f.startNodes(installations[:seat.Count])
	require.Eventually(t, func() bool { return f.getStatus().Nodes[0].IsReachable }, waitTimeout, pollInterval)

	t.Log("the members have refused those orders, and their repetition starts from the members' topology")
	moveQuorum()
	f.startNodes(installations)
	f.runCommand("fleet wait --all")
	f.runCommand("fleet push")
	_, signed := f.loadTopology()
	require.Equal(t, nodeCount, signed.GetNodeCount())
	f.updateBackendTopology()
	require.NoError(t, os.WriteFile(f.getPath("stolen/topology.json"), signed.Document, 0o600))
	for _, key := range keys {
		f.backend.signAndVerify(key, key.PublicKey, "")
		f.useProfile("stolen/profile.json").requireFailure("revoked or never added", "sign %s --message-hex 00", key.KeyID)
	}
}

// removeShardFiles restarts nodes without the shard files that match pattern.
func (f *testFleet) removeShardFiles(pattern string, nodes ...int) {
	f.killNodes(nodes...)
	for _, node := range nodes {
		paths, err := filepath.Glob(filepath.Join(provision.Host{Directory: f.getPath(f.getHost(node))}.GetDataDirectory(node), "shards", pattern))
		require.NoError(f.t, err)
		for _, path := range paths {
			require.NoError(f.t, os.Remove(path))
		}
	}
	f.restartNodes(nodes...)
	for _, node := range nodes {
		f.waitForState(node, client.NodeRepairing)
	}
}

func TestFleetOfOneGroupTakesOrdersWithoutItsGroupKey(t *testing.T) {
	f := startFleet(t)
	key := f.backend.createKey("bip340")
	f.removeShardFiles("shard-0000.sealed", 3, 4, 5, 6)
	f.runOrder("fleet declare-shards-lost --group 0")
	f.runCommand("fleet wait --all")
	f.runOrder("credential add successor --role sign,read --out successor")
	f.useProfile("successor/profile.json").signAndVerify(key, key.PublicKey, "")
	f.runOrder("fleet checkpoint")

	t.Log("an added group can certify the versions again")
	f.planGroup("add-groups")
	for machine := range seat.Count {
		f.initHost(machine, "--host "+f.getHost(machine)+" --out requests/"+f.getHost(machine))
	}
	f.runOrder("fleet enroll requests")
	for machine := range seat.Count {
		f.installHost(machine)
	}
	f.runCommand("fleet wait --all")
	f.runOrder("fleet move-root 1")
	f.runOrder("fleet configure --spare-shards 3")
	_, signed := f.loadTopology()
	require.NotZero(t, signed.Parent)
}
