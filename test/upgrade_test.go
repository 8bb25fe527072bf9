package test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/operator/history"
	"github.com/dilmun-keyvault/dilmun/internal/operator/localcluster"
	"github.com/dilmun-keyvault/dilmun/internal/operator/provision"
)

const releaseSpareShards = 4 * testSpareShards

var releaseBuildMutex sync.Mutex

// buildRelease builds a release from the repository's history, once for all tests.
func buildRelease(t *testing.T, releaseCommit string) string {
	releaseBuildMutex.Lock()
	defer releaseBuildMutex.Unlock()
	path := filepath.Join(filepath.Dir(executable), releaseCommit, "dilmun")
	if _, err := os.Stat(path); err == nil {
		return path
	}
	source, err := exec.Command("git", "-C", "..", "archive", releaseCommit).Output()
	if err != nil {
		require.Empty(t, os.Getenv("CI"), "git archive %s: %v", releaseCommit, err)
		t.Skipf("the history lacks the release %s: %v", releaseCommit, err)
	}
	directory := t.TempDir()
	unpack, build := exec.Command("tar", "x"), exec.Command("go", "build", "-trimpath", "-buildvcs=false", "-o", path, "./cmd/dilmun")
	unpack.Stdin, unpack.Dir, build.Dir = bytes.NewReader(source), directory, directory
	for _, command := range []*exec.Cmd{unpack, build} {
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	return path
}

// releaseRunner runs the binary of a release in a directory that has its cluster.
type releaseRunner struct {
	t                 *testing.T
	binary, directory string
}

func (r releaseRunner) newCommand(format string, args ...any) *exec.Cmd {
	command := exec.CommandContext(suiteContext, r.binary, strings.Fields(fmt.Sprintf(format, args...))...)
	command.Dir, command.Env, command.Stderr = r.directory, append(os.Environ(), "DILMUN_PROFILE=cluster/profile.json"), os.Stderr
	return command
}

func (r releaseRunner) runCommand(format string, args ...any) string {
	r.t.Helper()
	output, _, err := runProcess(r.newCommand(format, args...))
	require.NoError(r.t, err, format)
	return output
}

// startReleasedCluster runs a cluster on a release. A node that the result starts runs the current binary.
func startReleasedCluster(t *testing.T, releaseCommit string, options localcluster.Options) (*cluster, releaseRunner) {
	if testing.Short() {
		t.Skip("-short skips the tests on real processes")
	}
	release := releaseRunner{t, buildRelease(t, releaseCommit), t.TempDir()}
	directory := filepath.Join(release.directory, "cluster")
	// The release refuses the directory after the first order of the current binary.
	t.Cleanup(func() {
		output, err := exec.Command(executable, "cluster", "down", "--dir", directory).CombinedOutput()
		require.NoError(t, err, "%s", output)
	})
	release.runCommand("cluster up --dir cluster --nodes %d --shard-size %d --spare-shards %d --refresh-interval 20s", options.NodeCount, testShardSize, releaseSpareShards)
	release.runCommand("cluster down --dir cluster")
	options.Directory = directory
	c := createCluster(t, options)
	release.runCommand("cluster up --dir cluster")
	return c, release
}

// upgradeNodes restarts nodes at the same time.
func (c *cluster) upgradeNodes(nodes ...int) {
	c.t.Helper()
	var tasks errgroup.Group
	for _, node := range nodes {
		tasks.Go(func() error { return errors.Join(c.StopNode(c.ctx, node), c.StartNode(c.ctx, node)) })
	}
	require.NoError(c.t, tasks.Wait())
}

// The binary of log format 4 makes the cluster and its keys, and is the client throughout. One member lags.
func TestUpgradeUnderLoad(t *testing.T) {
	c, release := startReleasedCluster(t, "9fe3d9d", localcluster.Options{NodeCount: len(allNodes)})
	directory, newReleaseCommand, runRelease := release.directory, release.newCommand, release.runCommand

	var keyLines string
	var mix []string
	const createKeys = "key create --scheme %s --count 20 --request-id %[1]s --json"
	for _, scheme := range schemes {
		keyLines, mix = keyLines+runRelease(createKeys, scheme), append(mix, fmt.Sprint(scheme, "=1"))
	}
	require.NoError(t, os.WriteFile(filepath.Join(directory, "keys.jsonl"), []byte(keyLines), 0o600))
	load := newReleaseCommand("bench --key-file keys.jsonl --mix %s --rate 30 --duration 20s --history history.jsonl", strings.Join(mix, ","))
	require.NoError(t, load.Start())
	c.waitForStatus([]int{0}, func(status *client.NodeStatus) error {
		if status.Counters.Signatures < 20 {
			return fmt.Errorf("the node has made %d partial signatures", status.Counters.Signatures)
		}
		return nil
	})

	// The lagging member misses a creation, a refresh and the rotation of all other member keys.
	require.NoError(t, c.StopNode(c.ctx, laggingNode))
	var missed struct {
		KeyID string `json:"key_id"`
	}
	require.NoError(t, json.Unmarshal([]byte(runRelease("key create --scheme ed25519 --label missed --json")), &missed))
	runRelease("key refresh %s", missed.KeyID)

	// acknowledgedLines holds, by request ID, the output of each creation that succeeded during the upgrade.
	acknowledgedLines := map[string]string{}
	creationContext, stopCreations := context.WithCancel(c.ctx)
	var creations sync.WaitGroup
	defer creations.Wait()
	defer stopCreations()
	creations.Go(func() {
		for index := 0; creationContext.Err() == nil; index++ {
			requestID := fmt.Sprint("during-", index)
			if output, err := newReleaseCommand("key create --scheme ed25519 --request-id %s --json", requestID).Output(); err == nil {
				acknowledgedLines[requestID] = string(output)
			}
			time.Sleep(200 * time.Millisecond)
		}
	})
	time.Sleep(time.Second)

	// The steps of docs/operations.md.
	for _, nodes := range [][]int{allNodes[:3], allNodes[3:laggingNode]} {
		c.upgradeNodes(nodes...)
		time.Sleep(2 * time.Second)
	}
	// The barrier and further entries precede its return.
	c.waitUntil(func() error {
		_, err := c.sdk.RefreshKey(c.ctx, missed.KeyID)
		return err
	})
	require.NoError(t, c.StartNode(c.ctx, laggingNode))
	c.waitForRecovery()
	stopCreations()
	creations.Wait()
	require.NoError(t, load.Wait(), "bench fails on an invalid signature")
	logLongestGap(t, filepath.Join(directory, "history.jsonl"))

	var keys []client.Key
	for _, scheme := range schemes {
		repeated, err := c.sdk.CreateKeys(c.ctx, scheme, 20, client.CreateOptions{RequestID: scheme.String()})
		require.NoError(t, err)
		for _, key := range repeated {
			require.Contains(t, keyLines, key.ID)
		}
		keys = append(keys, repeated...)
	}
	require.NotEmpty(t, acknowledgedLines)
	for requestID, line := range acknowledgedLines {
		key, err := c.sdk.CreateKey(c.ctx, client.Ed25519, client.CreateOptions{RequestID: requestID})
		require.NoError(t, err)
		require.Contains(t, line, key.ID)
		keys = append(keys, *key)
	}
	labelled, err := c.sdk.CreateKey(c.ctx, client.Ed25519, client.CreateOptions{Label: "missed"})
	require.NoError(t, err)
	require.Equal(t, missed.KeyID, labelled.ID)
	c.forceSigners([]client.Key{*labelled, keys[0]}, 0, 1, 2, laggingNode)
	c.waitForRecovery()
	c.refreshKeys(keys, 1)
	c.waitUntil(func() error {
		_, err := c.signAndVerify(c.sdk, keys[len(keys)-1])
		return err
	})
	c.requireSignatures(keys)
	for _, node := range allNodes {
		require.NotContains(t, c.readLog(node), "rejoin", "node %d", node)
		require.NotContains(t, c.readLog(node), "needs repair", "node %d", node)
	}

	// The released client creates keys that are bound to their creation, and verifies their signatures.
	for _, scheme := range schemes {
		var created struct {
			KeyID string `json:"key_id"`
		}
		require.NoError(t, json.Unmarshal([]byte(runRelease("key create --scheme %s --json", scheme)), &created))
		runRelease("sign %s --message-hex %064d", created.KeyID, 0)
	}

	// It also follows the orders of the current binary.
	c.requireCommand(nil, "credential", "add", "released", "--role", "sign,read", "--out", filepath.Join(directory, "released"))
	require.Error(t, newReleaseCommand("fleet configure --spare-shards 9").Run(), "the release would drop the fields that it does not know")
	c.migrateOperators()
	for _, key := range []client.Key{keys[0], keys[len(keys)-1]} {
		runRelease("--profile released/profile.json sign %s --message-hex %064d", key.ID, 0)
		require.Contains(t, runRelease("--profile released/profile.json key get %s", key.ID), key.ID)
	}
	require.Contains(t, runRelease("--profile released/profile.json operator list"), "alice")
}

// migrateOperators replaces the single operator by 2 of 3, whose keys are in the cluster's directory.
func (c *cluster) migrateOperators() {
	c.t.Helper()
	arguments := []string{"fleet", "set-operators"}
	for _, name := range operatorNames {
		var result struct {
			PublicKey string `json:"public_key"`
		}
		c.requireCommand(&result, "operator", "keygen", "--out", filepath.Join(c.GetDirectory(), name+".key"))
		arguments = append(arguments, fmt.Sprintf("--operator=%s=%s", name, result.PublicKey))
	}
	c.runOrder(arguments...)
}

var operatorNames = []string{"alice", "bob", "carol"}

// runOrder proposes an order, and has 2 operators approve it.
func (c *cluster) runOrder(arguments ...string) {
	c.t.Helper()
	_, stderr, _ := c.runCommand(arguments...)
	require.Contains(c.t, stderr, provision.ErrNeedsApproval.Error())
	submission := []string{"fleet", "submit"}
	for _, name := range operatorNames[:2] {
		path := filepath.Join(c.GetDirectory(), name)
		c.requireCommand(nil, "operator", "approve", filepath.Join(c.GetDirectory(), "proposal.json"), "--yes", "--key", path+".key", "--out", path+".json")
		submission = append(submission, path+".json")
	}
	c.requireCommand(nil, submission...)
}

// logLongestGap reports for how long the load got no signature.
func logLongestGap(t *testing.T, path string) {
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	var times []int64
	var lastRequestUS int64
	for line := range bytes.Lines(text) {
		var record history.Record
		require.NoError(t, json.Unmarshal(line, &record))
		if lastRequestUS = max(lastRequestUS, record.AtUS); record.Error == "" {
			times = append(times, record.DoneUS)
		}
	}
	slices.Sort(times)
	require.Greater(t, times[len(times)-1], lastRequestUS-time.Second.Microseconds(), "the released client does not sign after the upgrade")
	var gapUS int64
	for index := range times[1:] {
		gapUS = max(gapUS, times[index+1]-times[index])
	}
	t.Logf("the longest time without a signature was %d ms; %d of %d requests were refused", gapUS/1000, bytes.Count(text, []byte("\n"))-len(times), bytes.Count(text, []byte("\n")))
}
