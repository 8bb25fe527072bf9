package member

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/control/grouplog"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// Each peer may have 1 MB of topology documents parsed per second, which takes about 3% of the control plane's time.
const (
	topologyTimePerByte = time.Microsecond
	topologyBurstTime   = time.Second
)

// topologyStore holds a member's newest topology, and keeps it in the log store.
type topologyStore struct {
	*topology.Signed
	scope       roster.Scope
	operatorKey roster.Key
	store       *grouplog.Store
	// unboundID is the last document that CheckHandoverBinding has refused.
	unboundID topology.ID
	// mergedVersions holds the logged and the own version at the last merge of logged revocations.
	mergedVersions [2]uint64
	// snapshotTopology is the content of rowSnapshotTopology, and earlierCheckpoint its checkpoint or zero.
	snapshotTopology  string
	earlierCheckpoint roster.Roster
}

// loadTopology takes the configured topology if it includes the stored one.
func (t *topologyStore) loadTopology() error {
	if stored := t.store.GetRow(grouplog.TableLocal, rowTopology); stored != nil {
		signed, err := topology.Parse(stored, t.operatorKey)
		if err != nil {
			return fmt.Errorf("the stored topology: %w", err)
		}
		configured := t.Signed
		if t.Signed, err = signed.MergeSuccessor(configured); err != nil || t.CheckContinuity(signed.Topology) != nil {
			t.Signed = signed
		}
		if t.keepSnapshotTopology(signed); t.Signed == signed {
			return nil
		}
	}
	t.store.PutRow(grouplog.TableLocal, rowTopology, t.Document)
	return nil
}

// adoptDocument reports whether the document has replaced the present topology. trusted is known to be
// this cluster's, and loggedRevocations are from the certified log.
func (t *topologyStore) adoptDocument(signed *topology.Signed, trusted roster.Authority, loggedRevocations []string, needsContinuity bool) (isNew bool, err error) {
	if signed.ClusterID != t.scope.ClusterID || len(signed.Groups) <= int(t.scope.Group) {
		return false, fmt.Errorf("the topology is for cluster %q with %d groups, expected cluster %q with group %d",
			signed.ClusterID, len(signed.Groups), t.scope.ClusterID, t.scope.Group)
	}
	if signed, err = t.MergeSuccessor(signed, loggedRevocations...); signed == t.Signed {
		return false, nil
	} else if errors.Is(err, topology.ErrConflict) {
		return false, apierror.New(apierror.Conflict, "%v", err)
	} else if err == nil {
		if err = signed.CheckHandoverBinding(t.Authority, trusted); err != nil {
			t.unboundID = signed.ID
		}
	}
	if err == nil && needsContinuity {
		err = signed.CheckContinuity(t.Topology)
	}
	if err != nil {
		return false, apierror.New(apierror.PermissionDenied, "%v", err)
	}
	previous := t.Signed
	t.Signed = signed
	t.store.PutRow(grouplog.TableLocal, rowTopology, t.Document)
	t.keepSnapshotTopology(previous)
	return true, nil
}

func (t *topologyStore) getOrders(index seat.Index) *topology.Member {
	return &t.Groups[t.scope.Group].Members[index]
}

// receiveTopology parses a peer's document within that peer's budget. A later heartbeat makes the peer repeat an ignored one.
func (m *Member) receiveTopology(from seat.Index, document []byte) error {
	p, now := &m.peers.rows[from], m.getUptime()
	if p.topologyParseAt > now || bytes.Equal(document, m.topology.Document) {
		return nil
	}
	p.topologyParseAt = max(p.topologyParseAt, now-topologyBurstTime) + time.Duration(len(document))*topologyTimePerByte
	return m.AdoptTopology(document)
}

// adoptLoggedTopology follows the certified log also where an earlier release has logged a break of continuity.
func (m *Member) adoptLoggedTopology() error {
	versions := [2]uint64{m.state.GetTopologyVersion(), m.topology.Version}
	if versions == m.topology.mergedVersions {
		return nil
	}
	signed, err := topology.Parse(m.state.TopologyDocument, m.config.OperatorKey)
	if err != nil {
		return err
	}
	if m.hasEarlierRevocations() {
		m.topology.mergedVersions = versions
		if signed, err = m.topology.MergeRevocations(signed); err != nil {
			return err
		}
	}
	return m.replaceTopology(signed, false)
}

// hasEarlierRevocations reports whether the log has revocations of an earlier order than this member's topology.
func (m *Member) hasEarlierRevocations() bool {
	return len(m.state.RevokedCredentials) > 0 && m.state.Authority.Version < m.topology.Authority.Version
}

// AdoptTopology parses a document for AdoptSignedTopology.
func (m *Member) AdoptTopology(document []byte) error {
	signed, err := topology.ParseReceived(document, m.config.OperatorKey)
	if err != nil {
		return err
	}
	return m.AdoptSignedTopology(signed)
}

// AdoptSignedTopology adopts a verified document if it includes the present one. It is durable after the next Flush.
func (m *Member) AdoptSignedTopology(signed *topology.Signed) error {
	// A member without a log may still have the topology of its installation.
	return m.replaceTopology(signed, m.replica != nil)
}

func (m *Member) replaceTopology(signed *topology.Signed, needsContinuity bool) error {
	var trusted roster.Authority
	var loggedRevocations []string
	if m.replica != nil {
		trusted, loggedRevocations = m.state.Authority, m.state.RevokedCredentials
	} else if m.isHeldByProvenQuorum(signed.ID) {
		trusted = signed.Authority
	}
	previousOrder := *m.topology.getRecovery()
	if isNew, err := m.topology.adoptDocument(signed, trusted, loggedRevocations, needsContinuity); !isNew {
		if m.topology.unboundID == signed.ID {
			m.sendRosterQueries()
		}
		return err
	}
	if m.replica != nil {
		m.log.SetKeyRecoveries(m.topology.getKeyRecoveries())
	}
	if *m.topology.getRecovery() != previousOrder {
		m.observeRecoveryOrder()
	}
	m.config.Logger.Info("adopted a topology", "version", m.topology.Version)
	m.config.OnTopology(m.topology.Signed)
	// Peers act on none of this member's messages until they have the document too.
	m.multicastMessage(m.peers.getReachable(), &Message{Topology: m.topology.Document})
	return nil
}

// needsInstalledTopology reports whether a peer holds a topology that this member has refused, and accepts from its topology file.
func (m *Member) needsInstalledTopology() bool {
	id := m.topology.unboundID
	return id.Version > m.topology.Version && m.peers.getReachable().Filter(func(i seat.Index) bool { return m.peers.rows[i].TopologyID == id }) != 0
}

// ProposeGroupStart sends the leader the record of a group's start once, unless the log would refuse it.
func (m *Member) ProposeGroupStart(group uint16) {
	if command := (&groupstate.Command{GroupStart: &group}); m.replica != nil && m.state.CheckCommand(command) == nil {
		m.sendCommand(command)
	}
}

// SyncTopology makes the member's topology durable and describes it.
func (m *Member) SyncTopology() (topology.Receipt, error) {
	receipt := topology.Receipt{ID: m.topology.ID}
	if m.isConfirmed() && m.getRefusal() == "" {
		receipt.IsProven, receipt.IsCurrent = true, m.getOwnStatus().State == StateCurrent
		// Different sets of revocations can have one version. A state of release 5de5922, whose operators are unbound, lists none.
		isUnlogged := func(id string) bool {
			return m.topology.Operators.IsBound() && !slices.Contains(m.state.RevokedCredentials, id)
		}
		receipt.IsLogged = m.state.GetTopologyVersion() == m.topology.Version && !m.hasEarlierRevocations() && !slices.ContainsFunc(m.topology.ListRevocations(), isUnlogged)
		receipt.GroupStarts, receipt.FirstUnloggedVersion = m.state.GetGroupStarts(), m.state.GetTopologyVersion()+1
		group := &m.topology.Groups[m.config.Group]
		hasKeys := slices.ContainsFunc(m.state.Shards, func(shard *groupstate.Shard) bool { return shard.Slots.Len() > 0 })
		receipt.LacksCheckpoint = group.RecordsStart && !hasKeys && !m.log.HasHadRoster(group.Checkpoint)
		receipt.SignedRosterVersion = new(m.snapshots.keeper.GetSignedSummary().RosterVersion)
	}
	return receipt, m.store.Sync()
}

// getLoggableTopology returns the document that the leader should propose, or nil. It omits each revocation
// that arrived after its operator was replaced, for which the log would refuse the other changes too.
func (m *Member) getLoggableTopology() *topology.Signed {
	if m.state.GetTopologyVersion() >= m.topology.Version {
		return nil
	}
	refusedIDs := m.topology.ListRefusedRevocations(m.state.Authority, m.state.RevokedCredentials)
	if m.state.GetTopologyVersion()+uint64(len(refusedIDs)) >= m.topology.Version || m.topology.CheckAuthority(m.state.Authority) != nil ||
		!m.canSpareReplacedSeats() || m.findForeignReplacements(m.topology.Topology) != 0 || m.authority.isBeingReplaced(m.config.Seat) {
		return nil
	}
	signed, _ := m.topology.RemoveRevocations(refusedIDs...) // The result is nil after an error.
	return signed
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
// It judges by heartbeats, so only advanceScrubRound permits the proposal.
func (m *Member) canSpareReplacedSeats() bool {
	return !m.needsShareCheck() || m.listShardsBelowThreshold(m.getRemainingSeats()) == nil
}

// listShardsBelowThreshold returns up to maxListedShardCount of the shards that fewer than 4 of seats hold.
func (m *Member) listShardsBelowThreshold(seats seat.Set) (shards []uint32) {
	for number := range uint32(len(m.state.Shards)) {
		if len(shards) < maxListedShardCount && m.filterHolders(seats, number).GetSize() < seat.Threshold {
			shards = append(shards, number)
		}
	}
	return shards
}

// explainForcedReplacement extends a remedy if all other members run, and still fail the share check for replaced. Otherwise it returns "".
func (m *Member) explainForcedReplacement(replaced seat.Set) string {
	remaining := seat.Full &^ replaced
	shards := m.listShardsBelowThreshold(remaining)
	checked := replaced.Filter(func(i seat.Index) bool {
		return !m.authority.isBeingReplaced(i) || !m.topology.getOrders(i).Replacement.SkipsShareCheck
	})
	if shards == nil || checked == 0 || remaining.Without(m.config.Seat)&^m.authority.getIntactPeers() != 0 {
		return ""
	}
	return fmt.Sprintf("; shards %v need the shares of nodes %v, so no plain replacement applies: if those shares are lost for good, give up the keys of these shards with %s, and then replace each node with --force",
		shards, m.listNodes(replaced), m.formatOrders(checked, "declare-lost %d", " and "))
}

func (m *Member) needsShareCheck() bool {
	return seat.Full.Filter(func(i seat.Index) bool {
		return m.authority.isBeingReplaced(i) && !m.topology.getOrders(i).Replacement.SkipsShareCheck
	}) != 0
}

// getRemainingSeats returns the live seats that the topology does not replace.
// It omits a member that is catching up, which may lack shares that it does not yet report.
func (m *Member) getRemainingSeats() seat.Set {
	return m.getLiveSeats().Filter(func(i seat.Index) bool {
		state := m.peers.rows[i].State
		if i == m.config.Seat {
			state = m.getOwnStatus().State
		}
		return !m.authority.isBeingReplaced(i) && (state == StateCurrent || state == StateRepairing)
	})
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
		"start or readmit the other members, or give a seat back to its former machine with " + m.formatOrders(replaced, "replace %d --withdraw", " or ") +
			m.explainForcedReplacement(replaced)
}
