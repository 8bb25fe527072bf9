package placement

import (
	"context"
	"fmt"
	"math"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/dilmun-keyvault/dilmun/internal/api/routing"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
)

const (
	// backgroundRetryDelay separates the attempts of the work that no request waits for.
	backgroundRetryDelay = time.Second
	// noExpiry is the maxAge of a cached value that never changes.
	noExpiry = time.Duration(math.MaxInt64)
)

// fetchAttested returns the answer that 4 members of a group attest, and their signatures.
func fetchAttested[Answer any](ctx context.Context, s *Service, call routing.Call[routing.Vote[Answer]]) (confirmed Answer, signatures *roster.Signatures, err error) {
	var tally routing.Tally[Answer]
	call.IsWrite, call.QuorumTimeout = true, routing.ComputeQuorumTimeout(ctx)
	tally.RequireAgreement(s.config.Router, &call)
	_, err = routing.Run(ctx, s.config.Router, call)
	signatures = new(roster.Signatures)
	for i := range tally.Agreeing.All() {
		confirmed, signatures[i] = tally.Votes[i].Answer, tally.Votes[i].Attestation.GetSignature()
	}
	return confirmed, signatures, err
}

// cache holds the last successful result of a load for each key. Concurrent callers share one load.
type cache[Key comparable, Value any] struct {
	loads singleflight.Group
	// entries maps a Key to its cacheEntry[Value].
	entries sync.Map
}

type cacheEntry[Value any] struct {
	value    Value
	loadedAt time.Time
}

func (c *cache[Key, Value]) getEntry(key Key) (entry cacheEntry[Value], isCached bool) {
	stored, _ := c.entries.Load(key)
	entry, isCached = stored.(cacheEntry[Value])
	return entry, isCached
}

// getValue calls load unless the value is younger than maxAge. load outlives ctx, so it must end by itself.
func (c *cache[Key, Value]) getValue(ctx context.Context, key Key, maxAge time.Duration, load func(context.Context) (Value, error)) (Value, error) {
	last, isCached := c.getEntry(key)
	if isCached && time.Since(last.loadedAt) < maxAge {
		return last.value, nil
	}
	select {
	case result := <-c.loads.DoChan(fmt.Sprint(key), func() (any, error) {
		loaded, err := load(context.Background())
		if err == nil {
			c.entries.Store(key, cacheEntry[Value]{loaded, time.Now()})
		}
		return loaded, err
	}):
		return result.Val.(Value), result.Err
	case <-ctx.Done():
		return last.value, ctx.Err()
	}
}
