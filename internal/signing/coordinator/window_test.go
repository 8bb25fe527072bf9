package coordinator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/signer/ecdsa"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
	"github.com/dilmun-keyvault/dilmun/internal/testing/signingtest"
)

// Across 66 ms, 32 sessions in flight are 480 per second, and 24 VOLEs from OT are 360.
func TestDistanceLimitsNoBusyECDSAKey(t *testing.T) {
	g := signingtest.NewECDSAGroup(t, 1, seat.NewSet(0, 1, 2, 5), ecdsa.Register, func(g *signingtest.Group) {
		g.GetDelay = func(from, to seat.Index) time.Duration {
			return signingtest.LinkDelay + signingtest.GetRegionDelay(from, to)
		}
	})
	c := connectRegionalClient(g)
	var outcomes []*signingtest.Outcome
	for range 900 {
		outcomes = append(outcomes, c.StartRequest(keyid.ECDSA))
		g.AdvanceTime(time.Second / 700)
	}
	requireNoRefusal(t, g, outcomes)
	for _, outcome := range outcomes[850:] {
		require.LessOrEqual(t, outcome.Latency, farRoundTrip)
	}
}

// One credit would cost a client its tickets and hedges.
func TestFinishedECDSARequestsOfOtherClientsTakeNoCredits(t *testing.T) {
	g := newECDSAGroup(t, 1, signingtest.FirstSigners)
	g.Intercept = func(e *signingtest.Envelope) bool {
		if e.Kind == wire.KindReply {
			require.Greater(t, e.Credits, uint16(1))
		}
		return true
	}
	for range 40 {
		requireNoRefusal(t, g, startECDSABurst(g.ConnectClient(), 2))
	}
}
