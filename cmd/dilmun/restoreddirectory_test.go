package main

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/network/pki"
	"github.com/dilmun-keyvault/dilmun/internal/operator/provision"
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

// The root tells the restored directory of the group, which has not started.
func TestUnpushedGroupIsInstalledAgainAfterAHandoverThatLackedIt(t *testing.T) {
	f := planFleet(t)
	f.enrollGroup()
	f.planGroup("add-groups")
	restored := f.copyOperatorDirectory("restored")
	for machine := range seat.Count {
		f.initHost(machine, fmt.Sprintf("--host %s --out requests/%[1]s", f.getHost(machine)))
	}
	f.runOrder("fleet enroll requests")
	f.killNode(0)
	f.runCommand("node install %s %s", manifestFlags, f.getHost(0))
	restored.proposeOrder("fleet set-operators %s", f.createOperators("alice", "bob", "dave"))
	restored.requireFailure("Keep the replaced keys", "fleet submit %s", restored.approveProposal("alice", "bob"))
	restored.runCommand("fleet enroll requests")
	f.runCommand("node install --manifest restored/manifest.json --dir %s", f.getHost(0))
}

func TestRestoredDirectoryWithAFailedOrderReachesNodesOfANewCA(t *testing.T) {
	f := planFleet(t)
	f.enrollGroup()
	restored := f.copyOperatorDirectory("restored")
	f.runOrder("fleet replace-ca")
	f.killGroup(0)
	restored.requireFailure(rootRefusal, "fleet configure --spare-shards 3")
	for machine := range seat.Count {
		f.installHost(machine)
	}
	f.runCommand("fleet wait --all")
	f.runOrder("fleet replace-ca")
	for machine := range seat.Count {
		f.installHost(machine)
	}
	require.Eventually(t, func() bool {
		_, err := f.tryCommand("fleet retire-ca")
		return strings.Contains(err.Error(), provision.ErrNeedsApproval.Error())
	}, waitTimeout, pollInterval)
	f.submitProposal("alice", "bob")
	restored.runCommand("fleet push")
	_, confirmed := f.loadTopology()
	_, resolved := restored.loadTopology()
	require.Equal(t, confirmed.CACertificates, resolved.CACertificates)
	require.Equal(t, confirmed.Settings, resolved.Settings)
}
