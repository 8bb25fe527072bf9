package main

import (
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/node"
	"github.com/dilmun-keyvault/dilmun/internal/operator/provision"
	"github.com/dilmun-keyvault/dilmun/internal/operator/rosterchain"
	"github.com/dilmun-keyvault/dilmun/internal/testing/processtest"
)

// After `fleet recover`, the checkpoint can be a roster that the adopted log has not had.
func TestReplaceOrderNamesNoLostCheckpoint(t *testing.T) {
	s, cluster := startLocalCluster(t, "")
	sdk, err := cluster.OpenClient(t.Context(), client.Options{})
	require.NoError(t, err)
	defer sdk.Close()
	fleet, err := sdk.GetStatus(t.Context())
	require.NoError(t, err)
	_, signed := s.loadTopology()
	draft := signed.Clone()
	draft.Groups[0].Checkpoint.Version = 1000
	chain := rosterchain.Open(draft, 0)
	defer chain.Close()
	named := chain.FetchNewest(t.Context(), fleet.Nodes)
	require.Less(t, named.Version, draft.Groups[0].Checkpoint.Version, "no member has had the roster, so the leader refuses the order")
}

func TestOrderSucceedsBesideAGroupThatNeverStarted(t *testing.T) {
	f := startFleet(t)
	f.planGroup("add-groups")
	for machine := range 7 {
		f.initHost(machine, fmt.Sprintf("--host %s --out requests/%[1]s", f.getHost(machine)))
	}
	f.runOrder("fleet enroll --dir operator requests")
	_, err := f.tryCommand("credential revoke backend --operator-key alice.key")
	if err != nil {
		require.ErrorContains(t, err, "group 1")
	}
	require.NoError(t, err)
}

// Node 3 serves its API on a port that the topology does not name, so only its peers reach it.
func TestDeclareLostRefusesANodeThatItsPeersReach(t *testing.T) {
	f := planFleet(t)
	f.enrollGroup()
	path := f.killNode(3).ConfigPath
	text := strings.Replace(string(readTestFile(t, path)), fmt.Sprint(":", fleetPort+1), fmt.Sprint(":", fleetPort+10), 1)
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	for number := 4; number < seat.Count; number++ {
		f.killNode(number)
	}
	f.startNodes([]provision.Installation{{Node: 3, ConfigPath: path}})
	profile, err := client.LoadProfile(f.getPath(f.profile))
	require.NoError(t, err)
	sdk, err := client.New(t.Context(), profile, client.Options{})
	require.NoError(t, err)
	defer sdk.Close()
	require.Eventually(t, func() bool {
		status, err := sdk.GetNodeStatus(t.Context(), 0)
		return err == nil && status.Seats[3].State == client.NodeCurrent && status.Leader >= 0 && status.Seats[6].State == client.NodeUnreachable
	}, waitTimeout, pollInterval, "node 0 sees node 3")
	_, err = f.tryCommand("node declare-lost 3")
	require.ErrorContains(t, err, "node 3 is running")
}

// Two operators revoke from one base, and the members merge both documents.
func TestConcurrentRevocationIsConfirmed(t *testing.T) {
	f := startFleet(t)
	f.runOrder("credential add other --role sign --out other")
	profile, err := client.LoadProfile(f.getPath(f.profile))
	require.NoError(t, err)
	_, base := f.loadTopology()
	pushRevocation := func(id string) error {
		revoked, err := base.RevokeCredential(id, f.loadKey("bob.key"))
		require.NoError(t, err)
		sdk, err := client.New(t.Context(), profile, client.Options{})
		require.NoError(t, err)
		defer sdk.Close()
		_, err = sdk.PushTopology(t.Context(), revoked.Document)
		return err
	}
	require.NoError(t, pushRevocation("other"))
	err = pushRevocation("backend")
	f.backend.requireFailure("revoked or never added", "key list")
	require.NoError(t, err)
}

func TestInterruptEndsTheWaitForTheOperatorDirectory(t *testing.T) {
	f := planFleet(t)
	lock, err := provision.LockDirectory(f.getPath("operator"))
	require.NoError(t, err)
	defer lock.Close()
	command := f.newCommand("fleet renew --dir operator")
	require.NoError(t, command.Start())
	// The kernel lists a process that waits for a lock with an arrow.
	waiter := regexp.MustCompile(fmt.Sprintf(`-> FLOCK +ADVISORY +WRITE +%d `, command.Process.Pid))
	assert.Eventually(t, func() bool { return waiter.Match(readTestFile(t, "/proc/locks")) }, waitTimeout, pollInterval)
	require.NoError(t, command.Process.Signal(os.Interrupt))
	defer time.AfterFunc(time.Second, func() { _ = command.Process.Kill() }).Stop()
	err = command.Wait()
	require.EqualError(t, err, "exit status 1")
}

func TestIdleGroupWithThreeHoldersAnswersNoQuorum(t *testing.T) {
	f := startFleet(t)
	key := f.backend.createKey("ed25519")
	for number := 4; number < seat.Count; number++ {
		f.killNode(number)
	}
	installation := f.killNode(3)
	config, err := node.LoadConfig(installation.ConfigPath)
	require.NoError(t, err)
	processtest.RemoveShardFiles(t, config.DataDirectory)
	f.startNodes([]provision.Installation{installation})
	f.waitForState(3, client.NodeRepairing)
	for range 10 {
		_, err = f.backend.tryCommand("sign %s --message-hex 00", key.KeyID)
		require.ErrorContains(t, err, "no_quorum")
	}
}

// killNode returns the argument with which startNodes starts the node again.
func (f *testFleet) killNode(number int) provision.Installation {
	process := f.processes[number]
	require.NoError(f.t, process.Process.Kill())
	require.Error(f.t, process.Wait())
	delete(f.processes, number)
	return provision.Installation{Node: number, ConfigPath: process.Args[len(process.Args)-1]}
}
