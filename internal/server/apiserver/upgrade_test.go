package apiserver_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/internal/api/apiwire"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/testing/apitest"
)

// A node that waits for the barrier of an upgrade sees no voting member, while 4 members of the earlier release serve.
func TestNodeThatWaitsForAnUpgradeForwardsAChange(t *testing.T) {
	t.Parallel()
	cluster := apitest.StartCluster(t, 1)
	request := signRequest(auth.Request{Operation: auth.DisableKey, KeyID: createKey(t, cluster, 0)})
	cluster.Nodes[0].SetFaults(apitest.Faults{Err: apierror.New(apierror.NoQuorum, "0 members of group 0 are voting, and 4 are needed")})
	_, err := connectNode(t, cluster, 0).DisableKey(t.Context(), &dilmunv1.UpdateKeyRequest{Authorization: apiwire.EncodeAuthorization(request), KeyId: request.KeyID.String()})
	require.NoError(t, err)
}
