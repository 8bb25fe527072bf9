package coordinator_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
	"github.com/dilmun-keyvault/dilmun/internal/testing/signingtest"
)

// The client reaches all 7 members, but only one set can exchange rounds. That set aborts a few attempts, as it may at a refresh.
func TestClientReturnsToTheOnlyWorkingSetAfterAnAbort(t *testing.T) {
	g := newECDSAGroup(t, 1, seat.Full)
	majority := seat.NewSet(0, 1, 4, 5)
	for _, suspects := range []seat.Set{0, seat.NewSet(1, 4, 5)} {
		for _, abortCount := range []int{1, 3} {
			for _, delay := range []time.Duration{0, 1800 * time.Millisecond} {
				t.Run(fmt.Sprint(suspects, abortCount, delay), func(t *testing.T) {
					c, remainingCount := g.ConnectClient(), 0
					g.Intercept = func(e *signingtest.Envelope) bool {
						if e.Status == wire.StatusSigned && e.From == 0 && remainingCount > 0 {
							e.Status, e.Payload, e.Trailer = wire.StatusAborted, []byte{byte(suspects)}, nil
							remainingCount--
						}
						return e.From == signingtest.ClientSeat || e.To == signingtest.ClientSeat || majority.Has(e.From) == majority.Has(e.To)
					}
					for range 3 {
						g.AwaitECDSA(c.StartRequest(keyid.ECDSA))
					}
					g.AdvanceTime(delay)
					remainingCount = abortCount
					require.Less(t, g.AwaitECDSA(c.StartRequest(keyid.ECDSA)).Latency, time.Second)
					require.Zero(t, remainingCount)
				})
			}
		}
	}
}

// A congested flow has no hedges, and the signers that are cut off from each other still answer the client's probes.
func TestCongestedClientLeavesSignersThatCannotReachEachOther(t *testing.T) {
	g := newECDSAGroup(t, 1, seat.Full)
	for name, test := range map[string]struct {
		clientCount  int
		hasOneCredit bool
	}{"one credit": {1, true}, "stalled sessions fill the signers' slots": {80, false}} {
		for _, majority := range []seat.Set{seat.NewSet(0, 1, 4, 5), seat.NewSet(3, 4, 5, 6)} {
			t.Run(fmt.Sprint(name, majority), func(t *testing.T) {
				g.Intercept = nil
				g.AdvanceTime(3 * time.Second)
				var clients []*signingtest.Client
				for range test.clientCount {
					clients = append(clients, g.ConnectClient())
					g.AwaitECDSA(clients[len(clients)-1].StartRequest(keyid.ECDSA))
				}
				g.Intercept = func(e *signingtest.Envelope) bool {
					if e.Kind == wire.KindReply && test.hasOneCredit {
						e.Credits = 1
					}
					return e.From == signingtest.ClientSeat || e.To == signingtest.ClientSeat || majority.Has(e.From) == majority.Has(e.To)
				}
				var outcomes []*signingtest.Outcome
				// The load lasts beyond the period of a failure.
				for range max(60/test.clientCount, 1) {
					for _, c := range clients {
						outcomes = append(outcomes, c.StartRequest(keyid.ECDSA))
					}
					g.AdvanceTime(50 * time.Millisecond)
				}
				for _, outcome := range outcomes {
					require.Less(t, g.AwaitECDSA(outcome).Latency, time.Second)
				}
			})
		}
	}
}

// splitMembers drops the messages between majority and the other members. A client reaches all.
func splitMembers(g *signingtest.Group, majority seat.Set) {
	g.Intercept = func(e *signingtest.Envelope) bool {
		return e.From == signingtest.ClientSeat || e.To == signingtest.ClientSeat || majority.Has(e.From) == majority.Has(e.To)
	}
}

// requireECDSALoad starts count requests at the given interval, and requires a signature for each.
func requireECDSALoad(g *signingtest.Group, startRequest func() *signingtest.Outcome, count int, interval time.Duration) {
	g.T.Helper()
	var outcomes []*signingtest.Outcome
	for range count {
		outcomes = append(outcomes, startRequest())
		g.AdvanceTime(interval)
	}
	var errs []error
	for _, outcome := range outcomes {
		if g.AwaitOutcome(outcome).Err != nil {
			errs = append(errs, outcome.Err)
		} else {
			g.VerifyECDSA(outcome.Request, outcome.Result)
		}
	}
	require.Zero(g.T, len(errs), "of %d requests; first error: %v", count, errs[:min(len(errs), 1)])
}

// Each partition follows the previous one, so the client still holds the reports of another split.
func TestClientSignsInEachPartitionAcrossALongRoundTrip(t *testing.T) {
	g := newECDSAGroup(t, 1, seat.Full)
	g.SetDelay(25 * time.Millisecond)
	for _, interval := range []time.Duration{100 * time.Millisecond, 700 * time.Millisecond} {
		for _, healedCount := range []int{0, 4} {
			t.Run(fmt.Sprint(interval, healedCount), func(t *testing.T) {
				g.T, g.Intercept = t, nil
				g.AdvanceTime(signingtest.IdleDelay)
				c := g.ConnectClient()
				startRequest := func() *signingtest.Outcome { return c.StartRequest(keyid.ECDSA) }
				requireECDSALoad(g, startRequest, 7, interval)
				for _, majority := range []seat.Set{seat.NewSet(0, 1, 4, 5), seat.NewSet(3, 4, 5, 6), seat.NewSet(0, 2, 3, 6), seat.NewSet(1, 2, 3, 5)} {
					splitMembers(g, majority)
					requireECDSALoad(g, startRequest, int(2500*time.Millisecond/interval)+1, interval)
					g.Intercept = nil
					requireECDSALoad(g, startRequest, healedCount, interval)
				}
			})
		}
	}
}
