package scenario

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/testing/memfs"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
)

func cloneDisks(nodes ...*simulator.Node) (snapshots []*memfs.FS) {
	for _, node := range nodes {
		snapshots = append(snapshots, node.Disk.Clone())
	}
	return snapshots
}

// requireUnproven requires that the nodes still wait after the time of several elections.
func (c *cluster) requireUnproven(nodes ...*simulator.Node) {
	c.t.Helper()
	c.AdvanceTime(5 * time.Second)
	for _, node := range nodes {
		require.Equal(c.t, member.StateUnproven, node.GetState(), "seat %d", node.Seat)
	}
}

func TestRestoredMembersWaitForAnAcknowledgerThatWasNotRestored(t *testing.T) {
	for restoredCount := 1; restoredCount <= 3; restoredCount++ {
		for _, isRebooted := range []bool{false, true} {
			t.Run(fmt.Sprintf("restored=%d,rebooted=%t", restoredCount, isRebooted), func(t *testing.T) {
				c := startCluster(t, onDemandSettings)
				acknowledgers, stale := append(c.listFollowers()[:3], c.GetLeader()), c.listFollowers()[3:]
				restored, informed := acknowledgers[:restoredCount], acknowledgers[restoredCount:]
				snapshots := cloneDisks(restored...)
				killNodes(stale...)
				first := informed[0].CreateKeys(keyid.Ed25519, 1)[0]
				killNodes(acknowledgers...)
				for i, node := range restored {
					if node.RestoreBlocks(snapshots[i]); isRebooted {
						node.Reboot()
					}
				}
				startNodes(restored...)
				startNodes(stale...)
				c.requireUnproven(restored...)
				require.Error(t, stale[0].RunCall(c.newCreateRequest(keyid.Ed25519, 1)).Err)
				require.Error(t, stale[0].RunCall(c.NewSignRequest(c.keyID)).Err)

				informed[0].Start()
				c.waitForLeader(slices.Concat(stale, restored, informed[:1])...)
				second := stale[0].CreateKeys(keyid.Ed25519, 1)[0]
				require.NotEqual(t, first.ID, second.ID)
				c.requireRecovery()
			})
		}
	}
}

// The topology is on 4 disks and in no log.
func TestRestoredMemberAdoptsTheNewestTopologyBeforeItServes(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	restored, informed, stale := c.Nodes[0], c.Nodes[1:4], c.Nodes[4:]
	snapshot, oldTopology := restored.Disk.Clone(), c.Topology
	killNodes(stale...)
	dropsTopology := false
	c.interceptMessages(func(_ *simulator.Packet, message *member.Message) bool {
		return message.Log == nil && (!dropsTopology || message.Topology == nil)
	})
	c.UpdateTopology(func(next *topology.Topology) { next.Settings.SpareShards++ })
	c.PushTopology(getSeats(c.Nodes[:4]...))
	c.AdvanceTime(time.Second)

	dropsTopology = true
	restored.RestoreBlocks(snapshot)
	for _, node := range append([]*simulator.Node{restored}, stale...) {
		node.StartWithTopology(oldTopology)
	}
	c.requireUnproven(restored)
	killNodes(informed[1:]...)
	dropsTopology = false
	c.WaitUntil(recoveryTimeout, "the proof", restored.Member.IsProven)
	require.True(t, c.HasTopology(new(restored.GetStatus())))
	c.requireRecovery()
}

// The original directory has the higher write counter, and lacks what its copy has acknowledged.
func TestWitnessProvesOnlyTheCopyThatRanLast(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	leader, followers := c.GetLeader(), c.listFollowers()
	node, stale := followers[0], followers[3:]
	copied := node.Disk.Clone()
	for range 5 {
		leader.AdvanceEpoch(c.keyID)
	}
	c.WaitForConvergence(recoveryTimeout)
	node.Kill()
	original := node.Disk.Clone()

	// A copy that is never proven leaves the witness to the original.
	c.IsolateSeats(getSeats(node))
	node.RestoreBlocks(copied)
	node.Start()
	c.requireUnproven(node)
	node.RestoreBlocks(original)
	node.Start()
	c.WaitUntil(recoveryTimeout, "the proof by the witness", func() bool { return node.Member != nil && node.Member.IsProven() })
	c.AdvanceTime(5 * time.Second)
	require.True(t, node.Member.IsProven())
	require.False(t, node.Ring.IsServing(), "no peer has confirmed the witness")
	c.HealPartitions()
	c.WaitUntil(recoveryTimeout, "the confirmation of the witness", node.Ring.IsServing)
	node.Kill()
	original = node.Disk.Clone()

	node.RestoreBlocks(copied)
	c.requireRecovery()
	killNodes(stale...)
	leader.AdvanceEpoch(c.keyID)
	killNodes(leader, followers[1], followers[2])
	node.RestoreBlocks(original)
	startNodes(append(stale, node)...)
	c.requireUnproven(node)
	c.requireRecovery()
}

func TestWitnessSurvivesAKillAtEveryWrite(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	up := append(c.listFollowers()[:3], c.GetLeader())
	killNodes(c.listFollowers()[3:]...)
	for step, hasFailed := 0, true; hasFailed; step += faultStride {
		up[0].Disk.ScheduleKill(step)
		up[1].RunCall(c.newRefreshRequest())
		hasFailed = !up[0].IsRunning()
		up[0].Kill()
		up[0].Start()
		c.waitForLeader(up...)
	}
	require.Greater(t, c.Marks["kill during a write"], 10/faultStride)
	c.requireRecovery()
}

// The restored member had applied the refresh. Its peers hold the entry, but not yet its certificate.
func TestRestoredMemberSignsOnlyAfterItsAdoptedEntriesAreCertified(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	leader, restored := c.GetLeader(), c.listFollowers()[0]
	snapshot, index := restored.Disk.Clone(), leader.GetStatus().CertifiedIndex
	c.interceptMessages(func(p *simulator.Packet, message *member.Message) bool {
		if message.Heartbeat != nil && p.From == restored {
			message.Heartbeat.Certified.Index = index
		}
		return p.To == restored || message.Page == nil && (message.Log == nil || message.Log.Vote == nil)
	})
	leader.StartCall(c.newCreateRequest(keyid.Ed25519, 1))
	c.WaitUntil(time.Second, "the certificate", func() bool { return restored.GetStatus().CertifiedIndex > index })
	c.interceptMessages(func(_ *simulator.Packet, message *member.Message) bool { return message.Log == nil })
	restored.RestoreBlocks(snapshot)
	passedCount := c.Marks["log: passed the restart check"]
	restored.Start()
	c.requireUnproven(restored)
	require.Greater(t, c.Marks["log: passed the restart check"], passedCount)
	c.requireRecovery()
}

func TestStartWithAnOldKeystoreOrDirectoryLeavesTheRightOneValid(t *testing.T) {
	for _, directory := range []string{simulator.DataDirectory, simulator.KeystoreDirectory} {
		t.Run(directory[1:], func(t *testing.T) {
			c := startCluster(t, onDemandSettings)
			nodes := c.Nodes[:4]
			old := cloneDisks(nodes...)
			c.Nodes[0].AdvanceEpoch(c.keyID)
			killNodes(nodes...)
			latest := cloneDisks(nodes...)
			for i, node := range nodes {
				node.RestoreFiles(old[i], directory)
			}
			startNodes(nodes...)
			c.AdvanceTime(10 * time.Second)
			require.Contains(t, nodes[0].GetStatus().Remedy, "stop nodes [0 1 2 3] and mount")
			for i, node := range nodes {
				node.RestoreFiles(latest[i], directory)
			}
			c.requireRecovery()
			require.Zero(t, c.Marks[markRejoin])
		})
	}
}

// No shard has changed since the backups, so all 7 shares are intact.
func TestOrderRecoversAGroupWithFourOldDataDirectories(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	nodes := c.Nodes[:4]
	old := cloneDisks(nodes...)
	c.Nodes[0].CreateKeys(keyid.Ed25519, 1)
	c.WaitForConvergence(recoveryTimeout)
	for i, node := range nodes {
		node.RestoreFiles(old[i], simulator.DataDirectory)
	}
	startNodes(nodes...)
	c.AdvanceTime(10 * time.Second)
	c.orderAdoption(c.requireAdoptionRemedy(nodes...), nodes[0])
	c.requireRecovery()
}
