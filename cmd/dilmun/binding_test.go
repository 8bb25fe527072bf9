package main

import (
	"crypto/ed25519"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/node"
	"github.com/dilmun-keyvault/dilmun/internal/operator/provision"
	"github.com/dilmun-keyvault/dilmun/internal/operator/rosterchain"
)

// removeBinding turns the result of `fleet init` into that of release 5de5922.
func removeBinding(f *testFleet) {
	path := f.getPath("operator/manifest.json")
	manifest, err := provision.LoadManifest(path)
	require.NoError(f.t, err)
	manifest.InitialOperators = manifest.InitialOperators.RemoveBinding()
	manifest.OperatorKey = manifest.InitialOperators.ComputeRootKey()
	require.NoError(f.t, os.WriteFile(path, encodeJSON(f.t, manifest), 0o600))
}

// replayHandover returns an order of the testers, to whom alice and bob have handed another fleet with release 5de5922.
func (f *testFleet) replayHandover() []byte {
	manifest, present := f.loadTopology()
	signDigest := func(digest [32]byte, names ...string) (signatures []topology.Signature) {
		for _, name := range names {
			key := f.loadKey(name + ".key")
			signatures = append(signatures, topology.Signature{PublicKey: roster.GetPublicKey(key), Bytes: ed25519.Sign(key, digest[:])})
		}
		return signatures
	}
	draft, testers := present.DraftSuccessor(), []string{"tester1", "tester2", "tester3"}
	draft.StartTerm(0)
	f.createOperators(testers...)
	draft.Operators.Members = nil
	for _, name := range testers {
		draft.Operators.Members = append(draft.Operators.Members, topology.Operator{Name: name, PublicKey: roster.GetPublicKey(f.loadKey(name + ".key"))})
	}
	const afterVersion = 100
	chainDigest := codec.ComputeDigest("handover", manifest.OperatorKey, manifest.InitialOperators.ComputeFirstAuthority().ChainDigest, draft.Operators, afterVersion)
	return encodeJSON(f.t, object{
		"format": 2, "topology": draft,
		"handovers": []object{
			{"operators": manifest.InitialOperators},
			{"operators": draft.Operators, "after_version": afterVersion, "approvals": signDigest(chainDigest, "alice", "bob")},
		},
		"approvals": signDigest(codec.ComputeDigest("approval", chainDigest, codec.ComputeDigest("topology", encodeJSON(f.t, draft))), testers...),
	})
}

func TestFleetOfRelease5de5922RefusesTheHandoverOfAnotherFleet(t *testing.T) {
	f := planFleet(t)
	removeBinding(f)
	f.enrollGroup()
	f.requireRefusedByNodes("names no cluster", f.replayHandover())

	f.proposeOrder("fleet checkpoint")
	require.Contains(t, f.submitProposal("alice", "bob"), "Bind the present operators to this cluster")
	f.requireRefusedByNodes("have been replaced", f.replayHandover())
	require.Len(t, runJSON[topology.OperatorSet](f.shell, "operator list")[0].Members, 3)
}

// Six hosts have the topology with a handover that release 5de5922 signed, and the checkpoint moves.
// The host of node 0 has the earlier topology, and loses its log.
func TestNodeRejoinsAfterAHandoverOfRelease5de5922(t *testing.T) {
	f := planFleet(t)
	removeBinding(f)
	f.enrollGroup()
	document := f.replayHandover()
	var installations []provision.Installation
	for number := range seat.Count {
		installations = append(installations, f.killNode(number))
		config, err := node.LoadConfig(installations[number].ConfigPath)
		require.NoError(t, err)
		if number == 0 {
			require.NoError(t, os.Remove(filepath.Join(config.DataDirectory, "log.db")))
			require.NoError(t, os.Remove(filepath.Join(config.DataDirectory, "shards", "log-copy.db")))
		} else {
			require.NoError(t, os.WriteFile(config.TopologyFile, document, 0o600))
		}
	}
	f.startNodes(installations[1:])
	for number := 1; number < seat.Count; number++ {
		f.waitForState(number, client.NodeCurrent)
	}
	_, signed := f.loadTopology()
	chain := rosterchain.Open(signed.Topology, 0)
	defer chain.Close()
	require.Eventually(t, func() bool {
		return chain.FetchNewest(t.Context(), []client.NodeStatus{{Node: 1, RosterVersion: 2}}).Version == 2
	}, waitTimeout, pollInterval, "two rotations")
	f.proposeOrder("fleet checkpoint")
	f.submitProposal("tester1", "tester2")
	f.startNodes(installations[:1])
	f.waitForState(0, client.NodeCurrent)
}
