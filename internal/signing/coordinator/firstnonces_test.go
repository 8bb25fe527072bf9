package coordinator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/frost"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
	"github.com/dilmun-keyvault/dilmun/internal/testing/signingtest"
)

// countOfferedNonces counts, by scheme, the commitments that clients get outside replies.
func countOfferedNonces(g *signingtest.Group) map[keyid.Scheme]int {
	counts := map[keyid.Scheme]int{}
	g.Intercept = func(e *signingtest.Envelope) bool {
		var batch wire.NonceBatch
		if e.To == signingtest.ClientSeat && e.Kind == wire.KindOffer && batch.Decode(e.Payload) {
			counts[e.Scheme] += len(batch.Commitments) / frost.CommitmentSize
		}
		return true
	}
	return counts
}

func TestConnectionBringsOneNoncePerSchemeForARequestInOneRoundTrip(t *testing.T) {
	g := signingtest.NewGroup(t, 1)
	counts := countOfferedNonces(g)
	c := connectRegionalClient(g)
	require.Equal(t, map[keyid.Scheme]int{keyid.Ed25519: seat.Count, keyid.BIP340: seat.Count}, counts)
	for range 20 {
		require.LessOrEqual(t, c.RequireSignature(keyid.BIP340).Latency, nearRoundTrip)
		g.AdvanceTime(2 * time.Second)
	}
	require.Equal(t, seat.Count, counts[keyid.Ed25519])
	require.LessOrEqual(t, counts[keyid.BIP340], seat.Count*(1+wire.SpareOfferCount))
	require.LessOrEqual(t, c.RequireSignature(keyid.Ed25519).Latency, nearRoundTrip)
}

func TestOverlappingRequestsTakeOneRoundTripAfterARenewal(t *testing.T) {
	g := signingtest.NewGroup(t, 1)
	c := connectRegionalClient(g)
	for range seat.Count {
		c.RequireSignature(keyid.BIP340)
		g.AdvanceTime(time.Second)
	}
	counts := countOfferedNonces(g)
	for index := range seat.Full.All() {
		c.OpenConnection(index)
	}
	g.AdvanceTime(time.Second)
	require.Equal(t, seat.Count, counts[keyid.Ed25519])
	for _, outcome := range []*signingtest.Outcome{c.StartRequest(keyid.BIP340), c.StartRequest(keyid.BIP340)} {
		require.LessOrEqual(t, g.AwaitSignature(outcome).Latency, nearRoundTrip)
	}
}
