package retry

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
)

func TestFailureBesideASuccessDoesNotEndTheFallbacks(t *testing.T) {
	for _, test := range []struct {
		code                            apierror.Code
		hasConcurrentSuccess, isAllowed bool
	}{{apierror.NoQuorum, true, true}, {apierror.NoQuorum, false, false}, {apierror.Overloaded, true, false}} {
		var budget Budget
		runSuccessfulFallback := func() {
			require.True(t, budget.StartFallback(true))
			require.NoError(t, budget.RunFallback(func(func()) error { return nil }))
		}
		runSuccessfulFallback()
		require.True(t, budget.StartFallback(false))
		err := budget.RunFallback(func(func()) error {
			if test.hasConcurrentSuccess {
				runSuccessfulFallback()
			}
			return apierror.New(test.code, "scripted")
		})
		require.Equal(t, test.code, apierror.GetCode(err))
		require.Zero(t, budget.fallbackCount.Load())
		require.Equal(t, test.isAllowed, budget.StartFallback(false), "%+v", test)
	}
}

func TestDenialEndsAFallbackBeforeItsTimeout(t *testing.T) {
	var budget Budget
	var recordLateDenial func()
	require.True(t, budget.StartFallback(true))
	err := budget.RunFallback(func(recordDenial func()) error {
		require.False(t, budget.StartFallback(true))
		recordDenial()
		recordDenial()
		require.Zero(t, budget.fallbackCount.Load())
		return apierror.New(apierror.NoQuorum, "scripted")
	})
	require.Equal(t, apierror.NoQuorum, apierror.GetCode(err))
	require.True(t, budget.StartFallback(false))

	require.Error(t, budget.RunFallback(func(recordDenial func()) error {
		recordLateDenial = recordDenial
		return apierror.New(apierror.NoQuorum, "scripted")
	}))
	recordLateDenial()
	require.Zero(t, budget.fallbackCount.Load())
	require.False(t, budget.StartFallback(false), "a denial after the end of its fallback has no effect")
}
