package main

import (
	"crypto/ed25519"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/api/routing"
	"github.com/dilmun-keyvault/dilmun/internal/base/inputfile"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/network/pki"
	"github.com/dilmun-keyvault/dilmun/internal/operator/provision"
)

// createOperators returns the flags that name the operators. It makes the keys that do not exist.
func (s shell) createOperators(names ...string) (flags string) {
	for _, name := range names {
		if _, err := os.Stat(s.getPath(name + ".key")); err != nil {
			s.runCommand("operator keygen --out %s.key", name)
		}
		publicKey := roster.GetPublicKey(s.loadKey(name + ".key"))
		flags += fmt.Sprintf(" --operator %s=%x", name, publicKey[:])
	}
	return flags
}

func (s shell) loadKey(path string) ed25519.PrivateKey {
	key, err := inputfile.LoadEd25519Key(s.getPath(path))
	require.NoError(s.t, err)
	return key
}

func (s shell) proposeOrder(commandLine string, args ...any) {
	s.t.Helper()
	s.requireFailure(fmt.Sprintf("exit status %d: dilmun: ", approvalExitCode), commandLine, args...)
}

// approveProposal returns the names of the approval files.
func (s shell) approveProposal(names ...string) (paths string) {
	s.t.Helper()
	for _, name := range names {
		s.useProfile("").runCommand("operator approve %s/proposal.json --key %s.key --out %[2]s.json --yes", filepath.Dir(s.profile), name)
		paths += " " + name + ".json"
	}
	return paths
}

func (s shell) submitProposal(names ...string) string {
	s.t.Helper()
	return s.runCommand("fleet submit %s", s.approveProposal(names...))
}

// runOrder proposes an order, and has alice and bob approve it.
func (s shell) runOrder(commandLine string, args ...any) {
	s.t.Helper()
	s.proposeOrder(commandLine, args...)
	s.submitProposal("alice", "bob")
}

func (s shell) loadTopology() (*provision.Manifest, *topology.Signed) {
	manifest, err := provision.LoadManifest(s.getPath(filepath.Dir(s.profile), "manifest.json"))
	require.NoError(s.t, err)
	signed, err := manifest.GetTopology()
	require.NoError(s.t, err)
	return manifest, signed
}

func (s shell) requireRefusedByNodes(expected string, document []byte) {
	for node, result := range s.pushToNodes(document) {
		require.ErrorContains(s.t, result.err, expected, "node %d", node)
	}
}

type pushResult struct {
	version uint64
	err     error
}

// pushToNodes sends document to each node, past the SDK's own check.
func (s shell) pushToNodes(document []byte) (results []pushResult) {
	_, signed := s.loadTopology()
	roots, err := pki.LoadRoots(s.getPath(filepath.Dir(s.profile), "ca.crt"))
	require.NoError(s.t, err)
	router := routing.NewRouter(routing.Config{Roots: roots, GetTopology: func() *topology.Signed { return signed }})
	defer router.Close()
	for node := range signed.GetNodeCount() {
		response, err := router.GetNode(node).Cluster.PushTopology(s.t.Context(), &dilmunv1.PushTopologyRequest{Document: document})
		results = append(results, pushResult{response.GetVersion(), err})
	}
	return results
}

// The thief has the whole operator directory, with the CA's key, and one operator's key.
func TestOneOperatorWithTheCAObtainsNoShareAndAddsNoCredential(t *testing.T) {
	f := startFleet(t)
	key := f.backend.createKey("ed25519")
	f.requireFailure("requires the role", "sign %s --message-hex 00", key.KeyID)
	require.NoFileExists(t, f.getPath("operator/operator.key"))

	f.proposeOrder("credential add thief --role sign --out thief")
	f.requireFailure("1 valid approvals, expected 2", "fleet submit %s", f.approveProposal("alice", "alice"))
	f.useProfile("thief/profile.json").requireFailure("revoked or never added", "sign %s --message-hex 00", key.KeyID)

	// A complete machine for seat 6, with a genuine certificate, and a topology that only alice has signed.
	f.stopNode(6)
	f.runCommand("node init %s %s --listen-host %s --metrics-host %[3]s --allow-copy-on-write --replace 6 --out replacement", manifestFlags, f.getHost(7), f.getHost(6))
	f.proposeOrder("node replace 6 --request replacement/request-6.json")
	review, err := provision.LoadProposal(f.getPath("operator/proposal.json"))
	require.NoError(t, err)
	approval, err := review.Approve(f.loadKey("alice.key"))
	require.NoError(t, err)
	var pending struct{ Manifest provision.Manifest }
	var document map[string]json.RawMessage
	require.NoError(t, json.Unmarshal(readTestFile(t, f.getPath("operator/pending.json")), &pending))
	require.NoError(t, json.Unmarshal(pending.Manifest.Topology, &document))
	signature := topology.Signature{PublicKey: approval.PublicKey, Bytes: approval.Topology}
	document["topology"], document["approvals"] = encodeJSON(t, review.Draft), encodeJSON(t, []topology.Signature{signature, signature})

	pending.Manifest.Nodes[6].Replaced = nil
	require.NoError(t, os.WriteFile(f.getPath("forged.json"), encodeJSON(t, pending.Manifest), 0o600))
	f.startNodes(runJSON[provision.Installation](f.shell, "node install --manifest forged.json --dir %s", f.getHost(7)))
	f.waitForState(6, client.NodeRejoining)
	f.requireRefusedByNodes("1 valid approvals, expected 2", encodeJSON(t, document))
	require.NoError(t, json.Unmarshal(pending.Manifest.Topology, &document))
	signature.Bytes = approval.Orders[0]
	document["orders"] = encodeJSON(t, []object{{"order": review.Orders[0], "handover_count": 1, "approvals": []topology.Signature{signature, signature}}})
	f.pushToNodes(encodeJSON(t, document))
	f.runCommand("--profile backend/profile.json key refresh %s", key.KeyID)
	require.Equal(t, client.NodeRejoining, f.getStatus().Nodes[6].State)
	shardFiles, err := filepath.Glob(f.getPath(f.getHost(7), "nodes/6/data/shards/*[0-9]*"))
	require.NoError(t, err)
	require.Empty(t, shardFiles)

	// With a second approval, the same machine does obtain shares.
	f.submitProposal("alice", "carol")
	f.waitForState(6, client.NodeCurrent)
	shardFiles, err = filepath.Glob(f.getPath(f.getHost(7), "nodes/6/data/shards/*[0-9]*"))
	require.NoError(t, err)
	require.NotEmpty(t, shardFiles)
}

func readTestFile(t *testing.T, path string) []byte {
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	return data
}

func encodeJSON(t *testing.T, value any) []byte {
	data, err := json.Marshal(value)
	require.NoError(t, err)
	return data
}

func TestQuorumReplacesALostOperatorAndALostCAUnderLoad(t *testing.T) {
	f := startFleet(t)
	key := f.backend.createKey("ed25519")
	stopLoad := f.startLoad(key)
	require.NoError(t, errors.Join(os.Remove(f.getPath("alice.key")), os.Remove(f.getPath("operator/ca.key"))))

	f.proposeOrder("fleet set-operators %s", f.createOperators("bob", "carol", "dave"))
	require.Contains(t, f.submitProposal("bob", "carol"), "any 2 of these operators: bob")
	f.requireFailure("replace-ca", "fleet renew")
	f.requireFailure("only its first CA", "fleet retire-ca")
	f.proposeOrder("fleet replace-ca")
	f.submitProposal("carol", "dave")
	f.requireFailure("would be cut off", "fleet retire-ca")
	for machine := range 7 {
		f.installHost(machine)
	}
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		_, err := f.tryCommand("fleet retire-ca")
		require.ErrorContains(collect, err, provision.ErrNeedsApproval.Error())
	}, waitTimeout, pollInterval)
	f.submitProposal("bob", "dave")

	t.Log("a wiped node, whose topology file is from before the last order")
	f.stopNode(2)
	require.NoError(t, os.RemoveAll(f.getPath(f.getHost(2), "nodes/2/data")))
	require.NoError(t, os.Mkdir(f.getPath(f.getHost(2), "nodes/2/data"), 0o700))
	f.startNodes([]provision.Installation{{Node: 2, ConfigPath: f.getPath(f.getHost(2), "nodes/2/node.toml")}})
	f.runCommand("fleet wait --all")
	stopLoad()

	t.Log("a profile with the first operators and the first CA")
	firstRoots, err := pki.LoadRoots(f.getPath("backend/ca.crt"))
	require.NoError(t, err)
	_, err = tls.Dial("tcp", fmt.Sprint(f.getHost(0), ":", fleetPort+1), pki.NewClientConfig(firstRoots, 0))
	require.ErrorContains(t, err, "unknown authority")
	f.backend.signAndVerify(key, key.PublicKey, "")
	require.Contains(t, f.backend.runCommand("operator list"), "dave")
}

func TestSingleOperatorMigratesWithOneOrderAndAnyOperatorRevokes(t *testing.T) {
	s, _ := startLocalCluster(t, "")
	key := s.createKey("ed25519")
	for _, name := range []string{"first", "second"} {
		s.runCommand("credential add %s --role sign,read --out %[1]s", name)
	}
	require.Contains(t, s.runCommand("status"), "single operator")
	s.requireFailure("threshold is 2 of 2", "fleet set-operators %s", s.createOperators("alice", "bob"))
	s.requireFailure("expected 3 to 31 operators", "fleet set-operators")
	s.proposeOrder("fleet set-operators %s", s.createOperators("alice", "bob", "dave"))
	s.requireFailure("omits these changes of it:\n- Give CONTROL", "fleet set-operators %s", s.createOperators("alice", "bob", "carol"))
	_, err := s.tryCommand("fleet set-operators %s", s.createOperators("alice", "bob", "carol"))
	require.ErrorContains(t, err, "not yet in effect.\nSend")
	s.requireFailure("expected the proposal.json that an order wrote", "operator approve cluster/manifest.json --key alice.key --out alice.json")

	command := s.newCommand("operator approve cluster/proposal.json --key alice.key --out alice.json")
	command.Stdin = strings.NewReader("no\n")
	output, err := command.CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "Give CONTROL OF THE FLEET to any 2 of these operators: alice")
	require.NoFileExists(t, s.getPath("alice.json"))
	s.submitProposal("alice", "bob")
	require.NotContains(t, s.runCommand("status"), "single operator")

	_, migrated := s.loadTopology()
	draft := migrated.DraftSuccessor()
	draft.Operators = topology.OperatorSet{}
	draft.StartTerm(0)
	forged, err := topology.Sign(draft, s.loadKey("cluster/operator.key"))
	require.NoError(t, err)
	s.requireRefusedByNodes("have been replaced", forged.Document)

	// The revocation overtakes a proposal, which must not bring the credential back.
	first, second := s.useProfile("first/profile.json"), s.useProfile("second/profile.json")
	first.signAndVerify(key, key.PublicKey, "")
	s.proposeOrder("fleet configure --spare-shards 3")
	approvals := s.approveProposal("alice", "bob")
	second.requireFailure("not signed by one of this cluster's operators", "credential revoke first --operator-key cluster/operator.key")
	second.runCommand("credential revoke first --operator-key carol.key")
	s.runCommand("fleet submit %s", approvals)
	_, configured := s.loadTopology()
	require.Equal(t, 3, configured.Settings.SpareShards)
	first.requireFailure("revoked or never added", "sign %s --message-hex 00", key.KeyID)
	second.signAndVerify(key, key.PublicKey, "")

	// An order of `cluster up` also builds on a revocation that the directory has not seen.
	second.runCommand("credential revoke second --operator-key carol.key")
	s.runOrder("cluster up --dir cluster --spare-shards 4")
	second.requireFailure("revoked or never added", "sign %s --message-hex 00", key.KeyID)
}

func TestOperatorCannotVoidHerRemovalByRevoking(t *testing.T) {
	f := startFleet(t)
	key := f.backend.createKey("ed25519")
	for _, name := range []string{"first", "second", "third"} {
		f.runOrder("credential add %s --role sign,read --out %[1]s", name)
	}
	f.proposeOrder("fleet set-operators %s", f.createOperators("bob", "carol", "dave"))
	approvals := f.approveProposal("bob", "carol")

	t.Log("alice gives different revocations to two nodes, which merge them")
	_, base := f.loadTopology()
	for node, id := range []string{"first", "second"} {
		revoked, err := base.RevokeCredential(id, f.loadKey("alice.key"))
		require.NoError(t, err)
		profile, err := client.LoadProfile(f.getPath(f.profile))
		require.NoError(t, err)
		sdk, err := client.New(t.Context(), profile, client.Options{})
		require.NoError(t, err)
		_, err = sdk.PushNodeTopology(t.Context(), node, revoked.Document)
		sdk.Close()
		require.NoError(t, err)
	}
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		for _, node := range f.getStatus().Nodes {
			require.Equal(collect, base.Version+2, node.TopologyVersion)
		}
	}, waitTimeout, pollInterval)
	f.runCommand("fleet submit %s", approvals)
	require.NotContains(t, f.runCommand("operator list"), "alice")
	for _, id := range []string{"first", "second"} {
		f.useProfile(id+"/profile.json").requireFailure("revoked or never added", "sign %s --message-hex 00", key.KeyID)
	}

	_, removed := f.loadTopology()
	late, err := base.RevokeCredential("third", f.loadKey("alice.key"))
	require.NoError(t, err)
	forged, err := removed.AddSignatures(late)
	require.NoError(t, err)
	require.Nil(t, forged.FindCredential("third"))
	for node, receipt := range f.pushToNodes(forged.Document) {
		require.NoError(t, receipt.err)
		require.Equal(t, removed.Version, receipt.version, "node %d", node)
	}
	f.useProfile("third/profile.json").signAndVerify(key, key.PublicKey, "")
}

func TestApproverVerifiesTheRosterChainOfACheckpoint(t *testing.T) {
	s, cluster := startLocalCluster(t, "")
	s.proposeOrder("fleet set-operators %s", s.createOperators("alice", "bob", "carol"))
	s.submitProposal("alice", "bob")
	s.runCommand("key refresh %s", s.createKey("ed25519").KeyID)
	s.proposeOrder("fleet checkpoint")
	approver, genuine := s.useProfile(""), readTestFile(t, s.getPath("cluster/proposal.json"))
	for expected, change := range map[string]func(*roster.Roster){
		"is NOT roster version": func(checkpoint *roster.Roster) { checkpoint.Keys[3] = roster.GetPublicKey(s.loadKey("carol.key")) },
		"roster chain ends at":  func(checkpoint *roster.Roster) { checkpoint.Version += 1000 },
	} {
		var forged struct {
			Format int `json:"format"`
			topology.Proposal
		}
		require.NoError(t, json.Unmarshal(genuine, &forged))
		change(&forged.Draft.Groups[0].Checkpoint)
		require.NoError(t, os.WriteFile(s.getPath("forged.json"), encodeJSON(t, forged), 0o600))
		approver.requireFailure(expected, "operator approve forged.json --key alice.key --out refused.json --yes")
	}
	killNodes(t, cluster, 0, 1, 2)
	s.approveProposal("alice")
	killNodes(t, cluster, 3)
	approver.requireFailure("3 members confirm", "operator approve cluster/proposal.json --key bob.key --out refused.json --yes")
	require.NoFileExists(t, s.getPath("refused.json"))
	approver.runCommand("operator approve cluster/proposal.json --key bob.key --out bob.json --yes --skip-roster-check")
}

func TestOperatorDirectoryWorksAfterAdminIsRevoked(t *testing.T) {
	f := startFleet(t)
	key := f.backend.createKey("ed25519")
	f.runCommand("credential revoke admin --operator-key alice.key")
	f.requireFailure("revoked or never added", "key get %s", key.KeyID)
	f.runCommand("status")
	f.runCommand("node drain 6")
	f.stopNode(6)
	f.initHost(7, "--replace 6 --out replacement")
	f.runOrder("node replace 6 --request replacement/request-6.json")

	t.Log("a new admin.key takes effect with the next order")
	require.NoError(t, os.Remove(f.getPath("operator/admin.key")))
	f.runCommand("operator keygen --out operator/admin.key")
	f.requireFailure("does not match", "status")
	f.runOrder("fleet configure --spare-shards 3")
	f.runCommand("status")
}
