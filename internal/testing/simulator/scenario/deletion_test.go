package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

func TestNextRefreshErasesTheSharesOfADeletedKey(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	leader, followers := c.GetLeader(), c.listFollowers()
	keptID := leader.CreateKeys(keyid.Ed25519, 1)[0].ID
	require.Equal(t, c.keyID.Shard, keptID.Shard)
	absent, wiped, lateWiped := followers[0], followers[1], followers[2]
	absent.Kill()
	leader.RefreshKey(keptID)
	leader.RequireCall(c.AuthorizeRequest(auth.Request{Operation: auth.ScheduleDeletion, KeyID: c.keyID, DeletionDelayMS: (5 * time.Minute).Milliseconds()}))
	getKeys := func() *keyring.ShardKeys { return c.GetCertifiedState().GetShardKeys(c.keyID.Shard) }
	c.WaitUntil(10*time.Minute, "the deletion", func() bool { return getKeys().Slots.Get(int(c.keyID.Slot)).State == keyring.KeyDeleted })
	deletionIndex := c.GetCertifiedState().Index
	c.WaitUntil(time.Minute, "the next tick", func() bool { return c.GetCertifiedState().TickIndex > deletionIndex })

	// One member is repaired before the refresh, and another after it.
	wiped.WipeDataDirectory()
	wiped.Start()
	c.waitForState(wiped, member.StateCurrent)
	leader.RefreshKey(keptID)
	lateWiped.WipeDataDirectory()
	c.requireRecovery()

	var shares [seat.Count][]byte
	for _, node := range c.Nodes {
		stored, err := node.ReadShard(c.keyID.Shard)
		require.NoError(t, err)
		shares[node.Seat] = stored.Shares
	}
	state := c.GetCertifiedState().Shards[c.keyID.Shard]
	for _, members := range seat.ListSets(seat.Threshold) {
		require.Equal(t, state.SlotCount-1, countMatchingKeys(t, state, shares, members), "keys that copies of seats %07b rebuild", members)
	}
	for _, node := range c.Nodes {
		require.Equal(t, make([]byte, keyring.ShareSize), shares[node.Seat][int(c.keyID.Slot)*keyring.ShareSize:][:keyring.ShareSize])
		inMemory, err := node.Ring.DescribeShare(c.keyID)
		require.NoError(t, err)
		require.True(t, node.Ring.UseShare(c.keyID, inMemory, func(value *[keyring.ShareSize]byte) { require.Zero(t, *value) }))
	}
}
