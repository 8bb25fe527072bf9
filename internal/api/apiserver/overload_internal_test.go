package apiserver

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/api/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

func TestRefusalsBeyondTheirShareAreHeld(t *testing.T) {
	testenv.RunInBubble(t, func(t *testing.T) {
		const refusalsPerSignature, refusalBurst = 2, 512
		s, refusal := &Server{}, apierror.NewOverloaded(time.Second, "the queue is full")
		measureDelay := func(err error, timeout time.Duration) time.Duration {
			start := time.Now()
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			s.paceRefusal(ctx, start, err)
			return time.Since(start)
		}
		for range refusalBurst {
			require.Zero(t, measureDelay(refusal, time.Second))
		}
		for range refusalsPerSignature {
			require.Equal(t, 2*time.Second, measureDelay(refusal, 2*time.Second), "an earlier answer would leave time for a retry")
		}
		require.Zero(t, measureDelay(apierror.New(apierror.KeyDisabled, "disabled"), time.Second))
		// The first signature pays for the held refusals.
		for range 2 {
			require.Zero(t, measureDelay(nil, time.Second))
		}
		for range refusalsPerSignature {
			require.Zero(t, measureDelay(refusal, time.Second))
		}
		for range 10 * refusalBurst {
			require.Equal(t, time.Second, measureDelay(refusal, time.Second))
		}
		// The length of an overload does not delay the return of prompt refusals.
		for range refusalBurst/refusalsPerSignature + 1 {
			measureDelay(nil, time.Second)
		}
		require.Zero(t, measureDelay(refusal, time.Second))

		s = &Server{}
		for range 4 * refusalBurst {
			require.Zero(t, measureDelay(refusal, time.Minute))
		}
		require.Equal(t, 1500*time.Millisecond, measureDelay(refusal, time.Minute))
	})
}
