package placement

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
)

// The second batch gets no answer.
func TestClaimsShareTheNextBatchAndOutlastAFailedOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var queue batchQueue[Claim, *auth.Request]
		batchSizes := make(chan int, 70)
		sendBatch := func(claims []Claim) (steps []*auth.Request, err error) {
			ctx, cancel := context.WithTimeout(t.Context(), claimBatchTimeout)
			defer cancel()
			if batchSizes <- len(claims); len(batchSizes) == 2 {
				<-ctx.Done()
			}
			for _, claim := range claims {
				steps = append(steps, claim.Request)
			}
			time.Sleep(time.Millisecond)
			return steps, ctx.Err()
		}
		var callers sync.WaitGroup
		isEndorsed := make([]bool, 70)
		for i := range isEndorsed {
			callers.Go(func() {
				step := new(auth.Request)
				endorsed, _ := queue.waitForBatch(t.Context(), Claim{Request: step}, 0, sendBatch)
				isEndorsed[i] = endorsed == step
			})
			synctest.Wait()
		}
		callers.Wait()
		require.Equal(t, []int{1, 64, 5, 0}, []int{<-batchSizes, <-batchSizes, <-batchSizes, len(batchSizes)})
		for i := range isEndorsed {
			require.Equal(t, i == 0 || i > 64, isEndorsed[i], i)
		}
	})
}
