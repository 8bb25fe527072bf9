package repair

import (
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

const (
	maxRoundTimeout = time.Minute
	// roundTimeoutFactor is the ratio of a timeout to the duration of the last parts.
	roundTimeoutFactor = 3
)

// RoundTimer adapts the timeout of a round to the recipient's link, from one attempt to the next. The zero value is ready for use.
type RoundTimer struct {
	timeout time.Duration
	// slowHelpers have exceeded timeout since the last completed attempt.
	slowHelpers seat.Set
}

// GetTimeout returns the value for Recipient.Timeout.
func (t *RoundTimer) GetTimeout() time.Duration { return max(t.timeout, roundTimeout) }

// RecordAttempt records an attempt that has ended. The timeout doubles only once no 4 holders
// remain that have kept it, so a corrupt helper that can be avoided does not extend it.
func (t *RoundTimer) RecordAttempt(r *Recipient) {
	silent := r.getSilentPeers() & r.Session.Helpers
	switch {
	case silent == 0 && r.request.Round == RoundChecksum:
		*t = RoundTimer{timeout: min(t.timeout, roundTimeoutFactor*r.partsDuration)}
	case r.host.GetUptime()-r.roundStart >= r.Timeout:
		if t.slowHelpers |= silent; (r.holders &^ t.slowHelpers).GetSize() < seat.Threshold {
			*t = RoundTimer{timeout: min(2*t.GetTimeout(), maxRoundTimeout)}
		}
	}
}
