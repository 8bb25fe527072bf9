package routing_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/api/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/network/routing"
)

func TestDenialIsConfirmedWithoutSurplusAttempts(t *testing.T) {
	const disabled, denied = apierror.KeyDisabled, apierror.PermissionDenied
	// codes holds the result of each expected attempt, and the last is that of the call.
	for name, codes := range map[string][]apierror.Code{
		"agreement":            {disabled, disabled, disabled, disabled},
		"stale, then success":  {disabled, disabled, disabled, ""},
		"stale, then a denial": {disabled, disabled, disabled, denied, denied, denied, denied},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				current := &topology.Signed{Topology: &topology.Topology{Groups: make([]topology.Group, 1)}}
				router := routing.NewRouter(routing.Config{GetTopology: func() *topology.Signed { return current }})
				var attemptCount atomic.Int64
				_, err := routing.Run(t.Context(), router, routing.Call[struct{}]{
					Class: routing.SchnorrSign,
					Send: func(context.Context, *routing.Node) (response struct{}, err error) {
						number := int(attemptCount.Add(1))
						time.Sleep(time.Duration(number) * time.Millisecond)
						if number <= len(codes) && codes[number-1] != "" {
							err = apierror.New(codes[number-1], "denied")
						}
						return response, err
					},
				})
				time.Sleep(time.Second) // Surplus attempts end.
				require.Equal(t, codes[len(codes)-1], apierror.GetCode(err))
				require.EqualValues(t, len(codes), attemptCount.Load())
			})
		})
	}
}
