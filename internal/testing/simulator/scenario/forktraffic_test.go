package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
)

func TestBranchesThatMeetExchangeFewRaftMessages(t *testing.T) {
	c := startUncheckedCluster(t)
	createKeys := func(honest *simulator.Node) {
		for range 3 {
			honest.RequireCall(c.newCreateRequest(keyid.Ed25519, 1))
		}
	}
	c.runOnBothSides(createKeys, createKeys)
	c.HealPartitions()
	c.AdvanceTime(3 * time.Second)
	require.True(t, hasAlert(c.Nodes[6], member.AlertLogConflict))
	messageCount := 0
	c.interceptMessages(func(_ *simulator.Packet, message *member.Message) bool {
		if message.Log != nil && message.Log.Raft != nil {
			messageCount++
		}
		return true
	})
	c.AdvanceTime(time.Second)
	require.Less(t, messageCount, 500)

	c.AdvanceTime(2 * c.Topology.Settings.GetTickPeriod())
	require.True(t, c.readStoredState(c.Nodes[6]).IsErasureHeld(), "the conflict starts an erasure hold")
}
