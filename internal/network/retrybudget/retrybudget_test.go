package retrybudget

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBudgetAllowsABurstAndThenAFractionOfTheRequests(t *testing.T) {
	var budget Budget
	for range 100 {
		budget.RecordRequest()
	}
	for range 3 {
		require.True(t, budget.TakeRetry(10, 20))
	}
	for range 10 {
		require.False(t, budget.TakeRetry(10, 20), "earlier requests do not enlarge the burst")
		budget.RecordRequest()
	}
	require.True(t, budget.TakeRetry(10, 20))
}
