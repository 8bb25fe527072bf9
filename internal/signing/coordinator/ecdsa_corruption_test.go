package coordinator_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/testing/signingtest"
)

// runCorruptionTest runs test for a member and a client as coordinator, on a short and a long round trip.
func runCorruptionTest(t *testing.T, test func(t *testing.T, g *signingtest.Group, startRequest func() *signingtest.Outcome)) {
	g := newECDSAGroup(t, 1, seat.Full)
	for _, isClient := range []bool{false, true} {
		for _, delay := range []time.Duration{signingtest.LinkDelay, 15 * time.Millisecond} {
			t.Run(fmt.Sprintf("client=%v,delay=%v", isClient, delay), func(t *testing.T) {
				g.T, g.Intercept = t, nil
				g.SetDelay(delay)
				g.AdvanceTime(time.Minute)
				startRequest := func() *signingtest.Outcome { return g.StartRequest(0, g.NewRequest(keyid.ECDSA, 0)) }
				if isClient {
					c := g.ConnectClient()
					startRequest = func() *signingtest.Outcome { return c.StartRequest(keyid.ECDSA) }
				}
				requireECDSALoad(g, startRequest, 7, 100*time.Millisecond)
				test(t, g, startRequest)
			})
		}
	}
}

func TestOneCorruptECDSASignerCausesNoRefusal(t *testing.T) {
	for _, deviation := range signingtest.ECDSADeviations {
		t.Run(string(deviation), func(t *testing.T) {
			runCorruptionTest(t, func(t *testing.T, g *signingtest.Group, startRequest func() *signingtest.Outcome) {
				corrupt, alteredCount := seat.NewSet(signingtest.GetFirstSeat(g.AwaitECDSA(startRequest()).Signers.Without(0))), 0
				g.Intercept = func(e *signingtest.Envelope) bool {
					isAltered, isSent := false, true
					if corrupt.Has(e.From) {
						isAltered, isSent = deviation.AlterMessage(&e.Message)
					}
					if isAltered {
						alteredCount++
					}
					return isSent
				}
				requireECDSALoad(g, startRequest, 12, 300*time.Millisecond)
				require.Positive(t, alteredCount)
			})
		})
	}
}

// No signer and no coordinator can tell who has altered psi, and only 1 of the 35 sets is honest.
func TestThreeCorruptECDSASignersCauseNoRefusalOnceTheHonestSetIsFound(t *testing.T) {
	runCorruptionTest(t, func(t *testing.T, g *signingtest.Group, startRequest func() *signingtest.Outcome) {
		corrupt, attemptIDs := seat.NewSet(1, 3, 5), map[uint64]bool{}
		g.Intercept = func(e *signingtest.Envelope) bool {
			if corrupt.Has(e.From) {
				signingtest.AlterPsi.AlterMessage(&e.Message)
			}
			if e.Request != nil {
				attemptIDs[e.AttemptID] = true
			}
			return true
		}
		for refusalCount := 0; g.AwaitOutcome(startRequest()).Err != nil; refusalCount++ {
			require.Less(t, refusalCount, 2, "35 attempts fit into two timeouts")
		}
		clear(attemptIDs)
		const requestCount = 20
		requireECDSALoad(g, startRequest, requestCount, time.Second)
		require.LessOrEqual(t, len(attemptIDs), requestCount*3/2, "a request that tries a nearer set must return to the honest one")
	})
}
