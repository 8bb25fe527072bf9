package client_test

import (
	"math/big"
	"testing"
	"time"

	"github.com/decred/dcrd/dcrec/secp256k1/v4"
	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/signing"
	"github.com/dilmun-keyvault/dilmun/internal/testing/apitest"
)

func TestSignatureWithHighSIsNeverReturned(t *testing.T) {
	cluster, sdk := startSequentialCluster(t, 1)
	key := createKey(t, sdk, client.ECDSA)
	for _, node := range cluster.Nodes {
		node.SetFaults(apitest.Faults{AlterSignature: func(result *signing.Result) {
			s := new(big.Int).SetBytes(result.Signature[32:])
			s.Sub(secp256k1.S256().N, s).FillBytes(result.Signature[32:])
			result.RecoveryID ^= 1
		}})
	}
	require.ErrorContains(t, signDigest(t, cluster.NewClient(client.Options{Timeout: 5 * time.Second}), key), "the signature in the response is invalid")
}
