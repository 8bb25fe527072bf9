package signing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/api/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// limitSigners makes each signer take serviceTime per start, in order of arrival.
func (c *testClient) limitSigners(serviceTime time.Duration) {
	g := c.group
	var busyUntil [seat.Count]time.Time
	g.intercept = func(e *envelope) bool {
		if e.kind != kindStart {
			return true
		}
		delay := max(busyUntil[e.to].Sub(g.Now()), 0) + serviceTime
		busyUntil[e.to] = g.Now().Add(delay)
		g.AfterFunc(delay, func() { c.connections[e.to].Receive(e.encode()) })
		return false
	}
}

func (c *testClient) sendLoad(count int, interval time.Duration) (outcomes []*testOutcome) {
	for range count {
		outcomes = append(outcomes, c.startRequest(keyid.Ed25519))
		c.group.advanceTime(interval)
	}
	return outcomes
}

func TestOverloadKeepsTheSignersBusyAndRefusesAtOnce(t *testing.T) {
	g := newTestGroup(t, 1)
	c := g.connectClient()
	// The group's capacity is 7/4 signatures per service time: 1,750 per second.
	const capacity, durationS = 1750, 2
	c.limitSigners(time.Millisecond)
	signatureCount, refusalCount := 0, 0
	for _, outcome := range c.sendLoad(2*capacity*durationS, time.Second/(2*capacity)) {
		if g.awaitOutcome(outcome).err == nil {
			signatureCount++
			continue
		}
		refusalCount++
		require.Equal(t, apierror.Overloaded, apierror.GetCode(outcome.err))
		require.Zero(t, outcome.latency)
	}
	require.GreaterOrEqual(t, signatureCount, capacity*durationS*9/10)
	require.Positive(t, refusalCount)
	for _, outcome := range c.sendLoad(100, time.Millisecond) {
		require.Less(t, g.awaitSignature(outcome).latency, 20*time.Millisecond)
	}
	c.requireIdle()
	require.Zero(t, c.service.queues[keyid.Ed25519].runningCount)
}

func TestBurstWaitsWithoutRefusalOrHedge(t *testing.T) {
	g := newTestGroup(t, 1)
	c := g.connectClient()
	c.requireSignature(keyid.Ed25519)
	c.limitSigners(queueTimePerLoad / 2)
	for _, outcome := range c.sendLoad(3*schnorrWindowSize, 0) {
		g.awaitSignature(outcome)
	}
	require.Zero(t, readCounter(c.service.metrics.attempts[reasonHedge]))
}

func TestQueueWithoutQuorumReportsNoQuorum(t *testing.T) {
	g := newTestGroup(t, 1)
	c := g.connectClient()
	g.killed = seat.NewSet(0, 1, 2, 3)
	for _, outcome := range c.sendLoad(1200, 2*time.Millisecond) {
		require.Equal(t, apierror.NoQuorum, apierror.GetCode(g.awaitOutcome(outcome).err))
	}
	require.Empty(t, c.service.queues[keyid.Ed25519].waiting)
}
