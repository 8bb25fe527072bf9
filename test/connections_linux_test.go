package test

import (
	"cmp"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/base/wait"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/operator/localcluster"
	"github.com/dilmun-keyvault/dilmun/internal/operator/provision"
)

var benchmarkExecutable = flag.String("benchmark-executable", "", "the dilmun binary of the connection benchmarks; the default is this tree's")

func TestUnauthenticatedConnectionsLeaveDescriptorsForClientsPeersAndStorage(t *testing.T) {
	const descriptorLimit = 256
	c := startCluster(t, localcluster.Options{})
	keys := c.createKeys(1)
	c.waitForEpochs(keys, allNodes...)
	c.requireSignatures(keys)
	pid, err := c.GetPID(0)
	require.NoError(t, err)
	require.NoError(t, unix.Prlimit(pid, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: descriptorLimit, Max: descriptorLimit}, nil))

	openedCount := 0
	for _, f := range listFloods(c.GetAddresses(0)) {
		openedCount += f.openConnections(c.ctx, t, c.Cluster, descriptorLimit/4)
	}
	require.Greater(t, openedCount, descriptorLimit)

	// A refresh writes files, and replaces every member key and with it every peer connection.
	c.refreshKeys(keys, 1)
	c.waitForEpochs(keys, 0)
	newClient, err := c.OpenClient(c.ctx, client.Options{})
	require.NoError(t, err)
	defer newClient.Close()
	_, err = c.signAndVerify(newClient.WithNode(0), keys[0])
	require.NoError(t, err)
	require.NotContains(t, c.readLog(0), unix.EMFILE.Error())
	require.NotContains(t, c.readLog(0), "storage")
}

// benchmarkCluster is a running cluster with one key and one connected client.
type benchmarkCluster struct {
	*localcluster.Cluster
	sdk   *client.Client
	keyID string
}

func startBenchmarkCluster(b *testing.B) *benchmarkCluster {
	directory, binary := filepath.Join(b.TempDir(), "cluster"), cmp.Or(*benchmarkExecutable, executable)
	runCommand(b, binary, "cluster", "up", "--dir", directory)
	b.Cleanup(func() { runCommand(b, binary, "cluster", "down", "--dir", directory) })
	local, err := localcluster.Open(directory, binary)
	require.NoError(b, err)
	c := &benchmarkCluster{Cluster: local}
	c.sdk, err = local.OpenClient(suiteContext, client.Options{})
	require.NoError(b, err)
	b.Cleanup(c.sdk.Close)
	var key struct {
		ID string `json:"key_id"`
	}
	require.NoError(b, json.Unmarshal(runCommand(b, binary, "key", "create", "--scheme", keyid.Ed25519.String(), "--profile", local.GetProfilePath(), "--json"), &key))
	c.keyID = key.ID
	return c
}

func runCommand(b *testing.B, binary string, arguments ...string) []byte {
	output, err := exec.Command(binary, arguments...).Output()
	assert.NoError(b, err, "dilmun %v", arguments)
	return output
}

func (c *benchmarkCluster) signMessage(sdk *client.Client) error {
	_, err := sdk.Sign(suiteContext, c.keyID, []byte("message"), client.SignOptions{})
	return err
}

// signWithNewClient opens a client, signs with the result of selectNodes, and closes it.
func (c *benchmarkCluster) signWithNewClient(selectNodes func(*client.Client) *client.Client) error {
	sdk, err := c.OpenClient(suiteContext, client.Options{})
	if err != nil {
		return err
	}
	defer sdk.Close()
	return c.signMessage(selectNodes(sdk))
}

// startProbe calls operation once per interval. The result stops it, and reports its success rate and p99.
func startProbe(b *testing.B, name string, interval time.Duration, operation func() error) (stop func()) {
	ctx, cancel := context.WithCancel(suiteContext)
	var latencies []time.Duration
	var successCount int
	var probe sync.WaitGroup
	probe.Go(func() {
		for isRunning := true; isRunning; isRunning = wait.Sleep(ctx, interval) == nil {
			start := time.Now()
			if operation() == nil {
				successCount++
			}
			latencies = append(latencies, time.Since(start))
		}
	})
	return func() {
		cancel()
		probe.Wait()
		slices.Sort(latencies)
		b.ReportMetric(100*float64(successCount)/float64(len(latencies)), name+"-ok-%")
		b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1000, name+"-p99-ms")
	}
}

// readMemoryMB returns a field of /proc/PID/status.
func readMemoryMB(b testing.TB, statusFile *os.File, field string) float64 {
	status, err := io.ReadAll(io.NewSectionReader(statusFile, 0, 1<<20))
	require.NoError(b, err)
	sizeKiB, err := strconv.Atoi(string(regexp.MustCompile(field + `:\s*(\d+) kB`).FindSubmatch(status)[1]))
	require.NoError(b, err)
	return float64(sizeKiB) * 1024 / 1e6
}

// BenchmarkFlood opens 20,000 unauthenticated connections of each kind to node 0, for at most 90 s.
// Run it with -benchtime 1x. The target of added-MB is at most 100.
func BenchmarkFlood(b *testing.B) {
	const connectionCount, dialTimeout, holdTime = 20_000, 90 * time.Second, 2 * time.Second
	for index, f := range listFloods(provision.Addresses{}) {
		b.Run(f.name, func(b *testing.B) {
			c := startBenchmarkCluster(b)
			selectNode := func(sdk *client.Client) *client.Client { return sdk.WithNode(0) }
			require.NoError(b, c.signMessage(selectNode(c.sdk)))
			pid, err := c.GetPID(0)
			require.NoError(b, err)
			// The flood may use all descriptors of this process.
			statusFile, err := os.Open(fmt.Sprintf("/proc/%d/status", pid))
			require.NoError(b, err)
			defer statusFile.Close()
			initialMB := readMemoryMB(b, statusFile, "VmRSS")
			defer startProbe(b, "connected", 10*time.Millisecond, func() error { return c.signMessage(selectNode(c.sdk)) })()
			defer startProbe(b, "new", 100*time.Millisecond, func() error { return c.signWithNewClient(selectNode) })()
			defer startProbe(b, "refresh", time.Second, func() error { _, err := c.sdk.RefreshKey(suiteContext, c.keyID); return err })()

			ctx, cancel := context.WithTimeout(suiteContext, dialTimeout)
			defer cancel()
			b.ReportMetric(float64(listFloods(c.GetAddresses(0))[index].openConnections(ctx, b, c.Cluster, connectionCount)), "connections")
			time.Sleep(holdTime)
			b.ReportMetric(readMemoryMB(b, statusFile, "VmHWM")-initialMB, "added-MB")
		})
	}
}

// BenchmarkShortLivedClients has 400 clients at once connect, sign and close, beside a connected client.
func BenchmarkShortLivedClients(b *testing.B) {
	const clientCount = 400
	c := startBenchmarkCluster(b)
	require.NoError(b, c.signMessage(c.sdk))
	defer startProbe(b, "connected", 10*time.Millisecond, func() error { return c.signMessage(c.sdk) })()
	var successCount atomic.Int64
	for b.Loop() {
		var clients sync.WaitGroup
		for range clientCount {
			clients.Go(func() {
				if c.signWithNewClient(func(sdk *client.Client) *client.Client { return sdk }) == nil {
					successCount.Add(1)
				}
			})
		}
		clients.Wait()
	}
	b.ReportMetric(100*float64(successCount.Load())/float64(b.N*clientCount), "new-ok-%")
}
