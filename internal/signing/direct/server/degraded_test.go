package server

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/coordinator"
)

func TestClientPrefersTheMembersThatHaveTheirShares(t *testing.T) {
	g := startGroup(t)
	// These members could sign, but lack the shares of a second shard.
	degraded := seat.NewSet(0, 1, 2)
	for index := range degraded.All() {
		ring := g.servers[index].config.Signer.Ring
		ring.SetKeys(&keyring.ShardKeys{Shard: 1, Slots: keyring.NewSlots(keyring.Slot{})})
		require.True(t, ring.LacksShares())
	}
	pool := g.connectPool()
	require.Eventually(t, func() bool {
		request := &auth.Request{
			Operation: auth.Sign, KeyID: g.key.ID, Message: []byte("message"), RequestID: "r", CredentialID: testCredentialID,
			ExpiresAtMS: time.Now().Add(time.Minute).UnixMilli(),
		}
		// Among equal members, a client changes its signers every second.
		for end := time.Now().Add(1100 * time.Millisecond); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
			if result, err := pool.Sign(t.Context(), request, coordinator.RequestTimeout, nil); err != nil || result.Signers != seat.Full&^degraded {
				return false
			}
		}
		return true
	}, testTimeout, pollInterval)
}

func TestNodeIsDegradedUntilItHasReachedItsPeersForTheRecoveryTime(t *testing.T) {
	config, peers := startGroup(t).servers[0].config, seat.NewSet(1, 2)
	config.GetResponsivePeers = func() seat.Set { return peers }
	synctest.Test(t, func(t *testing.T) {
		server := New(config)
		require.True(t, server.checkDegradation())
		peers = peers.With(3)
		time.Sleep(recoveryTime - time.Millisecond)
		require.True(t, server.checkDegradation())
		time.Sleep(time.Millisecond)
		require.False(t, server.checkDegradation())
	})
}
