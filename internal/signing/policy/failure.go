package policy

import (
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/retry"
)

const (
	timeoutsPerFailurePeriod = 8
	// MaxFailurePeriod bounds the period of a failure, which doubles with each repetition.
	MaxFailurePeriod = 10 * time.Second
	// FlagPeriod is that of provably invalid data.
	FlagPeriod = 10 * time.Minute
)

type failure struct {
	time   time.Time
	period time.Duration
	// sequence orders the failures. It outlasts period, so that a search for an honest set continues across requests.
	sequence int64
	// silentTime is when one member of a pair last reported that the other sent nothing.
	silentTime time.Time
}

func (f *failure) isActive(now time.Time) bool { return now.Sub(f.time) < f.period }

// failureTable holds the last failure of each member, pair and set of 4. A signer set inherits those of its
// subsets. What a member claims is recorded only for subsets that contain it, so no lie affects an honest set.
type failureTable struct {
	failures [seat.Full + 1]failure
	// endTime is when the last failure expires.
	endTime      time.Time
	lastSequence int64
	// lastSilentTime is the latest silentTime.
	lastSilentTime time.Time
	// surveyTime is when all signers should have sent their latest report on members outside an attempt.
	surveyTime time.Time
}

func (t *failureTable) addFailure(members seat.Set, minPeriod time.Duration, now time.Time) {
	f := &t.failures[members]
	if !f.isActive(now) {
		f.period = min(2*f.period, MaxFailurePeriod)
	}
	t.lastSequence++
	f.time, f.period, f.sequence = now, max(f.period, minPeriod), t.lastSequence
	if now.Add(f.period).After(t.endTime) {
		t.endTime = now.Add(f.period)
	}
}

// clearFailures follows a signature. A flag stays.
func (t *failureTable) clearFailures(signers seat.Set, now time.Time) {
	for subset := signers; subset != 0; subset = (subset - 1) & signers {
		if f := &t.failures[subset]; f.period != FlagPeriod || !f.isActive(now) {
			*f = failure{}
		}
	}
}

// getRecency returns the sequence of the latest active failure of a subset of signers, or 0.
func (t *failureTable) getRecency(signers seat.Set, now time.Time) (recency int64) {
	for subset := signers; subset != 0 && now.Before(t.endTime); subset = (subset - 1) & signers {
		if f := &t.failures[subset]; f.period != 0 && f.isActive(now) {
			recency = max(recency, f.sequence)
		}
	}
	return recency
}

// hasSilentLink reports whether a link between signers was reported as silent within RequestTimeout, and has not carried a signature after that.
func (t *failureTable) hasSilentLink(signers seat.Set, now time.Time) bool {
	since := now.Add(-RequestTimeout)
	for subset := signers; subset != 0 && t.lastSilentTime.After(since); subset = (subset - 1) & signers {
		if t.failures[subset].silentTime.After(since) {
			return true
		}
	}
	return false
}

// getFailurePeriod returns the first period of a failure, in which a request can try several other sets.
func (m *Machine) getFailurePeriod(a *attempt) time.Duration {
	timeout := retry.MinFailoverTimeout
	if a != nil {
		timeout = max(timeout, m.getTiming(a).expected)
	}
	return min(timeoutsPerFailurePeriod*timeout, MaxFailurePeriod)
}

// blameLinks records a failure of reporter together with each of peers. a is nil if the attempt is unknown.
func (m *Machine) blameLinks(a *attempt, reporter seat.Index, peers seat.Set) {
	for peer := range (peers & seat.Full.Without(reporter)).All() {
		m.failures.addFailure(seat.NewSet(reporter, peer), m.getFailurePeriod(a), m.now)
	}
}
