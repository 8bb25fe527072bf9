package routing

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/signing/retry"
)

// maxOverloadBackoff is about the time in which a group works off the changes that it has admitted.
const maxOverloadBackoff = 4 * time.Second

// ComputeOverloadBackoff returns the delay before the repetition of a change that has been refused overloadedCount times in a row.
// It doubles, so that the refusals of waiting clients leave the group its CPU time, and its second half is random, so that they do not return together.
func ComputeOverloadBackoff(overloadedCount int) time.Duration {
	limit := time.Duration(min(math.Ldexp(float64(retry.MinBackoff), overloadedCount-1), float64(maxOverloadBackoff)))
	return limit/2 + rand.N(limit/2)
}
