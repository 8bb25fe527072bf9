package coordinator_test

import (
	"testing"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
	"github.com/dilmun-keyvault/dilmun/internal/testing/signingtest"
)

// startDistributedBurst sends requestCount requests, one per interval, round-robin through the members of an idle group.
// Each signer takes serviceTime per start.
func startDistributedBurst(t *testing.T, serviceTime time.Duration, requestCount int, interval time.Duration) (g *signingtest.Group, outcomes []*signingtest.Outcome) {
	g = signingtest.NewGroup(t, 1)
	for member := range seat.Full.All() {
		g.RequireSignature(member, g.NewRequest(keyid.Ed25519, 0))
	}
	var completionTimes [seat.Count]time.Time
	g.Intercept = func(e *signingtest.Envelope) bool {
		if e.Kind == wire.KindStart {
			delay := max(completionTimes[e.To].Sub(g.Now()), 0) + serviceTime
			completionTimes[e.To] = g.Now().Add(delay)
			g.DeliverPayload(e.From, e.To, e.Encode(), delay)
		}
		return e.Kind != wire.KindStart
	}
	for index := range requestCount {
		outcomes = append(outcomes, g.StartRequest(seat.Index(index%seat.Count), g.NewRequest(keyid.Ed25519, 0)))
		g.AdvanceTime(interval)
	}
	return g, outcomes
}

// The burst arrives for 1.13 s. Each member gets only 293 of its requests.
func TestMembersRefuseNoDistributedBurst(t *testing.T) {
	const serviceTime, requestCount, interval = 1600 * time.Microsecond, 2048, 550 * time.Microsecond
	client := signingtest.NewGroup(t, 1).ConnectClient()
	limitSigners(client, serviceTime)
	requireNoRefusal(t, client.Group, sendLoad(client, requestCount, interval))
	g, outcomes := startDistributedBurst(t, serviceTime, requestCount, interval)
	requireNoRefusal(t, g, outcomes)
}
