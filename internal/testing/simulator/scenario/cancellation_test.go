package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
)

// The corrupt leader keeps its role until after the deadline, and the client sends its cancellation once.
func TestDeletionWaitsForACancellationThatTheLeaderOmits(t *testing.T) {
	c := startUncheckedCluster(t)
	corrupt, honest := c.GetLeader(), c.listFollowers()[0]
	deletion := c.AuthorizeRequest(auth.Request{Operation: auth.ScheduleDeletion, KeyID: c.keyID, DeletionDelayMS: auth.MinDeletionDelay.Milliseconds()})
	deleteAt := time.UnixMilli(honest.RequireCall(deletion).Keys[0].DeleteAtMS)
	c.AdvanceTime(deleteAt.Sub(c.GetWallTime()) - 5*time.Second)
	isElectionBlocked := true
	c.Intercept = func(p *simulator.Packet) bool {
		kind := getKind(p.DecodeMessage())
		return (p.To != corrupt || kind != "Command/Request") && (!isElectionBlocked || kind != "Log/Raft/MsgPreVote")
	}
	honest.StartCall(c.AuthorizeRequest(auth.Request{Operation: auth.CancelDeletion, KeyID: c.keyID}))
	c.AdvanceTime(3 * time.Minute)
	require.Equal(t, keyring.KeyPendingDeletion, honest.Ring.ListKeys(c.keyID.Shard, 0, 1)[0].State)
	isElectionBlocked = false
	c.AdvanceTime(time.Minute)
	require.Equal(t, keyring.KeyDisabled, honest.Ring.ListKeys(c.keyID.Shard, 0, 1)[0].State)
}
