package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
)

// Each reservation needs a whole shard, as those of bulk imports do.
func TestNoReservationTakesAShardAfterItsClientsTimeout(t *testing.T) {
	// The Go SDK of release 82e9f125 abandons a reservation after clientTimeout, and makes another.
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
	require.Zero(t, len(wasted))
}

// One more reservation than the shard has free slots arrives, so the last must wait for another shard.
func TestReservationsShareAnEntry(t *testing.T) {
	c := startImportCluster(t)
	first := c.applyReservation(c.Nodes[0], keyid.Ed25519, 1, 0)
	leader := c.GetLeader()
	state, err := leader.Member.GetState()
	require.NoError(t, err)
	_, freeCount := state.FindImportShard(first.Request)
	require.Greater(t, freeCount, 2)
	var calls []*simulator.Call
	var requests []*auth.Request
	for i := range freeCount + 1 {
		requests = append(requests, c.NewReservation(keyid.Ed25519, 1, 0).Request)
		calls = append(calls, leader.StartCall(requests[i]))
	}
	c.AdvanceTime(5 * time.Second)
	entryIndexes := map[uint64]bool{}
	for i, call := range calls {
		require.True(t, call.IsDone)
		require.NoError(t, call.Err)
		entryIndexes[state.FindOutcome(requests[i]).Index] = true
	}
	// The first finds the leader idle.
	require.LessOrEqual(t, len(entryIndexes), 3)
}
