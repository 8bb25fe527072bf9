package coordinator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/coordinator"
	"github.com/dilmun-keyvault/dilmun/internal/signing/retry"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
	"github.com/dilmun-keyvault/dilmun/internal/testing/signingtest"
)

// The client reaches seats 0 to 3, and seat 0 loses its peers. Seat 1 coordinates the fallbacks.
func TestClientSignsECDSAThroughAMemberBesideAnIsolatedSigner(t *testing.T) {
	g, budget := newECDSAGroup(t, 1, seat.Full), new(retry.Budget)
	g.SetDelay(50 * time.Millisecond)
	client := g.ConnectClient(func(config *coordinator.Config) {
		sendMessage := config.Send
		config.Budget = budget
		config.Send = func(to seat.Index, m *wire.Message) bool { return to < seat.Threshold && sendMessage(to, m) }
	})
	g.AwaitECDSA(client.StartRequest(keyid.ECDSA))
	splitMembers(g, seat.Full.Without(0))
	const requestCount, burstSize = 20, 10
	signedIDs := map[string]bool{}
	for index := range requestCount {
		request := g.NewRequest(keyid.ECDSA, 0)
		recordResult := func(_ *coordinator.Result, err error) {
			if err == nil {
				signedIDs[request.RequestID] = true
			}
		}
		client.StartSignWithFallback(request, recordResult, func() {
			g.Services[1].Coordinator.StartSign(request, func(result *coordinator.Result, err error) {
				budget.EndFallback(err)
				recordResult(result, err)
			})
		})
		if (index+1)%burstSize == 0 {
			g.AdvanceTime(time.Second)
		}
	}
	g.AdvanceTime(2 * coordinator.RequestTimeout)
	require.Len(t, signedIDs, requestCount)
}

// The fourth member declines for most of the timeout, as it does while it catches up, and the fallback never answers.
func TestRequestKeepsItsAttemptsDuringItsFallback(t *testing.T) {
	g := signingtest.NewGroup(t, 1)
	client := g.ConnectClient()
	g.Silent = seat.Full &^ signingtest.FirstSigners
	readyTime := g.Now().Add(coordinator.RequestTimeout * 4 / 5)
	g.Intercept = func(e *signingtest.Envelope) bool {
		if e.Kind == wire.KindReply && e.From == 3 && g.Now().Before(readyTime) {
			e.Status = wire.StatusUnavailable
		}
		return true
	}
	outcome, fallbackCount := &signingtest.Outcome{Request: g.NewRequest(keyid.Ed25519, 0)}, 0
	client.StartSignWithFallback(outcome.Request, func(result *coordinator.Result, err error) {
		outcome.Result, outcome.Err, outcome.IsDone = result, err, true
	}, func() { fallbackCount++ })
	g.AwaitSignature(outcome)
	require.Equal(t, 1, fallbackCount)
	client.RequireIdle()
}
