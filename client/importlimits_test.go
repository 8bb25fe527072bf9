package client_test

import (
	"context"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// The 16 labels have homes in both groups, and group 1 has no quorum.
func TestImportReservesSlotsBesideAStoppedGroup(t *testing.T) {
	t.Parallel()
	var hasReservation atomic.Bool
	cluster := startImportCluster(t, 2, func(_ context.Context, group int, request *auth.Request) error {
		if group == 1 {
			return apierror.New(apierror.NoQuorum, "3 members are voting")
		} else if request.FindOnly {
			return errUnusedLabel
		}
		hasReservation.Store(true)
		return apierror.New(apierror.NoCapacity, "scripted")
	})
	_, err := cluster.NewClient(client.Options{}).ImportKeys(t.Context(), parseImports(t, 16), client.ImportOptions{StallTimeout: time.Second})
	require.True(t, hasReservation.Load(), "the error is %v", err)
}

// Only the nodes' topology has the rate limit.
func TestImportSizesItsCallsByTheCurrentRateLimit(t *testing.T) {
	t.Parallel()
	const rateLimit = 128
	var mutex sync.Mutex
	// The lookups of one call share the channel that ends it.
	callSizes, maxCallSize := map[<-chan struct{}]int{}, 0
	cluster := startImportCluster(t, 1, func(ctx context.Context, _ int, _ *auth.Request) error {
		mutex.Lock()
		defer mutex.Unlock()
		callSizes[ctx.Done()]++
		maxCallSize = max(maxCallSize, callSizes[ctx.Done()])
		return apierror.New(apierror.Conflict, "the label names another key").WithOutcome(apierror.OutcomeRejected)
	})
	cluster.PublishTopology(func(next *topology.Topology) { next.Credentials[0].RateLimit = rateLimit })
	_, err := cluster.NewClient(longTimeout).ImportKeys(t.Context(), parseImports(t, 64), client.ImportOptions{})
	mutex.Lock()
	defer mutex.Unlock()
	require.NoError(t, err)
	require.LessOrEqual(t, maxCallSize, rateLimit/seat.Threshold)
}

// Only the client's topology has the rate limit, so the nodes admit every lookup that it sends. A node with the limit refuses a
// call after it has taken tokens for a part of it, so calls beyond the limit use up the tokens that each needs from 4 members.
func TestImportRunsNoMoreLookupsThanItsRateLimit(t *testing.T) {
	t.Parallel()
	const rateLimit = 20
	var mutex sync.Mutex
	runningLabels := map[string]bool{}
	// No lookup is answered until this context ends.
	held, release := context.WithCancel(t.Context())
	defer release()
	startHold := sync.OnceFunc(func() { time.AfterFunc(2*time.Second, release) })
	cluster := startImportCluster(t, 1, func(_ context.Context, _ int, request *auth.Request) error {
		startHold()
		mutex.Lock()
		if held.Err() == nil {
			if runningLabels[request.Label] = true; len(runningLabels) > rateLimit {
				release()
			}
		}
		mutex.Unlock()
		<-held.Done()
		return apierror.New(apierror.Conflict, "the label names another key").WithOutcome(apierror.OutcomeRejected)
	})
	limited := cluster.SignTopology(func(next *topology.Topology) { next.Credentials[0].RateLimit = rateLimit })
	require.NoError(t, os.WriteFile(filepath.Join(filepath.Dir(cluster.ProfilePath), "topology.json"), limited.Document, 0o600))
	_, err := cluster.NewClient(client.Options{Timeout: 2 * time.Minute}).ImportKeys(t.Context(), parseImports(t, 64), client.ImportOptions{})
	mutex.Lock()
	defer mutex.Unlock()
	require.NoError(t, err)
	require.LessOrEqual(t, len(runningLabels), rateLimit)
}
