package coordinator_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/policy"
	"github.com/dilmun-keyvault/dilmun/internal/signing/retry"
	"github.com/dilmun-keyvault/dilmun/internal/signing/signer/ecdsa"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
	"github.com/dilmun-keyvault/dilmun/internal/testing/signingtest"
)

func newECDSAGroup(t *testing.T, seed uint64, members seat.Set) *signingtest.Group {
	return signingtest.NewECDSAGroup(t, seed, members, ecdsa.Register)
}

func TestClientSignsInOneRoundTripWithoutKnowingTheEpoch(t *testing.T) {
	signingtest.RunClientTest(t, func(t *testing.T, g *signingtest.Group, c *signingtest.Client, scheme keyid.Scheme) {
		for range 5 {
			epoch := g.RefreshShard(scheme, seat.Full)
			g.AdvanceTime(time.Second)
			for range 10 {
				outcome := c.RequireSignature(scheme)
				require.Equal(t, signingtest.RoundTripTime, outcome.Latency)
				require.Equal(t, epoch, outcome.Epoch)
				records := g.AuditRecords[signingtest.GetFirstSeat(outcome.Signers)]
				record := records[len(records)-1]
				require.Equal(t, []any{wire.OriginClient, epoch, outcome.Request.RequestID}, []any{record.Coordinator, record.Epoch, record.RequestID})
			}
		}
	})
}

func TestClientKeepsItsSignersForASecondUnlessTheyAreLoaded(t *testing.T) {
	signingtest.RunClientTest(t, func(t *testing.T, g *signingtest.Group, c *signingtest.Client, scheme keyid.Scheme) {
		var usedSigners seat.Set
		for range seat.Count {
			g.AdvanceTime(g.Now().Truncate(time.Second).Add(time.Second).Sub(g.Now()))
			signers := c.RequireSignature(scheme).Signers
			for range 5 {
				require.Equal(t, signers, c.RequireSignature(scheme).Signers)
			}
			usedSigners |= signers
		}
		require.Equal(t, seat.Full, usedSigners)

		preferred := c.RequireSignature(scheme).Signers
		var outcomes []*signingtest.Outcome
		for range policy.ClientFreeLoad + 2 {
			outcomes = append(outcomes, c.StartRequest(scheme))
		}
		require.Equal(t, preferred, g.AwaitSignature(outcomes[policy.ClientFreeLoad]).Signers)
		require.Equal(t, seat.Full, preferred|g.AwaitSignature(outcomes[policy.ClientFreeLoad+1]).Signers)
	})
}

func TestClientNeverCombinesDifferentEpochs(t *testing.T) {
	signingtest.RunClientTest(t, func(t *testing.T, g *signingtest.Group, c *signingtest.Client, scheme keyid.Scheme) {
		current := seat.NewSet(0, 2, 4, 6)
		epoch := g.RefreshShard(scheme, current)
		for range 20 {
			outcome := c.RequireSignature(scheme)
			require.Equal(t, []any{epoch, current}, []any{outcome.Epoch, outcome.Signers})
		}
		require.Zero(t, int(c.Counters.InvalidSignatures.Load()))
	})
}

func TestClientSignsWithAnyThreeMembersSilent(t *testing.T) {
	g := signingtest.NewGroup(t, 1)
	for iteration, silent := range seat.ListSets(3) {
		c, scheme := g.ConnectClient(), signingtest.SchnorrSchemes[iteration%2]
		c.RequireSignature(scheme)
		g.Silent = silent
		require.Less(t, c.RequireSignature(scheme).Latency, 25*time.Millisecond)
		g.Silent = 0
	}
}

func TestClientToleratesACorruptSigner(t *testing.T) {
	alterations := map[string]func(*wire.Message){
		"partial":    func(m *wire.Message) { m.Payload[16] ^= 1 },
		"epoch":      func(m *wire.Message) { m.Epoch += 1 << 40 },
		"next epoch": func(m *wire.Message) { m.Epoch++ },
		"public key": func(m *wire.Message) { m.KeyRecord[40] ^= 1 },
		"denial":     func(m *wire.Message) { m.Status, m.Payload = wire.StatusDenied, []byte("rate_limited no") },
		"accusation": func(m *wire.Message) { m.Status, m.Payload = wire.StatusAborted, []byte{byte(seat.Full.Without(2))} },
	}
	for name, alterMessage := range alterations {
		t.Run(name, func(t *testing.T) {
			signingtest.RunClientTest(t, func(t *testing.T, g *signingtest.Group, c *signingtest.Client, scheme keyid.Scheme) {
				g.Killed = seat.NewSet(5, 6)
				alteredCount := 0
				g.Intercept = func(e *signingtest.Envelope) bool {
					if e.From == 2 && e.Status == wire.StatusSigned {
						alteredCount++
						alterMessage(&e.Message)
					}
					return true
				}
				for range 10 {
					outcome := c.RequireSignature(scheme)
					require.Equal(t, []any{uint64(0), seat.NewSet(0, 1, 3, 4)}, []any{outcome.Epoch, outcome.Signers})
				}
				require.Positive(t, alteredCount)
			})
		})
	}
}

func TestRenewedConnectionCostsNoRoundTrip(t *testing.T) {
	signingtest.RunClientTest(t, func(t *testing.T, g *signingtest.Group, c *signingtest.Client, scheme keyid.Scheme) {
		g.Killed = seat.NewSet(4, 5, 6)
		c.RequireSignature(scheme)
		// The reply on the old connection arrives after the first nonces of the new one.
		inFlight := c.StartRequest(scheme)
		c.OpenConnection(signingtest.SignerSeat)
		g.AwaitSignature(inFlight)
		require.Equal(t, signingtest.RoundTripTime, c.RequireSignature(scheme).Latency)
	})
}

func TestClientCoordinatesECDSA(t *testing.T) {
	g := newECDSAGroup(t, 1, signingtest.FirstSigners)
	c := g.ConnectClient()
	g.AwaitECDSA(c.StartRequest(keyid.ECDSA))
	require.LessOrEqual(t, g.AwaitECDSA(c.StartRequest(keyid.ECDSA, func(r *auth.Request) { r.Path = []uint32{3} })).Latency, 2*signingtest.RoundTripTime)

	// Signers that get different requests under one attempt ID must not flag each other.
	g.Intercept = func(e *signingtest.Envelope) bool {
		if e.Kind == wire.KindStart && e.To == 1 {
			e.Request.Message[0] ^= 1
		}
		return true
	}
	// No member is missing: all answer probes.
	c.RequireRefusal(keyid.ECDSA, apierror.Overloaded)
	g.Intercept = nil
	require.Zero(t, g.CountFaults())

	epoch := g.RefreshShard(keyid.ECDSA, signingtest.FirstSigners)
	g.AdvanceTime(10 * time.Second)
	require.Equal(t, epoch, g.AwaitECDSA(c.StartRequest(keyid.ECDSA)).Epoch)
	c.RequireIdle()
}

// The client reaches all 7 members, but only one of the 35 sets can exchange rounds.
func TestClientFindsTheMajoritySideOfAPartition(t *testing.T) {
	g := newECDSAGroup(t, 1, seat.Full)
	c, majority := g.ConnectClient(), seat.NewSet(3, 4, 5, 6)
	for range 10 {
		g.AwaitECDSA(c.StartRequest(keyid.ECDSA))
	}
	g.Intercept = func(e *signingtest.Envelope) bool {
		return e.From == signingtest.ClientSeat || e.To == signingtest.ClientSeat || majority.Has(e.From) == majority.Has(e.To)
	}
	var outcomes []*signingtest.Outcome
	// The load lasts beyond the period of a failure.
	for range 300 {
		outcomes = append(outcomes, c.StartRequest(keyid.ECDSA))
		g.AdvanceTime(10 * time.Millisecond)
	}
	var latencies []time.Duration
	for _, outcome := range outcomes {
		require.Equal(t, majority, g.AwaitECDSA(outcome).Signers)
		latencies = append(latencies, outcome.Latency)
	}
	t.Log(slices.Max(latencies), int(c.Counters.Attempts[retry.Hedge].Load()))
	require.Less(t, slices.Max(latencies), 150*time.Millisecond)

	g.Intercept = nil
	g.AdvanceTime(policy.MaxFailurePeriod)
	var used seat.Set
	for _, outcome := range []*signingtest.Outcome{c.StartRequest(keyid.ECDSA), c.StartRequest(keyid.ECDSA)} {
		used |= g.AwaitECDSA(outcome).Signers
	}
	require.NotZero(t, used&^majority)
}
