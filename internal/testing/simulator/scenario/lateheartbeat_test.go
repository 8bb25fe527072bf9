package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// The leader misses the heartbeats of one member for 2 s, while creations wait for new shards.
func TestWaitingCreationsOutlastLateHeartbeats(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	leader := c.GetLeader()
	late := c.Nodes[(leader.Seat+1)%seat.Count]
	call := leader.StartCall(c.AuthorizeRequest(auth.Request{Operation: auth.CreateKey, Scheme: keyid.Ed25519, Count: 8}))
	late.Pause()
	c.AdvanceTime(2 * time.Second)
	late.Resume()
	c.AdvanceTime(10 * time.Second)
	require.True(t, call.IsDone)
	require.NoError(t, call.Err)
}

func TestCreationGetsNoCapacitySoonAfterAMemberIsKilled(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	leader, killed := c.GetLeader(), c.listFollowers()[0]
	killed.Kill()
	c.WaitUntil(recoveryTimeout, "the silence", func() bool { return leader.GetStatus().Seats[killed.Seat].State == member.StateUnreachable })
	call := leader.StartCall(c.newCreateRequest(keyid.Ed25519, 8))
	c.AdvanceTime(1500 * time.Millisecond)
	require.True(t, call.IsDone)
	require.Equal(t, apierror.NoCapacity, apierror.GetCode(call.Err))
}
