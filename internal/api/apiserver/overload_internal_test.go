package apiserver

import (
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
		measureDelay := func(err error) time.Duration {
			start := time.Now()
			s.paceRefusal(t.Context(), start, err)
			return time.Since(start)
		}
		for _, promptCount := range []int{refusalBurst, refusalsPerSignature} {
			for range promptCount {
				require.Zero(t, measureDelay(refusal))
			}
			require.Equal(t, coordinator.RequestTimeout, measureDelay(refusal))
			require.Zero(t, measureDelay(apierror.New(apierror.KeyDisabled, "disabled")))
			require.Zero(t, measureDelay(nil))
		}
	})
}
