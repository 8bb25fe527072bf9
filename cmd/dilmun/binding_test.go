package main

import (
	"crypto/ed25519"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/operator/provision"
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
