package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
