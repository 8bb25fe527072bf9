package node

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The driver does not run, so a call that reaches the control plane never ends.
func TestInvalidTopologyDoesNotReachTheControlPlane(t *testing.T) {
	d, _ := openFakeDriver(t)
	n := &node{driver: d, topologyParser: make(chan struct{}, 1)}
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	for range 2 {
		require.ErrorContains(t, backend{n}.AdoptTopology(ctx, []byte(`{"format":2,"topology":{},"handovers":[{}]}`)), "not approved")
	}
	require.Empty(t, d.calls)
}
