package admission

import (
	"sync/atomic"
	"time"
)

const (
	// A node holds its refusals while they exceed refusalsPerSignature by more than refusalBurst.
	refusalsPerSignature = 2
	refusalBurst         = 512
	// maxHoldTime is the time within which every request gets an answer.
	maxHoldTime = 2 * time.Second
)

// Pacer limits the prompt refusals of clients that have no SDK, and so no credits. A refusal costs a tenth of a
// signature, so retries without a delay would otherwise take most of the CPU. It is safe for concurrent use.
type Pacer struct{ surplus atomic.Int64 }

// RecordSignature pays for refusals.
func (p *Pacer) RecordSignature() {
	if p.surplus.Load() > 0 {
		p.surplus.Add(-refusalsPerSignature)
	}
}

// RecordRefusal returns the time, from its arrival, for which a refused request must be held. Holding it for its whole
// timeout ends its retries. Any other comes back and prolongs the overload, so it is held only against endless retries.
// A timeout of 0 means none.
func (p *Pacer) RecordRefusal(timeout time.Duration) (holdTime time.Duration) {
	holdTime, limit := timeout, int64(refusalBurst)
	if timeout == 0 || timeout > maxHoldTime {
		holdTime, limit = maxHoldTime*3/4, 4*refusalBurst
	}
	if p.surplus.Load() < limit+refusalBurst && p.surplus.Add(1) <= limit {
		return 0
	}
	return holdTime
}
