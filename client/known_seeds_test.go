package client_test

import (
	"cmp"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/testing/apitest"
	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

// An order of release 82e9f125 sets no FirstNamespace.
func TestWideningByAnEarlierReleaseMovesNoProfileWithOnlySeeds(t *testing.T) {
	var submitted atomic.Value
	cluster := apitest.StartCluster(t, 1, interceptRequests(func(request *auth.Request) error {
		if request.Operation == auth.CreateKey {
			submitted.Store(cmp.Or(request.Namespace, topology.DefaultNamespace))
		}
		return nil
	}))
	profile := loadProfileWithNamespace(t, cluster.ProfilePath, "")
	profile.TopologyDocument, profile.TopologyFile, profile.Seeds = nil, "", []client.Seed{{Address: cluster.Nodes[0].Address}}
	authorizeAndCreateKey := func(namespaces ...string) error {
		cluster.PublishTopology(func(next *topology.Topology) {
			next.Credentials[0].Namespaces, next.Credentials[0].AddedVersion = namespaces, next.Version
		})
		sdk, err := client.New(t.Context(), profile, longTimeout)
		require.NoError(t, err)
		defer sdk.Close()
		_, err = sdk.CreateKey(t.Context(), client.Ed25519, client.CreateOptions{})
		return err
	}
	require.NoError(t, authorizeAndCreateKey("fees"))
	require.Equal(t, "fees", submitted.Load())
	// A refusal is right too.
	_ = authorizeAndCreateKey()
	testenv.ExpectFailure(t, "An order of release 82e9f125 can move a profile with only seeds", func(t require.TestingT) { require.Equal(t, "fees", submitted.Load()) })
}
