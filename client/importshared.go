package client

import (
	"sync"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
)

const (
	// maxAdmittedImportCount keys per group are in progress in one client. That is one bulk import, and a batch of others.
	maxAdmittedImportCount = (maxImportBatchCount + 1) * importBatchSize
	// maxImportCallCount bounds the wait of a small import, and the memory that waiting calls take in the agent.
	maxImportCallCount = 1024
	importRetryAfter   = time.Second
)

// sharedImports is what the calls of ImportKeys on one session share. Its zero value is ready for use.
type sharedImports struct {
	mutex               sync.Mutex
	keyCount, callCount int
	// queues maps a group to its *importQueue, and pools a maskSource to its *maskPool.
	queues, pools sync.Map
}

type maskSource struct {
	group uint16
	curve curve.ID
}

// admitImport refuses a call with inputCount inputs at once, before they are parsed or take a slot. Otherwise the caller must call release.
func (c *Client) admitImport(inputCount int) (release func(), err error) {
	s, groupCount := &c.imports, c.GetGroupCount()
	count := min(inputCount, maxImportBatchCount*importBatchSize*groupCount)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if limit := maxAdmittedImportCount * groupCount; s.keyCount+count > limit || s.callCount == maxImportCallCount {
		return nil, apierror.NewOverloaded(importRetryAfter, "this client is importing %d keys in %d calls, and another with %d would exceed its limit of %d keys in %d calls",
			s.keyCount, s.callCount, count, limit, maxImportCallCount).WithOutcome(apierror.OutcomeRejected)
	}
	s.keyCount, s.callCount = s.keyCount+count, s.callCount+1
	return func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.keyCount, s.callCount = s.keyCount-count, s.callCount-1
	}, nil
}

func (c *Client) getImportQueue(group uint16) *importQueue {
	queue, isFound := c.imports.queues.Load(group)
	if !isFound {
		queue, _ = c.imports.queues.LoadOrStore(group, newImportQueue(&Client{session: c.session}, group))
	}
	return queue.(*importQueue)
}

func (c *Client) getMaskPool(group uint16, scheme Scheme) *maskPool {
	pool, _ := c.imports.pools.LoadOrStore(maskSource{group, scheme.GetCurve()}, &maskPool{queue: c.getImportQueue(group), scheme: scheme})
	return pool.(*maskPool)
}
