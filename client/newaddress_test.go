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
)

// The profile has a closed or silent port for each member of the key's group, and the present addresses of the other group.
func TestFirstCallReachesAGroupWhoseAddressesHaveAllChanged(t *testing.T) {
	c, sdk := startCluster(t, 2)
	key, err := sdk.CreateKey(t.Context(), client.Ed25519, client.CreateOptions{})
	require.NoError(t, err)
	id, err := keyid.Parse(key.ID)
	require.NoError(t, err)
	present := c.Nodes[0].GetTopology().Groups[id.Group].Members

	for _, isClosed := range []bool{true, false} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		t.Cleanup(func() { listener.Close() })
		if isClosed {
			require.NoError(t, listener.Close())
		}
		outdated := c.SignTopology(func(next *topology.Topology) {
			for index := range present {
				next.Groups[id.Group].Members[index].APIAddress = listener.Addr().String()
			}
		})
		require.NoError(t, os.WriteFile(filepath.Join(filepath.Dir(c.ProfilePath), "topology.json"), outdated.Document, 0o600))
		c.PublishTopology(func(next *topology.Topology) { next.Groups[id.Group].Members = present })

		// A silent address takes most of the default timeout to detect, and a closed port almost none.
		readOptions := longTimeout
		if isClosed {
			readOptions = client.Options{}
		}
		_, err = c.NewClient(readOptions).GetKey(t.Context(), key.ID)
		require.NoError(t, err, "a read, isClosed %v", isClosed)
		_, err = c.NewClient(longTimeout).Sign(t.Context(), key.ID, []byte{1}, client.SignOptions{})
		require.NoError(t, err, "a signature, isClosed %v", isClosed)
		_, err = c.NewClient(longTimeout).CreateKey(t.Context(), client.Ed25519, client.CreateOptions{Group: new(int(id.Group))})
		require.NoError(t, err, "a creation, isClosed %v", isClosed)
	}
}
