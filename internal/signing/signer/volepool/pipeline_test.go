package volepool

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
	"github.com/dilmun-keyvault/dilmun/internal/testing/signingtest"
)

// The rate is about the capacity of members with 2 cores. Time is virtual, so only the VOLEs in flight limit it.
func TestOTSupplies2500SessionsPerSecondOverALongLink(t *testing.T) {
	signingtest.UseDefaultSource(t)
	const sessionInterval, roundTrip = time.Second / 2500, 66 * time.Millisecond
	g := newECDSAGroup(t, 1, testPair)
	g.SetDelay(roundTrip / 2)
	pool := getPool(g, targetSeat)
	for range 1500 * time.Millisecond / sessionInterval {
		lease := &Lease{Shard: signingtest.ECDSAShard, MinGeneration: pool.shardGenerations[signingtest.ECDSAShard], Peers: seat.NewSet(corruptSeat)}
		lease.Notify = func() { pool.CloseLease(lease) }
		pool.OpenLease(lease, new([seat.Count]wire.VOLEToken), new([seat.Count]wire.VOLEToken))
		if pool.GetLeaseStatus(lease).Supplied != 0 {
			pool.CloseLease(lease)
		}
		g.AdvanceTime(sessionInterval)
	}
	require.Zero(t, len(pool.leases), "sessions still wait for a VOLE")
	require.Equal(t, 1, readCounter(pool.metrics.setups))
}
