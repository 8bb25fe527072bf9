package client_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/server/apiserver"
	"github.com/dilmun-keyvault/dilmun/internal/testing/apitest"
)

// strippingBackend records whether a SetOwner is still authentic without the owners' signatures.
type strippingBackend struct {
	apiserver.Backend
	isEarlierRelease bool
	isCopyAuthentic  *atomic.Bool
}

func (b strippingBackend) Submit(ctx context.Context, request *auth.Request) (member.Reply, error) {
	current, stripped := b.GetTopology().Topology, *request
	if err := request.AuthenticateStatement(current); err != nil && b.isEarlierRelease {
		return member.Reply{}, err
	}
	if stripped.OwnerSignature, stripped.NewOwnerSignatures = nil, nil; request.Operation == auth.SetOwner && stripped.Authenticate(current) == nil {
		b.isCopyAuthentic.Store(true)
	}
	return b.Backend.Submit(ctx, request)
}

func TestCredentialSignsTheOwnerSignaturesUnlessFourMembersRefuseThat(t *testing.T) {
	for _, earlierCount := range []int{0, 3, 7} {
		var isCopyAuthentic atomic.Bool
		cluster := apitest.StartCluster(t, 1, func(config *apiserver.Config) {
			config.Backend = strippingBackend{config.Backend, config.Node < earlierCount, &isCopyAuthentic}
		})
		sdk := cluster.NewClient(client.Options{Timeout: time.Minute})
		_, err := sdk.SetOwner(t.Context(), createKey(t, sdk, client.Ed25519).ID, apitest.DeriveKey("owner"), nil)
		require.NoError(t, err)
		require.Equal(t, earlierCount == 7, isCopyAuthentic.Load(), "%d members of an earlier release", earlierCount)
	}
}
