package test

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/api/apiwire"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/operator/history"
	"github.com/dilmun-keyvault/dilmun/internal/operator/loadgen"
	"github.com/dilmun-keyvault/dilmun/internal/operator/localcluster"
)

const (
	// answerLimit is the promised bound on the time to a signature or a refusal.
	answerLimit = history.DefaultMaxLatency
	// convergenceTimeout bounds a wait for a state that the cluster must reach by itself.
	convergenceTimeout = 60 * time.Second
	pollInterval       = 50 * time.Millisecond
	// cleanupMargin is the time before the test binary's timeout at which all nodes are killed.
	cleanupMargin = 10 * time.Second

	// Small shards give a few keys several shards.
	testShardSize    = 16
	testSpareShards  = 2
	logTailLineCount = 25
)

var (
	allNodes     = []int{0, 1, 2, 3, 4, 5, 6}
	crashPattern = regexp.MustCompile(`(?m)^(panic: |fatal error: |WARNING: DATA RACE)(?s:.{0,1000})|http2?: panic serving.*`)
)

// cluster is a local cluster whose methods fail the test on an error.
type cluster struct {
	*localcluster.Cluster
	t   *testing.T
	ctx context.Context
	// sdk does not verify signatures, because it would retry after an invalid one.
	sdk      *client.Client
	injector *loadgen.Injector
}

// startCluster marks the test as parallel, and starts 7 nodes unless options says otherwise.
func startCluster(t *testing.T, options localcluster.Options) *cluster {
	c := createCluster(t, options)
	c.startAll()
	return c
}

// startExclusiveCluster starts 7 nodes on all cores, while no other test runs. It is for a test whose load needs a minimum
// throughput, which a cluster's share of the cores does not reach on a host that withholds CPU time.
func startExclusiveCluster(t *testing.T) *cluster {
	c := createClusterOnCores(t, localcluster.Options{}, func(context.Context, *testing.T) string { return executable })
	c.startAll()
	return c
}

func createCluster(t *testing.T, options localcluster.Options) *cluster {
	return createClusterOnCores(t, options, corePool.ReserveCores)
}

// createClusterOnCores runs the nodes with the executable that reserveCores returns.
func createClusterOnCores(t *testing.T, options localcluster.Options, reserveCores func(context.Context, *testing.T) string) *cluster {
	if testing.Short() {
		t.Skip("-short skips the tests on real processes")
	}
	// The test imports every package of the binary but this one. Reading it makes it an input of the test cache.
	_, err := os.ReadDir(commandDirectory)
	require.NoError(t, err)
	ctx := suiteContext
	if deadline, ok := t.Deadline(); ok {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, deadline.Add(-cleanupMargin))
		t.Cleanup(cancel)
	}
	options.Executable = reserveCores(ctx, t)

	options.Directory = cmp.Or(options.Directory, filepath.Join(t.TempDir(), "cluster"))
	options.Settings.ShardSize = cmp.Or(options.Settings.ShardSize, testShardSize)
	options.Settings.SpareShards = cmp.Or(options.Settings.SpareShards, testSpareShards)
	local, err := localcluster.CreateCluster(options)
	require.NoError(t, err)
	c := &cluster{Cluster: local, t: t, ctx: ctx, injector: loadgen.NewInjector(local)}
	c.sdk, err = local.OpenClient(ctx, client.Options{SkipSignatureVerification: true})
	require.NoError(t, err)
	t.Cleanup(c.stopAndCheckLogs)
	return c
}

func (c *cluster) startAll() {
	c.t.Helper()
	c.applyFault(history.ActionStart, c.listNodes()...)
	require.NoError(c.t, c.WaitUntilReady(c.ctx))
	c.waitForState(client.NodeCurrent, c.listNodes()...)
}

func (c *cluster) listNodes() (nodes []int) {
	for node := range c.GetNodeCount() {
		nodes = append(nodes, node)
	}
	return nodes
}

func (c *cluster) stopAndCheckLogs() {
	if c.t.Failed() {
		output, _, _ := c.runCommand("status")
		c.t.Logf("status:\n%s", output)
	}
	c.sdk.Close()
	for _, node := range c.listNodes() {
		assert.NoError(c.t, c.KillNode(context.Background(), node))
		assert.NoError(c.t, os.RemoveAll(c.GetWitnessPath(node)))
	}
	assert.NoError(c.t, c.injector.Close())
	for _, node := range c.listNodes() {
		assert.Empty(c.t, crashPattern.FindString(c.readLog(node)), "node %d crashed or has a data race", node)
	}
	if !c.t.Failed() {
		return
	}
	for _, node := range c.listNodes() {
		log := c.readLog(node)
		assert.NoError(c.t, os.WriteFile(filepath.Join(c.t.ArtifactDir(), fmt.Sprintf("node%d.log", node)), []byte(log), 0o600))
		lines := strings.Split(log, "\n")
		c.t.Logf("end of the log of node %d:\n%s", node, strings.Join(lines[max(len(lines)-logTailLineCount, 0):], "\n"))
	}
}

func (c *cluster) readLog(node int) string {
	log, _ := os.ReadFile(c.GetLogPath(node)) // A node that never started has no log.
	return string(log)
}

// applyFault applies action to all nodes at once.
func (c *cluster) applyFault(action history.Action, nodes ...int) {
	c.t.Helper()
	var tasks errgroup.Group
	for _, node := range nodes {
		tasks.Go(func() error { return c.injector.ApplyFault(c.ctx, action, node) })
	}
	require.NoError(c.t, tasks.Wait(), "%s %v", action, nodes)
}

// runCommand runs the dilmun binary with the cluster's profile.
func (c *cluster) runCommand(arguments ...string) (stdout, stderr string, err error) {
	command := exec.CommandContext(c.ctx, executable, arguments...)
	command.Env = append(os.Environ(), "DILMUN_PROFILE="+c.GetProfilePath())
	return runProcess(command)
}

// runProcess adds the standard error to err, in which racereport finds the code of a refusal.
func runProcess(command *exec.Cmd) (stdout, stderr string, err error) {
	var outputBuffer, errorBuffer bytes.Buffer
	command.Stdout, command.Stderr = &outputBuffer, &errorBuffer
	if err = command.Run(); err != nil {
		err = fmt.Errorf("%w: %s", err, &errorBuffer)
	}
	return outputBuffer.String(), errorBuffer.String(), err
}

// requireCommand runs a command with --json, and decodes its first line into result unless that is nil.
func (c *cluster) requireCommand(result any, arguments ...string) {
	c.t.Helper()
	stdout, _, err := c.runCommand(append(arguments, "--json")...)
	require.NoError(c.t, err, "dilmun %v:\n%s", arguments, stdout)
	if result != nil {
		require.NoError(c.t, json.NewDecoder(strings.NewReader(stdout)).Decode(result), stdout)
	}
}

// waitUntil polls check until it returns nil.
func (c *cluster) waitUntil(check func() error) {
	c.t.Helper()
	for deadline := time.Now().Add(convergenceTimeout); ; time.Sleep(pollInterval) {
		err := check()
		if err == nil {
			return
		}
		if time.Now().After(deadline) || c.ctx.Err() != nil {
			require.NoError(c.t, err, "timeout after %v", convergenceTimeout)
		}
	}
}

// waitForStatus waits until the status that each of the nodes reports passes check.
func (c *cluster) waitForStatus(nodes []int, check func(*client.NodeStatus) error) {
	c.t.Helper()
	c.waitUntil(func() error {
		for _, node := range nodes {
			status, err := c.sdk.GetNodeStatus(c.ctx, node)
			if err == nil {
				err = check(status)
			}
			if err != nil {
				return fmt.Errorf("node %d: %w", node, err)
			}
		}
		return nil
	})
}

func (c *cluster) waitForState(expected client.NodeState, nodes ...int) {
	c.t.Helper()
	c.waitForStatus(nodes, func(status *client.NodeStatus) error {
		if status.State != expected {
			return fmt.Errorf("the state is %s, expected %s; waiting for %q", status.State, expected, status.WaitingFor)
		}
		return nil
	})
}

// waitForRecovery waits until all 7 members are current, in their own view and
// in that of every peer, and wait for nothing.
func (c *cluster) waitForRecovery() {
	c.t.Helper()
	c.waitForStatus(allNodes, func(status *client.NodeStatus) error {
		if status.WaitingFor != "" || status.Leader < 0 ||
			slices.ContainsFunc(status.Seats, func(peer client.SeatStatus) bool { return peer.State != client.NodeCurrent }) {
			return fmt.Errorf("the seats are %v and the leader is %d; waiting for %q", status.Seats, status.Leader, status.WaitingFor)
		}
		return nil
	})
}

// newEpochReader returns a function that reads a key's epoch from the records of node. It skips the read barrier, which needs a quorum.
func (c *cluster) newEpochReader(node int) func(client.Key) (uint64, error) {
	service, credentialKey := c.openRawClient(node)
	credentialID := c.loadProfile().CredentialID
	return func(key client.Key) (uint64, error) {
		ctx, cancel := context.WithTimeout(c.ctx, answerLimit)
		defer cancel()
		ctx, call := connect.NewClientContext(ctx)
		call.RequestHeader().Set(apiwire.DirectHeader, "1")
		call.RequestHeader().Set(apiwire.ComparedHeader, "1")
		response, err := apiwire.SendGetKey(ctx, service, c.signChange(auth.Request{Operation: auth.GetKey, KeyID: c.parseKeyID(key)}, credentialID, credentialKey))
		return response.GetKey().GetEpoch(), err
	}
}

// waitForEpochs waits until each of the nodes has applied the epoch of each key.
func (c *cluster) waitForEpochs(keys []client.Key, nodes ...int) {
	c.t.Helper()
	for _, node := range nodes {
		readEpoch := c.newEpochReader(node)
		c.waitUntil(func() error {
			for _, key := range keys {
				epoch, err := readEpoch(key)
				if err != nil {
					return fmt.Errorf("node %d: %w", node, err)
				}
				if epoch < key.Epoch {
					return fmt.Errorf("node %d has epoch %d of key %s, expected %d", node, epoch, key.ID, key.Epoch)
				}
			}
			return nil
		})
	}
	c.waitForState(client.NodeCurrent, nodes...)
}

// listNodesFromLeader returns the 7 nodes, starting with the leader.
func (c *cluster) listNodesFromLeader() []int {
	c.t.Helper()
	var leader int
	c.waitForStatus([]int{0}, func(status *client.NodeStatus) error {
		if leader = status.Leader; leader < 0 {
			return errors.New("the group has no leader")
		}
		return nil
	})
	return slices.Concat(allNodes[leader:], allNodes[:leader])
}

// createKeys creates countPerScheme keys of every scheme.
func (c *cluster) createKeys(countPerScheme int) (keys []client.Key) {
	c.t.Helper()
	for _, scheme := range schemes {
		created, err := c.sdk.CreateKeys(c.ctx, scheme, countPerScheme, client.CreateOptions{})
		require.NoError(c.t, err)
		keys = append(keys, created...)
	}
	return keys
}

func (c *cluster) parseKeyID(key client.Key) keyid.ID {
	c.t.Helper()
	id, err := keyid.Parse(key.ID)
	require.NoError(c.t, err)
	return id
}

// refreshKeys refreshes each shard of keys epochCount times, and stores the saved epochs in keys.
func (c *cluster) refreshKeys(keys []client.Key, epochCount int) {
	c.t.Helper()
	shards := map[uint32][]*client.Key{}
	for i := range keys {
		shard := c.parseKeyID(keys[i]).Shard
		shards[shard] = append(shards[shard], &keys[i])
	}
	for range epochCount {
		// Concurrent requests share one replacement of the member keys.
		var tasks errgroup.Group
		for _, shardKeys := range shards {
			tasks.Go(func() error {
				refreshed, err := c.sdk.RefreshKey(c.ctx, shardKeys[0].ID)
				if err != nil {
					return err
				}
				assert.Equal(c.t, shardKeys[0].PublicKey, refreshed.PublicKey)
				for _, key := range shardKeys {
					assert.Greater(c.t, refreshed.Epoch, key.Epoch)
					key.Epoch = refreshed.Epoch
				}
				return nil
			})
		}
		require.NoError(c.t, tasks.Wait())
	}
}

// trySign is signAndVerify, and also fails the test if the answer is late.
func (c *cluster) trySign(sdk *client.Client, key client.Key) (*client.Signature, error) {
	c.t.Helper()
	startTime := time.Now()
	signature, err := c.signAndVerify(sdk, key)
	require.LessOrEqual(c.t, time.Since(startTime), answerLimit, "the answer for key %s is late; error: %v", key.ID, err)
	return signature, err
}

// signAndVerify returns a refusal. It fails the test on a signature that is
// invalid or from an epoch before key.Epoch.
func (c *cluster) signAndVerify(sdk *client.Client, key client.Key) (*client.Signature, error) {
	c.t.Helper()
	return c.signWithOptions(sdk, key, client.SignOptions{})
}

// signWithOptions is signAndVerify with options, which must not derive another key.
func (c *cluster) signWithOptions(sdk *client.Client, key client.Key, options client.SignOptions) (*client.Signature, error) {
	c.t.Helper()
	message := make([]byte, history.DigestSize)
	rand.Read(message)
	signature, err := sdk.Sign(c.ctx, key.ID, message, options)
	// A scheme outside schemes can exceed the signing deadline until the members' precomputation has ended.
	for deadline := time.Now().Add(convergenceTimeout); !slices.Contains(schemes, key.Scheme) &&
		client.GetErrorCode(err) == client.CodeOverloaded && time.Now().Before(deadline); time.Sleep(pollInterval) {
		signature, err = sdk.Sign(c.ctx, key.ID, message, options)
	}
	if err != nil {
		return nil, err
	}
	require.NoError(c.t, history.VerifySignature(key.Scheme, key.PublicKey, message, signature.Bytes, signature.RecoveryID))
	require.GreaterOrEqual(c.t, signature.Epoch, key.Epoch, "nodes %v signed with an earlier epoch", signature.Signers)
	return signature, nil
}

// requireSignatures signs once with each key. If expectedSigners are given, exactly those must sign.
func (c *cluster) requireSignatures(keys []client.Key, expectedSigners ...int) {
	c.t.Helper()
	for _, key := range keys {
		signature, err := c.trySign(c.sdk, key)
		require.NoError(c.t, err, "%s key %s, expected signers %v", key.Scheme, key.ID, expectedSigners)
		if len(expectedSigners) > 0 {
			require.ElementsMatch(c.t, expectedSigners, signature.Signers)
		}
	}
}

// forceSigners pauses all other members while the 4 signers sign with each key.
func (c *cluster) forceSigners(keys []client.Key, signers ...int) {
	c.t.Helper()
	others := listOtherNodes(signers...)
	c.applyFault(history.ActionPause, others...)
	c.requireSignatures(keys, signers...)
	c.applyFault(history.ActionResume, others...)
}

// requireRefusal requires a retryable refusal in time.
func (c *cluster) requireRefusal(key client.Key) {
	c.t.Helper()
	signature, err := c.trySign(c.sdk, key)
	require.Error(c.t, err, "the result is %+v", signature)
	require.Equal(c.t, client.CodeNoQuorum, client.GetErrorCode(err), err)
}

func listOtherNodes(nodes ...int) []int {
	return slices.DeleteFunc(slices.Clone(allNodes), func(node int) bool { return slices.Contains(nodes, node) })
}

func listSetNodes(set seat.Set) (nodes []int) {
	for index := range set.All() {
		nodes = append(nodes, topology.GetNodeNumber(0, index))
	}
	return nodes
}

// skipWithoutIsolation skips the test if it cannot install packet filter rules.
func skipWithoutIsolation(t *testing.T) {
	if err := loadgen.CheckIsolation(); err != nil {
		t.Skip(err)
	}
}
