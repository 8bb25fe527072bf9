package test

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/operator/fleetstatus"
	"github.com/dilmun-keyvault/dilmun/internal/operator/history"
	"github.com/dilmun-keyvault/dilmun/internal/operator/localcluster"
	"github.com/dilmun-keyvault/dilmun/internal/testing/mounttest"
)

// mountVolume mounts a new ext4 image on directory, or skips the test.
func mountVolume(t *testing.T, directory string) {
	imagePath := filepath.Join(t.TempDir(), "volume.img")
	require.NoError(t, os.MkdirAll(directory, 0o700))
	if output, err := exec.Command("mkfs.ext4", "-q", imagePath, "64M").CombinedOutput(); err != nil {
		t.Skipf("mkfs.ext4 needs e2fsprogs: %v: %s", err, output)
	}
	if err := mounttest.MountFileSystem(t, directory, "-o", "loop", imagePath); err != nil {
		t.Skipf("this environment refuses a loop mount: %v", err)
	}
	require.NoError(t, os.Chmod(directory, 0o700))
}

// freezeVolume blocks every write to the volume of mountVolume. The child process thaws it
// when its standard input closes, which also happens if the test process is killed.
func freezeVolume(t *testing.T, directory string) (thaw func()) {
	command := exec.Command("sh", "-c", `trap '' INT TERM HUP; mountpoint -q "$0" && fsfreeze -f "$0" && { echo; cat; fsfreeze -u "$0"; }`, directory)
	input, err := command.StdinPipe()
	require.NoError(t, err)
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	thaw = sync.OnceFunc(func() {
		input.Close()
		assert.NoError(t, command.Wait())
	})
	t.Cleanup(thaw)
	_, err = io.ReadFull(output, make([]byte, 1))
	require.NoError(t, err, "fsfreeze failed")
	return thaw
}

func TestHungDisksAreReported(t *testing.T) {
	hungNodes, healthyNodes := []int{0, 1, 2}, []int{3, 4, 5, 6}
	c := createCluster(t, localcluster.Options{})
	for _, node := range hungNodes {
		mountVolume(t, c.GetDataDirectory(node))
	}
	c.startAll()
	keys := c.createKeys(1)
	c.waitForRecovery()

	var thaws []func()
	for _, node := range hungNodes {
		thaws = append(thaws, freezeVolume(t, c.GetDataDirectory(node)))
	}
	c.waitUntil(func() error {
		_, err := c.sdk.RefreshKey(c.ctx, keys[0].ID)
		return err
	})
	c.waitForState(client.NodeStalled, hungNodes...)
	c.refreshKeys(keys, 1)
	stdout, stderr, err := c.runCommand("key", "refresh", keys[0].ID)
	require.Error(t, err)
	require.Contains(t, stdout, "nodes [0 1 2]")
	require.Contains(t, stderr, "nodes [0 1 2] run and took no part")
	for _, node := range hungNodes {
		code, page := c.fetchAdminPage(node, "/readyz")
		require.Equal(t, http.StatusServiceUnavailable, code)
		require.Contains(t, page, "stalled\nwaiting for the disk")
		_, metrics := c.fetchAdminPage(node, "/metrics")
		require.Regexp(t, `dilmun_alert\{.*name="control_plane_stalled".*\} 1`, metrics)
		require.Regexp(t, fmt.Sprintf(`dilmun_member_state\{.*member="%d".*state="stalled"\} 1`, node), metrics)
		require.NotRegexp(t, `state="current"\} 1`, metrics)
	}
	c.waitForStatus(healthyNodes, func(status *client.NodeStatus) error {
		for node, view := range status.Seats {
			if (view.State == client.NodeCurrent) != slices.Contains(healthyNodes, node) {
				return fmt.Errorf("the state of node %d is %s", node, view.State)
			}
		}
		return nil
	})
	stdout, _, _ = c.runCommand("status")
	require.Contains(t, stdout, "4 of 7 nodes are current")
	report, err := fleetstatus.FetchReport(c.ctx, c.sdk)
	require.NoError(t, err)
	require.Contains(t, report.Nodes[0].Remedy, "check the volumes")
	require.Positive(t, report.Nodes[0].PendingUpdates)
	require.Error(t, report.CheckDrain(healthyNodes[0]))
	c.requireSignatures(keys)

	for _, thaw := range thaws {
		thaw()
	}
	c.waitForRecovery()
	code, _ := c.fetchAdminPage(0, "/readyz")
	require.Equal(t, http.StatusOK, code)
	c.waitForLog(0, `alert cleared.*control_plane_stalled`)
}

func TestChangeWaitsForAFrozenDiskOfTheFourthMember(t *testing.T) {
	const freezeDuration = 2500 * time.Millisecond
	c := createCluster(t, localcluster.Options{})
	mountVolume(t, c.GetDataDirectory(3))
	c.startAll()
	key := c.createKeys(1)[0]
	c.applyFault(history.ActionKill, 4, 5, 6)
	c.waitUntil(func() error { _, err := c.sdk.DisableKey(c.ctx, key.ID); return err })

	defer time.AfterFunc(freezeDuration, freezeVolume(t, c.GetDataDirectory(3))).Stop()
	_, err := c.sdk.EnableKey(c.ctx, key.ID)
	require.NoError(t, err)
}
