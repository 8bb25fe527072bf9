package apiserver

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/api/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/signing/coordinator"
	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

func TestRefusalsBeyondTheirShareAreHeld(t *testing.T) {
	testenv.RunInBubble(t, func(t *testing.T) {
		s, refusal := &Server{}, apierror.NewOverloaded(time.Second, "the queue is full")
		measureDelay := func(err error, timeout time.Duration) time.Duration {
			start := time.Now()
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			s.paceRefusal(ctx, start, err)
			return time.Since(start)
		}
		for range refusalBurst {
			require.Zero(t, measureDelay(refusal, time.Minute))
		}
		require.Equal(t, coordinator.RequestTimeout, measureDelay(refusal, time.Minute))
		require.Equal(t, maxHoldTime, measureDelay(refusal, maxHoldTime), "an earlier answer would leave time for a retry")
		require.Zero(t, measureDelay(apierror.New(apierror.KeyDisabled, "disabled"), time.Minute))
		// The first signature pays for the two held refusals.
		for range 2 {
			require.Zero(t, measureDelay(nil, time.Minute))
		}
		for range refusalsPerSignature {
			require.Zero(t, measureDelay(refusal, time.Minute))
		}
		for range 10 * refusalBurst {
			require.Equal(t, time.Second, measureDelay(refusal, time.Second))
		}
		// The length of an overload does not delay the return of prompt refusals.
		for range refusalBurst/refusalsPerSignature + 1 {
			measureDelay(nil, time.Minute)
		}
		require.Zero(t, measureDelay(refusal, time.Minute))
	})
}
