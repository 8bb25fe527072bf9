package scenario

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/grouplog"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

// The disks have no limit, so no reserve stops the leader.
func TestFollowerStopsStoringALeadersEntriesWithoutEffect(t *testing.T) {
	const entrySize, entryCount = 1 << 20, 12
	c := startUncheckedCluster(t)
	corrupt, followers := c.GetLeader(), c.listFollowers()
	key, status := getMemberKey(corrupt), corrupt.GetStatus()
	corrupt.Kill()
	entries := []grouplog.Entry{{Term: status.Term, Data: codec.Marshal(make([]byte, entrySize))}}
	for index := status.CertifiedIndex; index < status.CertifiedIndex+entryCount; index++ {
		message := grouplog.RaftMessage{Type: raftpb.MsgApp, Term: status.Term, LogTerm: status.Term, Index: index, Commit: index, Entries: entries}
		for _, follower := range followers {
			c.ForgeMessage(corrupt, follower, key, member.Message{Log: &grouplog.Message{Raft: &message}})
		}
		c.AdvanceTime(member.TickInterval / 2)
	}
	retainedBytes := followers[0].GetStatus().RetainedBytes
	testenv.ExpectFailure(t, "A corrupt leader fills the disks", func(t require.TestingT) { require.Less(t, retainedBytes, int64(entryCount*entrySize/2)) })
}
