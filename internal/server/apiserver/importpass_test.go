package apiserver_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/api/dilmun/v1/dilmunv1connect"
	"github.com/dilmun-keyvault/dilmun/internal/api/apiwire"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/server/apiserver"
	"github.com/dilmun-keyvault/dilmun/internal/testing/apitest"
)

// callCounter counts the calls that bring a creation to a log.
type callCounter struct {
	mutex sync.Mutex
	// calls is keyed by the channel that ends a call, which its steps share.
	calls map[<-chan struct{}]bool
}

func (c *callCounter) countCalls() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.calls)
}

func (c *callCounter) wrapBackend(config *apiserver.Config) {
	config.Backend = countedBackend{config.Backend, c}
}

type countedBackend struct {
	apiserver.Backend
	*callCounter
}

func (b countedBackend) Submit(ctx context.Context, request *auth.Request) (member.Reply, error) {
	b.mutex.Lock()
	if request.Operation == auth.CreateKey {
		b.calls[ctx.Done()] = true
	}
	b.mutex.Unlock()
	return b.Backend.Submit(ctx, request)
}

// The labels have their home in group 0, and their slots in group 1, as half of them do after that was added.
func TestImportCallPassesToAnotherGroupAsOneBatch(t *testing.T) {
	t.Parallel()
	counter := &callCounter{calls: map[<-chan struct{}]bool{}}
	cluster := apitest.StartCluster(t, 2, counter.wrapBackend)
	cluster.PublishTopology(func(next *topology.Topology) { next.Credentials[0].IsImporter = true })
	message := &dilmunv1.CreateImportsRequest{}
	for i := 0; len(message.Creations) < apiwire.MaxImportCount; i++ {
		request := &auth.Request{
			Operation: auth.CreateKey, Scheme: keyid.Ed25519, Count: 1, BatchSize: 1, Label: fmt.Sprint("user-", i), Group: 1, HasGroup: true,
			RequestID: fmt.Sprint(auth.GeneratedIDPrefix, i), ExpiresAtMS: time.Now().Add(auth.MaxLifetime / 2).UnixMilli(),
			Import: &auth.Import{PublicKey: make([]byte, 32), Tweak: make([]byte, 32), Proof: make([]byte, 64)},
		}
		if request.Sign(apitest.ClusterID, apitest.CredentialID, apitest.DeriveKey(apitest.CredentialID)); request.GetHomeGroup(cluster.Nodes[0].GetTopology().Topology) == 0 {
			message.Creations = append(message.Creations, apiwire.EncodeCreateKeys(request))
		}
	}
	createImports := func(node int) []*dilmunv1.CreateImportResult {
		response, err := dilmunv1connect.NewImportServiceClient(newHTTPClient(t, cluster, node, true), "https://"+cluster.Nodes[node].Address).CreateImports(t.Context(), message)
		require.NoError(t, err)
		return response.GetResults()
	}
	for _, result := range createImports(0) {
		require.EqualValues(t, 1, result.GetGroup())
	}
	require.Zero(t, counter.countCalls(), "the home only refers to group 1")
	for _, result := range createImports(seat.Count) {
		require.NotNil(t, result.GetKey(), result.GetErrorMessage())
	}
	// Each batch reaches at least 4 members of the home.
	require.Less(t, counter.countCalls(), len(message.Creations))
}
