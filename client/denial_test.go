package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/testing/apitest"
)

// Seats 1 to 3 have the order that replaces node 0, and have not applied it.
func TestFormerMachineConfirmsNoErrorOfTheAPI(t *testing.T) {
	cluster, sdk := startCluster(t, 1)
	key := createKey(t, sdk, client.Ed25519)
	cluster.PublishTopology(func(next *topology.Topology) {
		next.GetMember(0).Replacement = topology.Replacement{Serial: 1, MemberKey: roster.Key{1}}
	})
	signBesideDenials := func(denialCount int, timeout time.Duration) apierror.Code {
		for i, node := range cluster.Nodes {
			code := apierror.KeyDisabled
			if i >= denialCount {
				code = apierror.Unavailable
			}
			node.SetFaults(apitest.Faults{Err: apierror.New(code, "the node refuses the request")})
		}
		_, err := cluster.NewClient(client.Options{Timeout: timeout}).Sign(t.Context(), key.ID, []byte("message"), client.SignOptions{})
		return apierror.GetCode(err)
	}
	require.True(t, signBesideDenials(4, time.Second).IsRetryable())
	require.Equal(t, apierror.KeyDisabled, signBesideDenials(5, time.Minute))
}
