package groupstate

import (
	"sync"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/base/processors"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/ownership"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

const (
	// recentCount is the least number of values that a recentValues keeps. It covers all requests that a group's members admit at once.
	recentCount = 8192
	// minPrefetchSize, in bytes, spares the entries of a light load the wake-ups of workers.
	minPrefetchSize = 8 << 10
	// maxWorkerCount workers verify 30,000 sign-ups per second.
	maxWorkerCount = 4
)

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

// verdictCache lets a member make each costly computation on a command or a record once: at its admission, at the leader's check, or before its entry is applied.
// A key hashes the whole input of a computation, public keys included, so the cache changes no outcome. Package roster remembers the other signatures.
type verdictCache struct {
	mutex    sync.Mutex
	verdicts recentValues[func() error]
	// expansion is that of the last key vector.
	expansion keyExpansion
	// waiting holds the tasks that no worker has begun, and workerCount counts the workers.
	waiting     []func()
	workerCount int
	// prefetchedIndex is that of the last call of PrefetchEntry. Only the state's goroutine uses it.
	prefetchedIndex uint64
}

// getVerdicts is for the state's goroutine, or for a task that it has started after a call of its own.
func (s *State) getVerdicts() *verdictCache {
	if s.verdicts == nil {
		s.verdicts = new(verdictCache)
	}
	return s.verdicts
}

// verifyOnce returns the result of verify, which must depend on nothing but kind and input.
func (c *verdictCache) verifyOnce(verify func() error, kind string, input ...any) error {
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

func (c *verdictCache) verifyOwners(request *auth.Request, clusterID string, rules ownership.Rules) error {
	return c.verifyOnce(func() error { return rules.VerifyCreation(request, clusterID) }, "owners", request, rules)
}

// verifySignatures fills the caches with the verdicts that need no state, under the latest rules, and reports whether the credential's signature is valid.
func (c *verdictCache) verifySignatures(request *auth.Request, current *topology.Topology) bool {
	if request.Authenticate(current) != nil {
		return false
	}
	if route := request.GetRoute(); request.Operation == auth.CreateKey && len(request.NewOwnerSignatures) > 0 && route.NextGroup == route.Group {
		_ = c.verifyOwners(request, current.ClusterID, ownership.Rules{})
	}
	return true
}

// startTask runs task in the background, or drops it if an entry's worth of tasks is waiting.
func (c *verdictCache) startTask(task func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.waiting) <= MaxCommandCount {
		c.waiting = append(c.waiting, task)
	}
	// One processor remains for signing.
	if c.workerCount < min(max(processors.GetMaxCount()-1, 1), maxWorkerCount) {
		c.workerCount++
		go func() {
			for task := c.takeTask(); task != nil; task = c.takeTask() {
				task()
			}
		}()
	}
}

// takeTask returns nil if the worker must end.
func (c *verdictCache) takeTask() (task func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.waiting) == 0 {
		c.waiting, c.workerCount = nil, c.workerCount-1
		return nil
	}
	task, c.waiting = c.waiting[0], c.waiting[1:]
	return task
}

// PrefetchRequest verifies the signatures of an untrusted request in the background, while the member waits for its disk and its peers. The request must not change.
func (s *State) PrefetchRequest(request *auth.Request) {
	if verdicts, current := s.getVerdicts(), s.topology; current != nil {
		verdicts.startTask(func() { verdicts.verifySignatures(request, current) })
	}
}

// PrefetchEntry is PrefetchRequest for the requests and the new keys of the uncertified entry at s.Index+1. It calls getData once per index.
func (s *State) PrefetchEntry(getData func() []byte) {
	verdicts, current := s.getVerdicts(), s.topology
	if current == nil || verdicts.prefetchedIndex == s.Index+1 {
		return
	}
	verdicts.prefetchedIndex = s.Index + 1
	if data := getData(); len(data) >= minPrefetchSize {
		verdicts.startTask(func() {
			entry, _ := DecodeEntry(data) // A malformed entry is empty.
			for _, request := range entry.listRequests() {
				verdicts.startTask(func() { verdicts.verifySignatures(request, current) })
			}
			if record := entry.Record; record != nil && record.Plan.Subject.IsKeygen() {
				_, _ = verdicts.expandKeys(record.Plan.Subject, record.KeyVector)
			}
		})
	}
}

// runOnRequests calls task for each of count untrusted requests in parallel. task may only read the state, apart from caches that have their own locks.
func (s *State) runOnRequests(count int, task func(index int)) {
	s.getVerdicts()
	processors.RunInParallel(count, task)
}

// VerifyRequests verifies the signatures of untrusted requests in parallel, so that their application need not.
func (s *State) VerifyRequests(requests []*auth.Request) {
	// A single request gains nothing from being verified twice.
	if s.topology == nil || len(requests) < 2 {
		return
	}
	s.runOnRequests(len(requests), func(i int) {
		if request := requests[i]; s.verdicts.verifySignatures(request, s.topology) && request.Operation == auth.CreateKey && s.checkEndorsement(request) == nil && request.Import != nil {
			_, _ = s.prepareImport(request, nil)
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
