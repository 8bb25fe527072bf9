package coordinator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
	"github.com/dilmun-keyvault/dilmun/internal/testing/signingtest"
)

func requireNoRefusal(t *testing.T, g *signingtest.Group, outcomes []*signingtest.Outcome) {
	t.Helper()
	for _, outcome := range outcomes {
		require.NoError(t, g.AwaitOutcome(outcome).Err)
	}
}

func startECDSABurst(c *signingtest.Client, count int) (outcomes []*signingtest.Outcome) {
	for range count {
		outcomes = append(outcomes, c.StartRequest(keyid.ECDSA))
	}
	return outcomes
}

// Each signer serves 2,000 requests per second, so the 7 need 0.6 s for the burst.
func TestMemberRefusesNoBurstThatItsGroupCanSignInTime(t *testing.T) {
	g := signingtest.NewGroup(t, 1)
	const serviceTime = 500 * time.Microsecond
	var busyUntil [seat.Count]time.Time
	g.Intercept = func(e *signingtest.Envelope) bool {
		if e.Kind != wire.KindStart {
			return true
		}
		delay := max(busyUntil[e.To].Sub(g.Now()), 0) + serviceTime
		busyUntil[e.To] = g.Now().Add(delay)
		g.DeliverPayload(e.From, e.To, e.Encode(), delay)
		return false
	}
	g.RequireSignature(0, g.NewRequest(keyid.Ed25519, 0))
	var outcomes []*signingtest.Outcome
	for range 2048 {
		outcomes = append(outcomes, g.StartRequest(0, g.NewRequest(keyid.Ed25519, 0)))
	}
	requireNoRefusal(t, g, outcomes)
}

func TestFourMembersSignABurstAtTheStartOfAPartition(t *testing.T) {
	g := newECDSAGroup(t, 1, seat.Full)
	c := g.ConnectClient()
	g.AwaitECDSA(c.StartRequest(keyid.ECDSA))
	g.SetDelay(8 * time.Millisecond)
	splitMembers(g, seat.NewSet(1, 3, 5, 6))
	requireNoRefusal(t, g, startECDSABurst(c, 256))
}

func TestWaitingRequestsAreSignedAfterAPauseOfTheFourthMember(t *testing.T) {
	g := newECDSAGroup(t, 1, signingtest.FirstSigners)
	c := g.ConnectClient()
	g.AwaitECDSA(c.StartRequest(keyid.ECDSA))
	const paused = 3
	resumeAt := g.Now().Add(time.Second)
	g.GetDelay = func(_, to seat.Index) time.Duration {
		if to == paused {
			return max(resumeAt.Sub(g.Now()), 0) + signingtest.LinkDelay
		}
		return signingtest.LinkDelay
	}
	requireNoRefusal(t, g, startECDSABurst(c, 100))
}

func TestIdleGroupWithoutPeerLinksAnswersNoQuorum(t *testing.T) {
	g := newECDSAGroup(t, 1, seat.Full)
	c := g.ConnectClient()
	g.AwaitECDSA(c.StartRequest(keyid.ECDSA))
	g.Intercept = func(e *signingtest.Envelope) bool {
		return e.From == signingtest.ClientSeat || e.To == signingtest.ClientSeat
	}
	err := g.AwaitOutcome(c.StartRequest(keyid.ECDSA)).Err
	require.Equal(t, apierror.NoQuorum, apierror.GetCode(err), err)
}

// The group is new, so the partition also leaves the members that reach each other without VOLEs.
func TestFourMembersSignABatchAtTheStartOfAPartitionBetweenRegions(t *testing.T) {
	for _, majority := range []seat.Set{seat.NewSet(0, 1, 2, 3), seat.NewSet(0, 3, 4, 5)} {
		g := newECDSAGroup(t, 1, seat.Full)
		g.SetDelay(25 * time.Millisecond)
		c := g.ConnectClient()
		g.AwaitECDSA(c.StartRequest(keyid.ECDSA))
		splitMembers(g, majority)
		requireNoRefusal(t, g, startECDSABurst(c, 100))
	}
}

func TestMemberRefusesNoBurstOnTopOfASteadyLoad(t *testing.T) {
	g := signingtest.NewGroup(t, 1)
	g.SetDelay(8 * time.Millisecond)
	for range 200 {
		g.StartRequest(0, g.NewRequest(keyid.Ed25519, 0))
		g.AdvanceTime(10 * time.Millisecond)
	}
	var outcomes []*signingtest.Outcome
	for range 2048 {
		outcomes = append(outcomes, g.StartRequest(0, g.NewRequest(keyid.Ed25519, 0)))
	}
	requireNoRefusal(t, g, outcomes)
}

// startSlowBurst sends requestCount requests to an idle member, one per interval. delay is one-way.
func startSlowBurst(t *testing.T, delay time.Duration, requestCount int, interval time.Duration) (g *signingtest.Group, outcomes []*signingtest.Outcome) {
	g = signingtest.NewGroup(t, 1)
	g.SetDelay(delay)
	g.RequireSignature(0, g.NewRequest(keyid.Ed25519, 0))
	for range requestCount {
		outcomes = append(outcomes, g.StartRequest(0, g.NewRequest(keyid.Ed25519, 0)))
		g.AdvanceTime(interval)
	}
	return g, outcomes
}

// The member coordinates about 1,500 signatures per second, so no request waits for more than 1.4 s.
func TestMemberRefusesNoBurstThatArrivesSlowly(t *testing.T) {
	g, outcomes := startSlowBurst(t, 18*time.Millisecond, 2048, 450*time.Microsecond)
	requireNoRefusal(t, g, outcomes)
}

// The member signs all of these requests if they arrive at once.
func TestMemberRefusesNoSmallerBurstThatArrivesSlowly(t *testing.T) {
	const delay, requestCount = 40 * time.Millisecond, 850
	g, outcomes := startSlowBurst(t, delay, requestCount, 0)
	requireNoRefusal(t, g, outcomes)
	g, outcomes = startSlowBurst(t, delay, requestCount, time.Millisecond)
	requireNoRefusal(t, g, outcomes)
}

// For 2 s, as during `key refresh` on few CPUs, the group signs about 150 of 200 requests per second. In order of arrival, none would wait for 1 s.
func TestSteadyLoadOutlastsAShortSlowdown(t *testing.T) {
	g := newECDSAGroup(t, 1, seat.Full)
	client := g.ConnectClient()
	g.AwaitECDSA(client.StartRequest(keyid.ECDSA))
	g.SetDelay(60 * time.Millisecond)
	var outcomes []*signingtest.Outcome
	for range 400 {
		outcomes = append(outcomes, client.StartRequest(keyid.ECDSA))
		g.AdvanceTime(5 * time.Millisecond)
	}
	g.SetDelay(signingtest.LinkDelay)
	requireNoRefusal(t, g, outcomes)
}
