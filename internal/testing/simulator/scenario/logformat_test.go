package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/exchange"
	"github.com/dilmun-keyvault/dilmun/internal/control/grouplog"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
)

// The first leader commits an entry of format 2 in a group whose log has no entry of format 3.
func TestLeaderCannotKeepAnEarlierLogFormat(t *testing.T) {
	c := newCluster(t, onDemandSettings)
	// The checker learns entries from honest leaders only.
	c.DisableChecker()
	var corrupt *simulator.Node
	var term uint64
	c.dropMessages(func(p *simulator.Packet, message *member.Message) bool {
		if isRaftType(message, raftpb.MsgApp) && corrupt == nil {
			corrupt, term = p.From, message.Log.Raft.Term
		}
		return p.From == corrupt
	})
	startNodes(c.Nodes[:]...)
	c.WaitUntil(recoveryTimeout, "a leader", func() bool { return corrupt != nil })
	key, honest := getMemberKey(corrupt), slices.Delete(slices.Clone(c.Nodes[:]), int(corrupt.Seat), int(corrupt.Seat)+1)
	corrupt.Kill()
	c.dropMessages(func(_ *simulator.Packet, message *member.Message) bool {
		require.Nil(t, message.ExchangeResponse)
		return false
	})
	data := codec.Marshal(groupstate.Entry{Format: 2, Commands: []groupstate.Command{{Topology: c.Topology.Document}}})
	subject := groupstate.Subject{Curve: curve.Ed25519, SlotCount: 1}
	for range 20 {
		for _, node := range honest {
			c.ForgeMessage(corrupt, node, key, member.Message{Log: &grouplog.Message{Raft: &grouplog.RaftMessage{
				Type: raftpb.MsgApp, Term: term, Entries: []grouplog.Entry{{Term: term, Data: data}}, Commit: 1,
			}}})
			c.ForgeMessage(corrupt, node, key, member.Message{ExchangeRequest: &exchange.Request{Round: exchange.RoundInvite, Attempt: [16]byte{1}, Subject: &subject}})
		}
		c.AdvanceTime(heartbeatInterval)
	}
	for _, node := range honest {
		require.Equal(t, int(corrupt.Seat), node.GetStatus().Leader)
		require.Zero(t, node.GetStatus().CertifiedIndex)
	}

	// The next leader ends format 2, but is replaced before that entry is certified.
	c.dropMessages(func(_ *simulator.Packet, message *member.Message) bool {
		return message.Log != nil && message.Log.Vote != nil
	})
	second := c.waitForLeader(honest...)
	c.AdvanceTime(time.Second)
	second.Kill()
	honest = slices.DeleteFunc(honest, func(node *simulator.Node) bool { return node == second })
	c.waitForLeader(honest...)
	c.Intercept = nil
	c.AdvanceTime(time.Second)
	for _, node := range honest {
		require.Greater(t, node.GetStatus().CertifiedIndex, uint64(3))
	}
}
