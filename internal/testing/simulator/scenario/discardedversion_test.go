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

// A move of the root discards the addition of a credential. A corrupt leader logs one operator's revocation of it, whose version could equal the move's.
func TestRevocationOfADiscardedCredentialHidesNoLaterTermFromTheLog(t *testing.T) {
	c := startUncheckedCluster(t)
	handover, keys := c.Topology.DraftSuccessor(), []ed25519.PrivateKey{c.OperatorKey}
	handover.Operators.Threshold = 2
	for _, name := range []string{"a", "b", "c"} {
		key := exchangetest.DeriveKey(name)
		keys, handover.Operators.Members = append(keys, key), append(handover.Operators.Members, topology.Operator{Name: name, PublicKey: roster.GetPublicKey(key)})
	}
	approveOrder := func(base *topology.Signed, draft *topology.Topology, superseded ...*topology.Signed) *topology.Signed {
		draft.StartTerm(0, superseded...)
		review, err := new(topology.NewProposal(base.GetRootKey(), base, draft)).Verify()
		require.NoError(t, err)
		var approvals []topology.Approval
		for _, key := range keys {
			if approval, err := review.Approve(key); err == nil {
				approvals = append(approvals, approval)
			}
		}
		signed, err := review.Complete(approvals)
		require.NoError(t, err)
		return signed
	}
	base := approveOrder(c.Topology, handover)
	addition := base.DraftSuccessor()
	addition.Credentials = append(addition.Credentials, topology.Credential{ID: "discarded", AddedVersion: addition.Version})
	c.Topology = approveOrder(base, addition)
	c.PushTopology(seat.Full)
	c.AdvanceTime(time.Second)
	revoked, err := c.Topology.RevokeCredential("discarded", keys[1])
	require.NoError(t, err)

	corrupt, followers := c.GetLeader(), c.listFollowers()
	key, status := getMemberKey(corrupt), corrupt.GetStatus()
	corrupt.Kill()
	kept := approveOrder(base, base.DraftSuccessor())
	c.Topology = approveOrder(kept, kept.DraftSuccessor(), c.Topology)
	c.PushTopology(seat.Full)
	c.AdvanceTime(2 * member.TickInterval)
	message := &grouplog.RaftMessage{Type: raftpb.MsgApp, Term: status.Term, LogTerm: status.Term, Index: status.CertifiedIndex}
	message.Entries = []grouplog.Entry{{Term: status.Term, Data: groupstate.EncodeEntry(nil, []groupstate.Command{{Topology: revoked.Document}})}}
	for _, follower := range followers {
		c.ForgeMessage(corrupt, follower, key, member.Message{Log: &grouplog.Message{Raft: message}})
	}
	c.AdvanceTime(10 * time.Second)
	require.Equal(t, c.Topology.Authority, followers[0].GetStatus().Roster.Authority)

	c.Topology = approveOrder(c.Topology, c.Topology.DraftSuccessor())
	c.PushTopology(seat.Full)
	c.AdvanceTime(10 * time.Second)
	require.Equal(t, c.Topology.Authority, followers[0].GetStatus().Roster.Authority, "the log lacks the next order")
}
