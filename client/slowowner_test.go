package client_test

import (
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/testing/apitest"
)

func createOwnedKey(t *testing.T, sdk *client.Client) *client.Key {
	key, err := sdk.CreateKey(t.Context(), client.Ed25519, client.CreateOptions{Owner: apitest.DeriveKey("owner").Public().(ed25519.PublicKey)})
	require.NoError(t, err)
	return key
}

func TestBatchSignsAnApprovedInputWhileTheNextOwnerWaits(t *testing.T) {
	cluster, sdk := startCluster(t, 1)
	key := createOwnedKey(t, sdk)
	slowOwner := observedOwner{apitest.DeriveKey("owner"), func() {
		require.Eventually(t, func() bool {
			return slices.ContainsFunc(cluster.Nodes, func(node *apitest.Node) bool { return node.SignCount.Load() > 0 })
		}, longTimeout.Timeout, 10*time.Millisecond)
	}}
	results, err := sdk.SignBatch(t.Context(), []client.SignInput{
		{KeyID: key.ID, SignOptions: client.SignOptions{Owner: slowOwner.Signer}}, {KeyID: key.ID, SignOptions: client.SignOptions{Owner: slowOwner}},
	})
	require.NoError(t, err)
	for _, result := range results {
		require.NoError(t, result.Err)
		require.NotNil(t, result.Signature)
	}
}

func TestBatchAsksNoOwnerAfterItsGroupHasRefused(t *testing.T) {
	cluster, sdk := startCluster(t, 1)
	key := createOwnedKey(t, sdk)
	for _, node := range cluster.Nodes {
		node.SetNetwork(apitest.Refusing)
	}
	approvalCount := 0
	// An approval of 1 s ends a round.
	owner := observedOwner{apitest.DeriveKey("owner"), func() { approvalCount++; time.Sleep(time.Second) }}
	results, err := cluster.NewClient(client.Options{}).SignBatch(t.Context(), slices.Repeat([]client.SignInput{{KeyID: key.ID, SignOptions: client.SignOptions{Owner: owner}}}, 3))
	require.NoError(t, err)
	for _, result := range results {
		require.True(t, client.GetErrorCode(result.Err).IsRetryable(), "error: %v", result.Err)
	}
	require.Equal(t, 1, approvalCount)
}
