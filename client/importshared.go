package client

import (
	"sync"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/api/apiwire"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
)

const (
	// The bulk imports of a client have at most maxBulkKeyCount keys per group in progress. That is one large call, and a batch of others.
	maxBulkKeyCount = (maxImportBatchCount + 1) * importBatchSize
	// maxSmallKeyCount bounds the keys of its other imports, and so their wait, and the memory that waiting calls take in the agent.
	maxSmallKeyCount = 1024
	importRetryAfter = time.Second
)

// isBulkImport reports whether the keys do not fit into one request. Bulk imports have a limit and queues of their own, so that they delay no small one.
func isBulkImport(keyCount int) bool { return keyCount > apiwire.MaxImportCount }

// sharedImports is what the calls of ImportKeys on one session share. Its zero value is ready for use.
type sharedImports struct {
	mutex                       sync.Mutex
	bulkKeyCount, smallKeyCount int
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
	admittedCount, limit := &s.smallKeyCount, maxSmallKeyCount
	if isBulkImport(inputCount) {
		admittedCount, limit = &s.bulkKeyCount, maxBulkKeyCount*groupCount
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if *admittedCount+count > limit {
		return nil, apierror.NewOverloaded(importRetryAfter, "this client is importing %d keys in calls of this size, and %d more would exceed its limit of %d",
			*admittedCount, count, limit).WithOutcome(apierror.OutcomeRejected)
	}
	*admittedCount += count
	return func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		*admittedCount -= count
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
