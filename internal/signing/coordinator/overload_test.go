package coordinator_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/admission"
	"github.com/dilmun-keyvault/dilmun/internal/signing/coordinator"
	"github.com/dilmun-keyvault/dilmun/internal/signing/policy"
	"github.com/dilmun-keyvault/dilmun/internal/signing/retry"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
	"github.com/dilmun-keyvault/dilmun/internal/testing/signingtest"
)

// limitSigners makes each signer take serviceTime per start, in order of arrival.
func limitSigners(c *signingtest.Client, serviceTime time.Duration) {
	g := c.Group
	var busyUntil [seat.Count]time.Time
	g.Intercept = func(e *signingtest.Envelope) bool {
		if e.Kind != wire.KindStart {
			return true
		}
		delay := max(busyUntil[e.To].Sub(g.Now()), 0) + serviceTime
		busyUntil[e.To] = g.Now().Add(delay)
		g.AfterFunc(delay, func() { c.Connections[e.To].Receive(e.Encode()) })
		return false
	}
}

func sendLoad(c *signingtest.Client, count int, interval time.Duration) (outcomes []*signingtest.Outcome) {
	for range count {
		outcomes = append(outcomes, c.StartRequest(keyid.Ed25519))
		c.Group.AdvanceTime(interval)
	}
	return outcomes
}

func TestOverloadKeepsTheSignersBusyAndRefusesEarly(t *testing.T) {
	g := signingtest.NewGroup(t, 1)
	c := g.ConnectClient()
	// The group's capacity is 7/4 signatures per service time: 1,750 per second.
	const capacity, durationS = 1750, 2
	limitSigners(c, time.Millisecond)
	windowTime := time.Duration(admission.GetMaxCredits(keyid.Ed25519)) * time.Second / capacity
	signatureCount, refusalCount := 0, 0
	for index, outcome := range sendLoad(c, 2*capacity*durationS, time.Second/(2*capacity)) {
		if g.AwaitOutcome(outcome).Err == nil {
			signatureCount++
			continue
		}
		refusalCount++
		require.Equal(t, apierror.Overloaded, apierror.GetCode(outcome.Err))
		refusal, _ := errors.AsType[*apierror.Error](outcome.Err)
		require.Positive(t, refusal.RetryAfter)
		// The first second could be a burst. After it, a request waits for at most one window.
		if index > 3*capacity {
			require.Less(t, outcome.Latency, windowTime*5/4)
		}
	}
	require.GreaterOrEqual(t, signatureCount, capacity*durationS*9/10)
	require.Positive(t, refusalCount)
	for _, outcome := range sendLoad(c, 100, time.Millisecond) {
		require.Less(t, g.AwaitSignature(outcome).Latency, 20*time.Millisecond)
	}
	c.RequireIdle()
}

func TestBurstWaitsWithoutRefusalOrHedge(t *testing.T) {
	g := signingtest.NewGroup(t, 1)
	c := g.ConnectClient()
	c.RequireSignature(keyid.Ed25519)
	limitSigners(c, policy.QueueTimePerLoad/2)
	for _, outcome := range sendLoad(c, 3*admission.GetMaxCredits(keyid.Ed25519), 0) {
		g.AwaitSignature(outcome)
	}
	require.Zero(t, int(c.Counters.Attempts[retry.Hedge].Load()))
}

func TestQueueWithoutQuorumReportsNoQuorum(t *testing.T) {
	g := signingtest.NewGroup(t, 1)
	c := g.ConnectClient()
	g.Killed = seat.NewSet(0, 1, 2, 3)
	for _, outcome := range sendLoad(c, 1200, 2*time.Millisecond) {
		require.Equal(t, apierror.NoQuorum, apierror.GetCode(g.AwaitOutcome(outcome).Err))
	}
	c.RequireIdle()
}

// The client has had no signature, and its requests expire in its own queue or behind the signers' work.
func TestMembersThatAnswerProbesAreOverloadedAndNotMissing(t *testing.T) {
	g := signingtest.NewGroup(t, 1)
	c := g.ConnectClient()
	limitSigners(c, 2*coordinator.RequestTimeout)
	for _, outcome := range sendLoad(c, 100, 50*time.Millisecond) {
		refusal, _ := errors.AsType[*apierror.Error](g.AwaitOutcome(outcome).Err)
		require.NotNil(t, refusal)
		require.Equal(t, []any{apierror.Overloaded, admission.RetryAfter}, []any{refusal.Code, refusal.RetryAfter})
	}
}

func TestSignersThatRefuseEachOtherAreNoQuorum(t *testing.T) {
	g := newECDSAGroup(t, 1, seat.Full)
	c := g.ConnectClient()
	g.AuthorizePeers(seat.NewSet(0, 1))
	c.RequireRefusal(keyid.ECDSA, apierror.NoQuorum)
}

func TestFullCoordinatorRefusesAtOnce(t *testing.T) {
	g := signingtest.NewGroup(t, 1)
	member := g.Services[0].Coordinator
	outcomes := []*signingtest.Outcome{g.StartRequest(0, g.NewRequest(keyid.Ed25519, 0))}
	require.NoError(t, member.CheckCapacity(outcomes[0].Request))
	for !slices.ContainsFunc(outcomes, func(outcome *signingtest.Outcome) bool { return outcome.IsDone }) {
		require.Less(t, len(outcomes), 9*admission.GetMaxCredits(keyid.Ed25519))
		outcomes = append(outcomes, g.StartRequest(0, g.NewRequest(keyid.Ed25519, 0)))
	}
	require.Equal(t, apierror.Overloaded, apierror.GetCode(member.CheckCapacity(outcomes[0].Request)))
	for _, outcome := range outcomes {
		if g.AwaitOutcome(outcome).Err != nil {
			require.Equal(t, apierror.Overloaded, apierror.GetCode(outcome.Err))
			require.Zero(t, outcome.Latency)
		}
	}
	g.AwaitSignature(outcomes[0])
	g.RequireSignature(0, g.NewRequest(keyid.Ed25519, 0))
	g.RequireIdle()
}

func TestHedgesStopAtTheBudget(t *testing.T) {
	g := signingtest.NewGroup(t, 1)
	c := g.ConnectClient()
	// The budget starts at 3 hedges, and gains one per 10 successes.
	const successCount, expectedHedgeCount, startDelay = 20, 5, 80 * time.Millisecond
	for range successCount {
		c.RequireSignature(keyid.Ed25519)
	}
	g.Intercept = func(e *signingtest.Envelope) bool {
		if e.Kind == wire.KindStart {
			g.AfterFunc(startDelay, func() { c.Connections[e.To].Receive(e.Encode()) })
		}
		return e.Kind != wire.KindStart
	}
	outcomes := sendLoad(c, 100, 0)
	g.AdvanceTime(startDelay)
	require.EqualValues(t, expectedHedgeCount, c.Counters.Attempts[retry.Hedge].Load())
	require.Zero(t, c.Counters.Attempts[retry.Failover].Load())
	for _, outcome := range outcomes {
		g.AwaitSignature(outcome)
	}
	c.RequireIdle()
}

func TestClientKeepsItsTicketsWhileItHasOneCredit(t *testing.T) {
	g := newECDSAGroup(t, 1, signingtest.FirstSigners)
	c := g.ConnectClient()
	var isCongested, hasTicket bool
	g.Intercept = func(e *signingtest.Envelope) bool {
		if e.Kind == wire.KindReply && isCongested {
			e.Credits, e.Trailer = 1, nil
		} else if e.Kind == wire.KindStart {
			var start wire.ECDSAStart
			hasTicket = wire.DecodeFixed(e.Payload, &start) && start.Signers[0].Ticket != wire.ECDSAOffer{}.Ticket
		}
		return true
	}
	// Two concurrent requests bank two tickets, and the first congested request spends one.
	g.AwaitECDSA(c.StartRequest(keyid.ECDSA))
	for _, outcome := range []*signingtest.Outcome{c.StartRequest(keyid.ECDSA), c.StartRequest(keyid.ECDSA)} {
		g.AwaitECDSA(outcome)
	}
	var ticketUses []bool
	for _, isCongested = range []bool{true, true, true, false, false} {
		g.AwaitECDSA(c.StartRequest(keyid.ECDSA))
		ticketUses = append(ticketUses, hasTicket)
	}
	require.Equal(t, []bool{true, false, false, false, true}, ticketUses)
}

// The partition drops the attempts of all credits, and leaves no set for a failover. Afterwards every member answers probes.
func TestMemberReplacesLostAttemptsThatHoldAllCredits(t *testing.T) {
	for _, scheme := range signingtest.SchnorrSchemes {
		for _, partitionTime := range []time.Duration{10 * time.Millisecond, 400 * time.Millisecond} {
			g := signingtest.NewGroup(t, 1)
			g.RequireSignature(0, g.NewRequest(scheme, 0))
			g.Silent = seat.Full.Without(0)
			var outcomes []*signingtest.Outcome
			// A member has a quarter of the credits of a client, so half of these requests wait.
			for range admission.GetMaxCredits(scheme) / 2 {
				outcomes = append(outcomes, g.StartRequest(0, g.NewRequest(scheme, 0)))
			}
			g.AdvanceTime(partitionTime)
			g.Silent = 0
			for _, outcome := range outcomes {
				require.Less(t, g.AwaitSignature(outcome).Latency, partitionTime+3*retry.MinFailoverTimeout)
			}
			g.RequireIdle()
		}
	}
}

// The members answer again just before the request's deadline, too late to sign it.
func TestQuorumThatReturnsTooLateIsNoOverload(t *testing.T) {
	g := signingtest.NewGroup(t, 1)
	g.RequireSignature(0, g.NewRequest(keyid.Ed25519, 0))
	isSilent := true
	g.Intercept = func(e *signingtest.Envelope) bool { return !isSilent && e.Kind != wire.KindStart }
	outcome := g.StartRequest(0, g.NewRequest(keyid.Ed25519, 0))
	g.AdvanceTime(coordinator.RequestTimeout * 3 / 4)
	isSilent = false
	require.Equal(t, apierror.NoQuorum, apierror.GetCode(g.AwaitOutcome(outcome).Err))
}
