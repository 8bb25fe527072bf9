package placement

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
)

const (
	// maxBatchDelay bounds the time for which one batch delays the next.
	maxBatchDelay = 100 * time.Millisecond
	// maxBatchSize, in bytes, keeps a batch within the size limit of a request.
	maxBatchSize = 64 << 10
)

// batchQueue collects the next batch while one is in flight, so an idle queue adds no delay. Its zero value is ready for use.
type batchQueue[Item, Result any] struct {
	mutex     sync.Mutex
	waiting   []*queuedItem[Item, Result]
	isRunning bool
}

type queuedItem[Item, Result any] struct {
	item Item
	size int
	// done is closed once result and err are set.
	done   chan struct{}
	result Result
	err    error
}

// batchSender returns one result per item. It must end by itself.
type batchSender[Item, Result any] func([]Item) ([]Result, error)

// waitForBatch returns the result of an item of size bytes, or the error of its batch or of ctx.
func (q *batchQueue[Item, Result]) waitForBatch(ctx context.Context, item Item, size int, sendBatch batchSender[Item, Result]) (result Result, err error) {
	queued := &queuedItem[Item, Result]{item: item, size: size, done: make(chan struct{})}
	q.mutex.Lock()
	if q.waiting = append(q.waiting, queued); !q.isRunning {
		q.isRunning = true
		go q.sendBatches(sendBatch)
	}
	q.mutex.Unlock()
	select {
	case <-queued.done:
		return queued.result, queued.err
	case <-ctx.Done():
		return result, ctx.Err()
	}
}

// takeBatch returns nothing once the queue is empty. The next item then starts sendBatches again.
func (q *batchQueue[Item, Result]) takeBatch() (batch []*queuedItem[Item, Result]) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	count := 0
	for size := 0; count < min(len(q.waiting), groupstate.MaxEndorsedStepCount) && size < maxBatchSize; count++ {
		size += q.waiting[count].size
	}
	batch, q.waiting, q.isRunning = q.waiting[:count], slices.Clone(q.waiting[count:]), count > 0
	return batch
}

func (q *batchQueue[Item, Result]) sendBatches(sendBatch batchSender[Item, Result]) {
	for batch := q.takeBatch(); len(batch) > 0; batch = q.takeBatch() {
		go func() {
			items := make([]Item, len(batch))
			for i, queued := range batch {
				items[i] = queued.item
			}
			results, err := sendBatch(items)
			for i, queued := range batch {
				if queued.err = err; err == nil {
					queued.result = results[i]
				}
				close(queued.done)
			}
		}()
		select {
		case <-batch[len(batch)-1].done:
		case <-time.After(maxBatchDelay):
		}
	}
}
