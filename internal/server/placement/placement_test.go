package placement_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/api/dilmun/v1/dilmunv1connect"
	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/api/apiwire"
	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/migration/format1"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/network/pki"
	"github.com/dilmun-keyvault/dilmun/internal/testing/apitest"
)

var longTimeout = client.Options{Timeout: 30 * time.Second}

func TestKeysOfFullGroupsSpreadOverAllOthers(t *testing.T) {
	const keyCount = 200
	cluster := apitest.StartCluster(t, 4)
	for number, group := range cluster.Groups {
		group.SetCapacity(number / 2 * keyCount)
	}
	sdk := cluster.NewClient(longTimeout)
	for i := range keyCount {
		_, err := sdk.CreateKey(t.Context(), client.Ed25519, client.CreateOptions{RequestID: fmt.Sprint("user-", i)})
		require.NoError(t, err)
	}
	require.InEpsilon(t, keyCount/2, cluster.Groups[2].CountKeys(), 0.2)
	require.Equal(t, keyCount, cluster.Groups[2].CountKeys()+cluster.Groups[3].CountKeys())
}

func TestNodeRejectsTheKeyOfThreeCorruptMembersOfAnotherGroup(t *testing.T) {
	cluster := apitest.StartCluster(t, 2)
	publicKey := make([]byte, 32)
	forged := keyring.Key{ID: keyid.New(1, 1, 50, keyid.Ed25519, publicKey), PublicKey: publicKey}
	for _, node := range cluster.Nodes[seat.Count:][:3] {
		node.SetFaults(apitest.Faults{AlterKeys: func([]keyring.Key) []keyring.Key { return []keyring.Key{forged} }})
	}
	// This client trusts node 0.
	sdk := cluster.NewClient(longTimeout).WithNode(0)
	for range 20 {
		key, err := sdk.CreateKey(t.Context(), client.Ed25519, client.CreateOptions{Group: new(1)})
		require.NoError(t, err)
		require.NotEqual(t, forged.ID.String(), key.ID)
	}
}

func TestPlacementServiceRefusesUnauthorizedAndMalformedCalls(t *testing.T) {
	cluster := apitest.StartCluster(t, 1)
	transport := &http.Transport{TLSClientConfig: pki.NewClientConfig(cluster.Roots, 0), ForceAttemptHTTP2: true}
	defer transport.CloseIdleConnections()
	service := dilmunv1connect.NewPlacementServiceClient(&http.Client{Transport: transport}, "https://"+cluster.Nodes[0].Address)
	for _, attestation := range []*dilmunv1.Attestation{nil, {Node: 1, Signature: make([]byte, 64)}, {Node: 1000}} {
		_, err := service.GetNamePage(t.Context(), &dilmunv1.GetNamePageRequest{PageId: codec.Marshal(format1.PageID{}), Attestation: attestation})
		require.Equal(t, apierror.Unauthenticated, apiwire.DecodeError(err).Code)
	}
	_, err := service.EndorseSteps(t.Context(), buildClaims(nil))
	require.Equal(t, apierror.Unauthenticated, apiwire.DecodeError(err).Code)
	_, err = service.DecideStep(t.Context(), &dilmunv1.DecideStepRequest{})
	require.Equal(t, apierror.Unauthenticated, apiwire.DecodeError(err).Code)

	request := &auth.Request{Operation: auth.CreateKey, Scheme: keyid.Ed25519, Count: 1, RequestID: "r", ExpiresAtMS: time.Now().Add(time.Minute).UnixMilli()}
	request.Sign(apitest.ClusterID, apitest.CredentialID, apitest.DeriveKey(apitest.CredentialID))
	for _, route := range []*dilmunv1.Route{nil, {BatchSize: 1, BatchIndex: 1}, {BatchSize: 1, Step: 1 << 31}, {BatchSize: 1 << 31}} {
		_, err := service.DecideStep(t.Context(), &dilmunv1.DecideStepRequest{Request: apiwire.EncodeCreateKeys(request), Route: route})
		require.Equal(t, apierror.InvalidArgument, apiwire.DecodeError(err).Code, route)
		_, err = service.EndorseSteps(t.Context(), buildClaims(&dilmunv1.DecideStepRequest{Request: apiwire.EncodeCreateKeys(request), Route: route}))
		require.Equal(t, apierror.InvalidArgument, apiwire.DecodeError(err).Code, route)
	}
	require.Zero(t, cluster.Groups[0].CountKeys())
}
