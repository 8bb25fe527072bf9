package scenario

import (
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/testing/memfs"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
)

// returnWithoutQuorum stops a member for absence, and lets it catch up from one peer. It returns the other 5, which it has stopped.
func (c *cluster) returnWithoutQuorum(absence time.Duration) (absent, peer *simulator.Node, others []*simulator.Node) {
	leader, followers := c.GetLeader(), c.listFollowers()
	absent, peer, others = followers[0], followers[1], append(followers[2:], leader)
	absent.Kill()
	leader.RefreshKey(c.keyID)
	c.AdvanceTime(absence)
	killNodes(others...)
	absent.Start()
	c.waitForState(absent, member.StateCurrent)
	c.AdvanceTime(time.Second)
	return absent, peer, others
}

func TestCatchUpBetweenTwoAbsencesResetsTheAbsence(t *testing.T) {
	const absence = maxAbsence * 2 / 3
	c := startCluster(t, expirySettings)
	absent, peer, others := c.returnWithoutQuorum(absence)
	// No member of the next quorum has seen the return.
	killNodes(absent, peer)
	startNodes(others...)
	c.AdvanceTime(absence)
	require.True(t, c.GetCertifiedState().Seats[absent.Seat].IsExpired)
	c.requireRecovery()
	c.WaitUntil(recoveryTimeout, "a report of the member", func() bool { return !c.GetCertifiedState().Seats[absent.Seat].IsExpired })
}

func TestPresenceWithoutAQuorumIsNoAbsence(t *testing.T) {
	c := startCluster(t, expirySettings)
	absent, _, others := c.returnWithoutQuorum(maxAbsence / 8)
	c.AdvanceTime(maxAbsence + time.Second)
	absent.Kill()
	c.readmitNodes(others...)
	startNodes(others...)
	c.AdvanceTime(maxAbsence / 2)
	require.False(t, slices.ContainsFunc(others, func(node *simulator.Node) bool { return hasAlert(node, member.AlertMemberExpired) }))
	c.requireRecovery()
}

func TestSecondAbsenceExpiresByItself(t *testing.T) {
	c := startCluster(t, expirySettings)
	absent, peer, others := c.returnWithoutQuorum(maxAbsence / 8)
	absent.Kill()
	startNodes(others...)
	c.AdvanceTime(maxAbsence + 5*time.Second)
	c.requireRefusal(absent, peer)
}

func TestPausedMemberExpires(t *testing.T) {
	for name, quorumTime := range map[string]time.Duration{"with a quorum": 2 * maxAbsence, "without a quorum": maxAbsence / 4} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, expirySettings)
			leader, followers := c.GetLeader(), c.listFollowers()
			paused := followers[0]
			paused.Pause()
			c.AdvanceTime(2 * time.Second)
			leader.RefreshKey(c.keyID)
			c.AdvanceTime(quorumTime)
			killNodes(followers[1:]...)
			c.AdvanceTime(maxAbsence)
			paused.Resume()
			c.requireRefusal(paused, leader)
		})
	}
}

func TestExpiredMemberCannotClaimALaterIndex(t *testing.T) {
	c := startCluster(t, expirySettings)
	leader, followers := c.GetLeader(), c.listFollowers()
	expired := followers[0]
	expired.Kill()
	c.AdvanceTime(maxAbsence + 5*time.Second)
	// The member repeats the position and the receipts of another one, which is behind and within the limit.
	var announced member.Heartbeat
	noReceipts := announced.Presence.Receipts
	c.interceptMessages(func(p *simulator.Packet, message *member.Message) bool {
		switch heartbeat := message.Heartbeat; {
		case p.To == expired && (message.Log != nil || message.Page != nil):
			require.Fail(t, "an expired member received a part of the log", getKind(message))
		case p.From == followers[1] && heartbeat != nil && heartbeat.Presence.Receipts != noReceipts:
			announced = *heartbeat
		case p.From == expired && heartbeat != nil:
			heartbeat.Certified, heartbeat.Presence.Statement, heartbeat.Presence.Receipts = announced.Certified, announced.Presence.Statement, announced.Presence.Receipts
		}
		return p.From != followers[1] || message.Report == nil
	})
	c.WaitUntil(recoveryTimeout, "a receipt", func() bool { return announced.Presence.Receipts != noReceipts })
	c.requireRefusal(expired, leader)
}

// The expired members and the restored ones accept each other, so none of them shows that it is refused.
func TestOnlyCurrentMemberNamesTheMembersToReadmit(t *testing.T) {
	c := startCluster(t, expirySettings)
	leader, followers := c.GetLeader(), c.listFollowers()
	expired, restored := followers[:3], followers[3:]
	killNodes(expired...)
	var snapshots []*memfs.FS
	for _, node := range restored {
		snapshots = append(snapshots, node.Disk.Clone())
	}
	leader.RefreshKey(c.keyID)
	c.AdvanceTime(maxAbsence + 5*time.Second)
	for i, node := range restored {
		node.RestoreBlocks(snapshots[i])
	}
	startNodes(followers...)
	c.AdvanceTime(5 * time.Second)
	require.Contains(t, leader.GetStatus().Remedy, fmt.Sprintf("run `dilmun node readmit %d %d %d`", expired[0].Seat, expired[1].Seat, expired[2].Seat))
}

// The read of an entry that a peer fetches fails, and a status must not be computed from its zero value.
func TestStatusAfterAFailedReadReportsOnlyTheStorageFailure(t *testing.T) {
	c := startCluster(t, expirySettings)
	peer, followers := c.GetLeader(), c.listFollowers()
	absent := followers[0]
	absent.Kill()
	c.AdvanceTime(maxAbsence / 4)
	killNodes(followers[2:]...)
	c.AdvanceTime(maxAbsence)
	require.Equal(t, member.StateExpired, peer.GetStatus().Seats[absent.Seat].State)

	var fetch *simulator.Packet
	c.interceptMessages(func(p *simulator.Packet, message *member.Message) bool {
		if p.To == peer && message.Heartbeat != nil {
			fetch, message.Heartbeat, message.FetchAfter = p, nil, &member.Fetch{Index: peer.GetStatus().CertifiedIndex - 1}
		}
		return fetch == nil
	})
	c.WaitUntil(time.Second, "a message", func() bool { return fetch != nil })
	peer.Disk.ScheduleError(0, syscall.EIO)
	peer.Member.Receive(member.Envelope{From: fetch.From.Seat, ProvenKeys: fetch.ProvenKeys, Payload: fetch.Payload})
	status := peer.GetStatus()
	require.Equal(t, member.StateStorageFailed, status.Seats[peer.Seat].State)
	require.Equal(t, member.StateUnreachable, status.Seats[absent.Seat].State)
	require.Empty(t, status.Alerts)
}

// Each pause is within the maximum absence of 60 s. A resumed member last saw the first 3 as absent, and both pauses together exceed it.
func TestResumedMemberDoesNotFlagPeersThatReturnedDuringItsPause(t *testing.T) {
	c := startCluster(t, simulatorSettings)
	followers := c.listFollowers()
	first, second := followers[:3], followers[3:]
	for _, node := range first {
		node.Pause()
	}
	c.AdvanceTime(40 * time.Second)
	for i := range first {
		second[i].Pause()
		first[i].Resume()
	}
	c.AdvanceTime(40 * time.Second)
	for _, node := range second {
		node.Resume()
	}
	isFlagged := c.RunUntil(3*time.Second, func() bool {
		return slices.ContainsFunc(second, func(node *simulator.Node) bool { return hasAlert(node, member.AlertMemberExpired) })
	})
	require.False(t, isFlagged, c.FormatStatus())
	c.requireRecovery()
}

func TestExpiredMemberCannotRejoinAfterItsPeersRestart(t *testing.T) {
	c := startCluster(t, expirySettings)
	expired, others := c.Nodes[0], c.Nodes[1:]
	expired.WipeDataDirectory()
	c.AdvanceTime(maxAbsence + 5*time.Second)
	killNodes(others...)
	startNodes(c.Nodes[:]...)
	c.requireExpired(expired)
	c.waitForLeader(others...).Kill()
	c.requireExpired(expired)
	require.Zero(t, c.Marks[markRejoin])
}

// The peer was absent when the member was cut off, and the member is refused the entries that show its return.
func TestReadmittedMemberFlagsNoPeerThatReturnedDuringItsAbsence(t *testing.T) {
	c := startCluster(t, expirySettings)
	followers := c.listFollowers()
	readmitted, peer := followers[0], followers[1]
	peer.Kill()
	c.AdvanceTime(maxAbsence / 4)
	c.IsolateSeats(getSeats(readmitted))
	peer.Start()
	c.AdvanceTime(maxAbsence + 5*time.Second)
	c.HealPartitions()
	c.requireExpired(readmitted)
	c.readmitNodes(readmitted)
	require.False(t, c.RunUntil(5*time.Second, func() bool { return readmitted.GetStatus().Seats[peer.Seat].State == member.StateExpired }))
	c.requireRecovery()
}
