package retry

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
)

func countAllowed(take func() bool) (count int) {
	for take() {
		count++
	}
	return count
}

func TestBudgetStartsSmallAndOnlySuccessesRefillIt(t *testing.T) {
	var budget Budget
	require.Equal(t, initialBalance, countAllowed(budget.TakeHedge))
	for range 5 * attemptCost {
		budget.RecordSuccess(false)
	}
	require.Equal(t, 5, countAllowed(budget.TakeHedge))
	budget.RecordSuccess(true)
	require.Equal(t, 1, countAllowed(budget.TakeHedge))
	for range 10_000 {
		budget.RecordSuccess(false)
	}
	require.Equal(t, maxBalance, countAllowed(budget.TakeHedge))
	require.Equal(t, maxOverdraft, countAllowed(budget.TakeFailover))
}

func TestFallbacksRunOneAtATimeUntilOneSucceeds(t *testing.T) {
	var budget Budget
	countFallbacks := func(isTrialDue bool) int {
		return countAllowed(func() bool { return budget.StartFallback(isTrialDue) })
	}
	require.Zero(t, countFallbacks(false))
	require.Equal(t, 1, countFallbacks(true))
	budget.EndFallback(nil)
	require.Equal(t, 2, countFallbacks(false))
	budget.EndFallback(apierror.New(apierror.Unavailable, "scripted"))
	require.Zero(t, countFallbacks(true))
	budget.EndFallback(apierror.New(apierror.Unavailable, "scripted"))
	require.Zero(t, countFallbacks(false))
	require.Equal(t, 1, countFallbacks(true))
}

func TestOnlyAnOutageEndsTheFallbacks(t *testing.T) {
	for err, isOutage := range map[error]bool{
		apierror.New(apierror.KeyDisabled, "scripted"): false, apierror.New(apierror.RateLimited, "scripted"): false, context.Canceled: false,
		apierror.New(apierror.NoQuorum, "scripted"): true, apierror.New(apierror.Overloaded, "scripted"): true, context.DeadlineExceeded: true,
	} {
		var budget Budget
		require.True(t, budget.StartFallback(true))
		budget.EndFallback(nil)
		require.True(t, budget.StartFallback(false))
		budget.EndFallback(err)
		require.Equal(t, !isOutage, budget.StartFallback(false), err)
	}
}
