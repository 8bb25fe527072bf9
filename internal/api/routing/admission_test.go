package routing_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/api/routing"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// The first attempt fails with firstCode, the second is refused as overloaded, and the third succeeds.
func TestWriteIsOverloadedOnlyIfNoMemberMayHaveAdmittedIt(t *testing.T) {
	for _, firstCode := range []apierror.Code{apierror.Overloaded, apierror.Unavailable} {
		synctest.Test(t, func(t *testing.T) {
			current := &topology.Signed{Topology: &topology.Topology{Groups: make([]topology.Group, 1)}}
			router := routing.NewRouter(routing.Config{GetTopology: func() *topology.Signed { return current }})
			defer router.Close()
			var attemptCount atomic.Int64
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			_, err := routing.Run(ctx, router, routing.Call[struct{}]{
				IsWrite: true, IsSheddable: true, QuorumTimeout: time.Minute,
				Send: func(context.Context, *routing.Node) (response struct{}, err error) {
					switch attemptCount.Add(1) {
					case 1:
						return response, apierror.New(firstCode, "scripted")
					case 2:
						return response, apierror.New(apierror.Overloaded, "scripted")
					}
					return response, nil
				},
			})
			if firstCode == apierror.Overloaded {
				require.Equal(t, apierror.Overloaded, apierror.GetCode(err))
			} else {
				require.NoError(t, err)
			}
		})
	}
}
