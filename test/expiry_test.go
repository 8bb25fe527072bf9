package test

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/operator/history"
	"github.com/dilmun-keyvault/dilmun/internal/operator/localcluster"
)

const maxAbsence = 10 * time.Second

func startClusterWithExpiry(t *testing.T) (*cluster, []client.Key) {
	c := startCluster(t, localcluster.Options{Settings: topology.Settings{MaxAbsenceMS: maxAbsence.Milliseconds()}})
	keys := c.createKeys(1)
	c.waitForEpochs(keys, allNodes...)
	return c, keys
}

// waitForExpiry waits until peer flags the absent nodes in its status, and then checks its metrics and its log.
func (c *cluster) waitForExpiry(peer int, absent ...int) {
	c.t.Helper()
	const alertName = string(member.AlertMemberExpired)
	c.waitForStatus([]int{peer}, func(status *client.NodeStatus) error {
		if slices.ContainsFunc(absent, func(node int) bool { return status.Seats[node].State != client.NodeExpired }) ||
			!slices.ContainsFunc(status.Alerts, func(alert client.Alert) bool { return alert.Name == alertName }) {
			return fmt.Errorf("the seats are %v and the alerts %v, expected the expiry of nodes %v", status.Seats, status.Alerts, absent)
		}
		return nil
	})
	response, err := http.Get("http://" + c.GetAddresses(peer).Metrics + "/metrics")
	require.NoError(c.t, err)
	defer response.Body.Close()
	metrics, err := io.ReadAll(response.Body)
	require.NoError(c.t, err)
	require.Regexp(c.t, `(?m)^dilmun_\w+\{.*"`+alertName+`".*\} 1$`, string(metrics))
	c.waitForLog(peer, alertName)
}

// requireRefusedReturn starts an expired node, and requires that it learns of its expiry and of no update.
func (c *cluster) requireRefusedReturn(node int, key client.Key) {
	c.t.Helper()
	storedEpoch := c.readShard(node, key).Epoch
	require.Less(c.t, storedEpoch, key.Epoch)
	c.applyFault(history.ActionStart, node)
	c.waitForState(client.NodeExpired, node)
	var report struct {
		Nodes []struct{ State, Remedy string }
	}
	c.requireCommand(&report, "status")
	require.Equal(c.t, "expired", report.Nodes[node].State)
	require.Contains(c.t, report.Nodes[node].Remedy, "readmit")
	require.Equal(c.t, storedEpoch, c.readShard(node, key).Epoch)
}

func TestExpiryWithQuorum(t *testing.T) {
	const absent = 6
	c, keys := startClusterWithExpiry(t)
	c.applyFault(history.ActionKill, absent)
	killTime := time.Now()
	c.refreshKeys(keys, 2)
	c.waitForExpiry(0, absent)
	require.Greater(t, time.Since(killTime), maxAbsence-time.Second, "the member expired early")
	c.requireRefusedReturn(absent, keys[0])

	// The expired member does not complete a quorum.
	c.applyFault(history.ActionPause, 0, 1, 2)
	c.requireRefusal(keys[0])
	c.applyFault(history.ActionResume, 0, 1, 2)

	// Its updates are retained, so with 3 further lost disks it is the fourth holder of each key.
	c.refreshKeys(keys, 1)
	c.applyFault(history.ActionWipeDisk, 0, 1, 2)
	c.requireCommand(nil, "node", "readmit", strconv.Itoa(absent))
	c.waitForEpochs(keys, absent)
	c.requireSignatures(keys, 3, 4, 5, absent)
	c.applyFault(history.ActionStart, 0, 1, 2)
	c.waitForRecovery()
	c.forceSigners(keys, 0, 1, 2, absent)
}

func TestExpiryWithoutQuorum(t *testing.T) {
	const peer, absent = 0, 6
	c, keys := startClusterWithExpiry(t)
	c.applyFault(history.ActionKill, absent)
	c.refreshKeys(keys, 2)
	c.waitForEpochs(keys, 0, 1, 2, 3, 4, 5)
	c.applyFault(history.ActionKill, 1, 2, 3, 4, 5)
	time.Sleep(maxAbsence + time.Second)
	c.requireRefusedReturn(absent, keys[0])
	c.waitForExpiry(peer, absent)

	c.requireCommand(nil, "node", "readmit", strconv.Itoa(absent))
	c.waitForEpochs(keys, absent)
	c.applyFault(history.ActionStart, 1, 2)
	c.waitForState(client.NodeExpired, 1, 2)
	// The peer has run alone, so it has no evidence either.
	c.waitForState(client.NodeExpired, peer)
	c.requireCommand(nil, "node", "readmit", strconv.Itoa(peer), "1", "2")
	c.waitForEpochs(keys, 1, 2)
	c.requireSignatures(keys, peer, 1, 2, absent)
}

// requireExpiredInStatus requires that `dilmun status` flags exactly the given nodes.
func (c *cluster) requireExpiredInStatus(expected ...int) {
	c.t.Helper()
	var report struct{ Nodes []struct{ State string } }
	c.requireCommand(&report, "status")
	require.Equal(c.t, expected, slices.DeleteFunc(slices.Clone(allNodes), func(node int) bool { return report.Nodes[node].State != "expired" }))
}

func TestOutageOfWholeGroupExpiresEveryMember(t *testing.T) {
	c, keys := startClusterWithExpiry(t)
	c.applyFault(history.ActionKill, allNodes...)
	time.Sleep(maxAbsence + time.Second)
	c.applyFault(history.ActionStart, 1, 2, 3, 4, 5)
	c.waitForState(client.NodeExpired, 1, 2, 3, 4, 5)
	c.requireRefusal(keys[0])
	c.requireCommand(nil, "node", "readmit", "1", "2", "3", "4", "5")
	c.refreshKeys(keys, 1)
	c.requireRefusedReturn(0, keys[0])
	c.requireExpiredInStatus(0, 6)

	c.requireCommand(nil, "node", "readmit", "0", "6")
	c.applyFault(history.ActionStart, 6)
	c.waitForRecovery()
	c.forceSigners(keys, 0, 1, 2, 6)
}

func TestFourMembersBeyondTheLimitAreAllRefused(t *testing.T) {
	c, keys := startClusterWithExpiry(t)
	c.applyFault(history.ActionKill, 0, 1, 2, 3)
	c.waitForExpiry(4, 0, 1, 2, 3)
	time.Sleep(time.Second)
	c.applyFault(history.ActionStart, 0, 1, 2, 3)
	c.waitForState(client.NodeExpired, 0, 1, 2, 3)
	c.requireRefusal(keys[0])
	c.requireExpiredInStatus(0, 1, 2, 3)

	c.requireCommand(nil, "node", "readmit", "0")
	c.refreshKeys(keys, 1)
	c.requireSignatures(keys, 0, 4, 5, 6)
	c.requireExpiredInStatus(1, 2, 3)
	c.requireCommand(nil, "node", "readmit", "1", "2", "3")
	c.waitForRecovery()
}

func TestClusterUpReadmitsAfterAStopOfTheWholeCluster(t *testing.T) {
	c, keys := startClusterWithExpiry(t)
	c.requireCommand(nil, "cluster", "down", "--dir", c.GetDirectory())
	time.Sleep(maxAbsence + time.Second)
	c.requireCommand(nil, "cluster", "up", "--dir", c.GetDirectory())
	c.waitForRecovery()
	c.requireSignatures(keys)

	// A short stop ends no expiry.
	c.applyFault(history.ActionKill, 6)
	c.waitForExpiry(0, 6)
	c.requireCommand(nil, "cluster", "down", "--dir", c.GetDirectory())
	c.requireCommand(nil, "cluster", "up", "--dir", c.GetDirectory())
	c.requireExpiredInStatus(6)
}

// returnWithoutQuorum stops node 6 for absence, stops nodes 1 to 5, and lets node 6 catch up from node 0.
func (c *cluster) returnWithoutQuorum(keys []client.Key, absence time.Duration) {
	c.t.Helper()
	c.applyFault(history.ActionKill, 6)
	returnTime := time.Now().Add(absence)
	c.refreshKeys(keys[:1], 1)
	c.waitForEpochs(keys, 0)
	time.Sleep(time.Until(returnTime))
	c.applyFault(history.ActionKill, 1, 2, 3, 4, 5)
	c.applyFault(history.ActionStart, 6)
	c.waitForEpochs(keys, 6)
}

// The two absences exceed the limit together. Each leaves a third of it for the restarts.
func TestTwoAbsencesDoNotAddUp(t *testing.T) {
	const limit, absence = 2 * maxAbsence, 4 * maxAbsence / 3
	c := startCluster(t, localcluster.Options{Settings: topology.Settings{MaxAbsenceMS: limit.Milliseconds()}})
	keys := c.createKeys(1)
	c.returnWithoutQuorum(keys, absence)
	c.applyFault(history.ActionKill, 6)
	returnTime := time.Now().Add(absence)
	c.applyFault(history.ActionStart, 1, 2, 3, 4, 5)
	time.Sleep(time.Until(returnTime))
	c.applyFault(history.ActionStart, 6)
	c.waitForRecovery()
	c.forceSigners(keys, 0, 1, 2, 6)
}

// The second absence includes the restart and the readmission of the other members, so it is timed from the kill.
func TestPresenceWithoutQuorumIsNoAbsence(t *testing.T) {
	const limit, absence, minQuorumTime = 2 * maxAbsence, 4 * maxAbsence / 3, maxAbsence / 2
	c := startCluster(t, localcluster.Options{Settings: topology.Settings{MaxAbsenceMS: limit.Milliseconds()}})
	keys := c.createKeys(1)
	c.waitForEpochs(keys, allNodes...)
	c.returnWithoutQuorum(keys, limit/5)
	time.Sleep(limit)
	c.applyFault(history.ActionKill, 6)
	killTime := time.Now()
	c.applyFault(history.ActionStart, 1, 2, 3, 4, 5)
	c.requireCommand(nil, "node", "readmit", "1", "2", "3", "4", "5")
	time.Sleep(max(absence-time.Since(killTime), minQuorumTime))
	c.applyFault(history.ActionStart, 6)
	t.Logf("node 6 was stopped for %v, and max_absence is %v", time.Since(killTime), limit)
	c.waitForRecovery()
	c.forceSigners(keys, 0, 1, 2, 6)
}

func TestPausedMemberExpiresWithoutQuorum(t *testing.T) {
	const peer, paused = 0, 6
	c, keys := startClusterWithExpiry(t)
	c.applyFault(history.ActionPause, paused)
	time.Sleep(maxAbsence / 5)
	c.refreshKeys(keys[:1], 2)
	c.waitForEpochs(keys, peer)
	c.applyFault(history.ActionKill, 1, 2, 3, 4, 5)
	time.Sleep(maxAbsence + time.Second)
	c.applyFault(history.ActionResume, paused)
	c.waitForState(client.NodeExpired, paused)
	c.waitForExpiry(peer, paused)
	require.Less(t, c.readShard(paused, keys[0]).Epoch, keys[0].Epoch)
}
