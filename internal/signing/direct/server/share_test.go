package server

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

func TestFullServerDividesItsConnectionsAmongCredentials(t *testing.T) {
	g := startGroup(t)
	g.changeTopology(func(next *topology.Topology) { next.Credentials[1].Roles = topology.AllRoles })
	g.openStream()
	server := g.servers[0]
	server.mutex.Lock()
	first := slices.Collect(maps.Keys(server.connections))[0]
	clear(server.connections)
	server.mutex.Unlock()
	claim := auth.ConnectionClaim{ClusterID: testClusterID, CredentialID: "reader"}
	second, err := claim.Verify(g.topology.Load().Topology, claim.Sign(g.credentialKey))
	require.NoError(t, err)
	countAdmitted := func(credential auth.ProvenCredential) (count int) {
		for server.addConnection(&serverConnection{Stream: g.dialNode(0), credential: credential}) == nil {
			count++
		}
		return count
	}

	for index := range maxConnectionCount - 1 {
		credential := first.credential
		if index < maxConnectionCount/2-3 {
			credential = second
		}
		require.NoError(t, server.addConnection(&serverConnection{Stream: first.Stream, credential: credential}))
	}
	require.Equal(t, 1, countAdmitted(first.credential))
	require.Equal(t, 3, countAdmitted(second))
	require.Zero(t, countAdmitted(first.credential))
	require.Len(t, server.connections, maxConnectionCount)
}
