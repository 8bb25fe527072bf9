package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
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

// A late tick would move every pending deadline, and so be slow again.
func TestSlowTickDoesNotMakeTheNextOneLate(t *testing.T) {
	const applyTime = 400 * time.Millisecond
	c := newCluster(t, onDemandSettings)
	c.DisableChecker()
	for _, node := range c.Nodes {
		node.OnKeyChanges = func(_ uint64, changes []groupstate.KeyChange, _ bool) {
			if changes[0].Request == nil {
				node.ConsumeTime(applyTime)
			}
		}
	}
	c.startWithKeys()
	c.GetLeader().RequireCall(c.AuthorizeRequest(auth.Request{Operation: auth.ScheduleDeletion, KeyID: c.keyID, DeletionDelayMS: (5 * time.Minute).Milliseconds()}))
	c.WaitUntil(10*time.Minute, "the deletion", func() bool { return len(c.GetCertifiedState().DeletionDelays) == 0 })
	slowTickMS, leader := c.GetCertifiedState().TimeMS, c.GetLeader()
	c.WaitUntil(time.Minute, "the next tick", func() bool { return c.GetCertifiedState().TimeMS != slowTickMS })
	require.Same(t, leader, c.GetLeader())
	require.Less(t, time.Duration(c.GetCertifiedState().TimeMS-slowTickMS)*time.Millisecond, c.Topology.Settings.GetTickPeriod()+applyTime)
}
