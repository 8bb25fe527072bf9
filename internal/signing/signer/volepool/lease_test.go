package volepool

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

func TestPoolDepthCountsOnlyLongSessionsWithThePeer(t *testing.T) {
	g := newECDSAGroup(t, 1, 0)
	computeDepth := func(leaseCount int, age time.Duration, peer seat.Index) int {
		lease := &Lease{Peers: seat.NewSet(peer), openTime: g.Now().Add(-age)}
		pool := &Pool{host: g.Services[0].Signer, leases: slices.Repeat([]*Lease{lease}, leaseCount)}
		return pool.computeDepthLocked(1)
	}
	require.Equal(t, poolDepth, computeDepth(3, longSessionAge-1, 1))
	require.Equal(t, poolDepth, computeDepth(3, longSessionAge, 2))
	require.Equal(t, poolDepth+3*depthPerSession, computeDepth(3, longSessionAge, 1))
	require.Equal(t, maxPoolDepth, computeDepth(maxPoolDepth, longSessionAge, 1))
}
