package retry

import (
	"testing"

	"github.com/stretchr/testify/require"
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
	budget.EndFallback(true)
	require.Equal(t, 2, countFallbacks(false))
	budget.EndFallback(false)
	require.Zero(t, countFallbacks(true))
	budget.EndFallback(false)
	require.Zero(t, countFallbacks(false))
	require.Equal(t, 1, countFallbacks(true))
}
