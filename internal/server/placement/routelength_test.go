package placement_test

import (
	"context"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/server/apiserver"
)

// stepRecorder reports no spare keys, and records the number of each submitted step.
type stepRecorder struct {
	apiserver.Backend
	steps *sync.Map
}

func (r stepRecorder) GetStatus() member.Status {
	status := r.Backend.GetStatus()
	status.SpareEd25519Keys = 0
	return status
}

func (r stepRecorder) Submit(ctx context.Context, request *auth.Request) (member.Reply, error) {
	r.steps.Store(request.GetRoute().Step, true)
	return r.Backend.Submit(ctx, request)
}

// Every group reports that it can generate keys, and none does.
func TestRepeatedCreationWithoutCapacityKeepsItsRouteShort(t *testing.T) {
	t.Parallel()
	var steps sync.Map
	c := startLogCluster(t, func(config *apiserver.Config) { config.Backend = stepRecorder{config.Backend, &steps} })
	for group := range c.logs {
		c.logs[group].isFull.Store(true)
	}
	options := client.CreateOptions{Label: "user"}
	for range 10 {
		_, err := c.sdk.CreateKey(t.Context(), client.Ed25519, options)
		require.Equal(t, client.CodeNoCapacity, client.GetErrorCode(err), err)
	}
	_, hasLongRoute := steps.Load(uint32(4))
	require.False(t, hasLongRoute)
}
