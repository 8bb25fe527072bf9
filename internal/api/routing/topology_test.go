package routing_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/api/routing"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

func TestVersionThatRevocationsMayHideIsFetchedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		current := &topology.Signed{Topology: &topology.Topology{Version: 3, Groups: make([]topology.Group, 1)}, ApprovedID: topology.ID{Version: 1}}
		router := routing.NewRouter(routing.Config{GetTopology: func() *topology.Signed { return current }, AdoptTopology: func(context.Context, []byte) error { return nil }})
		defer router.Close()
		node, source := router.GetNode(0), &topologySource{}
		node.Cluster = source
		for version := uint64(1); version <= current.Version; version++ {
			source.version.Store(version)
			for range 3 {
				router.ObserveVersion(node, version)
				time.Sleep(time.Minute)
			}
			require.Equal(t, version-1, source.requestCount.Load())
		}
	})
}
