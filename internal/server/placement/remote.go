package placement

import (
	"context"
	"fmt"
	"math"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"
)

const (
	// backgroundRetryDelay separates the attempts of the work that no request waits for.
	backgroundRetryDelay = time.Second
	// noExpiry is the maxAge of a cached value that never changes.
	noExpiry = time.Duration(math.MaxInt64)
)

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
