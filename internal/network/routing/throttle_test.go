package routing_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/api/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/api/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/network/routing"
	"github.com/dilmun-keyvault/dilmun/internal/signing/admission"
	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

// The group signs 1,000 requests per second, and refuses those beyond 64 in flight.
func TestClientRefusesItsExcessItselfAndRecovers(t *testing.T) {
	testenv.RunInBubble(t, func(t *testing.T) {
		current := &topology.Signed{Topology: &topology.Topology{Groups: make([]topology.Group, 1)}}
		router := routing.NewRouter(routing.Config{GetTopology: func() *topology.Signed { return current }})
		defer router.Close()
		var inFlightCount, signedCount, groupRefusalCount atomic.Int64
		processor := make(chan struct{}, 1)
		signRequest := func(slot uint16) error {
			_, err := routing.Run(t.Context(), router, routing.Call[struct{}]{
				Class: routing.SchnorrSign, Request: &auth.Request{Operation: auth.Sign, KeyID: keyid.ID{Scheme: keyid.Ed25519, Slot: slot}},
				Send: func(context.Context, *routing.Node) (response struct{}, err error) {
					defer inFlightCount.Add(-1)
					if inFlightCount.Add(1) > 64 {
						groupRefusalCount.Add(1)
						return response, apierror.NewOverloaded(admission.RetryAfter, "scripted")
					}
					processor <- struct{}{}
					time.Sleep(time.Millisecond)
					<-processor
					return response, nil
				},
			})
			return err
		}
		var calls sync.WaitGroup
		for range 20_000 {
			calls.Go(func() {
				if err := signRequest(0); err == nil {
					signedCount.Add(1)
				} else {
					assert.Equal(t, apierror.Overloaded, apierror.GetCode(err))
				}
			})
			time.Sleep(100 * time.Microsecond)
		}
		calls.Wait()
		require.Greater(t, signedCount.Load(), int64(1800))
		require.Less(t, groupRefusalCount.Load(), signedCount.Load()/2)
		time.Sleep(admission.RetryAfter)
		require.NoError(t, signRequest(1))
	})
}
