// Package retry decides when a request gets an extra attempt. A coordinator uses it for
// its signers, and package routing for the members that it asks.
package retry

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/signing/admission"
)

const (
	// A Budget counts successes. An extra attempt costs attemptCost of them.
	attemptCost = 10
	// These limits are in attempts. The overdraft lets a whole window of requests leave a member that has stopped.
	initialBalance = 3
	maxBalance     = 64
	maxOverdraft   = admission.WindowCost
)

// Budget bounds the extra attempts of one client to a tenth of its successes, so that they cannot
// turn a slow service into an overloaded one. The zero value is the small budget of a new
// client. It is safe for concurrent use; concurrent calls can exceed a limit by one attempt each.
type Budget struct {
	// change is the balance minus the initial one, in successes.
	change atomic.Int64
	// fallbackCount counts the running fallbacks, and fallbackSuccessCount those that have succeeded since one failed.
	fallbackCount, fallbackSuccessCount atomic.Int64
	// spareHedges begins empty, at the first TakeHedgePastLag.
	spareHedges     *rate.Limiter
	spareHedgesOnce sync.Once
}

// StartFallback reports whether a request that reaches no 4 signers may ask a member. One at a time may if isTrialDue, and one more for each
// that has succeeded. Usually the group has no quorum either, and the fallbacks would take the CPUs that its members need to restart.
func (b *Budget) StartFallback(isTrialDue bool) bool {
	count, successCount := b.fallbackCount.Load(), b.fallbackSuccessCount.Load()
	return (isTrialDue || successCount > 0) && count <= successCount && b.fallbackCount.CompareAndSwap(count, count+1)
}

// EndFallback records the result of a fallback. A denial of the request, or its cancellation, shows no outage.
func (b *Budget) EndFallback(err error) {
	if err == nil {
		b.fallbackSuccessCount.Add(1)
	} else if code := apierror.GetCode(err); code.IsRetryable() && code != apierror.RateLimited || errors.Is(err, context.DeadlineExceeded) {
		b.fallbackSuccessCount.Store(0)
	}
	b.fallbackCount.Add(-1)
}

// RunFallback calls askMember, and EndFallback once. An error other than Overloaded shows no outage if another fallback has succeeded meanwhile.
//
// askMember calls recordDenial, from any goroutine, when a member denies the request. That ends the fallback as a success, because a
// client that reaches no 4 members to confirm the denial waits until its timeout and gets NoQuorum, although its members are in service.
func (b *Budget) RunFallback(askMember func(recordDenial func()) error) error {
	var isEnded atomic.Bool
	successCount := b.fallbackSuccessCount.Load()
	err := askMember(func() {
		if !isEnded.Swap(true) {
			b.EndFallback(nil)
		}
	})
	if isEnded.Swap(true) {
		return err
	}
	if err != nil && apierror.GetCode(err) != apierror.Overloaded && b.fallbackSuccessCount.Load() > successCount {
		b.fallbackCount.Add(-1)
	} else {
		b.EndFallback(err)
	}
	return err
}

// RecordSuccess refills the budget. If an extra attempt gave the success, its cost is refunded.
func (b *Budget) RecordSuccess(isExtraAttempt bool) {
	amount := int64(1)
	if isExtraAttempt {
		amount += attemptCost
	}
	b.addBalance(amount)
}

// RefundAttempts returns the cost of count extra attempts.
func (b *Budget) RefundAttempts(count int) { b.addBalance(int64(count) * attemptCost) }

func (b *Budget) addBalance(amount int64) {
	b.change.Add(min(amount, (maxBalance-initialBalance)*attemptCost-b.change.Load()))
}

// TakeHedge pays for an attempt that only saves time, if the balance covers it.
func (b *Budget) TakeHedge() bool { return b.takeAttempt(0) }

// TakeHedgePastLag is TakeHedge for an attempt of which some signers have answered, so that the group as a whole is not slow.
// It allows one more per second, because a light client has too few successes to pay for those.
func (b *Budget) TakeHedgePastLag(now time.Time) bool {
	b.spareHedgesOnce.Do(func() {
		b.spareHedges = rate.NewLimiter(1, initialBalance)
		b.spareHedges.AllowN(now, initialBalance)
	})
	return b.TakeHedge() || b.spareHedges.AllowN(now, 1)
}

// TakeFailover pays for an attempt without which its request would fail. It may overdraw the budget.
func (b *Budget) TakeFailover() bool { return b.takeAttempt(-maxOverdraft) }

func (b *Budget) takeAttempt(minBalance int64) bool {
	if b.change.Load() < (minBalance+1-initialBalance)*attemptCost {
		return false
	}
	b.change.Add(-attemptCost)
	return true
}
