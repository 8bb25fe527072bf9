package coordinator_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
	"github.com/dilmun-keyvault/dilmun/internal/testing/signingtest"
)

// measureSelection sends 50 requests per second. Each reply has an exponential extra
// delay, whose mean is 0.3 ms, and 2 ms for slowMembers.
func measureSelection(c *signingtest.Client, slowMembers seat.Set, duration time.Duration) (p50, p99 time.Duration, useShares [seat.Count]float64) {
	g, random := c.Group, rand.New(rand.NewPCG(1, uint64(slowMembers)))
	g.Intercept = func(e *signingtest.Envelope) bool {
		if e.Kind != wire.KindReply {
			return true
		}
		meanDelay, payload := 300*time.Microsecond, e.Encode()
		if slowMembers.Has(e.From) {
			meanDelay = 2 * time.Millisecond
		}
		g.AfterFunc(signingtest.LinkDelay+time.Duration(random.ExpFloat64()*float64(meanDelay)), func() { c.Receive(e.From, payload) })
		return false
	}
	const interval = 20 * time.Millisecond
	latencies := make([]time.Duration, duration/interval)
	for i := range latencies {
		outcome := c.RequireSignature(keyid.Ed25519)
		latencies[i] = outcome.Latency
		for signer := range outcome.Signers.All() {
			useShares[signer] += 1 / float64(len(latencies))
		}
		g.AdvanceTime(max(interval-outcome.Latency, 0))
	}
	slices.Sort(latencies)
	p50, p99 = latencies[len(latencies)/2], latencies[len(latencies)*99/100]
	g.T.Logf("slow members %v: p50 %v, p99 %v, shares %.2f", slowMembers, p50, p99, useShares)
	return p50, p99, useShares
}

func TestSignersAreChosenByTailLatencyAndEqualOnesShareTheLoad(t *testing.T) {
	c, slowMembers := signingtest.NewGroup(t, 1).ConnectClient(), seat.NewSet(0, 2, 5)
	measureSelection(c, slowMembers, 2*time.Second)
	_, p99, useShares := measureSelection(c, slowMembers, 21*time.Second)
	require.Less(t, p99, 6*time.Millisecond, "random signers give 10 ms")
	for member := range slowMembers.All() {
		require.Less(t, useShares[member], 0.1)
	}

	// The slow members recover. An even share is 4/7.
	c.Group.AdvanceTime(20 * time.Second)
	_, _, useShares = measureSelection(c, 0, 21*time.Second)
	require.Greater(t, slices.Min(useShares[:]), 0.4)
}
