package test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/operator/localcluster"
	"github.com/dilmun-keyvault/dilmun/internal/operator/provision"
	"github.com/dilmun-keyvault/dilmun/internal/storage/kv"
	"github.com/dilmun-keyvault/dilmun/internal/storage/nodestore"
	"github.com/dilmun-keyvault/dilmun/internal/testing/exchangetest"
)

func TestRestoreFailsAndNamesAKeyThatArrivesAsDeleted(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	c.waitForEpochs(c.createKeys(1), allNodes...)
	key := c.restoreBesideStaleNodes(client.CreateOptions{})
	logPath := filepath.Join(c.copyDisk(4).dataDirectory, "log.db")
	c.replaceAwaitedNodes(3, 4, 5, 6)

	// A deletion takes at least 5 minutes, so an earlier order adds the record that an erased slot would yield.
	operator, err := provision.OpenOperator(c.GetDirectory())
	require.NoError(t, err)
	rows, err := kv.OpenBolt(logPath)
	require.NoError(t, err)
	state, err := member.ReadCertifiedState(rows, nodestore.OpenChunks(filepath.Dir(logPath)), roster.Scope{ClusterID: operator.Topology.ClusterID}, 4, operator.Manifest.OperatorKey, nil)
	require.NoError(t, err)
	require.NoError(t, rows.Close())
	id := c.parseKeyID(key)
	exchangetest.ChangeSlot(state.GetShard(id.Shard), int(id.Slot), func(slot *keyring.Slot) { slot.State = keyring.KeyDeleted })
	require.NoError(t, operator.RestoreKeys(0, topology.KeyRestore{Data: codec.Marshal(groupstate.RestorePart{Items: state.ListRestoreItems()})}))
	require.NoError(t, operator.Close())
	c.requireCommand(nil, "fleet", "push")

	for range 2 {
		_, stderr, err := c.runCommand("node", "restore-keys", "4", logPath)
		require.Error(t, err)
		require.Contains(t, stderr, "key "+key.ID+" cannot sign")
	}
}
