package apiserver_test

import (
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/dilmun-keyvault/dilmun/api/dilmun/v1/dilmunv1connect"
	"github.com/dilmun-keyvault/dilmun/internal/api/apiwire"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/server/apiserver"
	"github.com/dilmun-keyvault/dilmun/internal/signing/admission"
	"github.com/dilmun-keyvault/dilmun/internal/testing/apitest"
	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

func addOtherCredential(cluster *apitest.Cluster) {
	cluster.PublishTopology(func(next *topology.Topology) {
		next.Credentials = append(next.Credentials, topology.Credential{ID: "other", PublicKey: roster.GetPublicKey(apitest.DeriveKey("other")), Roles: topology.AllRoles})
	})
}

// The backend refuses every signature, so each call that reaches it has cost the node a decoding and a verification.
func TestFloodIsRefusedUnreadInEveryProtocol(t *testing.T) {
	t.Parallel()
	var unreadCount atomic.Int64
	cluster := apitest.StartCluster(t, 1, func(config *apiserver.Config) {
		config.OnUnreadRefusal = func(scheme keyid.Scheme, _ error) {
			if scheme == keyid.Ed25519 {
				unreadCount.Add(1)
			}
		}
	})
	addOtherCredential(cluster)
	id, node := createKey(t, cluster, 0), cluster.Nodes[0]
	request := signRequest(auth.Request{Operation: auth.Sign, KeyID: id})
	otherRequest := *request
	otherRequest.Sign(apitest.ClusterID, "other", apitest.DeriveKey("other"))

	var keys dilmunv1connect.KeyServiceClient
	for _, protocol := range []struct {
		isHTTP2 bool
		option  connect.ClientOption
	}{{false, connect.WithProtoJSON()}, {true, connect.WithProtoJSON()}, {true, connect.WithGRPCWeb()}, {true, connect.WithClientOptions()}, {true, connect.WithGRPC()}} {
		keys = dilmunv1connect.NewKeyServiceClient(newHTTPClient(t, cluster, 0, protocol.isHTTP2), "https://"+node.Address, protocol.option)
		var callCount atomic.Int64
		var callers errgroup.Group
		node.SetFaults(apitest.Faults{Err: apierror.NewOverloaded(admission.RetryAfter, "the queue is full")})
		unreadCount.Store(0)
		node.SignCount.Store(0)
		for range 8 {
			callers.Go(func() error {
				for unreadCount.Load() < 100 && callCount.Load() < 20_000 {
					ctx, call := connect.NewClientContext(t.Context())
					_, err := apiwire.SendSign(ctx, keys, request)
					if callCount.Add(1); getCode(err) != apierror.Overloaded || apiwire.DecodeError(err).RetryAfter != admission.RetryAfter {
						return err
					} else if call.ResponseHeader().Get(apiwire.TopologyVersionHeader)+call.ResponseTrailer().Get(apiwire.TopologyVersionHeader) == "" {
						return apierror.New(apierror.Internal, "the refusal lacks the topology version")
					}
				}
				return nil
			})
		}
		require.NoError(t, callers.Wait())
		require.GreaterOrEqual(t, unreadCount.Load(), int64(100))
		require.Equal(t, callCount.Load(), unreadCount.Load()+node.SignCount.Load())
		node.SetFaults(apitest.Faults{})
		_, err := apiwire.SendGetKey(t.Context(), keys, signRequest(auth.Request{Operation: auth.GetKey, KeyID: id}))
		require.NoError(t, err, "another method on the flooded connection")
	}

	// The first credential has no token left. Neither a connection of the other nor a shared one is refused for it.
	otherKeys := connectNode(t, cluster, 0)
	for _, next := range []*auth.Request{&otherRequest, &otherRequest, request, request, &otherRequest} {
		_, err := apiwire.SendSign(t.Context(), otherKeys, next)
		require.NoError(t, err)
	}
	time.Sleep(admission.RetryAfter)
	_, err := apiwire.SendSign(t.Context(), keys, request)
	require.NoError(t, err, "after the delay that the refusals have asked for")
}

func TestOverloadOfAnotherGroupRefusesNothingUnread(t *testing.T) {
	t.Parallel()
	var unreadCount atomic.Int64
	cluster := apitest.StartCluster(t, 2, func(config *apiserver.Config) {
		config.OnUnreadRefusal = func(keyid.Scheme, error) { unreadCount.Add(1) }
	})
	request, keys := signRequest(auth.Request{Operation: auth.Sign, KeyID: createKey(t, cluster, 1)}), connectNode(t, cluster, 0)
	for _, node := range cluster.Nodes[seat.Count:] {
		node.SetFaults(apitest.Faults{Err: apierror.NewOverloaded(admission.RetryAfter, "the queue is full")})
	}
	for range 600 {
		_, err := apiwire.SendSign(t.Context(), keys, request)
		require.Equal(t, apierror.Overloaded, getCode(err), err)
	}
	require.Zero(t, unreadCount.Load())
}

// countUnreadRefusals sends flood over keys from 8 callers, with probe as every tenth call, and returns how many probes did not reach
// the backend, which refuses every signature. The probes begin after 400 calls, and end at the first such refusal or after maxCallCount.
func countUnreadRefusals(t *testing.T, node *apitest.Node, keys dilmunv1connect.KeyServiceClient, flood, probe *auth.Request, maxCallCount int64) int64 {
	refusal := apierror.NewOverloaded(admission.RetryAfter, "the queue is full")
	node.SetFaults(apitest.Faults{Err: refusal})
	var callCount, unreadCount atomic.Int64
	var callers errgroup.Group
	for range 8 {
		callers.Go(func() error {
			for index := callCount.Add(1); index <= maxCallCount && unreadCount.Load() == 0; index = callCount.Add(1) {
				request := flood
				if index > 400 && index%10 == 0 {
					request = probe
				}
				if _, err := apiwire.SendSign(t.Context(), keys, request); getCode(err) != apierror.Overloaded {
					return err
				} else if request == probe && apiwire.DecodeError(err).Message != refusal.Message {
					unreadCount.Add(1)
				}
			}
			return nil
		})
	}
	require.NoError(t, callers.Wait())
	return unreadCount.Load()
}

// One connection of a proxy's pool has carried both credentials, and the next one at first only the flood.
func TestFloodThroughAProxyRefusesNoOtherCredentialUnread(t *testing.T) {
	t.Parallel()
	cluster := apitest.StartCluster(t, 1)
	addOtherCredential(cluster)
	request, keys := signRequest(auth.Request{Operation: auth.Sign, KeyID: createKey(t, cluster, 0)}), connectNode(t, cluster, 0)
	otherRequest := *request
	otherRequest.Sign(apitest.ClusterID, "other", apitest.DeriveKey("other"))
	for _, next := range []*auth.Request{request, &otherRequest} {
		_, err := apiwire.SendSign(t.Context(), keys, next)
		require.NoError(t, err)
	}
	for _, isHTTP2 := range []bool{false, true} {
		keys = dilmunv1connect.NewKeyServiceClient(newHTTPClient(t, cluster, 0, isHTTP2), "https://"+cluster.Nodes[0].Address)
		require.Zero(t, countUnreadRefusals(t, cluster.Nodes[0], keys, request, &otherRequest, 500), "isHTTP2 is %v", isHTTP2)
	}
}

func TestFloodOnOneKeyRefusesNoOtherKeyUnread(t *testing.T) {
	t.Parallel()
	cluster := apitest.StartCluster(t, 1)
	busyRequest := signRequest(auth.Request{Operation: auth.Sign, KeyID: createKey(t, cluster, 0)})
	idleRequest := signRequest(auth.Request{Operation: auth.Sign, KeyID: createKey(t, cluster, 0)})
	unreadCount := countUnreadRefusals(t, cluster.Nodes[0], connectNode(t, cluster, 0), busyRequest, idleRequest, 20_000)
	testenv.ExpectFailure(t, "A flood on one key refuses its credential's other keys", func(t require.TestingT) { require.Zero(t, unreadCount) })
}
