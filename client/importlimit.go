package client

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/dilmun-keyvault/dilmun/internal/api/apiwire"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
)

const (
	// The bulk imports of a client have at most maxBulkKeyCount keys per group in progress. That is one large call, and a batch of others.
	maxBulkKeyCount = (maxImportBatchCount + 1) * importBatchSize
	// Further calls wait for their turn, up to maxBurstKeyCount keys in all. One more shows overload, in which none waits.
	maxBurstKeyCount = 4 * maxBulkKeyCount
	// maxSmallKeyCount bounds the keys of its other imports, and so their wait, and the memory that waiting calls take in the agent.
	// While their callers leave before the result, the bound shrinks toward minSmallKeyCount, and each smallGrowthInterval other keys raise it by 1.
	minSmallKeyCount, maxSmallKeyCount, smallGrowthInterval = 128, 1024, 16
	importRetryAfter                                        = time.Second
	// importOverloadDuration is the time without a refusal that ends an overload. It exceeds importRetryAfter, so that retries continue one.
	importOverloadDuration = 3 * importRetryAfter
)

// isBulkImport reports whether the keys do not fit into one request. Bulk imports have a limit and queues of their own, so that they delay no small one.
func isBulkImport(keyCount int) bool { return keyCount > apiwire.MaxImportCount }

// importLimit bounds the imports of one session. Its zero value is ready for use.
type importLimit struct {
	mutex                       sync.Mutex
	bulkKeyCount, smallKeyCount int
	bulkRefusalTime             time.Time
	// smallReduction is subtracted from maxSmallKeyCount. smallCongestionTime is when a small call was last abandoned or refused.
	smallReduction      float64
	smallCongestionTime time.Time
	// running counts the keys per group of the bulk batches in progress.
	running *semaphore.Weighted
	// burst ends at the refusal of a bulk call, and with it the wait of those that have not started.
	burst    context.Context
	endBurst context.CancelFunc
}

// importTicket is the admission of one call.
type importTicket struct {
	groupCount int
	// running and burst are nil for a small import.
	running *semaphore.Weighted
	burst   context.Context
	// release takes the context of the call.
	release func(context.Context)
}

// admitCall refuses a call with inputCount inputs at once, before they are parsed or take a slot. Otherwise the caller must release the ticket.
func (l *importLimit) admitCall(inputCount, groupCount int) (*importTicket, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.running == nil {
		l.running = semaphore.NewWeighted(maxBulkKeyCount)
		l.burst, l.endBurst = context.WithCancel(context.Background())
	}
	count, ticket := min(inputCount, maxImportBatchCount*importBatchSize*groupCount), &importTicket{groupCount: groupCount}
	if time.Since(l.smallCongestionTime) >= importOverloadDuration {
		l.smallReduction = 0
	}
	admittedCount, limit := &l.smallKeyCount, maxSmallKeyCount-int(l.smallReduction)
	if isBulkImport(inputCount) {
		admittedCount, limit, ticket.running, ticket.burst = &l.bulkKeyCount, maxBulkKeyCount*groupCount, l.running, context.Background()
		if *admittedCount+count > limit && time.Since(l.bulkRefusalTime) >= importOverloadDuration {
			limit, ticket.burst = maxBurstKeyCount*groupCount, l.burst
		}
	}
	if *admittedCount+count > limit {
		if ticket.running != nil {
			l.endBurst()
			l.burst, l.endBurst = context.WithCancel(context.Background())
			l.bulkRefusalTime = time.Now()
		} else {
			l.smallCongestionTime = time.Now()
		}
		return nil, apierror.NewOverloaded(importRetryAfter, "this client is importing %d keys in calls of this size, and %d more would exceed its limit of %d",
			*admittedCount, count, limit).WithOutcome(apierror.OutcomeRejected)
	}
	*admittedCount += count
	ticket.release = func(ctx context.Context) {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if *admittedCount -= count; ticket.running == nil {
			l.adjustSmallLimit(count, ctx.Err() != nil)
		}
	}
	return ticket, nil
}

// adjustSmallLimit keeps the wait of small imports below the deadlines of their callers, which a cancellation also shows.
func (l *importLimit) adjustSmallLimit(keyCount int, isAbandoned bool) {
	if isAbandoned {
		l.smallReduction, l.smallCongestionTime = min(l.smallReduction+float64(keyCount), maxSmallKeyCount-minSmallKeyCount), time.Now()
	} else {
		l.smallReduction = max(l.smallReduction-float64(keyCount)/smallGrowthInterval, 0)
	}
}

// waitForTurn returns once a batch of keyCount keys may run. Only the first batch of a call can be refused.
func (t *importTicket) waitForTurn(ctx context.Context, keyCount int, isFirst bool) (endTurn func(), err error) {
	if t.running == nil {
		return func() {}, nil
	}
	waiting, cancel := context.WithCancel(ctx)
	defer cancel()
	if isFirst {
		defer context.AfterFunc(t.burst, cancel)()
	}
	weight := int64((keyCount + t.groupCount - 1) / t.groupCount)
	if t.running.Acquire(waiting, weight) == nil {
		return func() { t.running.Release(weight) }, nil
	} else if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	return nil, apierror.NewOverloaded(importRetryAfter, "the bulk imports of this client exceed its limit of %d keys per group", maxBurstKeyCount)
}
