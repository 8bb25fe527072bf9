package main

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/operator/provision"
)

func (f *testFleet) killNodes(nodes ...int) {
	for _, node := range nodes {
		require.NoError(f.t, f.processes[node].Process.Kill())
		require.Error(f.t, f.processes[node].Wait())
		delete(f.processes, node)
	}
}

func (f *testFleet) restartNodes(nodes ...int) {
	for _, node := range nodes {
		f.startNodes([]provision.Installation{{Node: node, ConfigPath: provision.Host{Directory: f.getPath(f.getHost(node))}.GetConfigPath(node)}})
	}
}

func TestSubmitRefusesAnOrderAgainstANodeThatHasReturned(t *testing.T) {
	f := startFleet(t)
	f.runOrder("fleet replace-ca")
	for machine := range 6 {
		f.installHost(machine)
	}
	for command, expected := range map[string]string{"node declare-lost 6": "is running", "fleet retire-ca": "would be cut off"} {
		f.killNodes(6)
		// The nodes load their new certificates in the background.
		require.Eventually(t, func() bool {
			_, err := f.tryCommand("%s", command)
			return err != nil && strings.Contains(err.Error(), provision.ErrNeedsApproval.Error())
		}, waitTimeout, pollInterval)
		f.restartNodes(6)
		f.waitForState(6, client.NodeCurrent)
		f.requireFailure(expected, "fleet submit %s", f.approveProposal("alice", "bob"))
	}
	f.requireFailure("is no approval", "operator approve operator/proposal.json --key alice.key --out operator/manifest.json --yes")

	t.Log("a node that is declared lost is not reported as a second machine")
	f.killNodes(6)
	f.runOrder("node declare-lost 6")
	require.Contains(t, f.getStatus().Nodes[6].Remedy, "declared lost")
	f.restartNodes(6)
	f.waitForState(6, client.NodeFrozen)
	require.NotContains(t, f.runCommand("status --json"), "member_superseded")
}

func TestSubmitRepeatsTheChecksOfAReplacement(t *testing.T) {
	f := startFleet(t)
	key := f.backend.createKey("ed25519")
	f.initHost(7, "--replace 3 --out replacement")
	const replaceCommand = "node replace 3 --request replacement/request-3.json"
	f.proposeOrder(replaceCommand)
	f.killNodes(4, 5, 6)
	f.waitForState(4, client.NodeUnreachable)
	f.requireFailure("may hold shares that the group needs", "fleet submit %s", f.approveProposal("alice", "bob"))
	f.backend.signAndVerify(key, key.PublicKey, "")

	t.Log("the group applies a forced replacement while its withdrawal awaits approval")
	f.proposeOrder(replaceCommand + " --force")
	f.requireFailure("may still take effect", "fleet submit %s", f.approveProposal("alice", "bob"))
	f.proposeOrder("node replace 3 --withdraw")
	approvals := f.approveProposal("alice", "bob")
	f.restartNodes(4, 5, 6)
	_, ordered := f.loadTopology()
	sdk := f.openClient()
	require.Eventually(t, func() bool {
		_, err := sdk.PushTopology(t.Context(), ordered.Document)
		return err == nil
	}, waitTimeout, pollInterval)
	f.requireFailure("has already applied the replacement", "fleet submit %s", approvals)
	manifest, _ := f.loadTopology()
	require.Equal(t, ordered.GetMember(3).Replacement.MemberKey, manifest.Nodes[3].Request.MemberKey)
}

func TestRestoredDirectoryRecordsTheRequestOfARunningNode(t *testing.T) {
	f := startFleet(t)
	manifest, _ := f.loadTopology()
	request := manifest.Nodes[3].Request
	// A backup from before a group's enrollment has such entries.
	manifest.Nodes[3] = provision.ManifestNode{Placement: manifest.Nodes[3].Placement}
	require.NoError(t, os.WriteFile(f.getPath("operator/manifest.json"), encodeJSON(t, manifest), 0o600))
	f.requireFailure("lacks the request of node 3", "fleet renew")
	require.Contains(t, f.runCommand("node replace 3 --request %s/nodes/3/request.json", f.getHost(3)), "no order is needed")
	f.runCommand("fleet renew")
	f.installHost(3)
	manifest, signed := f.loadTopology()
	require.True(t, manifest.IsEnrolled(request))
	require.Zero(t, signed.GetMember(3).Replacement)
}

func (s shell) openClient() *client.Client {
	profile, err := client.LoadProfile(s.getPath(s.profile))
	require.NoError(s.t, err)
	sdk, err := client.New(s.t.Context(), profile, client.Options{})
	require.NoError(s.t, err)
	s.t.Cleanup(func() { sdk.Close() })
	return sdk
}
