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

// VerifyRequests verifies the signatures of untrusted commands' requests in parallel, so that CheckCommand and ApplyEntry need not.
func (s *State) VerifyRequests(requests []*auth.Request) {
	if s.topology == nil || len(requests) == 0 {
		return
	}
	if s.verdicts == nil {
		s.verdicts = new(verdictCache)
	}
	if len(requests) > 1 {
		// prepareRequest changes nothing but caches that have their own locks.
		processors.RunInParallel(len(requests), func(i int) { _, _ = s.prepareRequest(requests[i]) })
	}
}
