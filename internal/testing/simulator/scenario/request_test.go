package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
)

func (c *cluster) waitForCalls(calls []*simulator.Call) {
	c.t.Helper()
	c.WaitUntil(recoveryTimeout, "all replies", func() bool {
		return !slices.ContainsFunc(calls, func(call *simulator.Call) bool { return !call.IsDone })
	})
}

func TestOneOfManyBodiesIsAppliedPerRequestID(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	var calls []*simulator.Call
	for _, node := range c.Nodes {
		for _, i := range c.Random.Perm(3) {
			calls = append(calls, node.StartCall(c.AuthorizeRequest(auth.Request{
				Operation: auth.CreateKey, Scheme: keyid.Ed25519, Count: uint32(1 + i), RequestID: "contended",
			})))
		}
	}
	c.waitForCalls(calls)
	created := c.AcknowledgedKeys[2:]
	require.NotEmpty(t, created)
	for _, call := range calls {
		if int(call.Request.Count) == len(created) {
			require.Equal(t, created, call.Keys)
		} else {
			require.Equal(t, apierror.Conflict, apierror.GetCode(call.Err))
		}
	}
	require.Equal(t, len(c.AcknowledgedKeys), c.Nodes[0].GetStatus().KeyCount)
}

// The simulator has no CPU contention, so this shows that signing waits for no
// other protocol. The traces in test/ apply the same load to real processes.
func TestFixedRateHoldsThroughRefreshCatchUpRepairAndRollingRestart(t *testing.T) {
	c := startCluster(t, pacedSettings)
	var calls []*simulator.Call
	signFor := func(duration time.Duration) {
		for end := c.GetTime() + duration; c.GetTime() < end; c.AdvanceTime(50 * time.Millisecond) {
			serving := slices.DeleteFunc(slices.Clone(c.Nodes[:]), func(node *simulator.Node) bool { return !node.IsRunning() || !node.Ring.IsServing() })
			key := c.AcknowledgedKeys[len(calls)%len(c.AcknowledgedKeys)]
			calls = append(calls, serving[c.Random.IntN(len(serving))].StartCall(c.NewSignRequest(key.ID)))
		}
		c.waitForCalls(calls)
	}
	followers := c.listFollowers()
	followers[0].Kill()
	followers[1].WipeDataDirectory()
	signFor(2 * pacedCycle)
	startNodes(followers[:2]...)
	signFor(pacedCycle)
	for _, node := range c.Nodes {
		node.CutPower()
		signFor(500 * time.Millisecond)
		node.Start()
		signFor(500 * time.Millisecond)
	}
	for _, call := range calls {
		require.NoError(t, call.Err)
		require.Less(t, call.Latency, 2*time.Second)
	}
	require.Positive(t, c.Marks[markMissingShard])
	require.Greater(t, c.getEpoch(), uint64(4))
}

func TestTaprootKeyIsUnchangedByRefreshAndRepair(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	id, node := c.AcknowledgedKeys[1].ID, c.listFollowers()[0]
	// A coordinator is one of its own signers.
	getOutputKeys := func() (keys [][]byte) {
		for _, merkleRoot := range [][]byte{nil, make([]byte, 32)} {
			request := auth.Request{Operation: auth.Sign, KeyID: id, Message: make([]byte, 32), Taproot: true, MerkleRoot: merkleRoot}
			result := node.RequireCall(c.AuthorizeRequest(request)).Result
			require.True(t, result.Signers.Has(node.Seat))
			require.NotEqual(t, c.AcknowledgedKeys[1].PublicKey[1:], result.PublicKey, "the tweak was skipped")
			keys = append(keys, result.PublicKey)
		}
		return keys
	}
	expected := getOutputKeys()
	node.RefreshKey(id)
	node.WipeDataDirectory()
	c.requireRecovery()
	require.Equal(t, expected, getOutputKeys())
}
