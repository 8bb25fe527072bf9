package routing

import (
	"sync"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/admission"
)

const (
	// successesPerRefusal is the ratio at which the window of a throttle is stable.
	successesPerRefusal = 10
	// maxWindow is the burst that a client holds if it coordinates by itself. The members would verify and queue 7 times as many, in vain.
	maxWindow = admission.MaxWaitingCount + admission.WindowCost
)

type throttleID struct {
	credentialID string
	scheme       keyid.Scheme
}

// throttle bounds the signatures that one credential has in flight through the members of an overloaded group, which would
// otherwise spend most of its CPU time on refusals. Its window is maxWindow until 4 members have just answered Overloaded,
// so corrupt members cannot make it refuse a burst on an idle group.
type throttle struct {
	mutex        sync.Mutex
	runningCount int
	// keyCounts holds the running calls by key.
	keyCounts map[keyid.ID]int
	// window applies until endTime, which each refusal by the group or by the throttle postpones.
	window  float64
	endTime time.Time
	// refusalTimes holds when each member last answered Overloaded.
	refusalTimes [seat.Count]time.Time
}

func (r *Router) getThrottle(request *auth.Request) *throttle {
	throttles, id := &r.getGroup(request.GetGroup()).throttles, throttleID{request.CredentialID, request.KeyID.Scheme}
	t, isKnown := throttles.Load(id)
	if !isKnown {
		t, _ = throttles.LoadOrStore(id, &throttle{keyCounts: map[keyid.ID]int{}})
	}
	return t.(*throttle)
}

// admitCall reports whether a call may start, which must then call finishCall. A key
// that is not the busiest may use a second window, so that a hot key excludes no other.
func (t *throttle) admitCall(key keyid.ID) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Now()
	if !now.Before(t.endTime) {
		t.window = maxWindow
	}
	if window := int(t.window); t.runningCount >= min(2*window, maxWindow+admission.WindowCost) || t.runningCount >= window && t.isBusiestKey(key) {
		t.endTime = now.Add(admission.RetryAfter)
		return false
	}
	t.runningCount++
	t.keyCounts[key]++
	return true
}

// isBusiestKey reports whether key has a running call, and no other key has more. It needs the mutex.
func (t *throttle) isBusiestKey(key keyid.ID) bool {
	ownCount := t.keyCounts[key]
	for _, count := range t.keyCounts {
		if count > ownCount {
			return false
		}
	}
	return ownCount > 0
}

func (t *throttle) recordRefusal(member seat.Index) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.refusalTimes[member] = time.Now()
}

func (t *throttle) finishCall(key keyid.ID, err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.runningCount--
	if t.keyCounts[key]--; t.keyCounts[key] == 0 {
		delete(t.keyCounts, key)
	}
	switch now := time.Now(); {
	case err == nil:
		t.window = min(t.window+1.0/successesPerRefusal, maxWindow)
	case apierror.GetCode(err) == apierror.Overloaded &&
		seat.Full.Filter(func(i seat.Index) bool { return now.Sub(t.refusalTimes[i]) < admission.RetryAfter }).GetSize() >= seat.Threshold:
		// One batch always fits.
		t.window = max(min(float64(t.runningCount), t.window-1), float64(admission.GetMaxMemberCredits(key.Scheme)))
		t.endTime = now.Add(admission.RetryAfter)
	}
}
