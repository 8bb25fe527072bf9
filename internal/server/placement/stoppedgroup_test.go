package placement_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/server/apiserver"
)

// stoppableBackend answers no request once isStopped is true.
type stoppableBackend struct {
	apiserver.Backend
	isStopped *atomic.Bool
}

func (b stoppableBackend) Submit(ctx context.Context, step *auth.Request) (member.Reply, error) {
	if b.isStopped.Load() {
		<-ctx.Done()
		return member.Reply{}, ctx.Err()
	}
	return b.Backend.Submit(ctx, step)
}

// Group 0 refers more lookups to the stopped group 1 than the 256 that a client runs in one group.
func TestLookupsInAStoppedGroupRefuseNoOtherLookup(t *testing.T) {
	t.Parallel()
	var isStopped atomic.Bool
	c := startLogCluster(t, func(config *apiserver.Config) {
		if config.Node >= seat.Count {
			config.Backend = stoppableBackend{config.Backend, &isStopped}
		}
	})
	homeLabel, referredLabel := c.findName("home", 0), c.findName("referred", 0)
	c.requireKeyID(client.CreateOptions{Label: homeLabel, Group: new(0)})
	c.requireKeyID(client.CreateOptions{Label: referredLabel, Group: new(1)})
	isStopped.Store(true)

	sdk := c.NewClient(client.Options{Timeout: time.Hour})
	ctx, cancel := context.WithCancel(t.Context())
	var lookups sync.WaitGroup
	defer lookups.Wait()
	defer cancel()
	for index := range 300 {
		lookups.Go(func() { _, _ = sdk.FindKey(ctx, client.Ed25519, referredLabel) })
		limited, cancelLookup := context.WithTimeout(ctx, 30*time.Second)
		_, err := sdk.FindKey(limited, client.Ed25519, homeLabel)
		cancelLookup()
		require.NoError(t, err, "lookup %d", index)
	}
}
