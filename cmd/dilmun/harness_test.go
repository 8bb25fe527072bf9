package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/operator/fleetstatus"
	"github.com/dilmun-keyvault/dilmun/internal/operator/history"
	"github.com/dilmun-keyvault/dilmun/internal/operator/localcluster"
	"github.com/dilmun-keyvault/dilmun/internal/testing/processtest"
)

const (
	waitTimeout  = 2 * time.Minute
	pollInterval = 200 * time.Millisecond
	testDigest   = "000102030405060708090a0b0c0d0e0f101112131415161718191a1b1c1d1e1f"
)

var (
	// executable is the dilmun binary that TestMain builds.
	executable string
	corePool   *processtest.CorePool
)

func TestMain(m *testing.M) {
	directory, err := os.MkdirTemp("", "dilmun-test-")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(directory)
	if executable, err = processtest.BuildBinary(directory, false); err != nil {
		panic(err)
	}
	if corePool, err = processtest.NewCorePool(executable, processtest.DeadlineCoreCount); err != nil {
		panic(err)
	}
	m.Run()
}

// shell runs the binary in one working directory, with one profile.
type shell struct {
	t                              *testing.T
	executable, directory, profile string
}

func newShell(t *testing.T) shell { return shell{t: t, executable: executable, directory: t.TempDir()} }

// newClusterShell marks the test as parallel, and returns a shell whose commands and nodes have their own cores.
func newClusterShell(t *testing.T) shell {
	return shell{t: t, executable: corePool.ReserveCores(t.Context(), t), directory: t.TempDir()}
}

func (s shell) useProfile(path string) shell {
	s.profile = path
	return s
}

func (s shell) getPath(elements ...string) string {
	return filepath.Join(append([]string{s.directory}, elements...)...)
}

// newCommand splits commandLine at spaces.
func (s shell) newCommand(commandLine string, args ...any) *exec.Cmd {
	command := exec.Command(s.executable, strings.Fields(fmt.Sprintf(commandLine, args...))...)
	command.Dir = s.directory
	command.Env = append(os.Environ(), "DILMUN_PROFILE="+s.profile, "TMPDIR="+s.directory)
	return command
}

func (s shell) tryCommand(commandLine string, args ...any) (string, error) {
	command := s.newCommand(commandLine, args...)
	var stderr bytes.Buffer
	command.Stderr = &stderr
	stdout, err := command.Output()
	if err != nil {
		err = fmt.Errorf("%w: %s", err, &stderr)
	}
	return string(stdout), err
}

func (s shell) runCommand(commandLine string, args ...any) string {
	s.t.Helper()
	stdout, err := s.tryCommand(commandLine, args...)
	require.NoError(s.t, err, "dilmun "+commandLine, args)
	return stdout
}

// requireFailure checks the exit code, standard error, and that standard output stays empty.
func (s shell) requireFailure(expected, commandLine string, args ...any) {
	s.t.Helper()
	stdout, err := s.tryCommand(commandLine, args...)
	require.ErrorContains(s.t, err, expected, "dilmun "+commandLine, args)
	require.Empty(s.t, stdout)
}

// runJSON decodes each line that a command prints with --json.
func runJSON[T any](s shell, commandLine string, args ...any) []T {
	s.t.Helper()
	var results []T
	for line := range strings.Lines(s.runCommand(commandLine+" --json", args...)) {
		var result T
		require.NoError(s.t, json.Unmarshal([]byte(line), &result), line)
		results = append(results, result)
	}
	return results
}

// smallShards keeps key generation short.
const smallShards = "--shard-size 16 --spare-shards 2"

// startLocalCluster runs a cluster in the subdirectory "cluster" until the test ends.
func startLocalCluster(t *testing.T, flags string) (shell, *localcluster.Cluster) {
	t.Helper()
	s := newClusterShell(t).useProfile("cluster/profile.json")
	t.Cleanup(func() {
		cluster, err := localcluster.Open(s.getPath("cluster"), s.executable)
		require.NoError(t, err)
		require.NoError(t, cluster.StopNodes(context.Background()))
		for node := 0; t.Failed() && node < cluster.GetNodeCount(); node++ {
			printLogTail(t, cluster.GetLogPath(node))
		}
	})
	s.runCommand("cluster up --dir cluster %s %s", smallShards, flags)
	cluster, err := localcluster.Open(s.getPath("cluster"), s.executable)
	require.NoError(t, err)
	return s, cluster
}

func printLogTail(t *testing.T, path string) {
	text, err := os.ReadFile(path)
	t.Logf("%s (error %v):\n%s", path, err, text[max(0, len(text)-2000):])
}

func (s shell) createKey(scheme string) keyResult {
	s.t.Helper()
	return runJSON[keyResult](s, "key create --scheme %s", scheme)[0]
}

// signAndVerify signs testDigest with a key and checks the signature under publicKey.
func (s shell) signAndVerify(key keyResult, publicKey []byte, flags string) signResult {
	s.t.Helper()
	result := runJSON[signResult](s, "sign %s --message-hex %s %s", key.KeyID, testDigest, flags)[0]
	scheme, err := client.ParseScheme(key.Scheme)
	require.NoError(s.t, err)
	var digest hexBytes
	require.NoError(s.t, digest.UnmarshalText([]byte(testDigest)))
	require.Equal(s.t, scheme == client.ECDSA, result.RecoveryID != nil)
	var recoveryID byte
	if result.RecoveryID != nil {
		recoveryID = *result.RecoveryID
	}
	require.NoError(s.t, history.VerifySignature(scheme, publicKey, digest, result.Signature, recoveryID))
	require.Len(s.t, result.Signers, 4)
	return result
}

func (s shell) getStatus() fleetstatus.Report {
	s.t.Helper()
	return runJSON[fleetstatus.Report](s, "status")[0]
}

func (s shell) waitForState(node int, expected client.NodeState) {
	s.t.Helper()
	require.EventuallyWithT(s.t, func(collect *assert.CollectT) {
		stdout, err := s.tryCommand("status --json")
		require.NoError(collect, err)
		var report fleetstatus.Report
		require.NoError(collect, json.Unmarshal([]byte(stdout), &report))
		require.Equal(collect, expected, report.Nodes[node].State, stdout)
	}, waitTimeout, pollInterval)
}

func killNodes(t *testing.T, cluster *localcluster.Cluster, nodes ...int) {
	t.Helper()
	for _, node := range nodes {
		require.NoError(t, cluster.KillNode(t.Context(), node))
	}
}
