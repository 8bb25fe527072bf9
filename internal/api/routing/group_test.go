package routing_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/internal/api/routing"
	"github.com/dilmun-keyvault/dilmun/internal/base/wait"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

const topologyDelay = 100 * time.Millisecond

// topologySource answers after topologyDelay, with the version that it had at the request. Version n has n groups.
type topologySource struct {
	delayedProbe
	version, requestCount atomic.Uint64
}

func (s *topologySource) GetTopology(ctx context.Context, _ *dilmunv1.GetTopologyRequest) (*dilmunv1.GetTopologyResponse, error) {
	s.requestCount.Add(1)
	version := s.version.Load()
	return &dilmunv1.GetTopologyResponse{Version: version, Document: []byte{byte(version)}}, wait.Sleep(ctx, topologyDelay)
}

func newPollingRouter(t *testing.T) (*routing.Router, *topologySource) {
	var current atomic.Pointer[topology.Signed]
	adoptTopology := func(_ context.Context, document []byte) error {
		current.Store(&topology.Signed{Topology: &topology.Topology{Version: uint64(document[0]), Groups: make([]topology.Group, document[0])}})
		return nil
	}
	require.NoError(t, adoptTopology(t.Context(), []byte{1}))
	router, source := routing.NewRouter(routing.Config{GetTopology: current.Load, AdoptTopology: adoptTopology}), &topologySource{}
	t.Cleanup(router.Close)
	source.version.Store(1)
	for number := range seat.Count {
		router.GetNode(number).Cluster = source
	}
	return router, source
}

func TestConcurrentLookupsOfAMissingGroupSharePolls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		router, source := newPollingRouter(t)
		var lookups sync.WaitGroup
		for index := range 1500 {
			lookups.Go(func() {
				exists, err := router.FindGroup(t.Context(), 1+index, nil, time.Second)
				assert.NoError(t, err)
				assert.False(t, exists)
			})
		}
		lookups.Wait()
		require.LessOrEqual(t, int(source.requestCount.Load()), 2*seat.Count)
	})
}

func TestPollThatPrecedesALookupDeniesNoGroup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		router, source := newPollingRouter(t)
		go func() { _, _ = router.FindGroup(t.Context(), 1, nil, time.Second) }()
		time.Sleep(topologyDelay / 2)
		source.version.Store(2)
		exists, err := router.FindGroup(t.Context(), 1, nil, time.Second)
		require.NoError(t, err)
		require.True(t, exists)
	})
}

func TestEachLookupOfASharedPollHasItsOwnTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		router, _ := newPollingRouter(t)
		var lookups sync.WaitGroup
		for _, timeout := range []time.Duration{time.Second, topologyDelay / 2, time.Second} {
			lookups.Go(func() {
				start := time.Now()
				_, err := router.FindGroup(t.Context(), 1, nil, timeout)
				assert.Equal(t, timeout < topologyDelay, apierror.GetCode(err) == apierror.NoQuorum, err)
				assert.LessOrEqual(t, time.Since(start), timeout)
			})
			time.Sleep(time.Millisecond)
		}
		lookups.Wait()
	})
}

// The call that follows the lookup ends before its first attempt is late.
func TestSilentGroupThatALookupHasFoundHasNoQuorum(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		router, source := newPollingRouter(t)
		source.version.Store(2)
		for number := range seat.Count {
			router.GetNodeAt(seat.Count+number, "").Cluster = delayedProbe{delay: time.Hour}
		}
		_, err := router.FindGroup(t.Context(), 1, nil, time.Second)
		require.NoError(t, err)
		_, err = routing.Run(t.Context(), router, routing.Call[struct{}]{Group: 1, QuorumTimeout: topologyDelay, Send: sendWithoutAnswer})
		time.Sleep(time.Minute) // The probes end.
		require.Equal(t, apierror.NoQuorum, apierror.GetCode(err), err)
	})
}
