package coordinator_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
	"github.com/dilmun-keyvault/dilmun/internal/testing/signingtest"
)

// These latencies are virtual time, and count message delays. The nearest 4 members are 14 ms away, and 66 ms without the second region.
const (
	nearRoundTrip = 14*time.Millisecond + 2*signingtest.RoundTripTime
	farRoundTrip  = 66*time.Millisecond + 2*signingtest.RoundTripTime
)

func connectRegionalClient(g *signingtest.Group) *signingtest.Client {
	g.GetDelay = func(from, to seat.Index) time.Duration {
		return signingtest.LinkDelay + signingtest.GetRegionDelay(from, to)
	}
	c := g.ConnectClient()
	g.AdvanceTime(time.Second)
	return c
}

func TestLightClientSignsInTheNearestRoundTrip(t *testing.T) {
	g := newECDSAGroup(t, 1, seat.Full)
	for _, scheme := range []keyid.Scheme{keyid.BIP340, keyid.ECDSA} {
		for _, interval := range []time.Duration{200 * time.Millisecond, time.Second, time.Minute} {
			t.Run(fmt.Sprint(scheme, "/", interval), func(t *testing.T) {
				g.T, g.Silent = t, 0
				c := connectRegionalClient(g)
				// The first two ECDSA requests of a set have no tickets.
				requireLatency := func(warmUpCount int, limit time.Duration) {
					for index := range warmUpCount + 6 {
						if outcome := g.AwaitSignature(c.StartRequest(scheme)); index >= warmUpCount {
							require.LessOrEqual(t, outcome.Latency, limit, "request %d", index)
						}
						g.AdvanceTime(interval)
					}
				}
				requireLatency(2, nearRoundTrip)
				g.Silent = seat.NewSet(3, 4)
				requireLatency(2, farRoundTrip)
				g.Silent = 0
				requireLatency(2, nearRoundTrip)
			})
		}
	}
}

// Among 100 other clients, a light one has 3 credits and 8 nonces per signer.
func TestBatchTakesTwoRoundTripsToTheNearestRegions(t *testing.T) {
	g := signingtest.NewGroup(t, 1)
	c := connectRegionalClient(g)
	for range 100 {
		other := g.ConnectClient()
		other.StartRequest(keyid.BIP340)
	}
	c.AnnounceBatch(c.RequireSignature(keyid.BIP340).Request, 100)
	var outcomes []*signingtest.Outcome
	for range 100 {
		outcomes = append(outcomes, c.StartRequest(keyid.BIP340))
	}
	for _, outcome := range outcomes {
		require.LessOrEqual(t, g.AwaitSignature(outcome).Latency, 2*nearRoundTrip)
	}
}

func TestIdleClientAmongManySignsInOneRoundTripAfterRefreshes(t *testing.T) {
	g := signingtest.NewGroup(t, 1)
	var last *signingtest.Client
	for range 100 {
		last = g.ConnectClient()
	}
	for range 2 {
		g.RefreshShard(keyid.Ed25519, seat.Full)
		g.AdvanceTime(time.Second)
	}
	require.Equal(t, signingtest.RoundTripTime, last.RequireSignature(keyid.Ed25519).Latency)
}

// A request that avoids a stalled signer lacks tickets. If its success moved later requests too, each of them would move another.
func TestBusyClientReturnsToItsTicketsAfterADistantSignerStalls(t *testing.T) {
	const requestInterval, stallTime = 20 * time.Millisecond, 50 * time.Millisecond
	g := newECDSAGroup(t, 1, seat.Full)
	g.Silent = seat.NewSet(3, 4)
	c := connectRegionalClient(g)
	var usedSigners seat.Set
	g.Intercept = func(e *signingtest.Envelope) bool {
		if e.Kind == wire.KindStart {
			usedSigners = usedSigners.With(e.To)
		}
		return true
	}
	sendRequests := func(count int) (outcomes []*signingtest.Outcome) {
		usedSigners = 0
		for range count {
			outcomes = append(outcomes, c.StartRequest(keyid.ECDSA))
			g.AdvanceTime(requestInterval)
		}
		return outcomes
	}
	sendRequests(60)
	sendRequests(5)
	ticketSigners, getDelay, stallEnd := usedSigners, g.GetDelay, g.Now().Add(stallTime)
	require.Equal(t, seat.Threshold, ticketSigners.GetSize())
	g.GetDelay = func(from, to seat.Index) time.Duration {
		if from == signingtest.GetFirstSeat(ticketSigners&seat.NewSet(5, 6)) {
			return getDelay(from, to) + max(stallEnd.Sub(g.Now()), 0)
		}
		return getDelay(from, to)
	}
	sendRequests(20)
	require.NotEqual(t, ticketSigners, usedSigners, "the stall moved no request")
	for index, outcome := range sendRequests(20) {
		require.LessOrEqual(t, g.AwaitSignature(outcome).Latency, farRoundTrip, "request %d", index)
	}
	require.Equal(t, ticketSigners, usedSigners)
}
