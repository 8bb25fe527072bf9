package client

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/api/routing"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

const (
	// maxAffinityCount is a quarter of the backlog at which a member refuses creations.
	maxAffinityCount = 64
	// maxAffinityAge keeps a slow member from getting more than its share of the creations.
	maxAffinityAge = time.Second
)

// affinities sends the concurrent creations of a group to one member, which batches their steps in other groups. Its zero value is ready for use.
type affinities struct {
	mutex   sync.Mutex
	byGroup map[uint16]*affinity
}

type affinity struct {
	member       seat.Index
	startTime    time.Time
	runningCount atomic.Int64
	hasFailed    atomic.Bool
}

func (a *affinity) isOpen() bool {
	count := a.runningCount.Load()
	return count > 0 && count < maxAffinityCount && !a.hasFailed.Load() && time.Since(a.startTime) < maxAffinityAge
}

// preferMember makes call ask the member of the running creations first. The caller runs release once the call has ended.
func (a *affinities) preferMember(call *routing.Call[routing.Vote[keyReport]]) (release func()) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.byGroup == nil {
		a.byGroup = map[uint16]*affinity{}
	}
	current := a.byGroup[call.Group]
	if current == nil {
		current = &affinity{member: rand.N[seat.Index](seat.Count)}
	}
	if !current.isOpen() {
		current = &affinity{member: (current.member + 1) % seat.Count, startTime: time.Now()}
		a.byGroup[call.Group] = current
	}
	send := call.Send
	call.Preferred, call.Send = seat.NewSet(current.member), func(ctx context.Context, node *routing.Node) (routing.Vote[keyReport], error) {
		vote, err := send(ctx, node)
		if err != nil && node.GetSeat() == current.member {
			current.hasFailed.Store(true)
		}
		return vote, err
	}
	current.runningCount.Add(1)
	return func() { current.runningCount.Add(-1) }
}
