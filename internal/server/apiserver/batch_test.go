package apiserver_test

import (
	"crypto/ed25519"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/internal/api/apiwire"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/testing/apitest"
)

func TestSignBatchAnswersEachRequestByItself(t *testing.T) {
	t.Parallel()
	cluster := apitest.StartCluster(t, 2)
	ids, keys := []keyid.ID{createKey(t, cluster, 0), createKey(t, cluster, 1)}, connectNode(t, cluster, 0, connect.WithProtoJSON())
	batch := &dilmunv1.SignBatchRequest{}
	for i := range 6 {
		request := signRequest(auth.Request{Operation: auth.Sign, KeyID: ids[i%2], Message: []byte{byte(i)}})
		batch.Requests = append(batch.Requests, &dilmunv1.SignRequest{
			Authorization: apiwire.EncodeAuthorization(request), KeyId: request.KeyID.String(), Message: request.Message,
		})
	}
	const alteredIndex = 2
	batch.Requests[alteredIndex].Message = []byte("altered")
	response, err := keys.SignBatch(t.Context(), batch)
	require.NoError(t, err)
	require.Len(t, response.GetResults(), len(batch.Requests))
	for i, result := range response.GetResults() {
		if signed := result.GetResponse(); i == alteredIndex {
			require.Nil(t, signed)
			require.EqualValues(t, apierror.Unauthenticated, result.GetError().GetCode())
		} else {
			require.True(t, ids[i%2].MatchesPublicKey(signed.GetPublicKey()), result.GetErrorMessage())
			require.True(t, ed25519.Verify(signed.GetPublicKey(), []byte{byte(i)}, signed.GetSignature()))
		}
	}
	for _, size := range []int{0, auth.MaxBatchSize + 1} {
		_, err := keys.SignBatch(t.Context(), &dilmunv1.SignBatchRequest{Requests: make([]*dilmunv1.SignRequest, size)})
		require.Equal(t, apierror.InvalidArgument, getCode(err))
	}
}
