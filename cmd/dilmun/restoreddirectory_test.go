package main

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/network/pki"
	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

// The profile has a foreign CA, so it refuses every node's certificate, as it would after their expiry.
func TestRestoredDirectoryRenewsCertificatesThatItRefuses(t *testing.T) {
	f := planFleet(t)
	f.enrollGroup()
	restored := f.copyOperatorDirectory("restored")
	f.runOrder("fleet configure --spare-shards 3")
	f.installHost(0)
	caPEM, _, err := pki.CreateAuthority("foreign")
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(f.getPath("restored/foreign.crt"), caPEM, 0o600))
	path := f.getPath(restored.profile)
	require.NoError(t, os.WriteFile(path, []byte(strings.Replace(string(readTestFile(t, path)), "ca.crt", "foreign.crt", 1)), 0o600))
	restored.runCommand("fleet renew")
	f.runCommand("node install --manifest restored/manifest.json --dir %s", f.getHost(0))
}

// The restored directory cannot know of the unpushed group, whose topology voids the handover.
func TestUnpushedGroupIsInstalledAgainAfterAHandoverThatLackedIt(t *testing.T) {
	f := planFleet(t)
	f.enrollGroup()
	f.planGroup("add-groups")
	restored := f.copyOperatorDirectory("restored")
	for machine := range seat.Count {
		f.initHost(machine, fmt.Sprintf("--host %s --out requests/%[1]s", f.getHost(machine)))
	}
	f.runOrder("fleet enroll requests")
	// Node 0 would read the topology of its host, and pass it on.
	f.killNode(0)
	f.runCommand("node install %s %s", manifestFlags, f.getHost(0))
	restored.runOrder("fleet set-operators %s", f.createOperators("alice", "bob", "dave"))
	restored.runOrder("fleet enroll requests")
	_, err := f.tryCommand("node install --manifest restored/manifest.json --dir %s", f.getHost(0))
	testenv.ExpectFailure(t, "A handover misses an unpushed group", func(t require.TestingT) { require.NoError(t, err) })
}

func TestRestoredDirectoryWithASavedOrderReachesNodesOfANewCA(t *testing.T) {
	f := planFleet(t)
	f.enrollGroup()
	restored := f.copyOperatorDirectory("restored")
	f.runOrder("fleet replace-ca")
	f.killGroup(0)
	restored.saveOrder("fleet configure --spare-shards 3")
	for machine := range seat.Count {
		f.installHost(machine)
	}
	f.runCommand("fleet wait --all")
	restored.runOrder("fleet push")
	_, confirmed := f.loadTopology()
	_, resolved := restored.loadTopology()
	require.Equal(t, confirmed.CACertificates, resolved.CACertificates)
	require.Equal(t, confirmed.Settings, resolved.Settings)
}
