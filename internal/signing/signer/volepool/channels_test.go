package volepool

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
	"github.com/dilmun-keyvault/dilmun/internal/testing/signingtest"
)

// signAcrossRefresh requires a signature for each of a stream of requests, and no fault.
func signAcrossRefresh(g *signingtest.Group) {
	var outcomes []*signingtest.Outcome
	for i := range 24 {
		switch i {
		case 2:
			g.PrepareShard(signingtest.ECDSAShard, signingtest.FirstSigners)
		case 12:
			g.RefreshShard(keyid.ECDSA, signingtest.FirstSigners)
		}
		outcomes = append(outcomes, g.StartRequest(seat.Index(i%seat.Threshold), g.NewRequest(keyid.ECDSA, 0)))
		g.AdvanceTime(25 * time.Millisecond)
	}
	for _, outcome := range outcomes {
		g.AwaitECDSA(outcome)
	}
	require.Zero(g.T, g.CountFaults())
	requireECDSAIdle(g)
}

func TestECDSASignsWhileOneConnectionLags(t *testing.T) {
	for name, delaysPrecomputation := range map[string]bool{"precomputation": true, "signing": false} {
		t.Run(name, func(t *testing.T) {
			g := newECDSAGroup(t, 1, signingtest.FirstSigners)
			g.Intercept = func(e *signingtest.Envelope) bool {
				payload := e.Encode()
				isDelayed := wire.IsPrecomputation(payload) == delaysPrecomputation
				if isDelayed {
					g.DeliverPayload(e.From, e.To, payload, 40*time.Millisecond)
				}
				return !isDelayed
			}
			signAcrossRefresh(g)
		})
	}
}

func TestECDSASignsWhenPrecomputationConnectsLate(t *testing.T) {
	for name, isRestarted := range map[string]bool{"restart": true, "reconnection": false} {
		t.Run(name, func(t *testing.T) {
			g := newECDSAGroup(t, 1, signingtest.FirstSigners)
			if isRestarted {
				g.RestartMember(2)
			}
			// This is the transport's longest dial backoff.
			connectionTime := g.Now().Add(time.Second)
			g.IsDisconnected = func(from, to seat.Index, payload []byte) bool {
				return wire.IsPrecomputation(payload) && seat.NewSet(from, to).Has(2) && g.Now().Before(connectionTime)
			}
			signAcrossRefresh(g)
		})
	}
}

// Each message overtakes those that were sent at the same time before it.
func TestReorderedMessagesEndNoSetup(t *testing.T) {
	signingtest.UseDefaultSource(t)
	g := newECDSAGroup(t, 1, signingtest.FirstSigners)
	g.RefreshShard(keyid.ECDSA, signingtest.FirstSigners)
	var sendTime time.Time
	var delay time.Duration
	invitationCount := 0
	g.Intercept = func(e *signingtest.Envelope) bool {
		if delay -= time.Microsecond; !sendTime.Equal(g.Now()) {
			sendTime, delay = g.Now(), signingtest.LinkDelay
		}
		if isPairMessage(e, kindInvitation) {
			invitationCount++
		}
		g.DeliverPayload(e.From, e.To, e.Encode(), delay)
		return false
	}
	var outcomes []*signingtest.Outcome
	for range minInFlightCount {
		outcomes = append(outcomes, g.StartRequest(0, g.NewRequest(keyid.ECDSA, 0)))
	}
	for _, outcome := range outcomes {
		g.AwaitECDSA(outcome)
	}
	require.Equal(t, 12, invitationCount)
}
