// Package retrybudget limits hedges and retries to a fraction of the requests,
// so that they cannot turn a slow service into an overloaded one.
package retrybudget

import "sync/atomic"

// Budget is unused as the zero value, and safe for concurrent use. Concurrent
// calls can exceed a limit by one retry each.
type Budget struct {
	// usage is in requests.
	usage atomic.Int64
}

// RecordRequest lowers the usage by one request.
func (b *Budget) RecordRequest() {
	if b.usage.Load() > 0 {
		b.usage.Add(-1)
	}
}

// TakeRetry raises the usage by requestsPerRetry and returns true, unless the
// usage exceeds maxUsage. maxUsage thus sets the size of a burst.
func (b *Budget) TakeRetry(requestsPerRetry, maxUsage int64) bool {
	if b.usage.Load() > maxUsage {
		return false
	}
	b.usage.Add(requestsPerRetry)
	return true
}
