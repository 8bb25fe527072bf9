package grouplog

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

func TestMemberThatCommittedADiscardedEntryFollowsTheCertifiedOne(t *testing.T) {
	n := newNetwork(t, seat.Full)
	former := n.electLeader(0)
	index, term := former.Store.GetLastIndex()+1, former.Store.header.Term
	former.ProposeEntry([]byte("replacement"))
	former.flushLog()
	// Only the leader learns that the entry is committed.
	for len(n.packets) > 0 {
		next := n.packets[0]
		n.packets = n.packets[1:]
		if m := next.message.Raft; m != nil && (m.Type == raftpb.MsgAppResp || m.Commit < index) {
			n.deliverPacket(next)
		}
	}
	require.Equal(t, index, former.Store.header.Commit)

	n.live = seat.Full.Without(0)
	for _, node := range n.nodes {
		node.holdsWithdrawal = true
		node.discardWithdrawnEntry()
	}
	require.Equal(t, index, former.Store.GetLastIndex(), "the entry is committed, and can be certified")
	require.Equal(t, index-1, n.nodes[1].Store.GetLastIndex())
	require.Greater(t, n.nodes[1].Store.header.Term, term)
	n.uptime += electionTimeout
	leader := n.electLeader(1)
	n.certifyEntries(leader, []byte("other"))

	n.live = seat.Full
	require.Equal(t, index-1, former.Store.GetCertifiedIndex())
	require.NoError(t, former.ReceivePage(leader.Store.ReadPageAfter(index-1)))
	former.flushLog()
	n.runTicks(4)
	n.certifyEntries(leader, []byte("next"))
	require.Equal(t, leader.getCertified(), former.getCertified())
}

// The first leader after an upgrade appends the barrier to an uncertified log.
func TestWithdrawnEntryIsFoundBeforeTheBarrier(t *testing.T) {
	leader := newNetwork(t, seat.Full).electLeader(0)
	index := leader.Store.GetLastIndex() + 1
	leader.ProposeEntry([]byte("replacement"))
	leader.ProposeEntry([]byte("barrier"))
	leader.flushLog()
	require.Zero(t, testing.AllocsPerRun(100, func() { leader.FindWithdrawnEntry() }), "entries are read without a withdrawal")
	leader.holdsWithdrawal = true
	require.Equal(t, index, leader.FindWithdrawnEntry())
}
