package signing

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

func TestSignerShedsMoreSessionsTheLongerOthersWait(t *testing.T) {
	g := newECDSAGroup(t, 1, firstSigners)
	slowPeers := seat.NewSet(1, 2)
	countShed := func(leaseCount int, wait time.Duration, state setupState) (count int) {
		pool := &volePool{service: g.services[0]}
		for peer := range slowPeers.All() {
			pool.links[peer].setups = []*pairSetup{{isReceiver: true, state: state, progressTime: g.Now()}}
		}
		for range leaseCount {
			pool.leases = append(pool.leases, &voleLease{peers: slowPeers, openTime: pool.service.scheduler.Now().Add(-wait)})
		}
		for priority := range 256 {
			if pool.shouldShed(byte(priority), 0) {
				require.Equal(t, count, priority, "the shed priorities must be a prefix, so that signers agree")
				count++
			}
		}
		return count
	}
	require.Zero(t, countShed(ecdsaWindowSize, time.Second, setupReady), "one coordinator's window")
	require.Zero(t, countShed(2*ecdsaWindowSize, time.Second, setupReady-1), "a wait for a setup")
	require.Zero(t, countShed(2*ecdsaWindowSize, minShedWait, setupReady))
	require.Equal(t, 128, countShed(2*ecdsaWindowSize, (minShedWait+maxShedWait)/2, setupReady))
	require.Equal(t, 256, countShed(2*ecdsaWindowSize, maxShedWait, setupReady))

	slowPeers = seat.NewSet(1)
	require.Zero(t, countShed(2*ecdsaWindowSize, time.Second, setupReady), "one peer delays its VOLEs")
}

func TestSessionsOfSilentMembersCauseNoShedding(t *testing.T) {
	g := newECDSAGroup(t, 1, seat.Full)
	// These coordinators become silent after their starts have left, so they cancel no session.
	silent := seat.NewSet(0, 1, 2)
	for coordinator := range silent.All() {
		for range ecdsaWindowSize {
			g.startRequest(coordinator, g.newRequest(keyid.ECDSA, 0))
		}
	}
	g.advanceTime(linkDelay / 2)
	g.silent = silent
	g.advanceTime(roundTripTime)
	require.Greater(t, len(g.getPool(6).leases), ecdsaWindowSize)

	const requestInterval = 50 * time.Millisecond
	var outcomes []*testOutcome
	for range sessionTimeout / requestInterval {
		outcomes = append(outcomes, g.startRequest(6, g.newRequest(keyid.ECDSA, 0)))
		g.advanceTime(requestInterval)
	}
	for _, outcome := range outcomes {
		g.awaitSignature(outcome)
	}
}

func TestSessionsThatOnePeerCoordinatesShedOnlyItsOwn(t *testing.T) {
	g := newECDSAGroup(t, 1, firstSigners)
	const slowPeer, otherPeer seat.Index = 2, 1
	outcome := g.startRequest(slowPeer, g.newRequest(keyid.ECDSA, 0))
	for len(g.getPool(0).leases) == 0 {
		g.runNextEvent()
	}
	delayed := &voleLease{peers: seat.NewSet(slowPeer), coordinatedBy: g.getPool(0).leases[0].coordinatedBy, openTime: g.Now().Add(-time.Second)}
	require.Zero(t, g.getPool(slowPeer).leases[0].coordinatedBy, "a member's own sessions always count")
	g.awaitSignature(outcome)

	pool := &volePool{service: g.services[0], leases: slices.Repeat([]*voleLease{delayed}, 2*ecdsaWindowSize)}
	for peer := range seat.NewSet(slowPeer, otherPeer).All() {
		pool.links[peer].setups = []*pairSetup{{isReceiver: true, state: setupReady, progressTime: g.Now()}}
	}
	// A second peer stays below the slow peer's count, so that it is not the omitted one.
	for coordinatedBy, otherCount := range map[seat.Set]int{0: 2 * ecdsaWindowSize, seat.NewSet(otherPeer): 2*ecdsaWindowSize - 1} {
		pool.leases = pool.leases[:2*ecdsaWindowSize]
		other := &voleLease{peers: seat.NewSet(slowPeer, otherPeer), coordinatedBy: coordinatedBy, openTime: g.Now()}
		for range otherCount {
			pool.leases = append(pool.leases, other)
			require.False(t, pool.shouldShed(0, 0), "%d leases", len(pool.leases))
			require.False(t, pool.shouldShed(0, coordinatedBy), "%d leases", len(pool.leases))
			require.True(t, pool.shouldShed(255, delayed.coordinatedBy), "%d leases", len(pool.leases))
		}
		other.openTime = g.Now().Add(-maxShedWait)
		require.True(t, pool.shouldShed(255, 0), "the other sessions wait too")
		other.peers = seat.NewSet(otherPeer)
		require.False(t, pool.shouldShed(0, 0), "they wait for only one peer")
	}
}

func TestSignerShedsAPeerThatIgnoresItsWindow(t *testing.T) {
	g := newECDSAGroup(t, 1, firstSigners)
	const corruptPeer, startCount, oneWayDelay = 6, 800, 15 * time.Millisecond
	g.intercept = func(e *envelope) bool {
		g.deliverPayload(e.from, e.to, e.encode(), oneWayDelay)
		return false
	}
	maxLeaseCount := 0
	for attemptID := range uint64(startCount) {
		start := message{kind: kindStart, scheme: keyid.ECDSA, attemptID: attemptID + 1, signers: firstSigners, request: g.newRequest(keyid.ECDSA, 0)}
		for signer := range firstSigners.All() {
			g.deliverPayload(corruptPeer, signer, start.encode(), oneWayDelay)
		}
		g.advanceTime(time.Millisecond)
		maxLeaseCount = max(maxLeaseCount, len(g.getPool(0).leases))
	}
	require.Greater(t, maxLeaseCount, ecdsaWindowSize)
	require.Less(t, maxLeaseCount, int(maxShedWait/time.Millisecond))
}

func TestPoolDepthCountsOnlyLongSessionsWithoutOverload(t *testing.T) {
	g := newECDSAGroup(t, 1, firstSigners)
	const peer seat.Index = 1
	computeDepth := func(leaseCount int, age time.Duration, coordinatedBy seat.Set) int {
		lease := &voleLease{peers: seat.NewSet(peer), openTime: g.Now().Add(-age), coordinatedBy: coordinatedBy}
		pool := &volePool{service: g.services[0], leases: slices.Repeat([]*voleLease{lease}, leaseCount)}
		return pool.computeDepthLocked(peer)
	}
	require.Equal(t, poolDepth, computeDepth(3, longSessionAge-1, 0))
	require.Equal(t, poolDepth+3*depthPerSession, computeDepth(3, longSessionAge, 0))
	require.Equal(t, maxPoolDepth, computeDepth(ecdsaWindowSize, longSessionAge, 0))
	require.Equal(t, poolDepth, computeDepth(ecdsaWindowSize+1, longSessionAge, 0), "overload")
	require.Equal(t, maxPoolDepth, computeDepth(ecdsaWindowSize+1, longSessionAge, seat.NewSet(2)), "one peer's sessions")
}
