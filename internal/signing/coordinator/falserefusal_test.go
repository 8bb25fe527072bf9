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

// One of the 4 remaining signers declines one attempt, as it may during a refresh.
func TestOneDeclineTurnsNoOverloadIntoAnOutage(t *testing.T) {
	g := signingtest.NewGroup(t, 1)
	g.Killed = seat.Full &^ signingtest.FirstSigners
	c := g.ConnectClient()
	limitSigners(c, 4*time.Millisecond)
	limitRate, declineTime := g.Intercept, g.Now().Add(time.Second/2)
	g.Intercept = func(e *signingtest.Envelope) bool {
		if e.Kind == wire.KindReply && g.Now().After(declineTime) {
			e.Status, declineTime = wire.StatusUnavailable, g.Now().Add(time.Hour)
		}
		return limitRate(e)
	}
	codeCounts := map[apierror.Code]int{}
	for _, outcome := range sendLoad(c, 1000, 0) {
		codeCounts[apierror.GetCode(g.AwaitOutcome(outcome).Err)]++
	}
	require.Positive(t, codeCounts[apierror.Overloaded])
	require.LessOrEqual(t, codeCounts[apierror.NoQuorum], 1, "only the declined request may lack a quorum")
}

// Slow signatures of the past are no queued work, so they must not shorten the time of a later request.
func TestIdleGroupSignsUntilTheDeadlineAfterSlowRequests(t *testing.T) {
	signingtest.RunClientTest(t, func(_ *testing.T, g *signingtest.Group, c *signingtest.Client, scheme keyid.Scheme) {
		signDuringPause := func(pauseDuration time.Duration) {
			resumeTime := g.Now().Add(pauseDuration)
			g.Intercept = func(e *signingtest.Envelope) bool {
				if connection := c.Connections[e.To%seat.Count]; e.To.IsValid() && g.Now().Before(resumeTime) {
					g.AfterFunc(resumeTime.Sub(g.Now()), func() { connection.Receive(e.Encode()) })
					return false
				}
				return true
			}
			c.RequireSignature(scheme)
		}
		for range 30 {
			signDuringPause(280 * time.Millisecond)
		}
		signDuringPause(1350 * time.Millisecond)
	})
}
