package test

import (
	"crypto/sha256"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/operator/history"
	"github.com/dilmun-keyvault/dilmun/internal/operator/localcluster"
)

func (c *cluster) signBatch(sdk *client.Client, key client.Key) {
	inputs := make([]client.SignInput, client.MaxBatchSize)
	for i := range inputs {
		digest := sha256.Sum256([]byte{byte(i)})
		inputs[i] = client.SignInput{KeyID: key.ID, Message: digest[:]}
	}
	results, err := sdk.SignBatch(c.ctx, inputs)
	require.NoError(c.t, err)
	for i, result := range results {
		require.NoError(c.t, result.Err, "%s input %d", key.Scheme, i)
		require.NoError(c.t, history.VerifySignature(key.Scheme, key.PublicKey, inputs[i].Message, result.Signature.Bytes, result.Signature.RecoveryID))
	}
}

func TestLargestBatchSucceedsWhole(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	throughMember, err := c.OpenClient(c.ctx, client.Options{DisableDirectSigning: true})
	require.NoError(t, err)
	defer throughMember.Close()
	for _, key := range c.createKeys(1) {
		c.signBatch(c.sdk, key)
		c.signBatch(throughMember, key)
	}
}
