package apiserver_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/api/apiwire"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/testing/apitest"
)

func TestBitcoinPrefixSelectsAddressAndXpub(t *testing.T) {
	t.Parallel()
	cluster := apitest.StartCluster(t, 2)
	key, err := cluster.NewClient(longTimeout).CreateKey(t.Context(), client.ECDSA, client.CreateOptions{Group: new(1)})
	require.NoError(t, err)
	id, err := keyid.Parse(key.ID)
	require.NoError(t, err)
	authorization := apiwire.EncodeAuthorization(signRequest(auth.Request{Operation: auth.GetKey, KeyID: id}))
	for prefix, expected := range map[string][2]string{"": {"^bc1q", "^xpub"}, "tb": {"^tb1q", "^tpub"}, "bcrt": {"^bcrt1q", "^tpub"}} {
		// Node 0 forwards the request to group 1.
		response, err := connectNode(t, cluster, 0).GetKey(t.Context(), &dilmunv1.GetKeyRequest{Authorization: authorization, KeyId: key.ID, BitcoinPrefix: prefix})
		require.NoError(t, err)
		require.Regexp(t, expected[0], response.GetAddresses()["bitcoin"])
		require.Regexp(t, expected[1], response.GetXpub())
	}
}
