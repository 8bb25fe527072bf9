package test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/operator/localcluster"
	"github.com/dilmun-keyvault/dilmun/internal/operator/provision"
)

func TestRestoreAddsTheLabelOfAnOlderKeyWithoutAdmin(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	reader := c.openClientWithRoles("reader", "read")
	older, err := c.sdk.CreateKey(c.ctx, client.Ed25519, client.CreateOptions{RequestID: "signup"})
	require.NoError(t, err)
	c.waitForEpochs([]client.Key{*older}, allNodes...)
	c.restoreBesideStaleNodes(client.CreateOptions{RequestID: "signup", Label: "user"})
	logPath := filepath.Join(c.copyDisk(4).dataDirectory, "log.db")
	c.replaceAwaitedNodes(3, 4, 5, 6)
	c.migrateOperators()
	c.requireCommand(nil, "credential", "revoke", "admin", "--operator-key", filepath.Join(c.GetDirectory(), "alice.key"))

	c.runOrder("node", "restore-keys", "4", logPath)
	found, err := reader.FindKey(c.ctx, client.Ed25519, "user")
	require.NoError(t, err)
	require.Equal(t, older.ID, found.ID)
}

func TestOneClientPushesSeveralPartsOfTheLargestSize(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	operator, err := provision.OpenOperator(c.GetDirectory())
	require.NoError(t, err)
	defer operator.Close()
	// Only a connection without a credential has a limit on its bytes.
	sdk, err := client.New(c.ctx, c.loadProfile(), client.Options{})
	require.NoError(t, err)
	defer sdk.Close()
	// The part has only a field that no release knows, whose header takes 7 bytes.
	part := codec.Marshal(map[int][]byte{0: make([]byte, groupstate.MaxRestorePartSize-7)})
	require.Len(t, part, groupstate.MaxRestorePartSize)
	for range 4 {
		require.NoError(t, operator.RestoreKeys(0, topology.KeyRestore{Data: part}))
		_, err := sdk.PushTopology(c.ctx, operator.Topology.Document)
		require.NoError(t, err)
	}
}
