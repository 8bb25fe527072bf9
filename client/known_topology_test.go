package client_test

import (
	"crypto/ed25519"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/testing/apitest"
	"github.com/dilmun-keyvault/dilmun/internal/testing/ordertest"
	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

func TestClientDiscardsARefusedTopologyWithLaterOperators(t *testing.T) {
	c := apitest.StartCluster(t, 1)
	refused, present := signConflictingMoves(t, c, 8)
	installTopology(t, present, c.Nodes...)
	operators, keys := topology.OperatorSet{Threshold: 2}, []ed25519.PrivateKey{apitest.DeriveKey("operator")}
	for index := range 3 {
		name := fmt.Sprint("operator", index)
		keys = append(keys, apitest.DeriveKey(name))
		operators.Members = append(operators.Members, topology.Operator{Name: name, PublicKey: roster.GetPublicKey(keys[index+1])})
	}
	refused = ordertest.ApproveChange(t, refused, func(next *topology.Topology) {
		next.Operators, next.Parent = operators.BindToCluster(next.ClusterID), refused.ApprovedID
		next.StartTerm(0)
	}, keys...)
	require.NoError(t, os.WriteFile(filepath.Join(filepath.Dir(c.ProfilePath), "topology.json"), refused.Document, 0o600))
	fetched, err := c.NewClient(client.Options{}).FetchTopology(t.Context())
	require.NoError(t, err)
	testenv.ExpectFailure(t, "A client keeps a refused topology with later operators", func(t require.TestingT) {
		require.Equal(t, present.Version, fetched.Version)
	})
}
