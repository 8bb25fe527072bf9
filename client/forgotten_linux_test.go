package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/testing/sockettest"
)

// Finding the 7 connections one by one takes 3 s, and their pings 13 s.
func TestCallSucceedsAfterANATHasForgottenEveryConnection(t *testing.T) {
	cluster, creator := startCluster(t, 1)
	key := createKey(t, creator, client.Ed25519)
	sdk := cluster.NewClient(client.Options{DisableDirectSigning: true, Timeout: 2500 * time.Millisecond})
	sdk.Connect(t.Context())
	for _, node := range cluster.Nodes {
		for _, connection := range node.ListConnections() {
			sockettest.DropPackets(t, connection)
		}
	}
	_, err := sdk.GetKey(t.Context(), key.ID)
	require.NoError(t, err)
}
