package coordinator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/signer"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
	"github.com/dilmun-keyvault/dilmun/internal/testing/signingtest"
)

// countECDSAMessages counts the ECDSA messages of a kind from now on.
func countECDSAMessages(g *signingtest.Group, kind wire.Kind) *int {
	count := new(int)
	g.Intercept = func(e *signingtest.Envelope) bool {
		if e.Kind == kind && e.Scheme == keyid.ECDSA {
			*count++
		}
		return true
	}
	return count
}

func sendTicketRequest(c *signingtest.Client, to seat.Index, signers seat.Set) (isValid bool) {
	request := wire.Message{Kind: wire.KindOfferRequest, Scheme: keyid.ECDSA, Payload: []byte{byte(signers)}}
	return c.Connections[to].Receive(request.Encode())
}

func TestFirstAndOverlappingECDSARequestsTakeTheNearestRoundTrip(t *testing.T) {
	signingtest.UseDefaultSource(t)
	g := newECDSAGroup(t, 1, seat.Full)
	c := connectRegionalClient(g)
	for _, idleTime := range []time.Duration{2 * time.Second, time.Second, 10 * time.Minute} {
		g.AdvanceTime(idleTime)
		for _, outcome := range []*signingtest.Outcome{c.StartRequest(keyid.ECDSA), c.StartRequest(keyid.ECDSA)} {
			require.LessOrEqual(t, g.AwaitSignature(outcome).Latency, nearRoundTrip, "after %v", idleTime)
		}
	}
}

func TestClientsThatConnectTogetherAllGetTickets(t *testing.T) {
	signingtest.UseDefaultSource(t)
	g := newECDSAGroup(t, 1, seat.Full)
	clients := []*signingtest.Client{connectRegionalClient(g)}
	for range 40 {
		clients = append(clients, g.ConnectClient())
	}
	g.AdvanceTime(10 * time.Second)
	for index, c := range clients {
		require.LessOrEqual(t, c.RequireSignature(keyid.ECDSA).Latency, nearRoundTrip, "client %d", index)
	}
}

func TestNearClientReservesNoVOLEsBeforeItSigns(t *testing.T) {
	g := newECDSAGroup(t, 1, seat.Full)
	requestCount := countECDSAMessages(g, wire.KindOfferRequest)
	g.ConnectClient().RequireSignature(keyid.BIP340)
	g.AdvanceTime(time.Minute)
	require.Zero(t, *requestCount)
}

func TestRequestsForTicketsBackOffWhileNoneIsIssued(t *testing.T) {
	g := signingtest.NewGroup(t, 1)
	connectRegionalClient(g)
	g.AdvanceTime(time.Hour)
	requestCount := countECDSAMessages(g, wire.KindOfferRequest)
	g.AdvanceTime(time.Minute)
	require.LessOrEqual(t, *requestCount, 2*seat.Threshold)
}

func TestSpareTicketsLeaveTheStockToSessions(t *testing.T) {
	signingtest.UseDefaultSource(t)
	g := newECDSAGroup(t, 1, seat.Full)
	c := g.ConnectClient()
	g.AdvanceTime(time.Second)
	offerCount := countECDSAMessages(g, wire.KindOffer)
	for range 100 {
		for signer := range signingtest.FirstSigners.All() {
			require.True(t, sendTicketRequest(c, signer, signingtest.FirstSigners))
		}
	}
	require.NotZero(t, *offerCount)
	require.Less(t, *offerCount, 100)
	other := g.ConnectClient()
	g.Killed = seat.Full &^ signingtest.FirstSigners
	require.Equal(t, signingtest.ECDSALatency, other.RequireSignature(keyid.ECDSA).Latency)

	// Without the helpers, spare tickets get 256 VOLEs per second and peer, and leave some for a session.
	g.AdvanceTime(5 * time.Second)
	*offerCount = 0
	for range 1000 {
		require.True(t, sendTicketRequest(c, 0, signingtest.FirstSigners))
		g.AdvanceTime(2 * time.Millisecond)
	}
	require.NotZero(t, *offerCount)
	require.LessOrEqual(t, *offerCount, 2*256+32)
	require.LessOrEqual(t, other.RequireSignature(keyid.ECDSA).Latency, signingtest.ECDSALatency)

	// No session waits, even directly after all 4 signers have issued every ticket that they allow.
	for range 5 {
		for signer := range signingtest.FirstSigners.All() {
			for range 100 {
				require.True(t, sendTicketRequest(c, signer, signingtest.FirstSigners))
			}
		}
		require.LessOrEqual(t, other.RequireSignature(keyid.ECDSA).Latency, signingtest.ECDSALatency)
		g.AdvanceTime(100 * time.Millisecond)
	}
}

func TestSpareTicketsStayWithinTheRateLimitOfTheCredential(t *testing.T) {
	signingtest.UseDefaultSource(t)
	g := newECDSAGroup(t, 1, seat.Full)
	g.Topology.Credentials[0].RateLimit = 5
	c, offerCount := g.ConnectClient(), 0
	c.Connections[0] = g.Services[0].Signer.AttachClient(signer.ClientConfig{CredentialID: signingtest.CredentialID, Send: func([]byte) { offerCount++ }})
	offerCount = 0
	for range 100 {
		sendTicketRequest(c, 0, signingtest.FirstSigners)
		g.AdvanceTime(10 * time.Millisecond)
	}
	require.InDelta(t, 9, offerCount, 1)
}

func TestRequestForTicketsWithAnInvalidSetIsMalformed(t *testing.T) {
	c := newECDSAGroup(t, 1, seat.Full).ConnectClient()
	for _, signers := range []seat.Set{0, seat.NewSet(0, 1, 2), seat.NewSet(0, 1, 2, 3, 4), seat.NewSet(1, 2, 3, 4), 0x87} {
		require.False(t, sendTicketRequest(c, 0, signers), "set %08b", signers)
	}
}
