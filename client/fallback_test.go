package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/server/apiserver"
	"github.com/dilmun-keyvault/dilmun/internal/signing"
	directserver "github.com/dilmun-keyvault/dilmun/internal/signing/direct/server"
	"github.com/dilmun-keyvault/dilmun/internal/signing/signer/schnorr"
	"github.com/dilmun-keyvault/dilmun/internal/testing/apitest"
)

// Every signer accepts the direct connection and declines each attempt, because its ring does not serve.
func TestOnlyASignatureOrADenialOfAMemberOverridesNoQuorum(t *testing.T) {
	cluster := apitest.StartCluster(t, 1, func(config *apiserver.Config) {
		service := signing.New(signing.Config{
			Seat: seat.Index(config.Node), Ring: keyring.New(), Send: func(seat.Index, []byte) bool { return false },
			GetTopology: func() *topology.Topology { return config.Backend.GetTopology().Topology },
		}, schnorr.Register)
		t.Cleanup(service.Close)
		config.Direct = directserver.New(directserver.Config{Node: config.Node, GetTopology: config.Backend.GetTopology, Signer: service.Signer})
	})
	key := createKey(t, cluster.NewClient(longTimeout), client.Ed25519)
	for memberCode, expected := range map[client.Code]client.Code{
		"": "", client.CodeKeyDisabled: client.CodeKeyDisabled, client.CodeOverloaded: client.CodeNoQuorum,
	} {
		var faults apitest.Faults
		if memberCode != "" {
			faults.Err = apierror.New(memberCode, "the member refuses")
		}
		for _, node := range cluster.Nodes {
			node.SetFaults(faults)
		}
		sdk := cluster.NewClient(client.Options{})
		sdk.Connect(t.Context())
		require.Equal(t, expected, client.GetErrorCode(signDigest(t, sdk, key)), memberCode)
	}
}
