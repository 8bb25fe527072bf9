package audit

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/testing/exchangetest"
)

// signAdmissions returns a document without orders, one that declares node 3 lost, and one that then readmits it.
func signAdmissions(t *testing.T) []*topology.Signed {
	key, first := exchangetest.DeriveKey("operator", 0), &topology.Topology{ClusterID: "test", Version: 1, Settings: topology.NewSettings(), Groups: make([]topology.Group, 1)}
	for node := range first.GetNodeCount() {
		*first.GetMember(node) = topology.Member{PeerAddress: "peer.invalid:1", APIAddress: "api.invalid:1"}
	}
	signed, err := topology.Sign(first, key)
	require.NoError(t, err)
	documents := []*topology.Signed{signed}
	for i, isLost := range []bool{true, false} {
		orders, err := signed.SignOrders([]topology.Order{{Kind: topology.OrderAdmission, Seat: 3, Serial: uint64(i + 1), Lost: isLost}}, key)
		require.NoError(t, err)
		signed, err = signed.AddOrders(orders...)
		require.NoError(t, err)
		documents = append(documents, signed)
	}
	return documents
}

var declarationLines = []string{"nodes.3.admission_serial 1", "nodes.3.lost true"}

func TestOrderForASeatSurvivesACrash(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config, store, documents := newConfig(t.TempDir()), newStore(t), signAdmissions(t)
		config.Topology = documents[0].Topology
		stalled := startStalledProcess(t, config, store)
		for _, signed := range documents {
			stalled.AppendTopology(signed)
		}
		stalled.storeSnapshot()
		restarted := startProcess(t, Open(config), store)
		restarted.AppendTopology(documents[2])
		restarted.Close()
		require.Equal(t, append(declarationLines, "nodes.3.admission_serial 2", "nodes.3.lost null", "nodes.3.readmit_serial 2"), listLines(t, config.Directory, OrderFileName, "field", "new"))
	})
}

func TestOnlyARunningMemberUndoesAnOrder(t *testing.T) {
	config, documents := newConfig(t.TempDir()), signAdmissions(t)
	config.Topology = documents[0].Topology
	log := Open(config)
	defer log.Close()
	startProcess(t, log, newStore(t)).AppendTopology(documents[1])
	// The member starts again without its log, from the installed topology.
	startProcess(t, log, newStore(t)).AppendTopology(documents[0])
	log.AppendTopology(documents[1])
	log.Flush()
	require.Equal(t, declarationLines, listLines(t, config.Directory, OrderFileName, "field", "new", "summary"))

	// Its log refuses the order.
	log.AppendTopology(documents[0])
	log.Flush()
	require.Equal(t, append(declarationLines, "nodes.3.admission_serial null true", "nodes.3.lost null true"), listLines(t, config.Directory, OrderFileName, "field", "new", "summary"))
}
