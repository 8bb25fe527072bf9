package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
)

// Each key has a shard of its own, so these exceed the work of one tick.
func TestEarlyTicksCompleteTheDeferredDeletions(t *testing.T) {
	const keyCount = 140
	settings := onDemandSettings
	settings.ShardSize = 1
	c := startCluster(t, settings)
	leader := c.GetLeader()
	var calls []*simulator.Call
	for _, key := range leader.CreateKeys(keyid.Ed25519, keyCount) {
		calls = append(calls, leader.StartCall(c.AuthorizeRequest(auth.Request{Operation: auth.ScheduleDeletion, KeyID: key.ID, DeletionDelayMS: (5 * time.Minute).Milliseconds()})))
	}
	c.WaitUntil(10*time.Minute, "a tick that defers deletions", func() bool { return c.GetCertifiedState().HasDeferredWork() })
	for _, call := range calls {
		require.NoError(t, call.Err)
	}
	c.WaitUntil(2*time.Second, "the other deletions", func() bool { return len(c.GetCertifiedState().DeletionDelays) == 0 })
	tickIndex := c.GetCertifiedState().TickIndex
	c.AdvanceTime(10 * time.Second)
	require.Equal(t, tickIndex, c.GetCertifiedState().TickIndex)
	require.Same(t, leader, c.GetLeader())
}
