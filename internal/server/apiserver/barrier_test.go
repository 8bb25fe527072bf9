package apiserver_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/server/apiserver"
	"github.com/dilmun-keyvault/dilmun/internal/testing/apitest"
)

// barrierBackend calls onBarrier before each wait at the barrier.
type barrierBackend struct {
	apiserver.Backend
	onBarrier func()
}

func (b barrierBackend) Submit(ctx context.Context, request *auth.Request) (member.Reply, error) {
	if request.Operation == auth.ListKeys {
		b.onBarrier()
	}
	return b.Backend.Submit(ctx, request)
}

func TestSingleNodeReturnsNoOlderRecord(t *testing.T) {
	t.Parallel()
	var barrierCount atomic.Int64
	var catchesUp atomic.Bool
	cluster := apitest.StartCluster(t, 1, func(config *apiserver.Config) {
		node := config.Backend.(*apitest.Node)
		config.Backend = barrierBackend{node, func() {
			if barrierCount.Add(1); catchesUp.Load() {
				node.SetFaults(apitest.Faults{})
			}
		}}
	})
	ctx, sdk := t.Context(), cluster.NewClient(client.Options{Timeout: 30 * time.Second})
	creation := client.CreateOptions{RequestID: "wallet"}
	key, err := sdk.CreateKey(ctx, client.Ed25519, creation)
	require.NoError(t, err)
	single := cluster.NewClient(client.Options{}).WithNode(0)
	// The mock's log answers from its newest state, and a member from its own.
	lagging := apitest.Faults{IsLagging: true, AlterKeys: func(keys []keyring.Key) []keyring.Key {
		keys[0].State = keyring.KeyEnabled
		return keys
	}}
	for name, call := range map[string]func(*client.Client) (*client.Key, error){
		"read":              func(c *client.Client) (*client.Key, error) { return c.GetKey(ctx, key.ID) },
		"repeated creation": func(c *client.Client) (*client.Key, error) { return c.CreateKey(ctx, client.Ed25519, creation) },
		"change":            func(c *client.Client) (*client.Key, error) { return c.RefreshKey(ctx, key.ID) },
	} {
		barrierCount.Store(0)
		catchesUp.Store(false)
		_, err = sdk.EnableKey(ctx, key.ID)
		require.NoError(t, err)
		cluster.Nodes[0].SetFaults(lagging)
		_, err = sdk.DisableKey(ctx, key.ID)
		require.NoError(t, err)
		_, err = call(sdk)
		require.NoError(t, err, name)
		if name == "read" {
			_, err = sdk.WithNode(1).Sign(ctx, key.ID, nil, client.SignOptions{})
			require.Equal(t, client.CodeKeyDisabled, client.GetErrorCode(err))
		}
		require.Zero(t, barrierCount.Load(), "%s: neither a signature nor a compared answer waits at the barrier", name)

		_, err = call(single)
		require.Equal(t, client.CodeUnavailable, client.GetErrorCode(err), name)
		catchesUp.Store(true)
		record, err := call(sdk.WithNode(0))
		require.NoError(t, err, name)
		require.Equal(t, client.KeyDisabled, record.State, name)
	}
}
