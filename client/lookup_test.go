package client_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/server/apiserver"
	"github.com/dilmun-keyvault/dilmun/internal/testing/apitest"
)

// blockedBackend answers no request.
type blockedBackend struct{ apiserver.Backend }

func (blockedBackend) Submit(ctx context.Context, _ *auth.Request) (member.Reply, error) {
	<-ctx.Done()
	return member.Reply{}, ctx.Err()
}

func TestSurplusLookupsAreRefusedBeforeTheirTimeout(t *testing.T) {
	t.Parallel()
	cluster := apitest.StartCluster(t, 1, func(config *apiserver.Config) { config.Backend = blockedBackend{config.Backend} })
	sdk := cluster.NewClient(client.Options{Timeout: time.Hour})
	ctx, cancel := context.WithCancel(t.Context())
	var lookups sync.WaitGroup
	defer lookups.Wait()
	defer cancel()
	var refusalCount atomic.Int64
	for index := range client.MaxWaitingCount + 300 {
		lookups.Go(func() {
			if _, err := sdk.FindKey(ctx, client.Ed25519, fmt.Sprint(index)); ctx.Err() == nil && assert.Equal(t, client.CodeOverloaded, client.GetErrorCode(err), err) {
				refusalCount.Add(1)
			}
		})
	}
	require.Eventually(t, func() bool { return refusalCount.Load() > 0 }, time.Minute, 10*time.Millisecond)
}
