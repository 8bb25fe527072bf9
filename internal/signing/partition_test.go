package signing

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// The client reaches all 7 members, but only one of the 35 sets can exchange rounds.
func TestClientFindsTheMajoritySideOfAPartition(t *testing.T) {
	g := newECDSAGroup(t, 1, seat.Full)
	c, majority := g.connectClient(), seat.NewSet(3, 4, 5, 6)
	for range 10 {
		g.awaitECDSA(c.startRequest(keyid.ECDSA))
	}
	g.intercept = func(e *envelope) bool {
		return e.from == ClientSeat || e.to == ClientSeat || majority.Has(e.from) == majority.Has(e.to)
	}
	var outcomes []*testOutcome
	// The load lasts beyond brokenLinkPeriod.
	for range 300 {
		outcomes = append(outcomes, c.startRequest(keyid.ECDSA))
		g.advanceTime(10 * time.Millisecond)
	}
	var latencies []time.Duration
	for _, outcome := range outcomes {
		require.Equal(t, majority, g.awaitECDSA(outcome).Signers)
		latencies = append(latencies, outcome.latency)
	}
	t.Log(slices.Max(latencies), readCounter(c.service.metrics.attempts[reasonHedge]))
	require.Less(t, slices.Max(latencies), 150*time.Millisecond)

	g.intercept = nil
	g.advanceTime(maxPenalty)
	var used seat.Set
	for range 14 {
		used |= g.awaitECDSA(c.startRequest(keyid.ECDSA)).Signers
	}
	require.NotZero(t, used&^majority)
}
