package volepool

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/admission"
	"github.com/dilmun-keyvault/dilmun/internal/signing/signingtest"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

func TestSignerShedsMoreSessionsTheLongerOthersWait(t *testing.T) {
	g := newECDSAGroup(t, 1, signingtest.FirstSigners)
	slowPeers := seat.NewSet(1, 2)
	countShed := func(leaseCount int, wait time.Duration, state setupState) (count int) {
		pool := &Pool{host: g.Services[0].Signer}
		for peer := range slowPeers.All() {
			pool.links[peer].setups = []*pairSetup{{isReceiver: true, state: state, progressTime: g.Now()}}
		}
		for range leaseCount {
			pool.leases = append(pool.leases, &Lease{Peers: slowPeers, openTime: g.Now().Add(-wait)})
		}
		for priority := range 256 {
			if pool.ShouldShed(byte(priority), 0) {
				require.Equal(t, count, priority, "the shed priorities must be a prefix, so that signers agree")
				count++
			}
		}
		return count
	}
	require.Zero(t, countShed(admission.ECDSAWindowSize, time.Second, setupReady), "one coordinator's window")
	require.Zero(t, countShed(2*admission.ECDSAWindowSize, time.Second, setupReady-1), "a wait for a setup")
	require.Zero(t, countShed(2*admission.ECDSAWindowSize, minShedWait, setupReady))
	require.Equal(t, 128, countShed(2*admission.ECDSAWindowSize, (minShedWait+maxShedWait)/2, setupReady))
	require.Equal(t, 256, countShed(2*admission.ECDSAWindowSize, maxShedWait, setupReady))

	slowPeers = seat.NewSet(1)
	require.Zero(t, countShed(2*admission.ECDSAWindowSize, time.Second, setupReady), "one peer delays its VOLEs")
}

func TestSessionsOfSilentMembersCauseNoShedding(t *testing.T) {
	g := newECDSAGroup(t, 1, seat.Full)
	// These coordinators become silent after their starts have left, so they cancel no session.
	silent := seat.NewSet(0, 1, 2)
	for coordinator := range silent.All() {
		for range admission.ECDSAWindowSize {
			g.StartRequest(coordinator, g.NewRequest(keyid.ECDSA, 0))
		}
	}
	g.AdvanceTime(signingtest.LinkDelay / 2)
	g.Silent = silent
	g.AdvanceTime(signingtest.RoundTripTime)
	require.Greater(t, len(getPool(g, 6).leases), admission.ECDSAWindowSize)

	const requestInterval = 50 * time.Millisecond
	var outcomes []*signingtest.Outcome
	for range signingtest.IdleDelay / 2 / requestInterval {
		outcomes = append(outcomes, g.StartRequest(6, g.NewRequest(keyid.ECDSA, 0)))
		g.AdvanceTime(requestInterval)
	}
	for _, outcome := range outcomes {
		g.AwaitSignature(outcome)
	}
}

func TestSessionsThatOnePeerCoordinatesShedOnlyItsOwn(t *testing.T) {
	g := newECDSAGroup(t, 1, signingtest.FirstSigners)
	const slowPeer, otherPeer seat.Index = 2, 1
	outcome := g.StartRequest(slowPeer, g.NewRequest(keyid.ECDSA, 0))
	for len(getPool(g, 0).leases) == 0 {
		g.RunNextEvent()
	}
	delayed := &Lease{Peers: seat.NewSet(slowPeer), CoordinatedBy: getPool(g, 0).leases[0].CoordinatedBy, openTime: g.Now().Add(-time.Second)}
	require.Zero(t, getPool(g, slowPeer).leases[0].CoordinatedBy, "a member's own sessions always count")
	g.AwaitSignature(outcome)

	pool := &Pool{host: g.Services[0].Signer, leases: slices.Repeat([]*Lease{delayed}, 2*admission.ECDSAWindowSize)}
	for peer := range seat.NewSet(slowPeer, otherPeer).All() {
		pool.links[peer].setups = []*pairSetup{{isReceiver: true, state: setupReady, progressTime: g.Now()}}
	}
	// A second peer stays below the slow peer's count, so that it is not the omitted one.
	for coordinatedBy, otherCount := range map[seat.Set]int{0: 2 * admission.ECDSAWindowSize, seat.NewSet(otherPeer): 2*admission.ECDSAWindowSize - 1} {
		pool.leases = pool.leases[:2*admission.ECDSAWindowSize]
		other := &Lease{Peers: seat.NewSet(slowPeer, otherPeer), CoordinatedBy: coordinatedBy, openTime: g.Now()}
		for range otherCount {
			pool.leases = append(pool.leases, other)
			require.False(t, pool.ShouldShed(0, 0), "%d leases", len(pool.leases))
			require.False(t, pool.ShouldShed(0, coordinatedBy), "%d leases", len(pool.leases))
			require.True(t, pool.ShouldShed(255, delayed.CoordinatedBy), "%d leases", len(pool.leases))
		}
		other.openTime = g.Now().Add(-maxShedWait)
		require.True(t, pool.ShouldShed(255, 0), "the other sessions wait too")
		other.Peers = seat.NewSet(otherPeer)
		require.False(t, pool.ShouldShed(0, 0), "they wait for only one peer")
	}
}

func TestSignerShedsAPeerThatIgnoresItsWindow(t *testing.T) {
	g := newECDSAGroup(t, 1, signingtest.FirstSigners)
	const corruptPeer, startCount, oneWayDelay = 6, 800, 15 * time.Millisecond
	g.Intercept = func(e *signingtest.Envelope) bool {
		g.DeliverPayload(e.From, e.To, e.Encode(), oneWayDelay)
		return false
	}
	maxLeaseCount := 0
	for attemptID := range uint64(startCount) {
		start := wire.Message{Kind: wire.KindStart, Scheme: keyid.ECDSA, AttemptID: attemptID + 1, Signers: signingtest.FirstSigners, Request: g.NewRequest(keyid.ECDSA, 0)}
		for signer := range signingtest.FirstSigners.All() {
			g.DeliverPayload(corruptPeer, signer, start.Encode(), oneWayDelay)
		}
		g.AdvanceTime(time.Millisecond)
		maxLeaseCount = max(maxLeaseCount, len(getPool(g, 0).leases))
	}
	require.Greater(t, maxLeaseCount, admission.ECDSAWindowSize)
	require.Less(t, maxLeaseCount, int(maxShedWait/time.Millisecond))
}

func TestPoolDepthCountsOnlyLongSessionsWithoutOverload(t *testing.T) {
	g := newECDSAGroup(t, 1, signingtest.FirstSigners)
	const peer seat.Index = 1
	computeDepth := func(leaseCount int, age time.Duration, coordinatedBy seat.Set) int {
		lease := &Lease{Peers: seat.NewSet(peer), openTime: g.Now().Add(-age), CoordinatedBy: coordinatedBy}
		pool := &Pool{host: g.Services[0].Signer, leases: slices.Repeat([]*Lease{lease}, leaseCount)}
		return pool.computeDepthLocked(peer)
	}
	require.Equal(t, poolDepth, computeDepth(3, longSessionAge-1, 0))
	require.Equal(t, poolDepth+3*depthPerSession, computeDepth(3, longSessionAge, 0))
	require.Equal(t, maxPoolDepth, computeDepth(admission.ECDSAWindowSize, longSessionAge, 0))
	require.Equal(t, poolDepth, computeDepth(admission.ECDSAWindowSize+1, longSessionAge, 0), "overload")
	require.Equal(t, maxPoolDepth, computeDepth(admission.ECDSAWindowSize+1, longSessionAge, seat.NewSet(2)), "one peer's sessions")
}
