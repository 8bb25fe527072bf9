package test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/operator/history"
	"github.com/dilmun-keyvault/dilmun/internal/operator/loadgen"
	"github.com/dilmun-keyvault/dilmun/internal/testing/mounttest"
)

const (
	// reserveRetainedBytes exceeds the size of the retained log below which a member keeps no reserve.
	reserveRetainedBytes = 1400 << 10
	reserveVolumeBytes   = 64 << 20
	fillerNamespaceCount = 64
	fillerFileName       = "filler"
)

// useDiskReserve fills the disks of 6 members that retain their log for the seventh. Its return or replacement must end the reserve.
func (o *orderTest) useDiskReserve(group int) {
	members := o.shuffleMembers(group)
	absentNode, running := members[0], members[1:]
	refreshInterval := o.loadTopology().Settings.GetRefreshInterval()
	// Ticks compact the log, and their period follows this interval.
	o.confirmOrder("cluster", "fleet configure --refresh-interval 30s", func() {})
	var pendingKey *client.Key
	o.waitUntil(func() (err error) {
		if pendingKey, err = o.sdk.CreateKey(o.ctx, client.Ed25519, client.CreateOptions{Group: &group}); err == nil {
			_, err = o.sdk.ScheduleDeletion(o.ctx, pendingKey.ID, time.Hour, nil)
		}
		return err
	})
	for _, node := range running {
		o.moveDataToTmpfs(node)
	}
	o.applyFault(history.ActionKill, absentNode)
	o.growRetainedLog(running)
	for _, node := range running {
		var volume unix.Statfs_t
		require.NoError(o.t, unix.Statfs(o.GetDataDirectory(node), &volume))
		filler := make([]byte, int(volume.Bavail)*int(volume.Bsize)-reserveRetainedBytes*9/10)
		require.NoError(o.t, os.WriteFile(filepath.Join(o.GetDataDirectory(node), fillerFileName), filler, 0o600))
	}
	o.waitForReserveAlert(running, true)

	if o.selectOption("an order within the reserve") {
		o.confirmCredentialOrder(fmt.Sprint("within-reserve-", len(o.backups)), true, func() {})
	}
	if o.selectOption("a cancellation within the reserve") {
		_, err := o.sdk.CancelDeletion(o.ctx, pendingKey.ID)
		o.t.Logf("the error of the cancellation: %v", err)
	}
	if o.selectOption("replace the absent member") {
		o.confirmOrder("cluster", fmt.Sprint("node replace ", absentNode), func() {})
		o.confirmOrder("cluster", fmt.Sprintf(installCommandFormat, "cluster"), func() {})
	} else if o.selectOption("the absent member has lost its data") {
		o.wipeDataDirectories(absentNode)
	}
	o.applyFault(history.ActionStart, absentNode)
	o.waitForState(client.NodeCurrent, members...)
	o.waitForReserveAlert(running, false)
	o.refreshGroupKey(group)
	for _, node := range running {
		require.NoError(o.t, os.Remove(filepath.Join(o.GetDataDirectory(node), fillerFileName)))
	}
	o.confirmOrder(o.selectSource(), fmt.Sprint("fleet configure --refresh-interval ", refreshInterval), func() {})
}

// moveDataToTmpfs restarts node on its own volume. The end of the subtest stops the node, and moves its data back.
func (o *orderTest) moveDataToTmpfs(node int) {
	t, directory, copyDirectory := o.t, o.GetDataDirectory(node), o.t.TempDir()
	moveData := func(source, target string) {
		o.applyFault(history.ActionKill, node)
		require.NoError(t, exec.Command("cp", "-a", source+"/.", target).Run())
		require.NoError(t, loadgen.ClearDirectory(source))
	}
	moveData(directory, copyDirectory)
	t.Cleanup(func() { moveData(copyDirectory, directory) })
	mounttest.MountTmpfs(t, directory, reserveVolumeBytes)
	moveData(copyDirectory, directory)
	t.Cleanup(func() { moveData(directory, copyDirectory) })
	o.applyFault(history.ActionStart, node)
	o.waitForState(client.NodeCurrent, node)
}

// growRetainedLog logs large orders in place of the refresh records of a long absence.
func (o *orderTest) growRetainedLog(nodes []int) {
	var namespaces []string
	for index := range fillerNamespaceCount {
		namespaces = append(namespaces, fmt.Sprintf("%064d", index))
	}
	for {
		status, err := o.sdk.GetNodeStatus(o.ctx, nodes[0])
		if err == nil && status.RetainedBytes > reserveRetainedBytes {
			return
		}
		o.orderIndex++
		o.confirmOrder("cluster", formatCredentialAddition(fmt.Sprint("filler-", o.orderIndex))+" --namespace "+strings.Join(namespaces, ","), func() {})
	}
}

func (o *orderTest) waitForReserveAlert(nodes []int, isExpected bool) {
	o.waitForStatus(nodes, func(status *client.NodeStatus) error {
		if slices.ContainsFunc(status.Alerts, func(alert client.Alert) bool { return alert.Name == "disk_reserve" }) != isExpected {
			return fmt.Errorf("the alerts are %v with %d retained bytes; disk_reserve is expected: %t", status.Alerts, status.RetainedBytes, isExpected)
		}
		return nil
	})
}
