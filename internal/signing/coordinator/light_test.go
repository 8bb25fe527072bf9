package coordinator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/policy"
	"github.com/dilmun-keyvault/dilmun/internal/signing/retry"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
	"github.com/dilmun-keyvault/dilmun/internal/testing/signingtest"
)

func countExtraAttempts(c *signingtest.Client) uint64 {
	return c.Counters.Attempts[retry.Hedge].Load() + c.Counters.Attempts[retry.Failover].Load()
}

// refreshOtherShard starts a generation that does not concern the keys of BIP-340 and ECDSA.
func refreshOtherShard(g *signingtest.Group) {
	g.PrepareShard(g.Shards[keyid.Ed25519].Keys.Shard, seat.Full)
	g.RefreshShard(keyid.Ed25519, seat.Full)
}

func TestLightClientLeavesASilentRegionWithOneHedge(t *testing.T) {
	g := signingtest.NewGroup(t, 1)
	for range seat.Count {
		g.Silent = 0
		c := connectRegionalClient(g)
		c.RequireSignature(keyid.BIP340)
		g.AdvanceTime(2 * time.Second)
		g.Silent = seat.NewSet(3, 4)
		c.RequireSignature(keyid.BIP340)
		require.EqualValues(t, 1, countExtraAttempts(c))
	}
}

func TestDegradedMemberSignsOnlyIfItIsNeeded(t *testing.T) {
	g := signingtest.NewGroup(t, 1)
	c := connectRegionalClient(g)
	c.RecordCondition(policy.Condition{Member: 0, IsDegraded: true})
	g.AdvanceTime(time.Second)
	require.Equal(t, seat.NewSet(1, 2, 3, 4), c.RequireSignature(keyid.BIP340).Signers)
	g.Killed = seat.NewSet(4, 5, 6)
	require.Equal(t, seat.NewSet(0, 1, 2, 3), c.RequireSignature(keyid.BIP340).Signers)
}

func TestNoncesOutlastRefreshesThatWereNotAnnouncedToTheirClient(t *testing.T) {
	g := signingtest.NewGroup(t, 1)
	var last *signingtest.Client
	for range 40 {
		last = g.ConnectClient()
	}
	for range 4 {
		refreshOtherShard(g)
		g.AdvanceTime(150 * time.Millisecond)
	}
	last.RequireSignature(keyid.BIP340)
	require.Zero(t, countExtraAttempts(last))
}

func TestSpareTicketsOutlastTheRefreshOfAnotherShard(t *testing.T) {
	signingtest.UseDefaultSource(t)
	g := newECDSAGroup(t, 1, seat.Full)
	c := connectRegionalClient(g)
	g.AdvanceTime(5 * time.Second)
	requestCount := countECDSAMessages(g, wire.KindOfferRequest)
	for range 3 {
		refreshOtherShard(g)
		require.LessOrEqual(t, c.RequireSignature(keyid.ECDSA).Latency, nearRoundTrip)
		g.AdvanceTime(4 * time.Second)
	}
	require.Zero(t, *requestCount)
}

func TestClientDropsTheOffersThatNeedARestartedMember(t *testing.T) {
	signingtest.UseDefaultSource(t)
	g := newECDSAGroup(t, 1, seat.Full)
	c := connectRegionalClient(g)
	g.AdvanceTime(5 * time.Second)
	g.RestartMember(0)
	g.AuthorizePeers(seat.Full)
	c.OpenConnection(0)
	g.AdvanceTime(5 * time.Second)
	require.LessOrEqual(t, c.RequireSignature(keyid.ECDSA).Latency, nearRoundTrip)
	require.Zero(t, countExtraAttempts(c))
}

func TestIdleClientGetsTicketsWhileAMemberIsDown(t *testing.T) {
	g := newECDSAGroup(t, 1, seat.Full.Without(6))
	c := connectRegionalClient(g)
	g.AdvanceTime(10 * time.Second)
	require.LessOrEqual(t, c.RequireSignature(keyid.ECDSA).Latency, nearRoundTrip)
}
