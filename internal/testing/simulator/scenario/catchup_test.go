package scenario

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/testing/memfs"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
)

// exploreCatchUp repeats an 18-epoch catch-up from one peer, without a quorum and
// across key rotations, with a disk fault at its first, second, ... operation.
func exploreCatchUp(t *testing.T, seedCount uint64, scheduleFault func(disk *memfs.FS, step int)) {
	c := startCluster(t, pacedSettings)
	followers, firstEpoch := c.listFollowers(), c.getEpoch()
	node, peer := followers[0], followers[3]
	killNodes(followers[:3]...)
	resetMachine := node.SaveMachine()
	c.AdvanceTime(2 * pacedCycle)
	for c.getEpoch() < firstEpoch+18 {
		peer.RefreshKey(c.keyID)
	}
	killNodes(c.GetLeader(), followers[4], followers[5])
	c.AdvanceTime(time.Second)
	require.GreaterOrEqual(t, peer.GetStatus().Roster.Version, uint64(2), "expected rotations during the absence")

	hasCaughtUp := func(state member.State) bool {
		status := node.GetStatus()
		return status.CertifiedIndex == peer.GetStatus().CertifiedIndex && status.Seats[node.Seat] == member.SeatStatus{State: state}
	}
	// The checker searches the disk for earlier shares when a current member acknowledges.
	isCurrent := func() bool { return hasCaughtUp(member.StateCurrent) }
	node.Start()
	c.WaitUntil(recoveryTimeout, "the catch-up without faults", isCurrent)
	expected, err := node.ReadShard(c.keyID.Shard)
	require.NoError(t, err)
	require.Equal(t, firstEpoch+18, expected.Epoch)

	faultCount := 0
	for seed := range seedCount {
		for step, hasFailed := 0, true; hasFailed; step += faultStride {
			resetMachine()
			node.Disk.SetSeed(seed<<16 + uint64(step))
			scheduleFault(node.Disk, step)
			node.StorageError = nil
			node.Start()
			c.WaitUntil(recoveryTimeout, "the fault", func() bool { return node.StorageError != nil || !node.IsRunning() || isCurrent() })
			if hasFailed = node.StorageError != nil || !node.IsRunning(); hasFailed {
				faultCount++
				node.Kill()
				node.Start()
			}
			// With one peer there is no repair, so a lost share or a rejoin would never end.
			c.WaitUntil(recoveryTimeout, "the catch-up", func() bool { return isCurrent() || hasCaughtUp(member.StateUnproven) })
			if !isCurrent() {
				// One peer cannot prove a member whose witness ended with a power loss.
				require.Positive(t, c.Marks["power loss during a write"])
				c.DeclareIntact(node.Seat)
				c.PushTopology(getSeats(node))
				c.WaitUntil(recoveryTimeout, "the order", node.Ring.IsServing)
			}
			stored, err := node.ReadShard(c.keyID.Shard)
			require.NoError(t, err)
			require.Equal(t, expected, stored, "fault at step %d with seed %d", step, seed)
		}
	}
	t.Logf("injected %d faults", faultCount)
	require.Greater(t, faultCount, 10/faultStride)

	// The members that caught up sign with the one peer.
	node.Kill() // This cancels the fault that the last run did not reach.
	node.Disk.SetErrorInjector(nil)
	// A refresh would hide the shares of the catch-up.
	c.interceptMessages(func(_ *simulator.Packet, message *member.Message) bool { return message.ExchangeRequest == nil })
	startNodes(followers[:3]...)
	for _, returned := range followers[:3] {
		c.waitForState(returned, member.StateCurrent)
	}
	require.Equal(t, expected.Epoch, c.requireSignatureBy(getSeats(followers[:4]...), c.keyID))
}

func TestCatchUpSurvivesPowerLossAtEveryWrite(t *testing.T) {
	exploreCatchUp(t, 4, (*memfs.FS).SchedulePowerLoss)
}

func TestCatchUpSurvivesKillAtEveryWrite(t *testing.T) {
	exploreCatchUp(t, 1, (*memfs.FS).ScheduleKill)
}

func TestCatchUpSurvivesIOErrorAtEveryOperation(t *testing.T) {
	exploreCatchUp(t, 1, func(disk *memfs.FS, step int) { disk.ScheduleError(step, syscall.EIO) })
}

func TestCatchUpSurvivesFullDiskAtEveryWrite(t *testing.T) {
	exploreCatchUp(t, 1, func(disk *memfs.FS, step int) {
		disk.SetErrorInjector(func(operation memfs.Operation, _ string) error {
			if operation.IsMutation() {
				if step--; step == -1 {
					return syscall.ENOSPC
				}
			}
			return nil
		})
	})
}

// Whichever peer the member asks, a corrupt one delays it and changes nothing.
func TestCatchUpIgnoresAlteredPages(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	followers := c.listFollowers()
	node, honest := followers[0], followers[1]
	node.Kill()
	for range 3 {
		honest.RefreshKey(c.keyID)
	}
	killNodes(c.GetLeader(), followers[3], followers[4], followers[5])
	honest.Pause()
	c.interceptMessages(func(p *simulator.Packet, message *member.Message) bool {
		if page := message.Page; page != nil && p.From != honest {
			data := page.Entries[len(page.Entries)-1].Data
			data[len(data)-1] ^= 1
		}
		return true
	})
	node.Start()
	before := c.getEpoch() - 3
	c.AdvanceTime(5 * time.Second)
	stored, err := node.ReadShard(c.keyID.Shard)
	require.NoError(t, err)
	require.Equal(t, before, stored.Epoch)
	require.Positive(t, node.GetStatus().Counters.RejectedMessages)

	honest.Resume()
	c.WaitUntil(recoveryTimeout, "the catch-up", func() bool { return node.GetStatus().Counters.AppliedEpochs == 3 })
	c.requireRecovery()
}
