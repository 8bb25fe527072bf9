package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/grouplog"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
)

// limitDisk gives a node capacity bytes for its log, whose files never shrink.
func limitDisk(node *simulator.Node, capacity int64) {
	var usedBytes int64
	node.GetFreeBytes = func() int64 {
		usedBytes = max(usedBytes, node.GetStatus().RetainedBytes)
		return capacity - usedBytes
	}
}

// The leader commits its entries on all followers. They keep signing, log its replacement, and then compact the entries.
func TestLeaderCannotFillALogWithEntriesWithoutEffect(t *testing.T) {
	const entrySize, entryCount, capacity = 1 << 20, 20, 12 << 20
	c := startCluster(t, onDemandSettings)
	c.DisableChecker()
	corrupt, followers := c.GetLeader(), c.listFollowers()
	key, status := getMemberKey(corrupt), corrupt.GetStatus()
	corrupt.Kill()
	for _, follower := range followers {
		limitDisk(follower, capacity)
	}
	for offset := range uint64(entryCount) {
		index := status.CertifiedIndex + offset
		for _, follower := range followers {
			c.ForgeMessage(corrupt, follower, key, member.Message{Log: &grouplog.Message{Raft: &grouplog.RaftMessage{
				Type: raftpb.MsgApp, Term: status.Term, LogTerm: status.Term, Index: index, Commit: index,
				Entries: []grouplog.Entry{{Term: status.Term, Data: codec.Marshal(make([]byte, entrySize))}},
			}}})
		}
		c.AdvanceTime(member.TickInterval / 2)
	}
	for _, follower := range followers {
		require.Less(t, follower.GetStatus().RetainedBytes, int64(entryCount*entrySize/2))
		require.True(t, hasAlert(follower, member.AlertDiskReserve))
	}
	c.requireSignatureBy(getSeats(followers[:seat.Threshold]...), c.keyID)

	c.AdvanceTime(2 * time.Minute)
	require.True(t, hasAlert(followers[0], member.AlertDiskReserve), "the corrupt member holds the log back")
	c.ReplaceMachine(corrupt.Seat)
	c.PushTopology(seat.Full)
	c.WaitUntil(10*time.Minute, "a compaction", func() bool { return !hasAlert(followers[0], member.AlertDiskReserve) })
	c.Nodes[corrupt.Seat].Start()
	c.waitForState(c.Nodes[corrupt.Seat], member.StateCurrent)
	followers[0].CreateKeys(keyid.Ed25519, 1)
}

// An absent member keeps the log from being compacted.
func TestReserveOfTwoMembersStopsNoChange(t *testing.T) {
	c := startCluster(t, pacedSettings)
	leader, followers := c.GetLeader(), c.listFollowers()
	followers[0].Kill()
	for _, node := range []*simulator.Node{leader, followers[1]} {
		limitDisk(node, 2<<20)
	}
	c.WaitUntil(20*time.Minute, "the reserve", func() bool {
		return hasAlert(leader, member.AlertDiskReserve) && hasAlert(followers[1], member.AlertDiskReserve)
	})
	for range 3 {
		leader.RefreshKey(c.keyID)
	}
	c.requireRecovery()
}
