package placement_test

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/server/apiserver"
	"github.com/dilmun-keyvault/dilmun/internal/testing/apitest"
)

func TestLookupOfAnUnusedLabelWritesToNoLog(t *testing.T) {
	c := startLogCluster(t)
	for home := range uint16(logCount) {
		expected := c.logs[home].State.Index
		_, err := c.clients["read"].FindKey(t.Context(), client.Ed25519, c.findName("unused", home))
		require.Equal(t, client.CodeKeyNotFound, client.GetErrorCode(err), err)
		c.logs[home].Lock()
		require.Equal(t, expected, c.logs[home].State.Index)
		c.logs[home].Unlock()
	}
}

type countingBackend struct {
	apiserver.Backend
	submitCount *atomic.Int64
}

func (b countingBackend) Submit(ctx context.Context, request *auth.Request) (member.Reply, error) {
	b.submitCount.Add(1)
	return b.Backend.Submit(ctx, request)
}

func TestLookupInTheHomeGroupAsksNoOtherNode(t *testing.T) {
	var submitCount atomic.Int64
	c := startLogCluster(t, func(config *apiserver.Config) { config.Backend = countingBackend{config.Backend, &submitCount} })
	_, err := c.sdk.WithNode(0).FindKey(t.Context(), client.Ed25519, c.findName("unused", 0))
	require.Equal(t, client.CodeKeyNotFound, client.GetErrorCode(err), err)
	require.EqualValues(t, 1, submitCount.Load())
}

// fullBackend reports that its group can generate no keys, if isFull is set.
type fullBackend struct {
	apiserver.Backend
	isFull *atomic.Bool
}

func (b fullBackend) GetStatus() member.Status {
	status := b.Backend.GetStatus()
	if b.isFull.Load() {
		status.IsFull, status.SpareEd25519Keys = true, 0
	}
	return status
}

func TestCreationForAFullGroupAddsItToNoRoute(t *testing.T) {
	var isFull atomic.Bool
	c := startLogCluster(t, func(config *apiserver.Config) {
		if config.Node/seat.Count == 1 {
			config.Backend = fullBackend{config.Backend, &isFull}
		}
	})
	finished := client.CreateOptions{RequestID: c.findName("finished", 0), Group: new(1)}
	expected := c.requireKeyID(finished)
	isFull.Store(true)
	for _, finished.Label = range []string{"", c.findName("added", 2)} {
		require.Equal(t, expected, c.requireKeyID(finished))
	}

	creations := []client.CreateOptions{
		{Label: c.findName("label", 0)}, {RequestID: c.findName("id", 2)}, {Label: c.findName("both", 0), RequestID: c.findName("both", 2)},
	}
	for _, options := range creations {
		options.Group = new(1)
		c.requireRejection(client.CodeNoCapacity, options)
	}
	c.setGroupNetwork(1, apitest.Refusing)
	for _, options := range creations {
		options.Group = new(0)
		c.requireKeyID(options)
	}
}
