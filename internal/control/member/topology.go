package member

import (
	"errors"
	"fmt"

	"github.com/dilmun-keyvault/dilmun/internal/control/grouplog"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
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
	if stored := t.store.GetRow(grouplog.TableLocal, rowTopology); stored != nil {
		signed, err := topology.Parse(stored, t.operatorKey)
		if err != nil {
			return fmt.Errorf("the stored topology: %w", err)
		}
		configured := t.Signed
		if t.Signed, err = signed.MergeSuccessor(configured); err != nil {
			t.Signed = signed
		}
		if t.Signed == signed {
			return nil
		}
	}
	t.store.PutRow(grouplog.TableLocal, rowTopology, t.Document)
	return nil
}

// adoptDocument reports whether the document has replaced the present topology. logged and loggedRevocations are from the certified log.
func (t *topologyStore) adoptDocument(document []byte, logged roster.Authority, loggedRevocations []string) (isNew bool, err error) {
	signed, err := topology.Parse(document, t.operatorKey)
	if err != nil {
		return false, err
	}
	if signed.ClusterID != t.scope.ClusterID || len(signed.Groups) <= int(t.scope.Group) {
		return false, fmt.Errorf("the topology is for cluster %q with %d groups, expected cluster %q with group %d",
			signed.ClusterID, len(signed.Groups), t.scope.ClusterID, t.scope.Group)
	}
	if signed, err = t.MergeSuccessor(signed, loggedRevocations...); signed == t.Signed {
		return false, nil
	} else if errors.Is(err, topology.ErrConflict) {
		return false, apierror.New(apierror.Conflict, "%v", err)
	} else if err == nil {
		err = signed.CheckHandoverBinding(t.Authority, logged)
	}
	if err != nil {
		return false, apierror.New(apierror.PermissionDenied, "%v", err)
	}
	t.Signed = signed
	t.store.PutRow(grouplog.TableLocal, rowTopology, t.Document)
	t.store.CompactRosterLinks(signed.Groups[t.scope.Group].Checkpoint.Version)
	return true, nil
}

func (t *topologyStore) getOrders(index seat.Index) *topology.Member {
	return &t.Groups[t.scope.Group].Members[index]
}

// AdoptTopology verifies a signed document, and adopts it if it includes the present one. It is
// durable after the next Flush.
func (m *Member) AdoptTopology(document []byte) error {
	var logged roster.Authority
	var loggedRevocations []string
	if m.replica != nil {
		logged, loggedRevocations = m.state.Authority, m.state.RevokedCredentials
	}
	if isNew, err := m.topology.adoptDocument(document, logged, loggedRevocations); !isNew {
		return err
	}
	m.config.Logger.Info("adopted a topology", "version", m.topology.Version)
	m.config.OnTopology(m.topology.Signed)
	// Peers act on none of this member's messages until they have the document too.
	m.multicastMessage(m.peers.getReachable(), &Message{Topology: m.topology.Document})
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

// canLogTopology reports whether the leader should propose its topology. The log
// refuses one with a revocation that arrived after its operator was replaced.
func (m *Member) canLogTopology() bool {
	return m.state.GetTopologyVersion() < m.topology.Version &&
		m.topology.CheckSuccessor(m.state.Authority, m.state.RevokedCredentials) == nil && m.canSpareReplacedSeats() &&
		m.findForeignReplacements(m.topology.Topology) == 0
}

// findForeignReplacements returns the seats whose pending replace order names a roster that this log has not had.
// A thief could replay it to a member that is cut off, and so add a later stolen key to that member's roster.
func (m *Member) findForeignReplacements(orders *topology.Topology) seat.Set {
	if int(m.config.Group) >= len(orders.Groups) {
		return 0
	}
	return seat.Full.Filter(func(i seat.Index) bool {
		order := orders.Groups[m.config.Group].Members[i].Replacement
		if !order.IsPending(m.log.Roster.Serials[i]) || order.Roster.Version == 0 {
			return false
		}
		// The links before the checkpoint are deleted.
		if checkpoint := m.topology.Groups[m.config.Group].Checkpoint; checkpoint.Version > order.Roster.Version {
			order.Roster = checkpoint
		}
		return !m.log.HasHadRoster(order.Roster)
	})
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

// isLeaderWithBlockedReplacement reports whether this member leads a quorum, and keeps its topology out of the log for a replace order.
func (m *Member) isLeaderWithBlockedReplacement() bool {
	return m.replica != nil && m.log.IsLeader() && m.hasQuorum() && (m.findForeignReplacements(m.topology.Topology) != 0 || !m.canSpareReplacedSeats())
}

func (m *Member) explainBlockedReplacement() (waitingFor, remedy string) {
	if foreign := m.findForeignReplacements(m.topology.Topology); foreign != 0 {
		return fmt.Sprintf("new orders for nodes %v, whose replacement names a roster that the log has lost", m.listNodes(foreign)),
			"repeat " + m.formatOrders(foreign, "replace %d", " and ")
	}
	replaced := seat.Full.Filter(m.authority.isBeingReplaced)
	return fmt.Sprintf("%d other members that hold every shard, before it applies the replacement of nodes %v", seat.Threshold, m.listNodes(replaced)),
		"start or readmit the other members, or give a seat back to its former machine with " + m.formatOrders(replaced, "replace %d --withdraw", " or ")
}
