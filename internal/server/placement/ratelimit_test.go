package placement_test

import (
	"context"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/server/apiserver"
)

func TestLookupCountsOnceTowardTheRateLimit(t *testing.T) {
	const rateLimit = 1
	c := startLogCluster(t)
	c.PublishTopology(func(next *topology.Topology) { next.FindCredential("read").RateLimit = rateLimit })
	// Each node of group 1 asks 4 members of group 0, which must not spend their limits.
	for _, node := range []int{7, 8, 9, 10, 0, 1, 2, 3} {
		_, err := c.clients["read"].WithNode(node).FindKey(t.Context(), client.Ed25519, c.findName("unused", 0))
		require.Equal(t, client.CodeKeyNotFound, client.GetErrorCode(err), err)
	}
}

// exclusiveLimit admits a batch after the first only once it has made requiredCount consecutive requests.
type exclusiveLimit struct {
	sync.Mutex
	batchIndex   uint32
	requestCount int
}

func (l *exclusiveLimit) admitBatch(batchIndex uint32) bool {
	const requiredCount = 9
	l.Lock()
	defer l.Unlock()
	if l.batchIndex != batchIndex {
		l.batchIndex, l.requestCount = batchIndex, 0
	}
	l.requestCount++
	return batchIndex == 0 || l.requestCount > requiredCount
}

type limitedBackend struct {
	apiserver.Backend
	limit *exclusiveLimit
}

func (b limitedBackend) Submit(ctx context.Context, request *auth.Request) (member.Reply, error) {
	if !b.limit.admitBatch(request.BatchIndex) {
		return member.Reply{}, apierror.New(apierror.RateLimited, "scripted")
	}
	return b.Backend.Submit(ctx, request)
}

func TestRateLimitedBatchesDoNotStarveEachOther(t *testing.T) {
	t.Parallel()
	var limit exclusiveLimit
	c := startLogCluster(t, func(config *apiserver.Config) { config.Backend = limitedBackend{config.Backend, &limit} })
	count := 3 * c.Nodes[0].GetTopology().Settings.ShardSize
	keys, err := c.sdk.CreateKeys(t.Context(), client.Ed25519, count, client.CreateOptions{RequestID: "bulk"})
	require.NoError(t, err)
	require.Len(t, keys, count)
}
