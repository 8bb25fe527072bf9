package main

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/operator/provision"
	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

// Group 1 applies one directory's replacement of node 9, and is down while the other directory's replacement resolves the conflict.
func TestOrdersFailWhileADiscardedReplacementKeepsItsSeat(t *testing.T) {
	f := planFleet(t)
	f.enrollGroup()
	f.addGroup("add-groups")
	other := f.copyOperatorDirectory("other")
	f.initHost(7, "--replace 9 --out discarded")
	f.initHost(8, "--replace 9 --out kept")
	sdk := f.openClient()

	firstGroup := f.killGroup(0)
	other.saveOrder("node replace 9 --force --request discarded/request-9.json --host " + f.getHost(7))
	require.Eventually(t, func() bool {
		members, err := sdk.FetchRoster(t.Context(), 1)
		return err == nil && members.Serials[9%seat.Count] == 1
	}, waitTimeout, pollInterval)
	secondGroup := f.killGroup(1)
	f.startNodes(firstGroup)
	for node := range seat.Count {
		f.waitForState(node, client.NodeCurrent)
	}
	f.saveOrder("node replace 9 --force --request kept/request-9.json --host " + f.getHost(8))
	f.startNodes(secondGroup[:1])
	require.Eventually(t, func() bool { return sdk.FetchTopologyReceipts(t.Context())[seat.Count].Err == nil }, waitTimeout, pollInterval)
	f.saveOrder("fleet push")
	f.startNodes(secondGroup)
	f.runCommand("fleet wait")

	const expected = "the machine of a discarded order holds the seat of node 9"
	f.requireFailure(expected, "fleet push")
	f.requireFailure(expected, "node replace 9 --request kept/request-9.json")
	f.requireFailure(expected, "fleet checkpoint")
	f.runOrder("credential add reader --role read --out reader")
	manifest, err := provision.LoadManifest(f.getPath(filepath.Dir(f.profile), "manifest.json"))
	require.NoError(t, err)
	require.NotNil(t, manifest.Nodes[9].Replaced, "`node install` would erase the machine that holds the seat")
	members, err := sdk.FetchRoster(t.Context(), 1)
	require.NoError(t, err)
	testenv.ExpectFailure(t, "A discarded replacement can keep its seat", func(t require.TestingT) { require.EqualValues(t, 2, members.Serials[9%seat.Count]) })

	f.initHost(9, "--replace 9 --out next")
	f.runOrder("node replace 9 --request next/request-9.json --host %s", f.getHost(9))
	f.killNode(9)
	f.installHost(9)
	f.runCommand("fleet wait --all")
	f.runCommand("fleet push")
}
