package routing_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/api/routing"
	"github.com/dilmun-keyvault/dilmun/internal/base/wait"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/signing/admission"
	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

// The client is one of hundreds: it signs one request at a time, and every member is so overloaded by the others that it refuses after 1 s.
func TestClientWithALowRateDoesNotMultiplyAnOverload(t *testing.T) {
	const callCount = 15
	var attemptCount atomic.Int64
	synctest.Test(t, func(t *testing.T) {
		current := &topology.Signed{Topology: &topology.Topology{Groups: make([]topology.Group, 1)}}
		router := routing.NewRouter(routing.Config{GetTopology: func() *topology.Signed { return current }})
		defer router.Close()
		for range callCount {
			_, err := routing.Run(t.Context(), router, routing.Call[struct{}]{
				Request: &auth.Request{Operation: auth.Sign},
				Send: func(ctx context.Context, _ *routing.Node) (struct{}, error) {
					attemptCount.Add(1)
					_ = wait.Sleep(ctx, time.Second) // An error means that the call has ended.
					return struct{}{}, apierror.NewOverloaded(admission.RetryAfter, "scripted")
				},
			})
			require.Error(t, err)
		}
	})
	testenv.ExpectFailure(t, "Hundreds of clients that sign through members multiply an overload", func(t require.TestingT) {
		require.Less(t, attemptCount.Load(), int64(2*callCount))
	})
}
