package retry

import (
	"math"
	"time"
)

// The bounds of the delay before a member or a set of signers that has failed is asked again.
const (
	MinBackoff = 20 * time.Millisecond
	MaxBackoff = 250 * time.Millisecond
)

// ComputeBackoff returns MinBackoff for the first failure, and twice as much for each further one.
func ComputeBackoff(failureCount int) time.Duration {
	return time.Duration(min(math.Ldexp(float64(MinBackoff), failureCount-1), float64(MaxBackoff)))
}
