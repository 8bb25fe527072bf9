package placement

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/internal/api/routing"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// fetchAttested returns an answer whose digest 4 members of a group attest. At most 3 are corrupt, so it is the group's.
func fetchAttested[Answer any](ctx context.Context, s *Service, group uint16, isSheddable bool,
	send func(context.Context, *routing.Node) (Answer, [32]byte, *dilmunv1.Attestation, error),
) (Answer, error) {
	type report struct {
		answer Answer
		vote   routing.Vote
	}
	var answers [seat.Count]Answer
	var votes [seat.Count]routing.Vote
	var confirmed Answer
	_, err := routing.Run(ctx, s.config.Router, routing.Call[report]{
		Group: group, IsWrite: true, IsSheddable: isSheddable,
		Send: func(ctx context.Context, node *routing.Node) (report, error) {
			answer, digest, attestation, err := send(ctx, node)
			if err != nil {
				return report{}, err
			}
			vote, err := s.config.Rosters.VerifyAttestation(ctx, node, digest, attestation)
			return report{answer, vote}, err
		},
		Collect: func(node *routing.Node, received report) (missingCount int) {
			answers[node.GetSeat()], votes[node.GetSeat()] = received.answer, received.vote
			agreeing := s.config.Rosters.FindAgreement(group, &votes)
			for i := range agreeing.All() {
				confirmed = answers[i]
			}
			return seat.Threshold - agreeing.GetSize()
		},
	})
	return confirmed, err
}

// cachedValue holds the last successful result of a load. Concurrent callers share one load.
type cachedValue[Value any] struct {
	loads singleflight.Group

	mutex    sync.Mutex
	value    Value
	loadedAt time.Time
}

func findCachedValue[Value any](values *sync.Map, key any) *cachedValue[Value] {
	entry, isCached := values.Load(key)
	if !isCached {
		entry, _ = values.LoadOrStore(key, &cachedValue[Value]{})
	}
	return entry.(*cachedValue[Value])
}

// getValue calls load unless the value is younger than maxAge. load outlives ctx, so it must end by itself.
func (c *cachedValue[Value]) getValue(ctx context.Context, maxAge time.Duration, load func(context.Context) (Value, error)) (Value, error) {
	c.mutex.Lock()
	value, loadedAt := c.value, c.loadedAt
	c.mutex.Unlock()
	if !loadedAt.IsZero() && time.Since(loadedAt) < maxAge {
		return value, nil
	}
	results := c.loads.DoChan("", func() (any, error) {
		loaded, err := load(context.Background())
		if err == nil {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			c.value, c.loadedAt = loaded, time.Now()
		}
		return loaded, err
	})
	select {
	case result := <-results:
		return result.Val.(Value), result.Err
	case <-ctx.Done():
		return value, ctx.Err()
	}
}
