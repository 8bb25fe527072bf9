package retry

import "time"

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
