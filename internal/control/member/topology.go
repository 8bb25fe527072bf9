package member

import (
	"fmt"

	"github.com/dilmun-keyvault/dilmun/internal/api/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/control/grouplog"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// loadTopology takes the configured topology if it includes the stored one.
func (m *Member) loadTopology() error {
	stored := m.store.GetRow(grouplog.TableLocal, rowTopology)
	var storedVersion uint64
	if stored != nil {
		signed, err := topology.Parse(stored, m.config.OperatorKey)
		if err != nil {
			return fmt.Errorf("the stored topology: %w", err)
		}
		if storedVersion = signed.Version; !m.topology.Includes(signed.ID) || m.topology.CheckAuthority(signed.Authority) != nil {
			m.topology = signed
		}
	}
	if stored == nil || storedVersion < m.topology.Version {
		m.store.PutRow(grouplog.TableLocal, rowTopology, m.topology.Document)
	}
	m.config.OnTopology(m.topology)
	return nil
}

// AdoptTopology verifies a signed document, and adopts it if it includes the present one. It is
// durable after the next Flush.
func (m *Member) AdoptTopology(document []byte) error {
	signed, err := topology.Parse(document, m.config.OperatorKey)
	if err != nil {
		return err
	}
	if signed.ClusterID != m.scope.ClusterID || len(signed.Groups) <= int(m.config.Group) {
		return fmt.Errorf("the topology is for cluster %q with %d groups, expected cluster %q with group %d",
			signed.ClusterID, len(signed.Groups), m.scope.ClusterID, m.config.Group)
	}
	if m.topology.Includes(signed.ID) {
		return nil
	}
	if err := signed.CheckAuthority(m.topology.Authority); err != nil {
		return apierror.New(apierror.PermissionDenied, "%v", err)
	}
	if !signed.Includes(m.topology.ID) {
		return apierror.New(apierror.Conflict, "topology version %d was signed without knowledge of this node's version %d; `dilmun fleet push` resolves the conflict",
			signed.Version, m.topology.Version)
	}
	m.topology = signed
	m.store.PutRow(grouplog.TableLocal, rowTopology, document)
	m.store.CompactRosterLinks(signed.Groups[m.config.Group].Checkpoint.Version)
	m.config.Logger.Info("adopted a topology", "version", signed.Version)
	m.config.OnTopology(signed)
	// Peers act on none of this member's messages until they have the document too.
	m.multicastMessage(m.getReachablePeers(), &Message{Topology: document})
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
	replaced := seat.Full.Filter(m.isBeingReplaced)
	if replaced.Filter(func(i seat.Index) bool { return !m.getOrders(i).Replacement.SkipsShareCheck }) == 0 {
		return true
	}
	// A member that is catching up may lack shares that it does not yet report.
	settled := (m.getLiveSeats() &^ replaced).Filter(func(i seat.Index) bool {
		state := m.peers[i].State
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
