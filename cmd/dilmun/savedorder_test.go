package main

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/api/routing"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/network/pki"
	"github.com/dilmun-keyvault/dilmun/internal/operator/provision"
	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

// copyOperatorDirectory returns a shell with the profile of the copy.
func (f *testFleet) copyOperatorDirectory(name string) shell {
	require.NoError(f.t, os.CopyFS(f.getPath(name), os.DirFS(f.getPath("operator"))))
	return f.useProfile(name + "/profile.json")
}

// killGroup returns the argument with which startNodes starts the group again.
func (f *testFleet) killGroup(group int) (installations []provision.Installation) {
	for index := range seat.Count {
		installations = append(installations, f.killNode(group*seat.Count+index))
	}
	return installations
}

// saveOrder gives an order that no quorum confirms.
func (s shell) saveOrder(commandLine string) {
	s.t.Helper()
	s.proposeOrder("%s", commandLine)
	s.requireFailure("The order is saved", "fleet submit %s", s.approveProposal("alice", "bob"))
}

func TestChecksOfAnOrderFindARunningNode(t *testing.T) {
	f := startFleet(t)
	f.runOrder("fleet replace-ca")
	declaring, retiring := f.copyOperatorDirectory("declaring"), f.copyOperatorDirectory("retiring")
	installations := f.killGroup(0)
	declaring.saveOrder("node declare-lost 6")
	retiring.saveOrder("fleet retire-ca")
	for machine := range 6 {
		f.installHost(machine)
	}
	f.startNodes(installations)
	f.runCommand("fleet wait --all")
	declaring.requireFailure("node 6 is running", "fleet push")
	retiring.requireFailure("node 6 would be cut off", "fleet push")

	t.Log("only its peers reach node 6")
	path := f.killNode(6).ConfigPath
	sdk := f.openClient()
	waitForPeerViews := func(expected client.NodeState) {
		for peer := range 6 {
			require.Eventually(t, func() bool {
				status, err := sdk.GetNodeStatus(t.Context(), peer)
				return err == nil && status.Seats[6].State == expected
			}, waitTimeout, pollInterval/10, "node %d sees node 6 as %s", peer, expected)
		}
	}
	waitForPeerViews(client.NodeUnreachable)
	require.NoError(t, os.WriteFile(path, []byte(strings.Replace(string(readTestFile(t, path)), fmt.Sprint(":", fleetPort+1), fmt.Sprint(":", fleetPort+10), 1)), 0o600))
	f.startNodes(installations)
	waitForPeerViews(client.NodeCurrent)
	f.requireFailure("node 6 may be cut off", "fleet retire-ca")

	t.Log("the opposite order ends the refusal")
	declaring.runOrder("node readmit 6")
	declaring.runCommand("fleet push")
}

func TestResolutionThatTakesOverAGroupIsPushed(t *testing.T) {
	f := planFleet(t)
	f.enrollGroup()
	other, installations := f.copyOperatorDirectory("other"), f.killGroup(0)
	other.saveOrder("fleet configure --spare-shards 5")
	f.startNodes(installations)
	f.addGroup("add-groups")
	other.proposeOrder("fleet push")
	require.Contains(t, other.submitProposal("alice", "bob"), "of 14 nodes accepted")
}

func TestRevocationSendsNoSavedOrderAgainstARunningNode(t *testing.T) {
	f := startFleet(t)
	installations := f.killGroup(0)
	f.saveOrder("node declare-lost 6")
	f.startNodes(installations)
	f.backend.runCommand("fleet wait --all")
	f.runOrder("credential revoke backend")
	_, signed := f.loadTopology()
	testenv.ExpectFailure(t, "A saved order can skip its checks", func(t require.TestingT) { require.False(t, signed.GetMember(6).Lost) })
}

func TestDiscardedGroupServesNoCreation(t *testing.T) {
	f := startFleet(t)
	enrollGroup := func(directory string, firstMachine int) (installations []provision.Installation) {
		s := f.useProfile(directory + "/profile.json")
		hosts := ""
		for index := range seat.Count {
			hosts += fmt.Sprintf("%s,zone-%d\n", f.getHost(firstMachine+index), index)
		}
		require.NoError(t, os.WriteFile(f.getPath("added.csv"), []byte(hosts), 0o600))
		s.runCommand("fleet add-groups --hosts added.csv --port %d", fleetPort)
		const hostFlags = "--manifest %s/manifest.json --dir %s"
		for machine := firstMachine; machine < firstMachine+seat.Count; machine++ {
			s.runCommand("node init "+hostFlags+" --host %[2]s --listen-host %[2]s --metrics-host %[2]s --allow-copy-on-write --out %[1]s/requests", directory, f.getHost(machine))
		}
		s.runOrder("fleet enroll %s/requests", directory)
		for machine := firstMachine; machine < firstMachine+seat.Count; machine++ {
			installations = append(installations, runJSON[provision.Installation](s, "node install "+hostFlags, directory, f.getHost(machine))...)
		}
		return installations
	}
	other := f.copyOperatorDirectory("other")
	installations := enrollGroup("other", 10)
	enrollGroup("operator", 20)
	f.runCommand("fleet push")
	_, discarded := other.loadTopology()
	other.requireFailure("stop the nodes at", "fleet push")
	other.submitProposal("alice", "bob")
	_, resolved := other.loadTopology()
	f.startNodes(installations)

	router := routing.NewRouter(routing.Config{Roots: pki.AnyAuthority, GetTopology: func() *topology.Signed { return discarded }})
	defer router.Close()
	require.Eventually(t, func() bool {
		receipt, err := router.GetNode(seat.Count).Cluster.PushTopology(t.Context(), &dilmunv1.PushTopologyRequest{Document: resolved.Document})
		return err == nil && receipt.GetIsLogged() && receipt.GetIsCurrent()
	}, waitTimeout, pollInterval)
	capacity, err := router.GetNode(seat.Count).Placement.GetCapacity(t.Context(), &dilmunv1.GetCapacityRequest{})
	require.NoError(t, err)
	require.False(t, capacity.GetIsServing())
}

// The directory trusts only the new CA, so it gets answers from 3 members.
func TestSavedRetirementCutsOffNoMajority(t *testing.T) {
	f := planFleet(t)
	f.enrollGroup()
	f.runOrder("fleet replace-ca")
	retiring := f.copyOperatorDirectory("retiring")
	installations := f.killGroup(0)
	retiring.saveOrder("fleet retire-ca")
	for machine := range 3 {
		f.installHost(machine)
	}
	f.startNodes(installations)
	f.runCommand("fleet wait --all")
	retiring.requireFailure("would be cut off", "fleet push")
	retiring.proposeOrder("fleet replace-ca")
	retiring.requireFailure("would be cut off", "fleet submit %s", retiring.approveProposal("alice", "bob"))

	f.killGroup(0)
	for machine := range seat.Count {
		f.installHost(machine)
	}
	f.runCommand("fleet wait --all")
	retiring.runCommand("fleet push")
}
