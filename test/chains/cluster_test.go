package chains

import (
	"context"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/operator/localcluster"
)

const (
	convergenceTimeout = 60 * time.Second
	pollInterval       = 50 * time.Millisecond
)

// exampleLabel is the label with which the examples create their keys.
const exampleLabel = "example-user"

// cluster is a fleet of real processes, with the keys of the examples.
type cluster struct {
	*localcluster.Cluster
	vault *client.Client
	keys  map[client.Scheme]*client.Key
	// binaryDirectory holds dilmun and the Go examples.
	binaryDirectory string
}

func startCluster(t *testing.T) *cluster { return startClusterWithNodes(t, 7) }

func startClusterWithNodes(t *testing.T, nodeCount int) *cluster {
	require.DirExists(t, typeScriptExamples, "build the TypeScript SDK first, or use ./run")
	c := &cluster{keys: map[client.Scheme]*client.Key{}, binaryDirectory: t.TempDir()}
	runCommand(t, exec.Command("go", "build", "-C", "../..", "-o", c.binaryDirectory, "./cmd/dilmun"))
	runCommand(t, exec.Command("go", "build", "-o", c.binaryDirectory, "./examples/..."))

	var err error
	c.Cluster, err = localcluster.StartCluster(t.Context(), localcluster.Options{
		Directory: filepath.Join(t.TempDir(), "cluster"), Executable: filepath.Join(c.binaryDirectory, "dilmun"),
		NodeCount: nodeCount, Settings: topology.Settings{ShardSize: 16, SpareShards: 1},
	})
	if c.Cluster != nil {
		t.Cleanup(func() { assert.NoError(t, c.StopNodes(context.Background())) })
	}
	require.NoError(t, err)
	// The SDK would retry after an invalid signature, and so hide it from the script engine.
	c.vault, err = c.OpenClient(t.Context(), client.Options{SkipSignatureVerification: true})
	require.NoError(t, err)
	t.Cleanup(c.vault.Close)
	for _, scheme := range []client.Scheme{client.Ed25519, client.BIP340, client.ECDSA} {
		c.keys[scheme], err = c.vault.CreateKey(t.Context(), scheme, client.CreateOptions{Label: exampleLabel})
		require.NoError(t, err)
	}
	return c
}

// refreshKeys stores the new epochs in c.keys.
func (c *cluster) refreshKeys(t *testing.T) {
	for _, key := range c.keys {
		refreshed, err := c.vault.RefreshKey(t.Context(), key.ID)
		require.NoError(t, err)
		require.Greater(t, refreshed.Epoch, key.Epoch)
		key.Epoch = refreshed.Epoch
	}
}

func (c *cluster) killNodes(t *testing.T, nodes ...int) {
	for _, node := range nodes {
		require.NoError(t, c.KillNode(t.Context(), node))
	}
}

func (c *cluster) eraseDataDirectories(t *testing.T, nodes ...int) {
	for _, node := range nodes {
		require.NoError(t, os.RemoveAll(c.GetDataDirectory(node)))
	}
}

// startNodes returns when every running member is current and has the newest epoch of each key.
func (c *cluster) startNodes(t *testing.T, nodes ...int) {
	for _, node := range nodes {
		require.NoError(t, c.StartNode(t.Context(), node))
	}
	require.EventuallyWithT(t, func(check *assert.CollectT) {
		for node := range c.GetNodeCount() {
			if !c.IsRunning(node) && !slices.Contains(nodes, node) {
				continue
			}
			for _, key := range c.keys {
				record, err := c.vault.WithNode(node).GetKey(t.Context(), key.ID)
				require.NoError(check, err)
				require.GreaterOrEqual(check, record.Epoch, key.Epoch, "node %d", node)
			}
			status, err := c.vault.GetNodeStatus(t.Context(), node)
			require.NoError(check, err)
			require.Equal(check, client.NodeCurrent, status.State, "node %d waits for %q", node, status.WaitingFor)
		}
	}, convergenceTimeout, pollInterval)
}

func (c *cluster) getCounters(t *testing.T, node int) client.Counters {
	status, err := c.vault.GetNodeStatus(t.Context(), node)
	require.NoError(t, err)
	return status.Counters
}

// countVOLEs returns the number of ECDSA's VOLEs from source that the running members have used.
func (c *cluster) countVOLEs(t *testing.T, source string) (sum int) {
	pattern := regexp.MustCompile(`dilmun_signing_ecdsa_voles_total\{.*"` + source + `".*\} (\d+)`)
	for node := range c.GetNodeCount() {
		if !c.IsRunning(node) {
			continue
		}
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+c.GetAddresses(node).Metrics+"/metrics", nil)
		require.NoError(t, err)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		metrics, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Regexp(t, pattern, string(metrics))
		count, err := strconv.Atoi(string(pattern.FindSubmatch(metrics)[1]))
		require.NoError(t, err)
		sum += count
	}
	return sum
}
