package node_test

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/network/pki"
	"github.com/dilmun-keyvault/dilmun/internal/node"
	"github.com/dilmun-keyvault/dilmun/internal/node/audit"
	"github.com/dilmun-keyvault/dilmun/internal/operator/provision"
)

const testTimeout = 2 * time.Minute

// testCluster is one group whose nodes run in the test's process.
type testCluster struct {
	t        *testing.T
	operator *provision.Operator
	host     provision.Host
	configs  [seat.Count]node.Config
	stopNode [seat.Count]func()
	client   *client.Client
}

// findFreePorts returns the first of count free ports below the ephemeral range.
func findFreePorts(count int) int {
	for {
		first, freeCount := 10_000+rand.N(20_000), 0
		for ; freeCount < count; freeCount++ {
			listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", first+freeCount))
			if err != nil {
				break
			}
			listener.Close()
		}
		if freeCount == count {
			return first
		}
	}
}

func provisionCluster(t *testing.T) *testCluster {
	c := &testCluster{t: t, host: provision.Host{Directory: t.TempDir()}}
	firstPort := findFreePorts(seat.Count * provision.PortsPerNode)
	var placements []provision.Placement
	for i := range seat.Count {
		placements = append(placements, provision.Placement{Host: "127.0.0.1", Zone: fmt.Sprint(i), Port: firstPort + i*provision.PortsPerNode})
	}
	operatorDirectory := t.TempDir()
	settings := provision.OverrideSettings(topology.NewSettings(), topology.Settings{SpareShards: 1, ShardSize: 8})
	var err error
	c.operator, err = provision.CreateOperator(operatorDirectory, topology.OperatorSet{}, settings, placements)
	require.NoError(t, err)
	t.Cleanup(func() { c.operator.Close() })
	var requests []provision.Request
	for i := range seat.Count {
		request, err := c.host.InitNode(c.operator.Manifest, i, provision.InitOptions{ListenHost: "127.0.0.1", MetricsHost: "127.0.0.1", AllowCopyOnWrite: true})
		require.NoError(t, err)
		requests = append(requests, request)
	}
	require.NoError(t, c.operator.EnrollNodes(requests))
	c.installManifest()
	for i := range seat.Count {
		c.configs[i], err = node.LoadConfig(c.host.GetConfigPath(i))
		require.NoError(t, err)
	}
	profile, err := client.LoadProfile(provision.GetProfilePath(operatorDirectory))
	require.NoError(t, err)
	c.client, err = client.New(t.Context(), profile, client.Options{Timeout: testTimeout})
	require.NoError(t, err)
	return c
}

func (c *testCluster) installManifest() {
	_, err := c.host.InstallManifest(c.operator.Manifest)
	require.NoError(c.t, err)
}

func (c *testCluster) startNode(index int) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	logger := slog.New(slog.NewTextHandler(c.t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn})).With("node", index)
	running.Go(func() { assert.NoError(c.t, node.RunNode(ctx, c.configs[index], logger)) })
	c.stopNode[index] = func() { cancel(); running.Wait() }
	c.t.Cleanup(c.stopNode[index])
}

// fetchAdminPage returns the status code and the body, or 0 if the node does not answer.
func (c *testCluster) fetchAdminPage(index int, path string) (int, string) {
	response, err := http.Get("http://" + c.configs[index].AdminListen + path)
	if err != nil {
		return 0, ""
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(body)
}

func (c *testCluster) waitForMetric(index int, pattern string) {
	c.t.Helper()
	require.EventuallyWithT(c.t, func(t *assert.CollectT) {
		_, metrics := c.fetchAdminPage(index, "/metrics")
		assert.True(t, regexp.MustCompile("(?m)^dilmun_"+pattern+"$").MatchString(metrics), "node %d has no metric %s", index, pattern)
	}, testTimeout, 50*time.Millisecond)
}

func (c *testCluster) waitUntilReady(index int) {
	c.t.Helper()
	require.EventuallyWithT(c.t, func(t *assert.CollectT) {
		code, body := c.fetchAdminPage(index, "/readyz")
		assert.Equal(t, http.StatusOK, code, "node %d: %s", index, body)
	}, testTimeout, 50*time.Millisecond)
}

func (c *testCluster) signAndVerify(key *client.Key) *client.Signature {
	c.t.Helper()
	signature, err := c.client.Sign(c.t.Context(), key.ID, []byte("message"), client.SignOptions{})
	require.NoError(c.t, err)
	require.True(c.t, ed25519.Verify(key.PublicKey, []byte("message"), signature.Bytes))
	return signature
}

func TestGroupOfSevenNodes(t *testing.T) {
	c := provisionCluster(t)
	defer c.client.Close()
	for i := range seat.Count {
		c.startNode(i)
	}
	c.waitForMetric(0, `spare_keys\{curve="ed25519".*\} 8`)
	key, err := c.client.CreateKey(t.Context(), client.Ed25519, client.CreateOptions{})
	require.NoError(t, err)

	t.Log("A signer writes its audit log.")
	signer := c.signAndVerify(key).Signers[0]
	c.waitForMetric(signer, `audit_records_total\{.*\} [1-9].*`)
	auditLog, err := os.ReadFile(filepath.Join(c.configs[signer].DataDirectory, "audit", audit.FileName))
	require.NoError(t, err)
	require.Contains(t, string(auditLog), key.ID)

	t.Log("The manual lists every metric, and profiles are off by default.")
	c.waitForMetric(0, `quorum_margin\{.*\} 3`)
	manual, err := os.ReadFile("../../docs/configuration.md")
	require.NoError(t, err)
	_, metrics := c.fetchAdminPage(signer, "/metrics")
	for _, match := range regexp.MustCompile(`# TYPE dilmun_(\w+)`).FindAllStringSubmatch(metrics, -1) {
		assert.True(t, strings.Contains(string(manual), match[1]+"`"), "docs/configuration.md lacks %s", match[1])
	}
	code, _ := c.fetchAdminPage(0, "/debug/pprof/")
	require.Equal(t, http.StatusNotFound, code)

	t.Log("A renewed certificate and a newer topology file need no restart.")
	require.NoError(t, c.operator.RenewCertificates(2*pki.DefaultValidity))
	require.NoError(t, c.operator.UpdateSettings(topology.Settings{RefreshIntervalMS: 600_000}))
	c.installManifest()
	identity, err := pki.LoadIdentity(c.configs[0].TLS, 0)
	require.NoError(t, err)
	c.waitForMetric(0, `refresh_interval_seconds\{.*\} 600`)
	c.waitForMetric(0, `certificate_expiry_timestamp_seconds\{.*\} `+regexp.QuoteMeta(fmt.Sprint(float64(identity.GetExpiry().Unix()))))

	t.Log("A node stays up while its log store does not open.")
	c.stopNode[1]()
	logStorePath := filepath.Join(c.configs[1].DataDirectory, "log.db")
	require.NoError(t, os.Rename(logStorePath, logStorePath+".saved"))
	require.NoError(t, os.Mkdir(logStorePath, 0o700))
	c.startNode(1)
	c.waitForMetric(1, `alert\{.*name="storage_failed".*\} 1`)
	status, err := c.client.GetNodeStatus(t.Context(), 1)
	require.NoError(t, err)
	require.EqualValues(t, member.StateStorageFailed, status.State)
	require.NotContains(t, c.signAndVerify(key).Signers, 1)
	require.NoError(t, os.Remove(logStorePath))
	require.NoError(t, os.Rename(logStorePath+".saved", logStorePath))
	c.waitUntilReady(1)

	t.Log("A node moves a corrupt log store aside, and rejoins.")
	c.stopNode[2]()
	require.NoError(t, os.Remove(filepath.Join(c.configs[2].DataDirectory, "shards", "log-copy.db")))
	logStorePath = filepath.Join(c.configs[2].DataDirectory, "log.db")
	require.NoError(t, os.WriteFile(logStorePath, []byte(strings.Repeat("corrupt", 10_000)), 0o600))
	c.startNode(2)
	c.waitUntilReady(2)
	require.FileExists(t, logStorePath+".corrupt")

	t.Log("Both recovered nodes sign.")
	for _, index := range []int{4, 5, 6} {
		c.stopNode[index]()
	}
	require.ElementsMatch(t, []int{0, 1, 2, 3}, c.signAndVerify(key).Signers)

	t.Log("A node with 2 peers is not ready.")
	c.stopNode[3]()
	require.Eventually(t, func() bool {
		code, _ := c.fetchAdminPage(0, "/readyz")
		return code == http.StatusServiceUnavailable
	}, testTimeout, 50*time.Millisecond)
}

func TestSetupErrorsEndTheNode(t *testing.T) {
	c := provisionCluster(t)
	c.startNode(1)
	c.waitForMetric(1, `serving.*`)
	logger := slog.New(slog.DiscardHandler)
	require.ErrorContains(t, node.RunNode(t.Context(), c.configs[1], logger), "already running")
	c.stopNode[1]()

	for expected, change := range map[string]func(*node.Config){
		"cannot open the keystore":   func(config *node.Config) { config.KeystoreDirectory = t.TempDir() },
		"belongs to another node":    func(config *node.Config) { config.DataDirectory = c.configs[1].DataDirectory },
		"not valid for node 0":       func(config *node.Config) { config.TLS = c.configs[1].TLS },
		"does not include node 7":    func(config *node.Config) { config.Node = 7 },
		"not signed by this cluster": func(config *node.Config) { config.OperatorPublicKey[0]++ },
	} {
		config := c.configs[0]
		change(&config)
		ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
		require.ErrorContains(t, node.RunNode(ctx, config, logger), expected)
		cancel()
	}
}

func TestNodeExitsWithTheKeystoreOfAnother(t *testing.T) {
	c := provisionCluster(t)
	c.startNode(1)
	c.waitForMetric(1, `serving.*`)
	c.stopNode[1]()
	config := c.configs[0]
	config.KeystoreDirectory = c.configs[1].KeystoreDirectory
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	require.ErrorContains(t, node.RunNode(ctx, config, slog.New(slog.DiscardHandler)), "keystore belongs to another node")
}

func TestRejoiningNodeOpensItsDataDirectoryWhenThatIsPutBack(t *testing.T) {
	c := provisionCluster(t)
	// A change of the link's target stands for a mount.
	volume, link := c.configs[0].DataDirectory, filepath.Join(t.TempDir(), "data")
	setTarget := func(target string) {
		require.NoError(t, os.Symlink(target, link+".new"))
		require.NoError(t, os.Rename(link+".new", link))
	}
	c.startNode(0)
	c.waitForMetric(0, `serving.*`)
	c.stopNode[0]()
	c.configs[0].DataDirectory = link
	setTarget(t.TempDir())
	c.startNode(0)
	c.waitForMetric(0, `member_state.*"rejoining".* 1`)
	setTarget(volume)
	c.waitForMetric(0, `member_state.*"(catching_up|unproven)".* 1`)
}
