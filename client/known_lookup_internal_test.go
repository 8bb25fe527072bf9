package client

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/api/routing"
	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

// An idle home group gets 30 lookups per second. For every second one it waits for the key's group, which is down.
func TestLookupsInAStoppedGroupRefuseNoOtherLookup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout = routing.DefaultQuorumTimeout
		queue := newLookupQueue()
		var lookups sync.WaitGroup
		var refusalCount atomic.Int64
		for range 300 {
			lookups.Go(func() { queue.runLookup(t.Context(), timeout, func() { time.Sleep(timeout) }) })
			time.Sleep(time.Second / 30)
			lookups.Go(func() {
				if !queue.runLookup(t.Context(), timeout, func() { time.Sleep(5 * time.Millisecond) }) {
					refusalCount.Add(1)
				}
			})
			time.Sleep(time.Second / 30)
		}
		lookups.Wait()
		testenv.ExpectFailure(t, "A stopped group causes refusals of other lookups", func(t require.TestingT) { require.Zero(t, refusalCount.Load()) })
	})
}
