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

// successesPerRefusal is the ratio at which the window of a throttle is stable.
const successesPerRefusal = 10

type throttleID struct {
	credentialID string
	scheme       keyid.Scheme
}

// throttle bounds the signatures that one credential has in flight through the members of an overloaded group, which would
// otherwise spend most of its CPU time on refusals. It has no effect until 4 members have just answered Overloaded,
// so it refuses no burst on an idle group, and corrupt members cannot start it.
type throttle struct {
	mutex        sync.Mutex
	runningCount int
	// keyCounts holds the running calls by key.
	keyCounts map[keyid.ID]int
	// window applies until endTime, which each refusal by the group postpones.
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
	if window := int(t.window); t.runningCount >= window && time.Now().Before(t.endTime) && (t.runningCount >= 2*window || t.isBusiestKey(key)) {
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
		t.window += 1.0 / successesPerRefusal
	case apierror.GetCode(err) == apierror.Overloaded &&
		seat.Full.Filter(func(i seat.Index) bool { return now.Sub(t.refusalTimes[i]) < admission.RetryAfter }).GetSize() >= seat.Threshold:
		window := float64(t.runningCount)
		if now.Before(t.endTime) {
			window = min(window, t.window-1)
		}
		// One batch always fits.
		t.window = max(window, float64(admission.GetMaxMemberCredits(key.Scheme)))
		t.endTime = now.Add(admission.RetryAfter)
	}
}
