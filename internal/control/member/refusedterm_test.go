package member

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/grouplog"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/testing/exchangetest"
	"github.com/dilmun-keyvault/dilmun/internal/testing/memfs"
	"github.com/dilmun-keyvault/dilmun/internal/testing/memkv"
	"github.com/dilmun-keyvault/dilmun/internal/testing/ordertest"
)

func TestOnlyAMemberWithoutALogReplacesARefusedTermAtItsStart(t *testing.T) {
	rootKey, documents := listUnboundHandovers(t, 1)
	base := documents[0]
	startTerm := func(base *topology.Signed, spareShardCount int) *topology.Signed {
		return ordertest.ApproveChange(t, base, func(draft *topology.Topology) {
			draft.Settings.SpareShards = spareShardCount
			draft.StartTerm(0)
		}, exchangetest.DeriveKey("operator0", 0), exchangetest.DeriveKey("operator0", 1))
	}
	refused, present := startTerm(startTerm(base, 3), 4), startTerm(base, 5)
	for _, hasLog := range []bool{false, true} {
		rows, err := memkv.Open(memfs.New(1), "/log.db")
		require.NoError(t, err)
		store, err := grouplog.OpenStore(rows, detachedCounter{}, [32]byte{})
		require.NoError(t, err)
		loadTopology := func(installed *topology.Signed) topology.ID {
			loaded := &topologyStore{Signed: installed, scope: roster.Scope{ClusterID: base.ClusterID}, operatorKey: rootKey, store: store}
			require.NoError(t, loaded.loadTopology())
			return loaded.ApprovedID
		}
		require.Equal(t, refused.ApprovedID, loadTopology(refused))
		require.Equal(t, refused.ApprovedID, loadTopology(base), "an obsolete file replaces the term")
		expected := present
		if hasLog {
			expected = refused
			store.ResetLog(grouplog.Anchor{Index: 1})
		}
		require.Equal(t, expected.ApprovedID, loadTopology(present), "hasLog is %t", hasLog)
	}
}
