package member

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/grouplog"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/testing/memfs"
	"github.com/dilmun-keyvault/dilmun/internal/testing/memkv"
)

func TestUnboundHandoverNeedsFourMembersOfAProvenRoster(t *testing.T) {
	rootKey, documents := listUnboundHandovers(t, 2)
	for name, alter := range map[string]func(*Member, *fixture){
		"":                   func(*Member, *fixture) {},
		"no proven roster":   func(m *Member, _ *fixture) { m.rosterInquiry.proven = roster.Roster{} },
		"another member key": func(m *Member, _ *fixture) { m.peers.rows[1].provenKeys = []roster.Key{{9}} },
		"another topology":   func(m *Member, _ *fixture) { m.peers.rows[1].TopologyID = topology.ID{} },
		"old heartbeats":     func(_ *Member, f *fixture) { f.uptime += reachableTimeout },
	} {
		f := newFixture(t)
		f.uptime = time.Minute
		m := &Member{
			config: Config{OperatorKey: rootKey, Clock: f, Logger: slog.New(slog.DiscardHandler), OnTopology: func(*topology.Signed) {}}, peers: f.peers,
			topology: &topologyStore{Signed: documents[0], scope: roster.Scope{ClusterID: documents[0].ClusterID}},
		}
		rows, err := memkv.Open(memfs.New(1), "/log.db")
		require.NoError(t, err)
		m.topology.store, err = grouplog.OpenStore(rows, detachedCounter{}, [32]byte{})
		require.NoError(t, err)
		for peer := range seat.NewSet(1, 2, 3, 4).All() {
			key := roster.Key{byte(peer)}
			m.rosterInquiry.proven.Keys[peer] = key
			m.peers.recordHeartbeat(Envelope{From: peer, ProvenKeys: []roster.Key{key}}, &Heartbeat{BootID: 1, TopologyID: documents[1].ID}, false, false)
		}
		alter(m, f)
		if err := m.AdoptSignedTopology(documents[1]); name == "" {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, "names no cluster", name)
		}
	}
}
