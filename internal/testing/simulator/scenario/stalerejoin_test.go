package scenario

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/dilmun-keyvault/dilmun/internal/control/grouplog"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
)

// commitAsLeader makes the followers commit command, and then stops the leader.
func (c *cluster) commitAsLeader(command groupstate.Command) {
	// The checker learns entries from honest leaders only.
	c.DisableChecker()
	corrupt, honest := c.GetLeader(), c.listFollowers()
	key, status := getMemberKey(corrupt), corrupt.GetStatus()
	entries := []grouplog.Entry{{Term: status.Term, Data: groupstate.EncodeEntry(nil, []groupstate.Command{command})}}
	corrupt.Kill()
	for _, node := range honest {
		c.ForgeMessage(corrupt, node, key, member.Message{Log: &grouplog.Message{Raft: &grouplog.RaftMessage{
			Type: raftpb.MsgApp, Term: status.Term, LogTerm: status.Term, Index: status.CertifiedIndex, Entries: entries, Commit: status.CertifiedIndex + 1,
		}}})
	}
}

// The leader claims the next incarnation, keeps the command that the member signs for it, and lets that attempt time out.
func TestCorruptLeaderFencesNoSeatWithTheRejoinOfAnEarlierAttempt(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	corrupt, target := c.GetLeader(), c.listFollowers()[0]
	var withheld *groupstate.Rejoin
	hasTimedOut := false
	c.interceptMessages(func(p *simulator.Packet, message *member.Message) bool {
		if message.Heartbeat != nil && p.From == corrupt && p.To == target && withheld == nil {
			message.Heartbeat.ReceiverIncarnation++
		}
		if message.Command == nil || message.Command.Rejoin == nil || p.To != corrupt {
			return true
		}
		if withheld == nil {
			withheld = message.Command.Rejoin
		}
		hasTimedOut = message.Command.Rejoin.Nonce != withheld.Nonce
		return hasTimedOut
	})
	target.WipeDataDirectory()
	target.Start()
	c.WaitUntil(recoveryTimeout, "the second attempt", func() bool { return hasTimedOut })
	c.WaitForConvergence(recoveryTimeout)
	require.Equal(t, c.GetCertifiedState().Seats[target.Seat].Incarnation, withheld.Incarnation)

	c.commitAsLeader(groupstate.Command{Rejoin: withheld})
	c.AdvanceTime(recoveryTimeout)
	require.Equal(t, member.StateCurrent, target.GetState())
	target.RequireSignature(c.keyID)
}
