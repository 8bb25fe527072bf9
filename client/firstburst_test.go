package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/server/apiserver"
	"github.com/dilmun-keyvault/dilmun/internal/signing"
	directserver "github.com/dilmun-keyvault/dilmun/internal/signing/direct/server"
	"github.com/dilmun-keyvault/dilmun/internal/signing/signer/schnorr"
	"github.com/dilmun-keyvault/dilmun/internal/testing/apitest"
)

// The members sign every request, and the direct signers deny each one, so the result shows the route.
func TestSecondSignatureWaitsForTheDirectConnections(t *testing.T) {
	cluster := apitest.StartCluster(t, 1, func(config *apiserver.Config) {
		ring := keyring.New()
		ring.SetServing(true)
		service := signing.New(signing.Config{
			Seat: seat.Index(config.Node), Ring: ring, Send: func(seat.Index, []byte) bool { return false },
			GetTopology: func() *topology.Topology { return config.Backend.GetTopology().Topology },
		}, schnorr.Register)
		t.Cleanup(service.Close)
		config.Direct = directserver.New(directserver.Config{Node: config.Node, GetTopology: config.Backend.GetTopology, Signer: service.Signer})
	})
	sdk := cluster.NewClient(client.Options{Timeout: time.Minute})
	key := createKey(t, sdk, client.Ed25519)
	require.NoError(t, signDigest(t, sdk, key))
	require.Equal(t, client.CodeKeyNotFound, client.GetErrorCode(signDigest(t, sdk, key)))
}
