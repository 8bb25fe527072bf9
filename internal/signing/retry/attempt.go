package retry

import (
	"context"
	"time"
)

const (
	// MaxHedgeDelay lets a request pass 3 silent members within its timeout.
	MaxHedgeDelay = 300 * time.Millisecond
	// MinFailoverTimeout is the least time after which an attempt counts as lost.
	MinFailoverTimeout = 100 * time.Millisecond
)

// Reason says why an attempt starts.
type Reason uint8

// The reasons for an attempt.
const (
	First Reason = iota
	Hedge
	Failover
	ReasonCount
)

type repeatedKey struct{}

// MarkRepeated returns the context of an attempt whose request another member holds or has refused.
func MarkRepeated(ctx context.Context) context.Context {
	return context.WithValue(ctx, repeatedKey{}, true)
}

// IsRepeated reports whether ctx is from MarkRepeated. The metrics omit the refusal of such an attempt.
func IsRepeated(ctx context.Context) bool { return ctx.Value(repeatedKey{}) != nil }
