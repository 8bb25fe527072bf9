package placement

import (
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
)

const (
	// batchTimeout bounds the time for which one batch delays the next. Its claims are then sent alone.
	batchTimeout = time.Second
	// maxBatchSize, in bytes, keeps a batch within the size limit of a request.
	maxBatchSize = 64 << 10
)

// claimQueue has one batch of claims in flight, and collects the next meanwhile. The log verifies one endorsement per batch.
type claimQueue struct {
	mutex     sync.Mutex
	waiting   []queuedClaim
	isRunning bool
}

type queuedClaim struct {
	Claim
	size int
	// endorsed receives the step with its endorsement, or is closed.
	endorsed chan *auth.Request
}

// batchSender returns the endorsed step of each claim.
type batchSender func(context.Context, []Claim) ([]*auth.Request, error)

// waitForBatch returns the endorsed step of claim, or nil if its batch has failed or ctx has ended.
func (q *claimQueue) waitForBatch(ctx context.Context, claim Claim, sendBatch batchSender) *auth.Request {
	queued := queuedClaim{claim, proto.Size(claim.Message), make(chan *auth.Request, 1)}
	q.mutex.Lock()
	if q.waiting = append(q.waiting, queued); !q.isRunning {
		q.isRunning = true
		go q.sendBatches(sendBatch)
	}
	q.mutex.Unlock()
	select {
	case step := <-queued.endorsed:
		return step
	case <-ctx.Done():
		return nil
	}
}

// takeBatch returns nothing once the queue is empty. The next claim then starts sendBatches again.
func (q *claimQueue) takeBatch() (batch []queuedClaim) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	count := 0
	for size := 0; count < min(len(q.waiting), groupstate.MaxEndorsedStepCount) && size < maxBatchSize; count++ {
		size += q.waiting[count].size
	}
	batch, q.waiting, q.isRunning = q.waiting[:count], slices.Clone(q.waiting[count:]), count > 0
	return batch
}

func (q *claimQueue) sendBatches(sendBatch batchSender) {
	for batch := q.takeBatch(); len(batch) > 0; batch = q.takeBatch() {
		claims := make([]Claim, len(batch))
		for i, queued := range batch {
			claims[i] = queued.Claim
		}
		ctx, cancel := context.WithTimeout(context.Background(), batchTimeout)
		steps, err := sendBatch(ctx, claims)
		cancel()
		for i, queued := range batch {
			if err == nil {
				queued.endorsed <- steps[i]
			}
			close(queued.endorsed)
		}
	}
}
