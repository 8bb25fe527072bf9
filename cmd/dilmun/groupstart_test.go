package main

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/operator/provision"
)

func TestLateGroupAppliesTheOrdersThatSkippedIt(t *testing.T) {
	f := startFleet(t)
	f.runOrder("credential add other --role create --out other")
	f.planGroup("add-groups")
	for machine := range seat.Count {
		f.initHost(machine, fmt.Sprintf("--host %s --out requests/%[1]s", f.getHost(machine)))
	}
	f.runOrder("fleet enroll --dir operator requests")
	_, enrolled := f.loadTopology()
	var installations []provision.Installation
	for machine := range seat.Count {
		installations = append(installations, runJSON[provision.Installation](f.shell, "node install %s %s", manifestFlags, f.getHost(machine))...)
	}
	f.runCommand("credential revoke backend --operator-key alice.key")

	f.startNodes(installations)
	f.runCommand("fleet wait --all")
	require.NoError(t, os.WriteFile(f.getPath("backend/topology.json"), enrolled.Document, 0o600))
	_, err := f.backend.tryCommand("key create --scheme ed25519 --group 1")
	require.Error(t, err)
	for _, status := range f.getStatus().Nodes[seat.Count:] {
		require.Greater(t, status.TopologyVersion, enrolled.Version)
	}
	f.useProfile("other/profile.json").runCommand("key create --scheme ed25519 --group 1")

	for number := seat.Count; number < 2*seat.Count; number++ {
		f.killNode(number)
	}
	f.requireFailure("groups [1]", "credential revoke other --operator-key alice.key")
}

func TestHandoverNeedsAnUnstartedGroup(t *testing.T) {
	f := startFleet(t)
	f.planGroup("add-groups")
	for machine := range seat.Count {
		f.initHost(machine, fmt.Sprintf("--host %s --out requests/%[1]s", f.getHost(machine)))
	}
	f.runOrder("fleet enroll --dir operator requests")
	_, err := f.tryCommand("fleet checkpoint")
	if err != nil {
		require.ErrorContains(t, err, fmt.Sprintf("exit status %d", approvalExitCode))
	}

	f.proposeOrder("fleet set-operators %s", f.createOperators("bob", "carol", "dave"))
	f.requireFailure("Keep the replaced keys", "fleet submit %s", f.approveProposal("bob", "carol"))
	_, err = f.tryCommand("fleet push")
	require.Error(t, err)
	f.runCommand("credential revoke backend --operator-key dave.key")
}
