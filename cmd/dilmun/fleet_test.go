package main

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/network/pki"
	"github.com/dilmun-keyvault/dilmun/internal/operator/provision"
)

// testFleet follows docs/operations.md. A machine is a loopback address with a
// directory of the same name.
type testFleet struct {
	shell
	// backend has a credential with every role.
	backend       shell
	addressPrefix string
	processes     map[int]*exec.Cmd
}

const (
	fleetPort     = 9400
	manifestFlags = "--manifest operator/manifest.json --dir"
)

func (f *testFleet) getHost(machine int) string { return fmt.Sprint(f.addressPrefix, machine+1) }

func (f *testFleet) initHost(machine int, flags string) {
	host := f.getHost(machine)
	f.runCommand("node init %s %s --listen-host %[2]s --metrics-host %[2]s --allow-copy-on-write %s", manifestFlags, host, flags)
}

// installHost installs the manifest and starts the machine's stopped nodes.
func (f *testFleet) installHost(machine int) {
	f.startNodes(runJSON[provision.Installation](f.shell, "node install %s %s", manifestFlags, f.getHost(machine)))
}

func (f *testFleet) startNodes(installations []provision.Installation) {
	for _, installation := range installations {
		if f.processes[installation.Node] != nil {
			continue
		}
		logFile, err := os.OpenFile(f.getPath(fmt.Sprint(installation.Node, ".log")), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
		require.NoError(f.t, err)
		command := f.newCommand("node run --config %s", installation.ConfigPath)
		command.Stderr = logFile
		require.NoError(f.t, command.Start())
		require.NoError(f.t, logFile.Close())
		f.processes[installation.Node] = command
	}
}

func (f *testFleet) stopNode(node int) {
	f.runCommand("node drain %d", node)
	require.NoError(f.t, f.processes[node].Process.Signal(syscall.SIGTERM))
	require.NoError(f.t, f.processes[node].Wait())
	delete(f.processes, node)
}

// addGroup puts one more node on each of 7 machines. planCommand is init or add-groups.
func (f *testFleet) addGroup(planCommand string) {
	f.planGroup(planCommand)
	f.enrollGroup()
}

func (f *testFleet) planGroup(planCommand string) {
	f.runCommand("fleet %s --dir operator --hosts hosts.csv --port %d", planCommand, fleetPort)
}

func (f *testFleet) enrollGroup() {
	for machine := range 7 {
		f.initHost(machine, fmt.Sprintf("--host %s --out requests/%[1]s", f.getHost(machine)))
	}
	f.runOrder("fleet enroll --dir operator requests")
	for machine := range 7 {
		f.installHost(machine)
	}
	f.runCommand("fleet wait --all")
	f.runCommand("fleet push")
}

// reserveAddressPrefix returns a /24 of loopback addresses that no other testFleet uses, also in another process.
func reserveAddressPrefix(t *testing.T) string {
	for {
		prefix := fmt.Sprintf("127.%d.%d.", 1+rand.N(250), rand.N(256))
		listener, err := net.Listen("tcp", fmt.Sprint(prefix, "254:", fleetPort))
		if errors.Is(err, syscall.EADDRINUSE) {
			continue
		}
		require.NoError(t, err)
		t.Cleanup(func() { assert.NoError(t, listener.Close()) })
		return prefix
	}
}

func planFleet(t *testing.T) *testFleet { return planHomeGroups(t, 1) }

// planHomeGroups puts one node of each group on each of 7 machines.
func planHomeGroups(t *testing.T, groupCount int) *testFleet {
	if runtime.GOOS != "linux" {
		t.Skip("the test needs all of 127.0.0.0/8 on the loopback interface")
	}
	f := &testFleet{
		shell:         newClusterShell(t).useProfile("operator/profile.json"),
		addressPrefix: reserveAddressPrefix(t),
		processes:     map[int]*exec.Cmd{},
	}
	t.Cleanup(func() {
		for node, command := range f.processes {
			assert.NoError(t, command.Process.Kill())
			assert.EqualError(t, command.Wait(), "signal: killed")
			if t.Failed() {
				printLogTail(t, f.getPath(fmt.Sprint(node, ".log")))
			}
		}
	})
	var hosts strings.Builder
	for machine := range 7 {
		fmt.Fprintf(&hosts, "%s,zone-%d,%d\r\n", f.getHost(machine), machine, groupCount)
	}
	require.NoError(t, os.WriteFile(f.getPath("hosts.csv"), []byte(hosts.String()), 0o600))
	f.planGroup("init --refresh-interval 10s " + smallShards + f.createOperators("alice", "bob", "carol"))
	return f
}

func startFleet(t *testing.T) *testFleet {
	f := planFleet(t)
	f.enrollGroup()
	f.runOrder("credential add backend --role create,sign,read,operate --out backend")
	f.backend = f.useProfile("backend/profile.json")
	return f
}

// startLoad signs with a key until the returned function is called. That
// function fails the test if a request was refused.
func (f *testFleet) startLoad(key keyResult) func() {
	profile, err := client.LoadProfile(f.getPath(f.backend.profile))
	require.NoError(f.t, err)
	sdk, err := client.New(f.t.Context(), profile, client.Options{})
	require.NoError(f.t, err)
	ctx, cancel := context.WithCancel(f.t.Context())
	var load errgroup.Group
	var signCount int
	load.Go(func() error {
		for ; ctx.Err() == nil; signCount++ {
			if _, err := sdk.Sign(f.t.Context(), key.KeyID, fmt.Append(nil, signCount), client.SignOptions{}); err != nil {
				return err
			}
			time.Sleep(5 * time.Millisecond)
		}
		return nil
	})
	return func() {
		cancel()
		require.NoError(f.t, load.Wait())
		require.Positive(f.t, signCount)
		sdk.Close()
	}
}

func (f *testFleet) checkRenewal() {
	f.runCommand("fleet renew --validity 72h")
	f.installHost(0)
	caPEM, err := os.ReadFile(f.getPath("operator/ca.crt"))
	require.NoError(f.t, err)
	roots, err := pki.ParseRoots(caPEM)
	require.NoError(f.t, err)
	require.EventuallyWithT(f.t, func(collect *assert.CollectT) {
		connection, err := tls.Dial("tcp", fmt.Sprint(f.getHost(0), ":", fleetPort+1), pki.NewClientConfig(roots, 0))
		require.NoError(collect, err)
		defer connection.Close()
		require.WithinDuration(collect, time.Now().Add(72*time.Hour), connection.ConnectionState().PeerCertificates[0].NotAfter, time.Hour)
	}, waitTimeout, pollInterval)
}

func TestFleetOperationsRefuseNoRequest(t *testing.T) {
	f := startFleet(t)
	key := f.backend.createKey("ed25519")
	stopLoad := f.startLoad(key)

	t.Log("rolling restart")
	for node := range 7 {
		f.stopNode(node)
		f.installHost(node)
	}
	t.Log("certificates")
	f.checkRenewal()

	t.Log("address")
	f.stopNode(3)
	f.runOrder("node set-address 3 --port %d", fleetPort+100)
	f.installHost(3)
	f.runCommand("fleet wait --all")

	t.Log("checkpoints")
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		_, err := f.tryCommand("fleet checkpoint")
		require.ErrorContains(collect, err, provision.ErrNeedsApproval.Error())
	}, waitTimeout, pollInterval)
	require.Contains(t, f.submitProposal("alice", "bob"), "Make clients trust these member keys of group 0")

	t.Log("replacement on another machine")
	f.stopNode(6)
	f.initHost(7, "--replace 6 --out replacement")
	f.requireFailure("--request is missing", "node replace 6")
	f.runOrder("node replace 6 --request replacement/request-6.json --host %s", f.getHost(7))
	f.installHost(7)
	f.runCommand("fleet wait --all")
	require.NoError(t, os.RemoveAll(f.getPath(f.getHost(6))))
	require.NoError(t, os.RemoveAll(f.getPath("requests")))

	t.Log("second group on the same machines")
	f.addGroup("add-groups")
	secondKey := runJSON[keyResult](f.backend, "key create --scheme bip340 --group 1")[0]
	require.GreaterOrEqual(t, f.backend.signAndVerify(secondKey, secondKey.PublicKey, "").Signers[0], 7)
	stopLoad()
}
