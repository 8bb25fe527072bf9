package apiserver_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/api/apiwire"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/testing/apitest"
)

// Seats 1 to 3 have the order that replaces node 0, so its successor and seats 4 to 6 may have created the key.
func TestFormerMachineConfirmsNoMissingKeyToANode(t *testing.T) {
	cluster := apitest.StartCluster(t, 1)
	createKey(t, cluster, 0)
	cluster.PublishTopology(func(next *topology.Topology) {
		next.GetMember(0).Replacement = topology.Replacement{Serial: 1, MemberKey: roster.Key{1}}
	})
	readMissingKey := func(servingCount int) error {
		for index, node := range cluster.Nodes {
			node.SetFaults(apitest.Faults{IsWiped: index >= servingCount})
		}
		request := signRequest(auth.Request{Operation: auth.GetKey, KeyID: keyid.New(0, 9, 0, keyid.Ed25519, nil)})
		_, err := apiwire.SendGetKey(t.Context(), connectNode(t, cluster, 1), request)
		return err
	}
	err := readMissingKey(4)
	require.True(t, getCode(err).IsRetryable(), err)
	err = readMissingKey(5)
	require.Equal(t, apierror.KeyNotFound, getCode(err), err)
}
