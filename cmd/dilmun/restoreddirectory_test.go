package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/control/startup"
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

// The root is down while nodes 8 and 9 move to new machines, so only the orders of group 1 have their addresses.
func TestRestoredDirectoryRecoversAGroupAtTheAddressesOfItsOrders(t *testing.T) {
	f := startHomeGroups(t)
	restored := f.copyOperatorDirectory("restored")
	f.killGroup(0)
	f.killNodes(8, 9)
	f.initHost(8, "--replace 8 --out replacements")
	f.initHost(9, "--replace 9 --out replacements")
	f.runOrder("node replace --requests replacements --host %s,%s", f.getHost(8), f.getHost(9))
	for _, number := range []int{8, 9} {
		f.installHost(number)
		f.waitForState(number, client.NodeCurrent)
	}
	installations := f.killGroup(1)
	manifest, _ := f.loadTopology()
	for _, installation := range installations {
		require.NoError(t, os.Remove(filepath.Join(startup.GetDefaultWitnessDirectory(), startup.GetWitnessName(manifest.ClusterID, installation.Node))))
	}
	f.startNodes(installations[:5])
	for _, installation := range installations[:5] {
		f.waitForState(installation.Node, client.NodeUnproven)
	}
	restored.runOrder("fleet recover")
	f.waitForState(8, client.NodeCurrent)
}
