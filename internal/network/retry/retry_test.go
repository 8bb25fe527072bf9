package retry

import (
	"testing"
	"time"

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

func TestLateAttemptGetsASuccessor(t *testing.T) {
	for name, test := range map[string]struct {
		late       LateAttempt
		hasBalance bool
		reason     Reason
		isAllowed  bool
	}{
		"hedge":                       {LateAttempt{}, true, Hedge, true},
		"hedge without balance":       {LateAttempt{}, false, Hedge, false},
		"lost":                        {LateAttempt{Age: MinFailoverTimeout}, false, Failover, true},
		"queued in a congested group": {LateAttempt{Age: time.Minute, IsCongested: true}, true, Hedge, false},
		"stopped member":              {LateAttempt{IsUnresponsive: true, IsCongested: true}, false, Failover, true},
	} {
		hedger := Hedger{Budget: &Budget{}, InitialDelay: time.Millisecond}
		if !test.hasBalance {
			countAllowed(hedger.Budget.TakeHedge)
		}
		reason, isAllowed := hedger.TakeAttempt(test.late)
		require.Equal(t, []any{test.reason, test.isAllowed}, []any{reason, isAllowed}, name)
	}
}

func TestSlownessRaisesTheFailoverTimeout(t *testing.T) {
	hedger := Hedger{Budget: &Budget{}, InitialDelay: time.Millisecond}
	hedger.RecordSuccess(time.Second, false)
	require.Equal(t, MaxHedgeDelay, hedger.GetTiming().HedgeDelay)
	require.Greater(t, hedger.GetTiming().FailoverTimeout, 4*time.Second)
}
