package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
)

func TestRestrictionWaitsBrieflyForEveryReachableMember(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	leader, silent := c.GetLeader(), c.listFollowers()[0]
	measureCall := func(request *auth.Request) (elapsed time.Duration) {
		call := leader.StartCall(request)
		for ; !call.IsDone; elapsed += 10 * time.Millisecond {
			c.AdvanceTime(10 * time.Millisecond)
		}
		require.NoError(t, call.Err)
		return elapsed
	}
	const shortTime = 200 * time.Millisecond
	require.Less(t, measureCall(c.newDisableRequest()), shortTime)

	c.interceptMessages(func(p *simulator.Packet, message *member.Message) bool {
		if p.From == silent && message.Heartbeat != nil {
			message.Heartbeat.SettledIndex = 0
		}
		return true
	})
	require.Less(t, measureCall(c.AuthorizeRequest(auth.Request{Operation: auth.EnableKey, KeyID: c.keyID})), shortTime)
	require.InDelta(t, 600*time.Millisecond, measureCall(c.newDisableRequest()), float64(100*time.Millisecond))

	killNodes(c.listFollowers()[:3]...)
	c.AdvanceTime(2 * time.Second)
	require.Less(t, measureCall(c.newDisableRequest()), shortTime)
}
