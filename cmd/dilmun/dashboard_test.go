package main

import (
	"encoding/json"
	"io"
	"net/http"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func fetchText(t require.TestingT, url string) string {
	response, err := http.Get(url)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, response.StatusCode, "%s", body)
	return string(body)
}

func TestDashboardFollowsARealCluster(t *testing.T) {
	s, cluster := startLocalCluster(t, "")
	require.Contains(t, s.runCommand("dashboard --help"), "127.0.0.1:7480")
	s.requireFailure("expected at least 1s", "dashboard --listen 127.0.0.1:0 --interval 0s")
	s.runCommand("credential add signer --role sign --out signer")
	s.useProfile("signer/profile.json").requireFailure("shows the roles", "dashboard --listen 127.0.0.1:0")

	s.runCommand("credential add viewer --role monitor --out viewer")
	command := s.useProfile("viewer/profile.json").newCommand("dashboard --json --listen 127.0.0.1:0 --interval 1s")
	command.Stderr = os.Stderr
	stdout, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	defer func() {
		assert.NoError(t, command.Process.Signal(syscall.SIGTERM))
		assert.NoError(t, command.Wait())
	}()
	var result struct{ URL string }
	require.NoError(t, json.NewDecoder(stdout).Decode(&result))
	waitForPage := func(expectedPattern string) {
		t.Helper()
		require.EventuallyWithT(t, func(collect *assert.CollectT) {
			require.Regexp(collect, expectedPattern, fetchText(collect, result.URL))
		}, waitTimeout, pollInterval)
	}
	waitForPage(`(?s)All 7 nodes are current.*id="rate">0.0/s`)

	for _, signingInterface := range []string{"direct", "member"} {
		bench := s.newCommand("bench --interface %s --rate 20 --duration 3s --keys 3", signingInterface)
		require.NoError(t, bench.Start())
		waitForPage(`(?s)id="rate">[1-9].*id="latency">[0-9.]+ ms`)
		require.NoError(t, bench.Wait())
		waitForPage(`id="rate">0.0/s`)
	}
	killNodes(t, cluster, 0, 1, 2, 3)
	waitForPage(`(?s)No quorum in group 0.*dilmun node replace 3.*a quorum: 3 members are voting`)
}

func TestMonitorReadsOnlyTheStatus(t *testing.T) {
	s, _ := startLocalCluster(t, "")
	key := runJSON[keyResult](s, "key create --scheme bip340 --label wallet")[0]
	s.requireFailure("expected one of [create sign read operate monitor import]", "credential add viewer --role observer --out other")
	s.runCommand("credential add viewer --role monitor --out viewer")
	require.Regexp(t, `viewer .* \[monitor\]`, s.runCommand("credential list"))
	monitor := s.useProfile("viewer/profile.json")
	require.Len(t, monitor.getStatus().Nodes, 7)
	for _, commandLine := range []string{
		"key list", "key get " + key.KeyID, "key find --scheme bip340 --label wallet", "key create --scheme bip340 --label wallet",
		"key disable " + key.KeyID, "sign --message-hex " + strings.Repeat("00", 32) + " " + key.KeyID, "node drain 0",
	} {
		monitor.requireFailure("has the roles [monitor]", "%s", commandLine)
	}
}
