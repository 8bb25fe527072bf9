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
	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

// callCounter counts the calls that reach the log of group 1.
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
	if config.Node >= seat.Count {
		config.Backend = countedBackend{config.Backend, c}
	}
}

type countedBackend struct {
	apiserver.Backend
	*callCounter
}

func (b countedBackend) Submit(ctx context.Context, request *auth.Request) (member.Reply, error) {
	b.mutex.Lock()
	b.calls[ctx.Done()] = true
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
	for i := 0; len(message.Creations) < 16; i++ {
		request := &auth.Request{
			Operation: auth.CreateKey, Scheme: keyid.Ed25519, Count: 1, BatchSize: 1, Label: fmt.Sprint("user-", i), Group: 1, HasGroup: true,
			RequestID: fmt.Sprint(auth.GeneratedIDPrefix, i), ExpiresAtMS: time.Now().Add(auth.MaxLifetime / 2).UnixMilli(),
			Import: &auth.Import{PublicKey: make([]byte, 32), Tweak: make([]byte, 32), Proof: make([]byte, 64)},
		}
		if request.Sign(apitest.ClusterID, apitest.CredentialID, apitest.DeriveKey(apitest.CredentialID)); request.GetHomeGroup(cluster.Nodes[0].GetTopology().Topology) == 0 {
			message.Creations = append(message.Creations, apiwire.EncodeCreateKeys(request))
		}
	}
	service := dilmunv1connect.NewImportServiceClient(newHTTPClient(t, cluster, 0, true), "https://"+cluster.Nodes[0].Address)
	_, err := service.CreateImports(t.Context(), message)
	testenv.ExpectFailure(t, "A bulk import overloads a fleet that has grown", func(t require.TestingT) {
		require.NoError(t, err)
		require.LessOrEqual(t, counter.countCalls(), seat.Count)
	})
}
