// Package retry decides when a request gets an extra attempt. A coordinator uses it for
// its signers, and package routing for the members that it asks.
package retry

import "sync/atomic"

const (
	// A Budget counts successes. An extra attempt costs attemptCost of them.
	attemptCost = 10
	// These limits are in attempts. The overdraft lets a whole window of requests leave a member that has stopped.
	initialBalance = 3
	maxBalance     = 64
	maxOverdraft   = 256
)

// Budget bounds the extra attempts of one client to a tenth of its successes, so that they cannot
// turn a slow service into an overloaded one. The zero value is the small budget of a new
// client. It is safe for concurrent use; concurrent calls can exceed a limit by one attempt each.
type Budget struct {
	// change is the balance minus the initial one, in successes.
	change atomic.Int64
}

// RecordSuccess refills the budget. If an extra attempt gave the success, its cost is refunded.
func (b *Budget) RecordSuccess(isExtraAttempt bool) {
	amount := int64(1)
	if isExtraAttempt {
		amount += attemptCost
	}
	b.change.Add(min(amount, (maxBalance-initialBalance)*attemptCost-b.change.Load()))
}

// TakeHedge pays for an attempt that only saves time, if the balance covers it.
func (b *Budget) TakeHedge() bool { return b.takeAttempt(0) }

// TakeFailover pays for an attempt without which its request would fail. It may overdraw the budget.
func (b *Budget) TakeFailover() bool { return b.takeAttempt(-maxOverdraft) }

func (b *Budget) takeAttempt(minBalance int64) bool {
	if b.change.Load() < (minBalance+1-initialBalance)*attemptCost {
		return false
	}
	b.change.Add(-attemptCost)
	return true
}
