package placement_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/server/apiserver"
	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

const laterBatchesIssue = "A repetition can miss later batches of an SDK of 51e2c67"

func TestCountOfTheFirstSeparateBatchIsAConflict(t *testing.T) {
	c := startLogCluster(t)
	for requestID, count := range map[string]int{"bulk": 16, "bulk#1": 1} {
		_, err := c.sdk.CreateKeys(t.Context(), client.Ed25519, count, client.CreateOptions{RequestID: requestID, Group: new(0)})
		require.NoError(t, err)
	}
	_, err := c.sdk.CreateKeys(t.Context(), client.Ed25519, 16, client.CreateOptions{RequestID: "bulk"})
	testenv.ExpectFailure(t, laterBatchesIssue, func(t require.TestingT) {
		require.Error(t, err)
		require.Equal(t, client.CodeConflict, client.GetErrorCode(err))
	})
}

func TestRepetitionReturnsABatchOfFormat1WithoutBatch0(t *testing.T) {
	c := startLogCluster(t, func(config *apiserver.Config) { config.Backend = listingBackend{config.Backend.(logBackend)} })
	batch := (&auth.Request{Scheme: client.Ed25519, RequestID: "bulk"}).BuildFormat1Batch(1, 0, 1)
	c.logs[0].AddShard(batch.Scheme.GetCurve())
	expected := applyFormat1Batch(t, c.logs[0].State, batch)[0]
	keys, err := c.logTopology(clearGenerations).CreateKeys(t.Context(), client.Ed25519, 17, client.CreateOptions{RequestID: "bulk"})
	require.NoError(t, err)
	testenv.ExpectFailure(t, laterBatchesIssue, func(t require.TestingT) { require.Equal(t, expected, keys[16].ID) })
}
