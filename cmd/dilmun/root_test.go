package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/node"
	"github.com/dilmun-keyvault/dilmun/internal/operator/provision"
)

func TestOrdersNeedOnlyTheGroupsThatTheyConcern(t *testing.T) {
	s, cluster := startLocalCluster(t, "--nodes 14")
	var keys []keyResult
	for group := range 2 {
		keys = append(keys, runJSON[keyResult](s, "key create --scheme ed25519 --group %d", group)...)
	}
	// The nodes do not watch this copy's topology file.
	operator := s.copyOperator("operator")
	setGroup := func(group int, isRunning bool) {
		for node := group * seat.Count; node < (group+1)*seat.Count; node++ {
			if isRunning {
				require.NoError(t, cluster.StartNode(t.Context(), node))
			} else {
				killNodes(t, cluster, node)
			}
		}
	}

	t.Log("group 1 is down")
	setGroup(1, false)
	type orderResult struct {
		UnconfirmedGroups []int `json:"unconfirmed_groups"`
	}
	require.Equal(t, []int{1}, runJSON[orderResult](operator, "credential add backend --role sign,read --out backend")[0].UnconfirmedGroups)
	operator.runCommand("credential add revoked --role sign,read --out revoked")
	operator.requireFailure("members of groups [1] confirmed", "credential revoke revoked")
	operator.runCommand("fleet checkpoint")
	require.Len(t, runJSON[keyResult](s, "key list --group 0"), 1)
	setGroup(1, true)
	backend := s.useProfile("backend/profile.json")
	require.Eventually(t, func() bool {
		_, err := backend.tryCommand("sign %s --message-hex %s", keys[1].KeyID, testDigest)
		return err == nil
	}, waitTimeout, pollInterval, "group 1 fetches the versions that it has missed")

	t.Log("the root is down")
	s.runCommand("fleet wait --all")
	setGroup(0, false)
	operator.requireFailure(rootRefusal, "fleet configure --spare-shards 5")
	killNodes(t, cluster, 8, 10, 12)
	s.runCommand("node declare-lost 8 10 12")
	s.runCommand("node replace 8 10 12")
	for _, node := range []int{8, 10, 12} {
		s.runCommand("cluster start-node --dir cluster %d", node)
	}
	for _, node := range []int{8, 10, 12} {
		s.waitForState(node, client.NodeCurrent)
	}
	require.Len(t, runJSON[keyResult](s, "key list --group 1"), 1)
	operator.runCommand("fleet move-root 1")
	operator.runCommand("fleet configure --spare-shards 3")

	t.Log("the former root follows the new one")
	setGroup(0, true)
	s.runCommand("fleet wait --all")
	s.runCommand("fleet push")
	_, signed := s.loadTopology()
	require.Equal(t, []any{uint16(1), 3, uint64(1)}, []any{signed.Root.Group, signed.Settings.SpareShards, signed.GetMember(10).Replacement.Serial})
	s.useProfile("revoked/profile.json").requireFailure("revoked or never added", "sign %s --message-hex 00", keys[0].KeyID)
	killNodes(t, cluster, 7, 9, 11)
	backend.signAndVerify(keys[1], keys[1].PublicKey, "")
}

// Only the root has the handover when another directory moves the root.
func TestSecondMoveOfTheRootUnitesAHandoverAndAConflictingBody(t *testing.T) {
	f := planFleet(t)
	f.enrollGroup()
	f.addGroup("add-groups")
	f.backend = f.useProfile("backend/profile.json")
	f.runOrder("credential add backend --role create --out backend")
	f.backend.runCommand("key create --scheme ed25519 --group 1")
	other, second := f.copyOperatorDirectory("other"), f.killGroup(1)
	f.proposeOrder("fleet set-operators %s", f.createOperators("dave", "erin", "frank"))
	f.requireFailure("groups [1] confirmed", "fleet submit %s", f.approveProposal("alice", "bob", "dave", "erin"))
	first := f.killGroup(0)
	f.startNodes(second)
	for node := seat.Count; node < 2*seat.Count; node++ {
		other.waitForState(node, client.NodeCurrent)
	}
	other.runOrder("fleet move-root 1")
	f.startNodes(first)
	f.runCommand("fleet wait --all")

	f.requireFailure("`dilmun fleet move-root` supersedes both", "fleet push")
	f.proposeOrder("fleet move-root 0")
	require.Contains(t, f.submitProposal("alice", "bob", "dave", "erin"), "14 of 14 nodes accepted")
	other.runCommand("fleet push")
	require.NotContains(t, other.runCommand("operator list"), "alice")
}

// The former root returns with a credential that no other group had.
func TestCommandsNameAConflictWithTheFormerRoot(t *testing.T) {
	const conflict = "have a topology that conflicts with the root's"
	f := startHomeGroups(t)
	keys := append(runJSON[keyResult](f.backend, "key create --scheme ed25519 --group 0"), runJSON[keyResult](f.backend, "key create --scheme ed25519 --group 1")...)
	other, second := f.copyOperatorDirectory("other"), f.killGroup(1)
	f.runOrder("credential add early --role sign,read --out early")
	f.runOrder("credential add kept --role sign,read --out kept")
	first := f.killGroup(0)
	f.startNodes(second)
	for node := seat.Count; node < 2*seat.Count; node++ {
		other.waitForState(node, client.NodeCurrent)
	}
	other.runOrder("fleet move-root 1")
	other.proposeOrder("fleet configure --spare-shards 5")
	approvals := other.approveProposal("alice", "bob")
	f.startNodes(first)
	f.runCommand("fleet wait --all")

	for _, s := range []shell{f.shell, other} {
		require.Contains(t, s.runCommand("status"), "topology_conflict")
	}
	other.requireFailure(conflict, "fleet submit %s", approvals)
	other.requireFailure(conflict, "credential add late --role sign,read --out late")
	other.requireFailure("Add --root 1", "credential revoke early")

	t.Log("one operator revokes a credential of one side, and one of both")
	other.requireFailure("names no credential", "credential revoke absent --operator-key alice.key")
	other.runCommand("credential revoke early --operator-key alice.key")
	early := f.useProfile("early/profile.json")
	early.requireFailure("revoked or never added", "sign %s --message-hex 00", keys[0].KeyID)
	other.runCommand("credential revoke backend --operator-key alice.key")
	for _, key := range keys {
		f.backend.requireFailure("revoked or never added", "sign %s --message-hex 00", key.KeyID)
	}

	t.Log("the printed remedy revokes the other side's credential, and ends the conflict")
	other.runOrder("credential revoke kept --root 1")
	f.useProfile("kept/profile.json").requireFailure("revoked or never added", "sign %s --message-hex 00", keys[0].KeyID)
	require.NotContains(t, other.runCommand("status"), "topology_conflict")
	other.runOrder("credential add late --role sign,read --out late")
}

// Two directories have given 3 members and 4 members conflicting versions, as an earlier release could.
func TestOrderUnitesThreeMembersWhoseBodyConflictsWithAHandover(t *testing.T) {
	f := planFleet(t)
	f.enrollGroup()
	other, installations := f.copyOperatorDirectory("other"), f.killGroup(0)
	signOffline := func(s shell, giveOrder func(*provision.Operator) error) *topology.Signed {
		operator, err := provision.OpenOperator(s.getPath(filepath.Dir(s.profile)))
		require.NoError(t, err)
		defer operator.Close()
		require.ErrorIs(t, giveOrder(operator), provision.ErrNeedsApproval)
		s.approveProposal("alice", "bob")
		_, err = operator.SubmitApprovals([]string{s.getPath("alice.json"), s.getPath("bob.json")}, func(*topology.Review) error { return nil })
		require.NoError(t, err)
		return operator.Topology
	}
	f.createOperators("dave")
	handedOver := signOffline(f.shell, func(operator *provision.Operator) error {
		operators := operator.Topology.Operators.RemoveBinding()
		operators.Members[2] = topology.Operator{Name: "dave", PublicKey: roster.GetPublicKey(f.loadKey("dave.key"))}
		return operator.SetOperators(operators)
	})
	conflicting := signOffline(other, func(operator *provision.Operator) error {
		return operator.UpdateSettings(topology.Settings{SpareShards: 3})
	})
	for number, installation := range installations {
		config, err := node.LoadConfig(installation.ConfigPath)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(config.TopologyFile, map[bool][]byte{true: conflicting.Document, false: handedOver.Document}[number < 3], 0o600))
	}
	f.startNodes(installations)
	f.runCommand("fleet wait --all")
	for _, s := range []shell{f.shell, other} {
		require.Contains(t, s.runCommand("fleet push"), "7 of 7 nodes accepted")
	}
	f.runOrder("fleet configure --spare-shards 5")
}

func TestOneOrderReplacesTheMachinesOfTwoZones(t *testing.T) {
	f := startFleet(t)
	key := f.backend.createKey("ed25519")
	f.killNodes(1, 4)
	f.initHost(7, "--replace 1 --out replacements/first")
	f.initHost(8, "--replace 4 --out replacements/second")
	f.requireFailure("lacks the request of node 2", "node replace 1 2 --requests replacements")
	f.requireFailure("expected one for each of the nodes [1 4]", "node replace --requests replacements --host %s", f.getHost(7))
	f.runOrder("node replace --requests replacements --host %s,%s", f.getHost(7), f.getHost(8))
	f.installHost(7)
	f.installHost(8)
	f.runCommand("fleet wait --all")
	_, signed := f.loadTopology()
	require.Empty(t, signed.Orders, "the same approvals publish the addresses")
	f.killNodes(0, 2, 3)
	require.ElementsMatch(t, []int{1, 4, 5, 6}, f.backend.signAndVerify(key, key.PublicKey, "").Signers)
}

// Three members confirm a declare-lost, and the other four log a handover without it.
func TestStatusNamesALossThatAHandoverHasOvertaken(t *testing.T) {
	f := startFleet(t)
	other := f.copyOperatorDirectory("other")
	killNodes := func(nodes ...int) (installations []provision.Installation) {
		for _, node := range nodes {
			installations = append(installations, f.killNode(node))
		}
		return installations
	}
	majority := killNodes(1, 4, 5, 6)
	other.runOrder("node declare-lost 1")
	minority := killNodes(0, 2, 3)
	f.startNodes(majority)
	for _, installation := range majority {
		f.waitForState(installation.Node, client.NodeCurrent)
	}
	f.proposeOrder("fleet set-operators %s", f.createOperators("alice", "bob", "dave"))
	f.submitProposal("alice", "bob")
	f.startNodes(minority)
	require.Eventually(t, func() bool { return strings.Contains(f.getStatus().Nodes[2].Remedy, "`dilmun node readmit 1`") }, waitTimeout, pollInterval)

	f.runOrder("node readmit 1")
	f.runCommand("fleet wait --all")
	killNodes(4, 5, 6)
	f.backend.retryCommand("key create --scheme ed25519")
}
