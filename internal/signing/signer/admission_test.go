package signer_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/coordinator"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
	"github.com/dilmun-keyvault/dilmun/internal/testing/signingtest"
)

func TestSignersRunFewSessionsOfManyClientsAndWasteNone(t *testing.T) {
	g := newECDSAGroup(t, 1, seat.Full)
	var clients []*signingtest.Client
	for range 100 {
		clients = append(clients, g.ConnectClient())
	}
	var statusCounts [wire.StatusCount]int
	g.Intercept = func(e *signingtest.Envelope) bool {
		if e.Kind == wire.KindReply {
			statusCounts[e.Status]++
		}
		return true
	}
	var outcomes []*signingtest.Outcome
	for _, c := range clients {
		outcomes = append(outcomes, c.StartRequest(keyid.ECDSA))
	}
	for _, outcome := range outcomes {
		g.AwaitECDSA(outcome)
	}
	require.Positive(t, statusCounts[wire.StatusQueued])
	require.Equal(t, seat.Threshold*len(clients), statusCounts[wire.StatusSigned])
	g.RequireIdle()
}

// The member's starts reach one signer each, so its sessions never finish.
func TestSessionsOfOneMemberBlockNoOtherCoordinator(t *testing.T) {
	g := newECDSAGroup(t, 1, signingtest.FirstSigners)
	const corruptPeer, startCount = 6, 400
	for attemptID := range uint64(startCount) {
		start := wire.Message{Kind: wire.KindStart, Scheme: keyid.ECDSA, AttemptID: attemptID, Signers: signingtest.FirstSigners, Request: g.NewRequest(keyid.ECDSA, 0)}
		g.Services[attemptID%seat.Threshold].Receive(corruptPeer, start.Encode())
	}
	g.AdvanceTime(10 * signingtest.RoundTripTime)
	require.Less(t, g.RequireECDSA(0).Latency, 10*signingtest.RoundTripTime)
	g.RequireIdle()
}

func TestSessionsOfSilentCoordinatorsCauseNoRefusal(t *testing.T) {
	g := newECDSAGroup(t, 1, seat.Full)
	// These coordinators become silent after their starts have left, so they cancel no session.
	silent := seat.NewSet(0, 1, 2)
	for member := range silent.All() {
		for range 64 {
			g.StartRequest(member, g.NewRequest(keyid.ECDSA, 0))
		}
	}
	g.AdvanceTime(signingtest.LinkDelay / 2)
	g.Silent = silent
	var outcomes []*signingtest.Outcome
	for range 40 {
		g.AdvanceTime(50 * time.Millisecond)
		outcomes = append(outcomes, g.StartRequest(6, g.NewRequest(keyid.ECDSA, 0)))
	}
	for _, outcome := range outcomes {
		g.AwaitECDSA(outcome)
	}
}

func TestSignerStartsNoWorkAfterTheDeadline(t *testing.T) {
	signingtest.RunClientTest(t, func(t *testing.T, g *signingtest.Group, c *signingtest.Client, scheme keyid.Scheme) {
		g.Killed = seat.NewSet(4, 5, 6)
		c.RequireSignature(scheme)
		start, connection := c.CaptureStart(scheme), c.Connections[signingtest.SignerSeat]
		g.AdvanceTime(coordinator.RequestTimeout)
		require.Equal(t, wire.StatusRetry, c.ExchangeStart(connection, &start))
		start.DeadlineUS = g.Now().UnixMicro() + 1
		require.Equal(t, wire.StatusSigned, c.ExchangeStart(connection, &start))
	})
}

func TestGroupCountsEachRequestOfAClientOnce(t *testing.T) {
	g := signingtest.NewGroup(t, 1)
	c := g.ConnectClient()
	c.RequireSignature(keyid.Ed25519)
	g.Killed = seat.NewSet(0, 1, 2, 3)
	c.RequireRefusal(keyid.BIP340, apierror.NoQuorum)
	c.RequireIdle()
	var sum wire.Outcomes
	for _, service := range g.Services {
		totals := service.GetTotals()
		sum = wire.Outcomes{Signed: sum.Signed + totals.Signed, Overloaded: sum.Overloaded + totals.Overloaded, NoQuorum: sum.NoQuorum + totals.NoQuorum}
	}
	require.Equal(t, wire.Outcomes{Signed: 1, NoQuorum: 1}, sum)
}
