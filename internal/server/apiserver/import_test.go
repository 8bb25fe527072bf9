package apiserver_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/api/dilmun/v1/dilmunv1connect"
	"github.com/dilmun-keyvault/dilmun/internal/api/apiwire"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/testing/apitest"
)

func TestCreateImportsRunsNothingUnlessEachCreationIsAdmitted(t *testing.T) {
	t.Parallel()
	cluster := apitest.StartCluster(t, 1)
	cluster.PublishTopology(func(next *topology.Topology) { next.Credentials[0].IsImporter = true })
	service := dilmunv1connect.NewImportServiceClient(newHTTPClient(t, cluster, 0, true), "https://"+cluster.Nodes[0].Address)
	request := auth.Request{Operation: auth.CreateKey, Scheme: keyid.Ed25519, Count: 1, BatchSize: 1, Label: "user"}
	creation := apiwire.EncodeCreateKeys(signRequest(request))
	request.Import = &auth.Import{PublicKey: make([]byte, 32), Tweak: make([]byte, 32), Proof: make([]byte, 64)}
	valid, forged := apiwire.EncodeCreateKeys(signRequest(request)), apiwire.EncodeCreateKeys(signRequest(request))
	forged.Label = "other"
	name := strings.Repeat("x", auth.MaxIdentifierLength)
	request.Label, request.Namespace, request.CredentialID, request.RequestID, request.Owner, request.Signature = name, name, name, name, make([]byte, auth.MaxOwnerSize), make([]byte, 64)
	largest := apiwire.EncodeCreateKeys(&request)
	for _, test := range []struct {
		creations []*dilmunv1.CreateKeysRequest
		expected  apierror.Code
	}{
		{nil, apierror.InvalidArgument},
		{[]*dilmunv1.CreateKeysRequest{valid, creation}, apierror.InvalidArgument},
		{slices.Repeat([]*dilmunv1.CreateKeysRequest{valid}, apiwire.MaxImportCount+1), apierror.InvalidArgument},
		{[]*dilmunv1.CreateKeysRequest{valid, forged}, apierror.Unauthenticated},
		// The node reads this body, and reaches its forged creation.
		{append([]*dilmunv1.CreateKeysRequest{forged}, slices.Repeat([]*dilmunv1.CreateKeysRequest{largest}, apiwire.MaxImportCount-1)...), apierror.Unauthenticated},
	} {
		_, err := service.CreateImports(t.Context(), &dilmunv1.CreateImportsRequest{Creations: test.creations})
		require.Equal(t, test.expected, getCode(err), err)
	}
	require.Zero(t, cluster.Groups[0].CountKeys())
}
