package admission

import (
	"sync"
	"sync/atomic"

	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// RunBatch calls run, concurrently, for each request that is not nil. Per group it keeps no more in flight than an
// idle group grants, so no request spends its timeout behind the others. Once a group is overloaded
// or has no quorum, its remaining requests get that error as refusal, and must not be sent.
//
// announce is nil unless a client coordinates. It gets each group's first request, and the number that start at once.
func RunBatch(requests []*auth.Request, announce func(first *auth.Request, size int), run func(index int, refusal error) error) {
	indexesByGroup, credits := map[uint16][]int{}, WindowCost
	var flow Flow
	if announce != nil {
		flow.Coordinator = seat.Count
	}
	for index, request := range requests {
		if request != nil {
			indexesByGroup[request.KeyID.Group] = append(indexesByGroup[request.KeyID.Group], index)
			flow.Scheme = request.KeyID.Scheme
			credits = min(credits, WindowCost/flow.getCost())
		}
	}
	var workers sync.WaitGroup
	for _, indexes := range indexesByGroup {
		if announce != nil {
			announce(requests[indexes[0]], min(credits, len(indexes)))
		}
		var startedCount atomic.Int64
		var sharedRefusal atomic.Pointer[error]
		sharedRefusal.Store(new(error))
		for range min(credits, len(indexes)) {
			workers.Go(func() {
				for next := startedCount.Add(1) - 1; next < int64(len(indexes)); next = startedCount.Add(1) - 1 {
					err := run(indexes[next], *sharedRefusal.Load())
					if IsGroupRefusal(err) {
						sharedRefusal.Store(&err)
					}
				}
			})
		}
	}
	workers.Wait()
}

// IsGroupRefusal reports whether err also ends the remaining requests of its batch for that group.
func IsGroupRefusal(err error) bool {
	code := apierror.GetCode(err)
	return code == apierror.Overloaded || code == apierror.NoQuorum
}
