package requests

import (
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/control/deadline"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// Barrier tells whether a member's state has every change that was acknowledged before a request arrived. That holds once it has
// reached the indexes with which 3 peers answer a later query, because those 4 members include an acknowledger of each change.
// All waiting requests share one query. The zero value is ready for use.
type Barrier struct {
	// sequence numbers the last query. hasNewPoint is true if a ReadPoint needs the next, and isAwaited if one lacks answers.
	sequence               uint64
	hasNewPoint, isAwaited bool
	resendAt               time.Duration
	answers                [seat.Count]indexAnswer
}

// indexAnswer is a peer's applied index. serial is that of its machine in the roster.
type indexAnswer struct{ sequence, index, serial uint64 }

// ReadPoint is one request's wait at a Barrier. The zero value has not begun to wait.
type ReadPoint struct {
	sequence uint64
	// answers holds each peer's first answer from sequence on, so that a member that always lags reaches them.
	answers [seat.Count]indexAnswer
}

// IsPassed reports whether state is current as of the first call with point. Only the answers of peers count.
func (b *Barrier) IsPassed(point *ReadPoint, state *groupstate.State, peers seat.Set) bool {
	if point.sequence == 0 {
		point.sequence, b.hasNewPoint = b.sequence+1, true
	}
	reachedCount := 1
	for i := range peers.All() {
		answer := &point.answers[i]
		isValid := func() bool { return answer.sequence >= point.sequence && answer.serial == state.Roster.Serials[i] }
		if !isValid() {
			*answer = b.answers[i]
		}
		if isValid() && answer.index <= state.Index {
			reachedCount++
		}
	}
	b.isAwaited = b.isAwaited || reachedCount < seat.Threshold
	return reachedCount >= seat.Threshold
}

// StartQuery follows the calls of IsPassed. It returns the sequence number of a query that must go to all peers now, or 0.
func (b *Barrier) StartQuery(now time.Duration) uint64 {
	answered := seat.Full.Filter(func(i seat.Index) bool { return b.answers[i].sequence == b.sequence })
	isDue := b.isAwaited && now >= b.resendAt || b.hasNewPoint && answered.GetSize() >= seat.Threshold-1
	if b.isAwaited = false; !isDue {
		return 0
	}
	b.sequence, b.hasNewPoint, b.resendAt = b.sequence+1, false, now+deadline.ResendInterval
	return b.sequence
}

// ReceiveAnswer records the applied index of an authorized peer.
func (b *Barrier) ReceiveAnswer(from seat.Index, sequence, index uint64, state *groupstate.State) {
	if sequence > b.answers[from].sequence && sequence <= b.sequence {
		b.answers[from] = indexAnswer{sequence, index, state.Roster.Serials[from]}
	}
}
