package deadline

import (
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

const (
	// MinRequestTimeout is the timeout of a request on a fast link.
	MinRequestTimeout = 500 * time.Millisecond
	maxRequestTimeout = time.Minute
	// requestTimeoutFactor is the ratio of a timeout to the duration of the previous response.
	requestTimeoutFactor = 3
)

// RequestTimer times the requests of a download that has one in flight. Its timeout
// follows the speed of the link, so that repeated responses do not fill a slow one. The zero value is ready for use.
type RequestTimer struct {
	timeout, expiresAt time.Duration
	// source is the peer of the last request, which has no response while isPending is true.
	source    seat.Index
	isPending bool
	// awaited holds the peers that have not answered their last request, which was sent at sentAt.
	awaited seat.Set
	sentAt  [seat.Count]time.Duration
	// firstSentAt is the time of the first request since the last response.
	firstSentAt time.Duration
	durations   [seat.Count]time.Duration
}

// IsPending reports whether the last request has no response.
func (t *RequestTimer) IsPending() bool { return t.isPending }

// IsDue reports whether the last request has a response or has timed out.
func (t *RequestTimer) IsDue(now time.Duration) bool { return !t.isPending || now >= t.expiresAt }

// IsAwaited reports whether peer has been sent a request since its last response.
func (t *RequestTimer) IsAwaited(peer seat.Index) bool { return t.awaited.Has(peer) }

// GetTimeout returns the timeout of the next request.
func (t *RequestTimer) GetTimeout() time.Duration { return max(t.timeout, MinRequestTimeout) }

// ResetTimeout returns to MinRequestTimeout, for a download that has ended.
func (t *RequestTimer) ResetTimeout() { t.timeout, t.isPending = 0, false }

// StartRequest selects the peer for the next request from sources, which is not empty. It is the one that should finish first,
// by its last response and its entry in remainingCounts, the number of later requests. Equal peers alternate, so that none can stall a download.
func (t *RequestTimer) StartRequest(sources seat.Set, remainingCounts [seat.Count]int, now time.Duration) seat.Index {
	if t.isPending {
		t.durations[t.source] = max(t.durations[t.source], MinRequestTimeout) + t.GetTimeout()
	} else {
		t.firstSentAt = now
	}
	previous, shortest := t.source, time.Duration(0)
	for offset := range seat.Index(seat.Count) {
		i := (previous + 1 + offset) % seat.Count
		estimate := time.Duration(1+remainingCounts[i]) * max(t.durations[i], MinRequestTimeout)
		if sources.Has(i) && (shortest == 0 || estimate < shortest) {
			t.source, shortest = i, estimate
		}
	}
	// A response to a repeated request may answer its first copy.
	if !t.awaited.Has(t.source) || t.sentAt[t.source] < t.firstSentAt {
		t.sentAt[t.source] = now
	}
	t.isPending, t.awaited, t.expiresAt = true, t.awaited.With(t.source), now+t.GetTimeout()
	return t.source
}

// RecordResponse records a response that has advanced the download, also after its timeout.
func (t *RequestTimer) RecordResponse(from seat.Index, now time.Duration) {
	if t.awaited.Has(from) {
		t.durations[from] = min(now-t.sentAt[from], maxRequestTimeout)
		t.timeout = min(requestTimeoutFactor*t.durations[from], maxRequestTimeout)
		t.isPending, t.awaited = false, t.awaited.Without(from)
	}
}

// RecordFailure records an invalid or empty response. If it answers the last request, the next one is due.
func (t *RequestTimer) RecordFailure(from seat.Index) {
	t.isPending, t.awaited = t.isPending && from != t.source, t.awaited.Without(from)
}
