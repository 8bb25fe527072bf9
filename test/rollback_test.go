package test

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/operator/history"
	"github.com/dilmun-keyvault/dilmun/internal/operator/loadgen"
	"github.com/dilmun-keyvault/dilmun/internal/operator/localcluster"
	"github.com/dilmun-keyvault/dilmun/internal/storage/keystore"
)

// staleQuorumTime is long enough for members that may vote to elect a leader and commit an entry.
const staleQuorumTime = 4 * time.Second

var intactOrderPattern = regexp.MustCompile("dilmun node declare-intact ([0-9]+:[0-9a-f]{16})`")

// rebootMachines kills the nodes and removes their witnesses, as the end of a boot does.
func (c *cluster) rebootMachines(nodes ...int) {
	c.t.Helper()
	c.applyFault(history.ActionKill, nodes...)
	for _, node := range nodes {
		require.NoError(c.t, os.RemoveAll(c.GetWitnessPath(node)))
	}
}

// restoreDisk puts an image back. The keystore is overwritten in place, which leaves no trace in its directory.
func (c *cluster) restoreDisk(image diskImage) {
	c.t.Helper()
	require.NoError(c.t, loadgen.CopyDirectory(c.GetDataDirectory(image.node), image.dataDirectory))
	content := c.readFile(filepath.Join(image.keystoreDirectory, keystore.FileName))
	require.NoError(c.t, os.WriteFile(filepath.Join(c.GetKeystoreDirectory(image.node), keystore.FileName), content, 0o600))
}

// waitForRemedy returns the node's remedy once it matches pattern.
func (c *cluster) waitForRemedy(node int, pattern string) (remedy string) {
	c.t.Helper()
	c.waitForStatus([]int{node}, func(status *client.NodeStatus) error {
		if remedy = status.Remedy; !regexp.MustCompile(pattern).MatchString(remedy) {
			return fmt.Errorf("the state is %s and the remedy is %q, expected %q", status.State, remedy, pattern)
		}
		return nil
	})
	return remedy
}

// waitForQuorum waits until the nodes are current and follow one of them.
func (c *cluster) waitForQuorum(nodes ...int) {
	c.t.Helper()
	c.waitForStatus(nodes, func(status *client.NodeStatus) error {
		if status.State != client.NodeCurrent || status.WaitingFor != "" || status.Leader < 0 || !c.IsRunning(status.Leader) {
			return fmt.Errorf("the state is %s and the leader is %d; waiting for %q", status.State, status.Leader, status.WaitingFor)
		}
		return nil
	})
}

// runWithAndWithoutReboot gives test a function that stops nodes before a restore.
func runWithAndWithoutReboot(t *testing.T, test func(c *cluster, stopNodes func(...int))) {
	t.Parallel()
	t.Run("same boot", func(t *testing.T) {
		c := startCluster(t, localcluster.Options{})
		test(c, func(nodes ...int) { c.applyFault(history.ActionKill, nodes...) })
	})
	t.Run("after a reboot", func(t *testing.T) {
		c := startCluster(t, localcluster.Options{})
		test(c, c.rebootMachines)
	})
}

func TestTwoRestoredMembersGiveNoKeyToASecondRequest(t *testing.T) {
	runWithAndWithoutReboot(t, func(c *cluster, stopNodes func(...int)) {
		createKey := func(ctx context.Context, requestID string) (*client.Key, error) {
			return c.sdk.CreateKey(ctx, keyid.Ed25519, client.CreateOptions{RequestID: requestID})
		}
		c.applyFault(history.ActionKill, allNodes...)
		images := []diskImage{c.copyDisk(3), c.copyDisk(4)}
		c.applyFault(history.ActionStart, 2, 3, 4, 5, 6)
		c.waitForQuorum(2, 3, 4, 5, 6)
		c.applyFault(history.ActionKill, 2)
		c.waitForQuorum(3, 4, 5, 6)
		first, err := createKey(c.ctx, "first")
		require.NoError(c.t, err)

		c.applyFault(history.ActionKill, 5, 6)
		stopNodes(3, 4)
		for _, image := range images {
			c.restoreDisk(image)
		}
		c.applyFault(history.ActionStart, 0, 1, 2, 3, 4)
		time.Sleep(staleQuorumTime)
		second, err := createKey(c.ctx, "second")
		require.Error(c.t, err, "the first key is %s, and the second %+v", first.ID, second)
		c.waitForState(client.NodeUnproven, 3, 4)
		c.waitForRemedy(3, `nodes \[5 6\]`)

		c.applyFault(history.ActionStart, 5, 6)
		c.waitForRecovery()
		second, err = createKey(c.ctx, "second")
		require.NoError(c.t, err)
		require.NotEqual(c.t, first.ID, second.ID)
		repeated, err := createKey(c.ctx, "first")
		require.NoError(c.t, err)
		require.Equal(c.t, first.ID, repeated.ID)
		c.forceSigners([]client.Key{*first, *second}, 0, 1, 3, 4)
	})
}

// TestRolledBackMemberDoesNotCompleteStaleQuorum covers a refresh, which also replaces the member key.
func TestRestoredMemberBesideThreeStaleOnesSignsAgainstNoChange(t *testing.T) {
	runWithAndWithoutReboot(t, func(c *cluster, stopNodes func(...int)) {
		const restored = 3
		keys, err := c.sdk.CreateKeys(c.ctx, keyid.Ed25519, 3, client.CreateOptions{})
		require.NoError(c.t, err)
		unchanged, disabled, deleted := keys[:1], keys[1], keys[2]
		_, formerOwner, err := ed25519.GenerateKey(nil)
		require.NoError(c.t, err)
		_, newOwner, err := ed25519.GenerateKey(nil)
		require.NoError(c.t, err)
		encodedOwner, err := client.EncodeOwner(formerOwner.Public())
		require.NoError(c.t, err)
		transferred, err := c.sdk.CreateKey(c.ctx, keyid.Ed25519, client.CreateOptions{Owner: encodedOwner, OwnerType: client.OwnerEd25519})
		require.NoError(c.t, err)
		revokedSDK := c.openCredential("revoked")
		c.waitForEpochs(append(keys, *transferred), allNodes...)
		topologyPath := c.loadProfile().TopologyFile
		c.applyFault(history.ActionKill, 4, 5, 6)
		image, oldTopology := c.copyDisk(restored), c.readFile(topologyPath)

		c.waitForQuorum(0, 1, 2, restored)
		_, err = c.sdk.DisableKey(c.ctx, disabled.ID)
		require.NoError(c.t, err)
		_, err = c.sdk.ScheduleDeletion(c.ctx, deleted.ID, time.Hour, nil)
		require.NoError(c.t, err)
		_, err = c.sdk.SetOwner(c.ctx, transferred.ID, newOwner, formerOwner)
		require.NoError(c.t, err)
		c.requireCommand(nil, "credential", "revoke", "revoked")

		// The nodes of a local cluster share this file, so it is restored too.
		c.applyFault(history.ActionKill, 0, 1, 2)
		stopNodes(restored)
		c.restoreDisk(image)
		require.NoError(c.t, os.WriteFile(topologyPath, oldTopology, 0o600))
		requireNoForbiddenSignature := func() {
			for _, attempt := range []struct {
				sdk   *client.Client
				key   client.Key
				owner ed25519.PrivateKey
			}{{c.sdk, disabled, nil}, {c.sdk, deleted, nil}, {c.sdk, *transferred, formerOwner}, {revokedSDK, unchanged[0], nil}} {
				var options client.SignOptions
				if attempt.owner != nil {
					options.Owner = attempt.owner
				}
				_, err := c.signWithOptions(attempt.sdk, attempt.key, options)
				require.Error(c.t, err, "key %s", attempt.key.ID)
			}
		}
		c.applyFault(history.ActionStart, restored, 4, 5, 6)
		time.Sleep(staleQuorumTime)
		c.requireRefusal(unchanged[0])
		requireNoForbiddenSignature()

		// One informed member is enough, and the restored one keeps what it has learned.
		c.applyFault(history.ActionStart, 0)
		c.waitForQuorum(0, restored, 4, 5, 6)
		c.applyFault(history.ActionKill, 0)
		c.requireSignatures(unchanged, restored, 4, 5, 6)
		requireNoForbiddenSignature()
	})
}

// openCredential adds a credential that may sign, and returns a client with it.
func (c *cluster) openCredential(id string) *client.Client {
	c.t.Helper()
	directory := filepath.Join(c.t.TempDir(), id)
	c.requireCommand(nil, "credential", "add", id, "--role", "sign,read", "--out", directory)
	profile, err := client.LoadProfile(filepath.Join(directory, filepath.Base(c.GetProfilePath())))
	require.NoError(c.t, err)
	sdk, err := client.New(c.ctx, profile, client.Options{})
	require.NoError(c.t, err)
	c.t.Cleanup(func() { sdk.Close() })
	return sdk
}

func TestRestartedFourthMemberRefreshesAndDisables(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	keys := c.createKeys(1)
	c.waitForEpochs(keys, allNodes...)
	c.applyFault(history.ActionKill, 3, 4, 5, 6)
	c.applyFault(history.ActionStart, 3)
	c.waitForQuorum(0, 1, 2, 3)
	c.refreshKeys(keys, 1)
	_, err := c.sdk.DisableKey(c.ctx, keys[0].ID)
	require.NoError(t, err)
	c.waitForSignError(keys[0], client.CodeKeyDisabled)
}

func TestRestartedGroupWithOneDownRepairsTwoWipedMembers(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	keys := c.createKeys(1)
	c.waitForEpochs(keys, allNodes...)
	c.applyFault(history.ActionKill, allNodes...)
	c.applyFault(history.ActionWipeDisk, 4, 5)
	c.applyFault(history.ActionStart, 0, 1, 2, 3, 4, 5)
	c.waitForQuorum(0, 1, 2, 3, 4, 5)
	c.forceSigners(keys, 2, 3, 4, 5)
}

func TestRebootedMembersWaitForAnOrderThatNamesTheirStart(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	keys := c.createKeys(1)
	c.waitForEpochs(keys, allNodes...)
	getStart := func(node int) string {
		return intactOrderPattern.FindStringSubmatch(c.waitForRemedy(node, `nodes \[4 5 6\].*declare-intact`))[1]
	}
	c.rebootMachines(2, 3, 4, 5, 6)
	c.applyFault(history.ActionStart, 2, 3)
	earlierStart := getStart(3)
	c.rebootMachines(3)
	c.applyFault(history.ActionStart, 3)
	starts := []string{getStart(2), getStart(3)}
	c.requireRefusal(keys[0])
	stdout, _, _ := c.runCommand("status")
	require.Contains(t, stdout, "dilmun node declare-intact "+starts[1])
	_, stderr, err := c.runCommand("node", "declare-intact", starts[0], earlierStart)
	require.Error(t, err)
	require.Contains(t, stderr, "node 3 is unproven and does not wait for an order with boot ID")

	for range 2 {
		c.requireCommand(nil, append([]string{"node", "declare-intact"}, starts...)...)
	}
	c.requireSignatures(keys, 0, 1, 2, 3)
	_, err = c.sdk.RefreshKey(c.ctx, keys[0].ID)
	require.Error(t, err)

	// The order is still in the topology, and does not cover the next boot.
	c.rebootMachines(3)
	c.applyFault(history.ActionStart, 3)
	c.waitForState(client.NodeUnproven, 3)
	c.requireRefusal(keys[0])
	c.applyFault(history.ActionStart, 4, 5, 6)
	c.waitForRecovery()
}

func TestStartWithUnmountedVolumesLosesNothing(t *testing.T) {
	t.Parallel()
	for _, nodes := range [][]int{{0, 1, 2, 3}, allNodes} {
		t.Run(fmt.Sprintf("nodes=%d", len(nodes)), func(t *testing.T) {
			c := startCluster(t, localcluster.Options{})
			keys := c.createKeys(1)
			c.waitForEpochs(keys, allNodes...)
			// unmount leaves an empty directory, and returns the function that reverses it.
			unmount := func(getDirectory func(int) string) (mount func()) {
				for _, node := range nodes {
					require.NoError(t, os.Rename(getDirectory(node), getDirectory(node)+".volume"))
					require.NoError(t, os.Mkdir(getDirectory(node), 0o700))
				}
				return func() {
					for _, node := range nodes {
						require.NoError(t, os.RemoveAll(getDirectory(node)))
						require.NoError(t, os.Rename(getDirectory(node)+".volume", getDirectory(node)))
					}
				}
			}
			c.rebootMachines(nodes...)
			mount := unmount(c.GetKeystoreDirectory)
			for _, node := range nodes {
				require.ErrorContains(t, c.StartNode(c.ctx, node), "keystore")
			}
			mount()

			mount = unmount(c.GetDataDirectory)
			for range 2 {
				c.applyFault(history.ActionStart, nodes...)
				c.waitForRemedy(0, "^"+regexp.QuoteMeta(fmt.Sprintf("stop nodes %v and mount", nodes)))
				time.Sleep(time.Second)
				require.NotContains(t, c.waitForRemedy(0, "mount"), "fleet recover")
				c.applyFault(history.ActionKill, nodes...)
			}
			mount()
			c.applyFault(history.ActionStart, nodes...)
			c.waitForRecovery()
			c.forceSigners(keys, 0, 1, 2, 3)
			c.refreshKeys(keys, 1)
		})
	}
}

func TestDeclareLostRefusesRunningNodesAndAQuorumAndIsWithdrawn(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	keys := c.createKeys(1)
	c.waitForEpochs(keys, allNodes...)
	requireFailure := func(expected string) {
		_, stderr, err := c.runCommand("node", "declare-lost", "3")
		require.Error(t, err)
		require.Contains(t, stderr, expected)
	}
	requireFailure("node 3 is running")
	c.applyFault(history.ActionKill, 4, 5, 6)
	c.waitForQuorum(0, 1, 2, 3)
	for node := 4; node <= 6; node++ {
		c.requireCommand(nil, "node", "declare-lost", strconv.Itoa(node))
	}
	c.applyFault(history.ActionKill, 3)
	requireFailure("would keep 3 members")

	c.applyFault(history.ActionStart, 3, 4, 5, 6)
	c.waitForQuorum(0, 1, 2, 3)
	for node := 4; node <= 6; node++ {
		c.waitForRemedy(node, fmt.Sprintf("dilmun node readmit %d", node))
		c.requireCommand(nil, "node", "readmit", strconv.Itoa(node))
	}
	c.waitForRecovery()
	c.forceSigners(keys, 3, 4, 5, 6)
}
