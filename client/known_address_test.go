package client_test

import (
	"net"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

// The profile has a closed port for each member of the key's group, and the present addresses of the other group.
func TestFirstCallReachesAGroupWhoseAddressesHaveAllChanged(t *testing.T) {
	c, sdk := startCluster(t, 2)
	key, err := sdk.CreateKey(t.Context(), client.Ed25519, client.CreateOptions{})
	require.NoError(t, err)
	id, err := keyid.Parse(key.ID)
	require.NoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	require.NoError(t, listener.Close())
	present := c.Nodes[0].GetTopology().Groups[id.Group].Members
	outdated := c.SignTopology(func(next *topology.Topology) {
		for index := range present {
			next.Groups[id.Group].Members[index].APIAddress = listener.Addr().String()
		}
	})
	require.NoError(t, os.WriteFile(filepath.Join(filepath.Dir(c.ProfilePath), "topology.json"), outdated.Document, 0o600))
	c.PublishTopology(func(next *topology.Topology) { next.Groups[id.Group].Members = present })
	_, err = c.NewClient(client.Options{}).GetKey(t.Context(), key.ID)
	testenv.ExpectFailure(t, "A first call fails after all addresses of a group have changed", func(t require.TestingT) { require.NoError(t, err) })
}
