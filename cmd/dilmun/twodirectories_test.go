package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/operator/provision"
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

// failOrder gives an order that fails at its submission, and checks that the directory has not saved it.
func (s shell) failOrder(expected, commandLine string) {
	s.t.Helper()
	s.proposeOrder("%s", commandLine)
	_, before := s.loadTopology()
	s.requireFailure(expected, "fleet submit %s", s.approveProposal("alice", "bob"))
	_, after := s.loadTopology()
	require.True(s.t, before.IsEqual(after), "the directory has saved the order")
}

const (
	rootRefusal  = "the order is refused, and has changed nothing"
	groupRefusal = "reports that it has stored the order"
)

func TestChecksOfAnOrderFindARunningNode(t *testing.T) {
	f := startFleet(t)
	f.runOrder("fleet replace-ca")
	declaring, retiring := f.copyOperatorDirectory("declaring"), f.copyOperatorDirectory("retiring")
	installations := f.killGroup(0)
	declaring.failOrder(groupRefusal, "node declare-lost 6")
	retiring.failOrder(rootRefusal, "fleet retire-ca")
	for machine := range 6 {
		f.installHost(machine)
	}
	f.startNodes(installations)
	f.runCommand("fleet wait --all")
	declaring.requireFailure("node 6 is running", "fleet submit %s", declaring.approveProposal("alice", "bob"))
	retiring.requireFailure("node 6 would be cut off", "fleet submit %s", retiring.approveProposal("alice", "bob"))

	t.Log("no later order sends the failed ones")
	retiring.runCommand("fleet push")
	declaring.runOrder("credential revoke backend")
	_, signed := declaring.loadTopology()
	require.False(t, signed.GetMember(6).Lost)
	require.Equal(t, 2, strings.Count(signed.CACertificates, "BEGIN"))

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
}

func TestDirectoryWithAFailedOrderFollowsAnAddedGroup(t *testing.T) {
	f := planFleet(t)
	f.enrollGroup()
	f.runOrder("fleet configure --spare-shards 3")
	other, installations := f.copyOperatorDirectory("other"), f.killGroup(0)
	other.failOrder(rootRefusal, "fleet configure --spare-shards 5")
	f.startNodes(installations)
	f.addGroup("add-groups")
	other.requireFailure("has changed since the proposal", "fleet submit %s", other.approveProposal("alice", "bob"))
	require.Contains(t, other.runCommand("fleet push"), "of 14 nodes accepted")
}

func TestRootAcceptsOneOfTwoEnrollments(t *testing.T) {
	f := startFleet(t)
	other := f.copyOperatorDirectory("other")
	var submissions errgroup.Group
	var successCount atomic.Int32
	commandLines := map[shell]string{}
	for i, s := range []shell{f.shell, other} {
		directory, firstMachine, hosts := filepath.Dir(s.profile), 10+10*i, ""
		for index := range seat.Count {
			hosts += fmt.Sprintf("%s,zone-%d\n", f.getHost(firstMachine+index), index)
		}
		require.NoError(t, os.WriteFile(f.getPath("added.csv"), []byte(hosts), 0o600))
		s.runCommand("fleet add-groups --hosts added.csv --port %d", fleetPort)
		for machine := firstMachine; machine < firstMachine+seat.Count; machine++ {
			s.runCommand("node init --manifest %s/manifest.json --dir %s --host %[2]s --allow-copy-on-write --out %[1]s/requests", directory, f.getHost(machine))
		}
		s.proposeOrder("fleet enroll %s/requests", directory)
		commandLines[s] = "fleet submit"
		for _, name := range []string{"alice", "bob"} {
			s.runCommand("operator approve %s/proposal.json --key %s.key --out %[1]s/%[2]s.json --yes", directory, name)
			commandLines[s] += fmt.Sprintf(" %s/%s.json", directory, name)
		}
	}
	for s, commandLine := range commandLines {
		submissions.Go(func() error {
			_, err := s.tryCommand("%s", commandLine)
			if err == nil {
				successCount.Add(1)
			}
			return err
		})
	}
	require.ErrorContains(t, submissions.Wait(), "repeat the order's command")
	require.EqualValues(t, 1, successCount.Load())
	certifiedCount := 0
	for s := range commandLines {
		s.runCommand("fleet push")
		if manifest, _ := s.loadTopology(); manifest.Nodes[seat.Count].Certificate != "" {
			certifiedCount++
		}
	}
	require.Equal(t, 1, certifiedCount, "the machines of the refused enrollment have certificates")
}

// Group 1 applies one directory's replacement of node 9 while the root is down. It is down itself when the other directory replaces that node.
func TestLogOfItsGroupDecidesAReplacement(t *testing.T) {
	f := planFleet(t)
	f.enrollGroup()
	f.addGroup("add-groups")
	other := f.copyOperatorDirectory("other")
	f.initHost(7, "--replace 9 --out first")
	f.initHost(8, "--replace 9 --out second")

	root := f.killGroup(0)
	other.runOrder("node replace 9 --request first/request-9.json --host %s", f.getHost(7))
	replaced := f.killGroup(1)
	f.startNodes(root)
	f.failOrder(groupRefusal, "node replace 9 --force --request second/request-9.json --host "+f.getHost(8))
	f.startNodes(slices.Delete(replaced, 2, 3))
	f.startNodes(runJSON[provision.Installation](f.shell, "node install --manifest other/manifest.json --dir %s", f.getHost(7)))
	other.runCommand("fleet wait --all")
	f.requireFailure("has changed since the proposal", "fleet submit %s", f.approveProposal("alice", "bob"))

	t.Log("a push gives the clients the new address")
	f.runOrder("fleet push")
	_, signed := f.loadTopology()
	require.Empty(t, signed.Orders)
	require.Contains(t, signed.GetMember(9).APIAddress, f.getHost(7))
}

// Group 1 is down when one directory proposes to replace nodes 2 and 9, and it has applied another replacement of node 9.
func TestPartlyAppliedReplacementIsReportedAndInstalled(t *testing.T) {
	f := startHomeGroups(t)
	other := f.copyOperatorDirectory("other")
	f.initHost(7, "--replace 9 --out first")
	f.initHost(8, "--replace 2,9 --out second")
	root := f.killGroup(0)
	other.runOrder("node replace 9 --request first/request-9.json --host %s", f.getHost(7))
	replaced := f.killGroup(1)
	f.startNodes(slices.Delete(root, 2, 3))
	for _, node := range []int{0, 1, 3, 4, 5, 6} {
		f.waitForState(node, client.NodeCurrent)
	}
	f.proposeOrder("node replace --force --requests second --host %s,%[1]s", f.getHost(8))
	f.requireFailure("only these parts of the order are in effect:\n- REPLACE node 2:", "fleet submit %s", f.approveProposal("alice", "bob"))

	f.startNodes(slices.Delete(replaced, 2, 3))
	for _, node := range []int{7, 8, 10, 11, 12, 13} {
		f.waitForState(node, client.NodeCurrent)
	}
	f.runOrder("fleet push")
	installations := runJSON[provision.Installation](f.shell, "node install %s %s", manifestFlags, f.getHost(8))
	require.Equal(t, provision.Installation{Node: 9, IsFormer: true}, installations[1])
	f.startNodes(installations[:1])
	f.waitForState(2, client.NodeCurrent)
}
