package routing_test

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/api/routing"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// An outage empties the budget. Afterwards the member that is asked first refuses, as one does that is recovering or cut off.
func TestStaleCoordinatorCausesNoRefusalAfterAnOutage(t *testing.T) {
	for _, code := range []apierror.Code{apierror.NoQuorum, apierror.Overloaded} {
		synctest.Test(t, func(t *testing.T) {
			current := &topology.Signed{Topology: &topology.Topology{Groups: make([]topology.Group, 1)}}
			router := routing.NewRouter(routing.Config{GetTopology: func() *topology.Signed { return current }})
			defer router.Close()
			runCall := func(getError func(*routing.Node) error) error {
				_, err := routing.Run(t.Context(), router, routing.Call[struct{}]{
					Send: func(_ context.Context, node *routing.Node) (struct{}, error) { return struct{}{}, getError(node) },
				})
				return err
			}
			runBesideStaleMember := func() error {
				var stale *routing.Node
				return runCall(func(node *routing.Node) error {
					if stale != nil && node != stale {
						return nil
					}
					stale = node
					return apierror.New(code, "scripted").WithMemberCause()
				})
			}
			require.NoError(t, runBesideStaleMember())
			for range 100 {
				require.Error(t, runCall(func(*routing.Node) error { return apierror.New(apierror.NoQuorum, "scripted") }))
			}
			require.NoError(t, runBesideStaleMember())
		})
	}
}
