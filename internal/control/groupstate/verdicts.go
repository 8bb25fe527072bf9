package groupstate

import (
	"sync"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/base/processors"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
)

// recentCount is the least number of values that a recentValues keeps. It covers all requests that a group's members admit at once.
const recentCount = 8192

// recentValues keeps the last recentCount to 2*recentCount values. Its zero value is empty.
type recentValues[Value any] struct{ current, previous map[[32]byte]Value }

func (r *recentValues[Value]) findValue(key [32]byte) (value Value, isFound bool) {
	if value, isFound = r.current[key]; !isFound {
		value, isFound = r.previous[key]
	}
	return value, isFound
}

func (r *recentValues[Value]) addValue(key [32]byte, value Value) {
	if r.current == nil || len(r.current) == recentCount {
		r.previous, r.current = r.current, map[[32]byte]Value{}
	}
	r.current[key] = value
}

// verdictCache lets a member verify the owners' signatures and the import of a request once: at its admission, at the leader's check, or before its entry is applied.
// A key hashes the whole input of a verification, public keys included, so the cache changes no outcome. Package roster remembers the other signatures.
type verdictCache struct {
	mutex    sync.Mutex
	verdicts recentValues[func() error]
}

// verifyOnce returns the result of verify, which must depend on nothing but kind and input. A nil cache stores nothing.
func (c *verdictCache) verifyOnce(verify func() error, kind string, input ...any) error {
	if c == nil {
		return verify()
	}
	key := codec.ComputeDigest(kind, input...)
	c.mutex.Lock()
	getVerdict, isFound := c.verdicts.findValue(key)
	if !isFound {
		getVerdict = sync.OnceValue(verify)
		c.verdicts.addValue(key, getVerdict)
	}
	c.mutex.Unlock()
	return getVerdict()
}

// runOnRequests calls task for each of count untrusted requests in parallel. task may only read the state, apart from caches that have their own locks.
func (s *State) runOnRequests(count int, task func(index int)) {
	if s.verdicts == nil && count > 0 {
		s.verdicts = new(verdictCache)
	}
	processors.RunInParallel(count, task)
}

// VerifyRequests verifies the signatures of untrusted requests in parallel, so that CheckCommand and ApplyEntry need not.
func (s *State) VerifyRequests(requests []*auth.Request) {
	s.runOnRequests(len(requests), func(i int) {
		// A single request gains nothing from being prepared twice.
		if s.topology != nil && len(requests) > 1 {
			_, _ = s.prepareRequest(requests[i])
		}
	})
}

// RequestCheck holds the results of CheckCommand and CountRequiredSlots for one request.
type RequestCheck struct {
	Err               error
	RequiredSlotCount int
}

// CheckRequests checks untrusted requests in parallel, each as if it were the only command of the next entry.
func (s *State) CheckRequests(requests []*auth.Request) []RequestCheck {
	checks := make([]RequestCheck, len(requests))
	s.runOnRequests(len(requests), func(i int) {
		checks[i] = RequestCheck{s.CheckCommand(&Command{Request: requests[i]}), s.CountRequiredSlots(requests[i])}
	})
	return checks
}
