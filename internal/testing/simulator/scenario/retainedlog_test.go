package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/control/rejoin"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
)

func isRetainedPage(message *member.Message) bool {
	return message.TransferResponse != nil && message.TransferResponse.Request.Kind == rejoin.TransferLog
}

// refreshWithout stops node, refreshes the key, and waits until the others have reported the new epoch.
func (c *cluster) refreshWithout(node *simulator.Node) {
	node.Kill()
	for range 3 {
		c.GetLeader().AdvanceEpoch(c.keyID)
	}
	c.AdvanceTime(2 * c.Topology.Settings.GetTickPeriod())
}

func (c *cluster) waitForStoredEpoch(node *simulator.Node) {
	c.t.Helper()
	c.WaitUntil(recoveryTimeout, "the current epoch in the shard file", func() bool {
		shard, err := node.ReadShard(c.keyID.Shard)
		return err == nil && shard.Epoch == c.getEpoch()
	})
}

func TestInterruptedRejoinFetchesTheWholeRetainedLog(t *testing.T) {
	for name, restarts := range map[string]bool{"same process": false, "restart with a truncated log": true} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, onDemandSettings)
			absent, wiped := c.listFollowers()[0], c.listFollowers()[1]
			c.refreshWithout(absent)
			wiped.WipeDataDirectory()
			c.interceptMessages(func(_ *simulator.Packet, message *member.Message) bool { return !isRetainedPage(message) })
			wiped.Start()
			require.False(t, c.RunUntil(recoveryTimeout, func() bool { return wiped.GetState() == member.StateCurrent }))
			if restarts {
				wiped.Kill()
				wiped.Start()
			}
			c.Intercept = nil
			c.waitForState(wiped, member.StateCurrent)

			c.IsolateSeats(getSeats(absent, wiped))
			absent.Start()
			c.waitForStoredEpoch(absent)
			c.requireRecovery()
		})
	}
}

// The corrupt peer answers first, and omits the roster links and their certificates.
func TestRebuiltLogServesACatchUpFromBeforeTheCheckpoint(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	followers := c.listFollowers()
	absent, wiped, corrupt := followers[0], followers[1], followers[2]
	absent.Kill()
	for range 2 {
		c.GetLeader().RefreshKey(c.keyID)
		c.UpdateTopology(func(next *topology.Topology) { next.Groups[0].Checkpoint = c.GetCertifiedState().Roster })
		c.PushTopology(seat.Full)
		c.AdvanceTime(2 * c.Topology.Settings.GetTickPeriod())
	}
	checkpointVersion, hasAnswered := c.Topology.Groups[0].Checkpoint.Version, false
	c.interceptMessages(func(p *simulator.Packet, message *member.Message) bool {
		switch response := message.TransferResponse; {
		case response == nil:
		case response.Request.Kind == rejoin.TransferRosterLinks && response.Request.Position < checkpointVersion:
			if p.From == corrupt {
				response.Links, hasAnswered = nil, true
			}
			return hasAnswered
		case response.Page != nil:
			response.Page.Certificates = response.Page.Certificates[len(response.Page.Certificates)-1:]
			return p.From == corrupt
		}
		return true
	})
	wiped.WipeDataDirectory()
	wiped.Start()
	c.waitForState(wiped, member.StateCurrent)
	c.Intercept = nil
	c.IsolateSeats(getSeats(absent, wiped))
	absent.Start()
	c.waitForStoredEpoch(absent)
	c.requireRecovery()

	c.AdvanceTime(3 * c.Topology.Settings.GetTickPeriod())
	require.Equal(t, checkpointVersion, c.GetCertifiedState().GetRetainedCheckpoint().Roster.Version)
	links, _ := wiped.Member.ListRosterLinks(0)
	require.Empty(t, links, "the links before the checkpoint stay")
}

// One peer claims entries that no disk has, because 6 members have rejoined without them.
func TestFalseClaimOfRetainedEntriesRaisesAnAlertAndBlocksNoMember(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	absent, corrupt := c.listFollowers()[0], c.listFollowers()[1]
	c.refreshWithout(absent)
	running := slices.DeleteFunc(slices.Clone(c.Nodes[:]), func(node *simulator.Node) bool { return node == absent })
	silent := seat.Full
	c.interceptMessages(func(p *simulator.Packet, message *member.Message) bool {
		if message.Heartbeat != nil && p.From == corrupt {
			message.Heartbeat.BaseIndex = 0
		}
		return !isRetainedPage(message) || !silent.Has(p.From.Seat)
	})
	for _, node := range running {
		node.WipeDataDirectory()
		node.Start()
		c.AdvanceTime(10 * time.Second)
	}
	silent = getSeats(corrupt)
	c.AdvanceTime(4 * time.Minute)
	for _, node := range running {
		require.Equal(t, member.StateCurrent, node.GetState(), c.FormatStatus())
		require.True(t, node == corrupt || hasAlert(node, member.AlertRetainedLogIncomplete))
	}
}

func TestMemberThatStopsTheCompactionRaisesAnAlert(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	leader, damaged := c.GetLeader(), c.listFollowers()[0]
	damaged.Kill()
	require.True(t, damaged.DamageShard(c.keyID.Shard))
	c.interceptMessages(func(_ *simulator.Packet, message *member.Message) bool { return message.RepairResponse == nil })
	damaged.Start()
	c.AdvanceTime(time.Minute)
	require.False(t, hasAlert(leader, member.AlertRepairStalled))
	c.WaitUntil(11*time.Minute, "the alert", func() bool { return hasAlert(leader, member.AlertRepairStalled) })
	c.Intercept = nil
	c.WaitForConvergence(recoveryTimeout + c.Topology.Settings.GetTickPeriod())
}

func TestForcedReplacementWhoseMachineNeverStartsRaisesAnAlert(t *testing.T) {
	c := startUncheckedCluster(t)
	leader, index := c.GetLeader(), c.listFollowers()[0].Seat
	c.ReplaceMachine(index).Kill()
	c.UpdateTopology(func(next *topology.Topology) { next.GetMember(int(index)).Replacement.SkipsShareCheck = true })
	c.PushTopology(seat.Full)
	c.AdvanceTime(11 * time.Minute)
	require.True(t, hasAlert(leader, member.AlertRepairStalled))
}

// Its only reachable peer has a truncated log too.
func TestRestartedMemberWithATruncatedLogIsNotCurrent(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	absent, wiped := c.listFollowers()[0], c.listFollowers()[1:3]
	c.refreshWithout(absent)
	c.interceptMessages(func(_ *simulator.Packet, message *member.Message) bool { return !isRetainedPage(message) })
	for _, node := range wiped {
		node.WipeDataDirectory()
		node.Start()
	}
	c.AdvanceTime(10 * time.Second)
	c.IsolateSeats(getSeats(wiped...))
	c.AdvanceTime(time.Second)
	killNodes(wiped...)
	c.Intercept = nil
	startNodes(wiped...)
	c.AdvanceTime(5 * time.Second)
	for _, node := range wiped {
		require.Equal(t, member.StateCatchingUp, node.GetState())
	}
	c.HealPartitions()
	c.waitForState(wiped[0], member.StateCurrent)
}

// A page or a chunk of the snapshot takes 2.6 s, which exceeds the first timeout of a request.
func TestCatchUpAndRejoinCompleteOnASlowLink(t *testing.T) {
	const bytesPerSecond = 100_000
	for name, isWiped := range map[string]bool{"catch-up": false, "rejoin": true} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, onDemandSettings)
			leader, slow := c.GetLeader(), c.listFollowers()[0]
			slow.Kill()
			for leader.GetStatus().RetainedBytes < 1<<20 {
				leader.AdvanceEpoch(c.keyID)
			}
			if isWiped {
				slow.WipeDataDirectory()
			} else {
				c.IsolateSeats(getSeats(slow, leader))
			}
			expected, receivedBytes := leader.GetStatus(), 0
			c.BytesPerSecond[slow.Seat] = bytesPerSecond
			c.interceptMessages(func(p *simulator.Packet, message *member.Message) bool {
				if p.To == slow && (message.Page != nil || message.TransferResponse != nil) {
					receivedBytes += len(p.Payload)
				}
				return true
			})
			slow.Start()
			c.WaitUntil(time.Minute, "the whole log", func() bool {
				status := slow.GetStatus()
				isComplete := status.CertifiedIndex >= expected.CertifiedIndex && status.RetainedBytes >= expected.RetainedBytes
				require.True(t, isComplete || slow.GetState() != member.StateCurrent, "current at index %d", status.CertifiedIndex)
				return isComplete
			})
			require.Less(t, receivedBytes, 3*int(expected.RetainedBytes))
			c.requireRecovery()
		})
	}
}

// Each helper's part takes 2 s, which exceeds the first timeout of a round.
func TestRepairCompletesOnASlowLink(t *testing.T) {
	settings := onDemandSettings
	settings.ShardSize = 1024
	c := startCluster(t, settings)
	slow := c.listFollowers()[0]
	slow.Kill()
	require.True(t, slow.DamageShard(c.keyID.Shard))
	c.BytesPerSecond[slow.Seat] = 16_000
	slow.Start()
	c.WaitUntil(time.Minute, "the repair", func() bool { return slow.GetStatus().Counters.RepairedShards > 0 })
	c.BytesPerSecond[slow.Seat] = 0
	c.requireRecovery()
}

// Only 3 other members hold the shard, so the key is lost unless the lagging member applies its records.
func TestRejoinKeepsTheRecordsOfIntactShardFiles(t *testing.T) {
	requireRecordsOfIntactShardFiles(t, 0)
}

// The missed entries are enough for a compaction directly after the rejoin.
func TestRejoinKeepsTheRecordsOfALongAbsence(t *testing.T) { requireRecordsOfIntactShardFiles(t, 10) }

func requireRecordsOfIntactShardFiles(t *testing.T, missedTickCount int) {
	for name, isUnmounted := range map[string]bool{"lost log store": false, "unmounted volume": true} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, onDemandSettings)
			lagging, damaged := c.listFollowers()[0], c.listFollowers()[1:4]
			c.refreshWithout(lagging)
			c.AdvanceTime(time.Duration(missedTickCount) * c.Topology.Settings.GetTickPeriod())
			killNodes(damaged...)
			for _, node := range damaged {
				require.True(t, node.DamageShard(c.keyID.Shard))
			}
			startNodes(damaged...)
			c.AdvanceTime(5 * time.Second)
			if isUnmounted {
				volume := lagging.Disk.Clone()
				lagging.WipeDataDirectory()
				lagging.Start()
				c.AdvanceTime(20 * c.Topology.Settings.GetTickPeriod())
				lagging.RestoreFiles(volume, simulator.DataDirectory)
				lagging.Start()
				c.AdvanceTime(c.Topology.Settings.GetTickPeriod()) // The next tick ends AlertRepairStalled.
			} else {
				lagging.DeleteLogStore()
			}
			c.requireRecovery()
		})
	}
}
