package client_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/server/apiserver"
	"github.com/dilmun-keyvault/dilmun/internal/testing/apitest"
)

// strippingBackend records whether a SetOwner is still authentic without the owners' signatures.
type strippingBackend struct {
	apiserver.Backend
	isCopyAuthentic *atomic.Bool
}

func (b strippingBackend) Submit(ctx context.Context, request *auth.Request) (member.Reply, error) {
	current, stripped := b.GetTopology().Topology, *request
	if stripped.OwnerSignature, stripped.NewOwnerSignatures = nil, nil; request.Operation == auth.SetOwner && stripped.Authenticate(current) == nil {
		b.isCopyAuthentic.Store(true)
	}
	return b.Backend.Submit(ctx, request)
}

func TestCredentialSignsTheOwnerSignatures(t *testing.T) {
	var isCopyAuthentic atomic.Bool
	cluster := apitest.StartCluster(t, 1, func(config *apiserver.Config) { config.Backend = strippingBackend{config.Backend, &isCopyAuthentic} })
	sdk := cluster.NewClient(client.Options{Timeout: time.Minute})
	keyID := createKey(t, sdk, client.Ed25519).ID
	_, err := sdk.SetOwner(t.Context(), keyID, apitest.DeriveKey("owner"), nil)
	require.NoError(t, err)
	require.False(t, isCopyAuthentic.Load())

	// A refusal gets no second copy with the signature of the statement alone.
	for _, node := range cluster.Nodes {
		node.SetFaults(apitest.Faults{Err: apierror.New(apierror.Unauthenticated, "the member refuses the request")})
	}
	_, err = sdk.SetOwner(t.Context(), keyID, apitest.DeriveKey("next"), apitest.DeriveKey("owner"))
	requireCode(t, client.CodeUnauthenticated, err)
	require.False(t, isCopyAuthentic.Load())
}
