package scenario

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/dilmun-keyvault/dilmun/internal/control/grouplog"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/testing/exchangetest"
)

// A corrupt leader logs one operator's revocation of the previous topology, which has the version of the waiting order.
func TestRevocationByOneOperatorHidesNoApprovedOrderFromTheLog(t *testing.T) {
	c := startUncheckedCluster(t)
	keys, operators := []ed25519.PrivateKey{c.OperatorKey}, topology.OperatorSet{Threshold: 2}
	for _, name := range []string{"a", "b", "c"} {
		keys = append(keys, exchangetest.DeriveKey(name))
		operators.Members = append(operators.Members, topology.Operator{Name: name, PublicKey: roster.GetPublicKey(exchangetest.DeriveKey(name))})
	}
	pushOrder := func(signers []ed25519.PrivateKey) {
		draft := c.Topology.DraftSuccessor()
		draft.Operators = operators
		draft.StartTerm(0)
		review, err := new(topology.NewProposal(c.Topology.GetRootKey(), c.Topology, draft)).Verify()
		require.NoError(t, err)
		approvals := make([]topology.Approval, len(signers))
		for index, key := range signers {
			approvals[index], err = review.Approve(key)
			require.NoError(t, err)
		}
		c.Topology, err = review.Complete(approvals)
		require.NoError(t, err)
		c.PushTopology(seat.Full)
	}
	pushOrder(keys)
	c.AdvanceTime(time.Second)
	revoked, err := c.Topology.RevokeCredential(c.Topology.Credentials[0].ID, keys[1])
	require.NoError(t, err)

	corrupt, followers := c.GetLeader(), c.listFollowers()
	key, status := getMemberKey(corrupt), corrupt.GetStatus()
	corrupt.Kill()
	pushOrder(keys[1:])
	c.AdvanceTime(2 * member.TickInterval)
	for _, follower := range followers {
		c.ForgeMessage(corrupt, follower, key, member.Message{Log: &grouplog.Message{Raft: &grouplog.RaftMessage{
			Type: raftpb.MsgApp, Term: status.Term, LogTerm: status.Term, Index: status.CertifiedIndex,
			Entries: []grouplog.Entry{{Term: status.Term, Data: groupstate.EncodeEntry(nil, []groupstate.Command{{Topology: revoked.Document}})}},
		}}})
	}
	c.AdvanceTime(10 * time.Second)
	require.Equal(t, c.Topology.Authority, followers[0].GetStatus().Roster.Authority, "the log lacks the approved order")
	require.Equal(t, c.Topology.Version+1, followers[0].GetStatus().TopologyVersion, "the topology lacks the revocation")
}
