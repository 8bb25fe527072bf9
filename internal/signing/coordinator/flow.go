package coordinator

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/api/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/admission"
)

// initialCredits apply until a signer has replied, so that many new clients do not flood a group.
const initialCredits = 4

type flowID struct {
	credentialID string
	scheme       keyid.Scheme
}

// flow holds the requests of one credential and scheme, and the credits that the signers have granted them.
type flow struct {
	queue admission.Queue
	// maxBacklogTime is the expected wait at which the queue starts to shed.
	maxBacklogTime time.Duration

	mutex  sync.Mutex
	grants [seat.Count]int
	// late holds the signers that have missed an attempt and not replied since. With 4 of them the
	// queue is suspended, so that a coordinator stops at once when its whole group falls behind.
	late seat.Set
	// replyTime is when any signer last replied to an attempt.
	replyTime time.Time
}

func (s *Coordinator) getFlow(request *auth.Request) *flow {
	id := flowID{request.CredentialID, request.KeyID.Scheme}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.flows[id] == nil {
		f := &flow{queue: admission.Queue{MaxWaitingCount: admission.GetMaxBurst(id.scheme)}}
		// A member's callers retry, so its backlog must be short enough to drain within 2 s at 80% load.
		if f.maxBacklogTime = RequestTimeout; s.ownSeat != 0 {
			f.maxBacklogTime /= 4
		}
		for signer := range f.grants {
			f.grants[signer] = initialCredits
		}
		f.queue.SetCredits(f.grants[0], false)
		s.flows[id] = f
	}
	return s.flows[id]
}

// recordGrant takes a signer's answer, after latency, to the given demand.
func (f *flow) recordGrant(signer seat.Index, granted int, demand uint16, latency time.Duration, now time.Time) {
	credits := f.updateCredits(func() {
		f.grants[signer], f.late, f.replyTime = cmp.Or(granted, f.grants[signer]), f.late.Without(signer), now
	})
	credits = max(credits, granted)
	if waitingCount := int(demand) - credits; latency*time.Duration(waitingCount) > f.maxBacklogTime*time.Duration(credits) {
		f.queue.StartShedding()
	}
}

func (f *flow) getTimeSinceReply(now time.Time) time.Duration {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return now.Sub(f.replyTime)
}

func (f *flow) recordMiss(late seat.Set) { f.updateCredits(func() { f.late |= late }) }

func (f *flow) updateCredits(change func()) (credits int) {
	f.mutex.Lock()
	change()
	// 3 corrupt or stopped signers can neither raise the fourth highest grant nor lower it.
	grants, isSuspended := f.grants, f.late.GetSize() >= seat.Threshold
	f.mutex.Unlock()
	slices.Sort(grants[:])
	credits = grants[seat.Count-seat.Threshold]
	f.queue.SetCredits(credits, isSuspended)
	return credits
}
