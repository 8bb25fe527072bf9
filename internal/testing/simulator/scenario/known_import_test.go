package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

// Each reservation needs a whole shard, as those of bulk imports do.
func TestNoReservationTakesAShardAfterItsClientsTimeout(t *testing.T) {
	// The Go SDK abandons a reservation after clientTimeout, and makes another.
	const reservationCount, clientTimeout = 64, 5 * time.Second
	c := startImportCluster(t)
	c.Latency = 50 * time.Millisecond
	var calls []*simulator.Call
	for range reservationCount {
		calls = append(calls, c.Nodes[0].StartCall(c.NewReservation(keyid.Ed25519, auth.MaxCreateCount, 0).Request))
	}
	c.AdvanceTime(clientTimeout)
	require.True(t, slices.ContainsFunc(calls, func(call *simulator.Call) bool { return call.IsDone && call.Err == nil }))
	abandoned := slices.DeleteFunc(calls, func(call *simulator.Call) bool { return call.IsDone })
	c.AdvanceTime(clientTimeout)
	wasted := slices.DeleteFunc(abandoned, func(call *simulator.Call) bool { return !call.IsDone || call.Err != nil })
	testenv.ExpectFailure(t, "Concurrent imports fail and use up shards", func(t require.TestingT) { require.Zero(t, len(wasted)) })
}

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
	require.True(t, call.Err == nil || apierror.GetCode(call.Err) == apierror.NoCapacity, "%v", call.Err)
	testenv.ExpectFailure(t, "Concurrent bulk creations fail", func(t require.TestingT) { require.NoError(t, call.Err) })
}
