package member

import (
	"fmt"

	"github.com/dilmun-keyvault/dilmun/internal/api/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/control/grouplog"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// topologyStore holds a member's newest topology, and keeps it in the log store.
type topologyStore struct {
	*topology.Signed
	scope       roster.Scope
	operatorKey roster.Key
	store       *grouplog.Store
}

// loadTopology takes the configured topology if it includes the stored one.
func (t *topologyStore) loadTopology() error {
	stored := t.store.GetRow(grouplog.TableLocal, rowTopology)
	var storedVersion uint64
	if stored != nil {
		signed, err := topology.Parse(stored, t.operatorKey)
		if err != nil {
			return fmt.Errorf("the stored topology: %w", err)
		}
		if storedVersion = signed.Version; !t.Includes(signed.ID) || t.CheckAuthority(signed.Authority) != nil {
			t.Signed = signed
		}
	}
	if stored == nil || storedVersion < t.Version {
		t.store.PutRow(grouplog.TableLocal, rowTopology, t.Document)
	}
	return nil
}

// adoptDocument reports whether the document has replaced the present topology.
func (t *topologyStore) adoptDocument(document []byte) (isNew bool, err error) {
	signed, err := topology.Parse(document, t.operatorKey)
	if err != nil {
		return false, err
	}
	if signed.ClusterID != t.scope.ClusterID || len(signed.Groups) <= int(t.scope.Group) {
		return false, fmt.Errorf("the topology is for cluster %q with %d groups, expected cluster %q with group %d",
			signed.ClusterID, len(signed.Groups), t.scope.ClusterID, t.scope.Group)
	}
	if t.Includes(signed.ID) {
		return false, nil
	}
	if err := signed.CheckAuthority(t.Authority); err != nil {
		return false, apierror.New(apierror.PermissionDenied, "%v", err)
	}
	if !signed.Includes(t.ID) {
		return false, apierror.New(apierror.Conflict, "topology version %d was signed without knowledge of this node's version %d; `dilmun fleet push` resolves the conflict",
			signed.Version, t.Version)
	}
	t.Signed = signed
	t.store.PutRow(grouplog.TableLocal, rowTopology, document)
	t.store.CompactRosterLinks(signed.Groups[t.scope.Group].Checkpoint.Version)
	return true, nil
}

func (t *topologyStore) getOrders(index seat.Index) *topology.Member {
	return &t.Groups[t.scope.Group].Members[index]
}

// AdoptTopology verifies a signed document, and adopts it if it includes the present one. It is
// durable after the next Flush.
func (m *Member) AdoptTopology(document []byte) error {
	if isNew, err := m.topology.adoptDocument(document); !isNew {
		return err
	}
	m.config.Logger.Info("adopted a topology", "version", m.topology.Version)
	m.config.OnTopology(m.topology.Signed)
	// Peers act on none of this member's messages until they have the document too.
	m.multicastMessage(m.peers.getReachable(), &Message{Topology: document})
	return nil
}

// SyncTopology makes the member's topology durable and describes it.
func (m *Member) SyncTopology() (topology.Receipt, error) {
	receipt := topology.Receipt{ID: m.topology.ID}
	if m.IsProven() && m.getRefusal() == "" {
		receipt.IsProven, receipt.IsCurrent = true, m.getOwnStatus().State == StateCurrent
		receipt.IsLogged = m.state.GetTopologyVersion() == m.topology.Version
	}
	return receipt, m.store.Sync()
}

// canSpareReplacedSeats reports whether 4 members hold every shard without the
// seats that the topology replaces. Until then the leader keeps the topology out
// of the log, where the replacement would make the old shares unusable for good.
func (m *Member) canSpareReplacedSeats() bool {
	replaced := seat.Full.Filter(m.authority.isBeingReplaced)
	if replaced.Filter(func(i seat.Index) bool { return !m.topology.getOrders(i).Replacement.SkipsShareCheck }) == 0 {
		return true
	}
	// A member that is catching up may lack shares that it does not yet report.
	settled := (m.getLiveSeats() &^ replaced).Filter(func(i seat.Index) bool {
		state := m.peers.rows[i].State
		if i == m.config.Seat {
			state = m.getOwnStatus().State
		}
		return state == StateCurrent || state == StateRepairing
	})
	for shard := range m.state.Shards {
		if m.filterHolders(settled, uint32(shard)).GetSize() < seat.Threshold {
			return false
		}
	}
	return true
}
