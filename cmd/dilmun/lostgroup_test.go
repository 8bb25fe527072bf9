package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/control/snapshot"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/node"
	"github.com/dilmun-keyvault/dilmun/internal/operator/provision"
	"github.com/dilmun-keyvault/dilmun/internal/storage/chunkstore"
	"github.com/dilmun-keyvault/dilmun/internal/storage/vfs"
)

func getChunkDirectory(t *testing.T, configPath string) string {
	config, err := node.LoadConfig(configPath)
	require.NoError(t, err)
	return filepath.Join(config.DataDirectory, "shards", "chunks")
}

func startHomeGroups(t *testing.T) *testFleet {
	f := planHomeGroups(t, 2)
	f.enrollGroup()
	f.runOrder("credential add backend --role create,sign,read,operate --out backend")
	f.backend = f.useProfile("backend/profile.json")
	return f
}

// replaceLostGroup kills group 1, and gives each of its seats to a new machine with the number of the node.
func (f *testFleet) replaceLostGroup() (lost []provision.Installation) {
	var hosts []string
	for number := seat.Count; number < 2*seat.Count; number++ {
		f.initHost(number, fmt.Sprintf("--replace %d --out replacements/%[1]d", number))
		hosts = append(hosts, f.getHost(number))
	}
	f.requireFailure("node 7 answers", "node replace --lost-group --requests replacements")
	lost = f.killGroup(1)
	f.requireFailure("has none for node 8", "node replace 7 --lost-group --requests replacements")
	f.proposeOrder("node replace --lost-group --requests replacements --host %s", strings.Join(hosts, ","))
	approvals := f.approveProposal("alice", "bob")
	f.startNodes(lost[:1])
	require.Eventually(f.t, func() bool { return f.getStatus().Nodes[seat.Count].IsReachable }, waitTimeout, pollInterval)
	f.requireFailure("node 7 answers", "fleet submit %s", approvals)
	f.killNode(seat.Count)
	f.runCommand("fleet submit %s", approvals)
	return lost
}

func (f *testFleet) updateBackendTopology() {
	document, err := os.ReadFile(f.getPath("operator/topology.json"))
	require.NoError(f.t, err)
	require.NoError(f.t, os.WriteFile(f.getPath("backend/topology.json"), document, 0o600))
}

func TestNewMachinesTakeTheNamesOfALostGroup(t *testing.T) {
	f := startHomeGroups(t)
	// About half of the labels have group 1 as their home.
	var keys []keyResult
	for index := range 24 {
		keys = append(keys, runJSON[keyResult](f.backend, "key create --scheme ed25519 --label wallet-%d --group %d", index, index%2)...)
	}
	profile, err := client.LoadProfile(f.getPath(f.profile))
	require.NoError(t, err)
	sdk, err := client.New(t.Context(), profile, client.Options{})
	require.NoError(t, err)
	defer sdk.Close()
	var certifiedIndex uint64
	for number := seat.Count; number < 2*seat.Count; number++ {
		status, err := sdk.GetNodeStatus(t.Context(), number)
		require.NoError(t, err)
		certifiedIndex = max(certifiedIndex, status.CertifiedIndex)
	}
	arguments := f.processes[seat.Count].Args
	chunkDirectory := getChunkDirectory(t, arguments[len(arguments)-1])
	require.Eventually(t, func() bool {
		pointer, _ := snapshot.ReadPointer(chunkstore.New(vfs.OS{}, chunkDirectory), snapshot.PointerName)
		return pointer != nil && pointer.Summary.Anchor.Index >= certifiedIndex
	}, waitTimeout, pollInterval)

	f.replaceLostGroup()
	var memberKeys []string
	for number := seat.Count; number < 2*seat.Count; number++ {
		installations := runJSON[provision.Installation](f.shell, "node install %s %s", manifestFlags, f.getHost(number))
		if number == seat.Count {
			require.NoError(t, os.CopyFS(getChunkDirectory(t, installations[0].ConfigPath), os.DirFS(chunkDirectory)))
		}
		f.startNodes(installations)
		requests, err := provision.LoadRequests(f.getPath(fmt.Sprint("replacements/", number)))
		require.NoError(t, err)
		memberKeys = append(memberKeys, fmt.Sprintf("%d:%x", number, requests[0].MemberKey[:]))
	}
	for number := seat.Count; number < 2*seat.Count; number++ {
		f.waitForState(number, client.NodeRejoining)
	}
	f.runOrder("fleet recover --from-snapshots --allow-no-shares --member-key %s", strings.Join(memberKeys, ","))
	f.runOrder("fleet resume-signing --group 1")
	f.runOrder("fleet checkpoint")
	f.updateBackendTopology()

	// The keys with an odd index are lost.
	for index := 0; index < len(keys); index += 2 {
		require.Equal(t, keys[index].KeyID, runJSON[keyResult](f.backend, "key find --scheme ed25519 --label wallet-%d", index)[0].KeyID)
	}
	f.backend.retryCommand("key create --scheme ed25519 --group 1")
	for index := range 6 {
		key := runJSON[keyResult](f.backend, "key create --scheme ed25519 --label new-%d --group %d", index, index%2)[0]
		f.backend.signAndVerify(key, key.PublicKey, "")
	}
	f.requireFailure("group 1 lacks the shares of its group key", "fleet move-root 1")
	require.Equal(t, client.NodeRepairing, f.getStatus().Nodes[seat.Count].State)
	f.runOrder("fleet declare-shards-lost --group 1")
	f.runCommand("fleet wait --all")
	f.runCommand("node drain 7")
	require.Contains(t, f.runCommand("status"), "shards of group 1 are declared lost")
	f.requireFailure("group 1 lacks the shares of its group key", "fleet move-root 1")
}

func TestFormerMachinesReturnAfterAFalseLoss(t *testing.T) {
	f := startHomeGroups(t)
	key := runJSON[keyResult](f.backend, "key create --scheme ed25519 --group 1")[0]
	f.startNodes(f.replaceLostGroup())
	f.runOrder("node replace 7 8 9 10 11 12 13 --withdraw")
	f.runCommand("fleet wait --all")
	f.updateBackendTopology()
	f.backend.signAndVerify(key, key.PublicKey, "")
}
