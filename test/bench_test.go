package test

import (
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/dilmun-keyvault/dilmun/internal/operator/history"
	"github.com/dilmun-keyvault/dilmun/internal/operator/loadgen"
	"github.com/dilmun-keyvault/dilmun/internal/operator/localcluster"
)

func TestBenchMeasuresTwoGroupsWithKilledNodes(t *testing.T) {
	c := startCluster(t, localcluster.Options{NodeCount: 14})
	seriesPath, historyPath := filepath.Join(t.TempDir(), "series"), filepath.Join(t.TempDir(), "history")
	var summary loadgen.Summary
	c.requireCommand(&summary, "bench", "--rate", "20", "--duration", "4s", "--keys", "400", "--mix", "ed25519=1,bip340=1",
		"--hot-key-rate", "5", "--create-rate", "2", "--refresh-shards", "2", "--kill", "3,9", "--kill-at", "2s",
		"--series", seriesPath, "--history", historyPath)
	requireNoFailedRequest(t, summary)
	require.EqualValues(t, 100, summary.SignCount)
	require.Zero(t, summary.InvalidCount+summary.RefusedCount)
	require.EqualValues(t, 80, summary.Schemes["ed25519"].Count+summary.Schemes["bip340"].Count)
	require.EqualValues(t, 20, summary.Classes[loadgen.HotKeyClass].Count)
	require.EqualValues(t, 8, summary.Classes["create_key"].Count)
	require.Positive(t, summary.CPUPerSignatureMS)
	require.Positive(t, summary.CPUPerRefreshedKeyMS)
	// The spares cover at most 128 of the 400 keys, so most are generated during the creation.
	require.Positive(t, summary.CPUPerCreatedKeyMS)
	for _, node := range c.listNodes() {
		require.Equal(t, node != 3 && node != 9, c.IsRunning(node), "node %d", node)
	}
	c.checkHistory(historyPath)

	series, err := os.Open(seriesPath)
	require.NoError(t, err)
	defer series.Close()
	var requestCount int64
	require.NoError(t, history.ReadLines(series, func(_ int, point *loadgen.SeriesPoint) error {
		require.Less(t, point.Second, 4)
		requestCount += point.Count
		return nil
	}))
	require.EqualValues(t, 108, requestCount)
}

func TestBenchMergesGeneratorsThatShareKeys(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	directory := t.TempDir()
	keyPath := filepath.Join(directory, "keys")
	c.requireCommand(nil, "bench", "--scheme", "ed25519", "--keys", "30", "--key-file", keyPath, "--rate", "0")
	keyCount := c.getKeyCount()

	startAt := strconv.FormatInt(time.Now().Add(6*time.Second).Unix(), 10)
	var generators errgroup.Group
	for _, index := range []string{"0", "1"} {
		generators.Go(func() error {
			_, stderr, err := c.runCommand("bench", "--key-file", keyPath, "--schedule", "0s:10,2s:30", "--start-at", startAt,
				"--generator-count", "2", "--generator-index", index, "--result", filepath.Join(directory, index))
			t.Log(stderr)
			return err
		})
	}
	require.NoError(t, generators.Wait())
	var summary loadgen.Summary
	c.requireCommand(&summary, "bench", "--merge", filepath.Join(directory, "0")+","+filepath.Join(directory, "1"))
	requireNoRefusal(t, summary)
	require.EqualValues(t, 40, summary.SignCount)
	require.Equal(t, 20.0, summary.Schemes["ed25519"].RatePerS)
	require.Equal(t, keyCount, c.getKeyCount())

	// Without a quorum every request is refused, which is a result and not a failure of the command.
	historyPath := filepath.Join(directory, "history")
	c.requireCommand(&summary, "bench", "--key-file", keyPath, "--rate", "5", "--duration", "1s", "--kill", "0,1,2,3", "--history", historyPath)
	require.EqualValues(t, 5, summary.RefusedCount)
	require.Equal(t, loadgen.InfiniteMS, summary.Schemes["ed25519"].P50MS)
	stdout, _, err := c.runCommand("check-history", historyPath)
	require.Error(t, err, "without a trace, each refusal is a violation")
	require.Contains(t, stdout, "refusal")
}

// getKeyCount returns the highest number of keys that a member reports.
func (c *cluster) getKeyCount() (keyCount int) {
	c.t.Helper()
	status, err := c.sdk.GetStatus(c.ctx)
	require.NoError(c.t, err)
	for _, node := range status.Nodes {
		keyCount = max(keyCount, node.KeyCount)
	}
	return keyCount
}

func TestBenchContinuesAKeyFileOfWallets(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	keyPath := filepath.Join(t.TempDir(), "keys")
	c.requireCommand(nil, "bench", "--keys", "6", "--owner", "p256", "--request-ids", "--key-file", keyPath, "--rate", "0", "--duration", "1ms")
	var summary loadgen.Summary
	c.requireCommand(&summary, "bench", "--keys", "20", "--owner", "passkey", "--labels", "--key-file", keyPath,
		"--rate", "30", "--duration", "1s", "--distribution", "uniform", "--create-rate", "3", "--check-keys")
	requireNoFailedRequest(t, summary)
	require.EqualValues(t, 30, summary.SignCount)
	require.EqualValues(t, 14, summary.Classes[loadgen.SignUpClass].Count)
	require.Equal(t, []int{23, 0, 17}, []int{summary.KeyCheck.ListedCount, summary.KeyCheck.OtherCount, summary.KeyCheck.LabelCount})

	for flag, expected := range map[string]string{"--keys=100000000": "hold at most 4194304", "--clients=10000000": "expected 0 to 10000"} {
		_, stderr, err := c.runCommand("bench", flag)
		require.Error(t, err)
		require.Contains(t, stderr, expected)
	}
}
