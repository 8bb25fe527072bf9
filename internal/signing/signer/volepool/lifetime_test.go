package volepool

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
	"github.com/dilmun-keyvault/dilmun/internal/testing/signingtest"
)

// Both endpoints have drawn their seeds before the refresh, and finish the batch after it.
func TestRule2BatchThatSpansARefreshDoesNotServeItsEpoch(t *testing.T) {
	signingtest.UseDefaultSource(t)
	g := newECDSAGroup(t, 1, seat.Full)
	pool, id := getPool(g, 0), wire.VOLEID{}
	pool.updateState(func() { id.Exchange = pool.startExchangeLocked(1, minBatchSize).ID })
	g.AdvanceTime(2 * signingtest.LinkDelay)
	g.RefreshShard(keyid.ECDSA, seat.Full)
	g.AdvanceTime(10 * signingtest.LinkDelay)
	for member, halves := range []*stock{&pool.links[1].received, &getPool(g, 1).links[0].sent} {
		share, err := g.Rings[member].DescribeShare(g.GetKey(keyid.ECDSA, 0).ID)
		require.NoError(t, err)
		require.False(t, (&Lease{MinGeneration: share.MinGeneration}).mayUse(halves.findVOLE(id)))
	}
}

func TestRule7UsedVOLELeavesNoCopyInItsBatch(t *testing.T) {
	g := newECDSAGroup(t, 1, seat.Full)
	link := &getPool(g, 0).links[1]
	sent, received := link.sent.batches[0].halves, link.received.batches[0].halves
	g.Killed = seat.Full &^ signingtest.FirstSigners
	g.RequireECDSA(0)
	require.Zero(t, sent[0])
	require.Zero(t, received[0])
}
