package test

import (
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/api/dilmun/v1/dilmunv1connect"
	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/operator/history"
	"github.com/dilmun-keyvault/dilmun/internal/operator/localcluster"
	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

func TestStalledRequestsHoldBoundedMemoryInTheAgent(t *testing.T) {
	const path, bodySize, connectionCount, maxResidentMB = dilmunv1connect.KeyServiceSignProcedure, 4 << 20, 200, 400
	c := startCluster(t, localcluster.Options{})
	key := c.createKeys(1)[0]
	body := make([]byte, bodySize-1)
	for name, payload := range map[string][]byte{
		"HTTP/1.1": slices.Concat(fmt.Appendf(nil, "POST %s HTTP/1.1\r\nHost: agent\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n", path, bodySize), body),
		"frames": slices.Concat([]byte("GET /frames HTTP/1.1\r\nHost: agent\r\nUpgrade: dilmun-frames/1\r\n\r\n"),
			binary.BigEndian.AppendUint32(nil, bodySize), []byte{0, 0, 0, 1, 0, byte(len(path))}, []byte(path), body),
	} {
		agent := c.startAgent()
		var connections []net.Conn
		for range connectionCount {
			connection, err := net.Dial("unix", agent.socketPath)
			require.NoError(t, err)
			connections = append(connections, connection)
			require.NoError(t, connection.SetDeadline(time.Now().Add(convergenceTimeout)))
			_, err = connection.Write(payload)
			require.NoError(t, err, name)
		}
		_, err := agent.Sign(c.ctx, &dilmunv1.SignRequest{KeyId: key.ID, Message: make([]byte, 32)})
		require.NoError(t, err, name)
		status, err := os.Open(fmt.Sprintf("/proc/%d/status", agent.pid))
		require.NoError(t, err)
		residentMB := readMemoryMB(t, status, "VmHWM")
		status.Close()
		for _, connection := range connections {
			connection.Close()
		}
		t.Logf("%s: %.0f MB", name, residentMB)
		if !testenv.HasRaceDetector() {
			require.Less(t, residentMB, float64(maxResidentMB), name)
		}
		agent.stop()
	}
}

func (c *cluster) fetchPage(httpClient *http.Client, url string) (status int, body string) {
	response, err := httpClient.Get(url)
	require.NoError(c.t, err)
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	require.NoError(c.t, err)
	return response.StatusCode, string(data)
}

func TestAgentReportsHealthAndMetrics(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	directory := filepath.Join(t.TempDir(), "backend")
	_, stderr, err := c.runCommand("credential", "add", "backend", "--role", "sign", "--out", directory)
	require.NoError(t, err, stderr)
	agent := c.startAgent("--admin-listen", "127.0.0.1:0", "--profile", filepath.Join(directory, "profile.json"))
	request := &dilmunv1.SignRequest{KeyId: c.createKeys(1)[0].ID, Message: make([]byte, 32)}
	c.waitUntil(func() error { _, err := agent.Sign(c.ctx, request); return err })
	_, err = agent.SignBatch(c.ctx, &dilmunv1.SignBatchRequest{Requests: []*dilmunv1.SignRequest{{}}})
	require.NoError(t, err)
	for origin, httpClient := range map[string]*http.Client{"http://agent": agent.httpClient, "http://" + agent.adminAddress: http.DefaultClient} {
		for _, path := range []string{"/healthz", "/readyz"} {
			status, body := c.fetchPage(httpClient, origin+path)
			require.Equal(t, http.StatusOK, status, body)
		}
		_, metrics := c.fetchPage(httpClient, origin+"/metrics")
		require.Contains(t, metrics, `dilmun_agent_requests_total{code="ok",operation="Sign"} 1`)
		require.Contains(t, metrics, `dilmun_agent_requests_total{code="invalid_argument",operation="SignBatchInput"} 1`)
	}
	_, err = dilmunv1connect.NewKeyServiceClient(http.DefaultClient, "http://"+agent.adminAddress).Sign(c.ctx, request)
	require.ErrorContains(t, err, "404", "the TCP port must not act with the credential")

	waitUntilUnready := func(cause string) {
		require.Eventually(t, func() bool {
			status, body := c.fetchPage(agent.httpClient, "http://agent/readyz")
			return status == http.StatusServiceUnavailable && strings.Contains(body, cause)
		}, convergenceTimeout, pollInterval)
	}
	_, stderr, err = c.runCommand("credential", "revoke", "backend")
	require.NoError(t, err, stderr)
	waitUntilUnready(`"backend"`)
	c.applyFault(history.ActionKill, allNodes...)
	waitUntilUnready("nodes supplied a topology")
	status, _ := c.fetchPage(agent.httpClient, "http://agent/healthz")
	require.Equal(t, http.StatusOK, status)
}

func TestAgentRemembersTheTopologyAcrossRestarts(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	directory := filepath.Join(t.TempDir(), "backend")
	_, stderr, err := c.runCommand("credential", "add", "backend", "--role", "sign,create", "--out", directory)
	require.NoError(t, err, stderr)
	// The test's cleanup would not stop the nodes that another process adds.
	t.Cleanup(func() { _, _, _ = c.runCommand("cluster", "down", "--dir", filepath.Dir(c.GetProfilePath())) })
	_, stderr, err = c.runCommand("cluster", "up", "--dir", filepath.Dir(c.GetProfilePath()), "--nodes", "14")
	require.NoError(t, err, stderr)
	stateDirectory, err := os.MkdirTemp("", "agent")
	require.NoError(t, err)
	defer os.RemoveAll(stateDirectory)
	startAgent := func() *agentProcess {
		return c.startAgent("--profile", filepath.Join(directory, "profile.json"), "--state-directory", stateDirectory)
	}
	countGroups := func(agent *agentProcess) uint32 {
		defer agent.stop()
		identity, err := agent.GetIdentity(c.ctx, &dilmunv1.GetIdentityRequest{})
		require.NoError(t, err)
		return identity.GroupCount
	}
	agent := startAgent()
	_, err = agent.CreateKeys(c.ctx, &dilmunv1.CreateKeysRequest{Scheme: client.Ed25519.String(), Count: 1, Group: new(uint32(1))})
	require.NoError(t, err)
	agent.stop()
	_, stderr, err = c.runCommand("cluster", "down", "--dir", filepath.Dir(c.GetProfilePath()))
	require.NoError(t, err, stderr)
	require.EqualValues(t, 2, countGroups(startAgent()))

	paths, err := filepath.Glob(filepath.Join(stateDirectory, "*"))
	require.NoError(t, err)
	require.Len(t, paths, 1)
	require.NoError(t, os.Truncate(paths[0], 100))
	require.EqualValues(t, 1, countGroups(startAgent()), "a damaged file leaves the profile's topology")
}
