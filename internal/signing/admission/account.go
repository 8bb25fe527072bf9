package admission

import "sync/atomic"

// MessageOverhead is charged per message in addition to its size, which bounds the number of messages.
const MessageOverhead = 16 << 10

// Account counts a resource that one sender holds. It is safe for concurrent use.
type Account struct{ usage atomic.Int64 }

// Charge adds amount to the usage, unless that would exceed budget.
func (a *Account) Charge(amount, budget int) (isCharged bool) {
	if a.usage.Add(int64(amount)) > int64(budget) {
		a.Release(amount)
		return false
	}
	return true
}

// Release undoes Charge.
func (a *Account) Release(amount int) { a.usage.Add(-int64(amount)) }

// GetUsage returns the sum of the charges.
func (a *Account) GetUsage() int { return int(a.usage.Load()) }
