package member

import (
	"bytes"
	"cmp"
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

// maxEarlierDigestCount bounds topologyStore.earlierOrderDigests.
const maxEarlierDigestCount = 16

// topologyStore holds a member's newest topology, with the orders of its group alone, and keeps it in the log store.
type topologyStore struct {
	*topology.Signed
	scope       roster.Scope
	operatorKey roster.Key
	store       *grouplog.Store
	// unboundID is the last document that CheckHandoverBinding has refused.
	unboundID topology.ID
	// earlierOrderDigests holds the last values of OrderDigest.
	earlierOrderDigests []string
	followed            followedInputs
	loggable            loggableCache
	// snapshotTopology is the content of rowSnapshotTopology, and earlierCheckpoint its checkpoint or zero.
	snapshotTopology  string
	earlierCheckpoint roster.Roster
}

// loadTopology merges the configured topology into the stored one.
func (t *topologyStore) loadTopology() (err error) {
	configured := t.Signed
	stored := t.store.GetRow(grouplog.TableLocal, rowTopology)
	if stored == nil {
		if t.Signed, err = configured.SelectGroup(t.scope.Group); err == nil {
			t.store.PutRow(grouplog.TableLocal, rowTopology, t.Document)
		}
		return cmp.Or(err, configured.CheckCertificate())
	}
	if t.Signed, err = topology.Parse(stored, t.operatorKey); err != nil {
		return fmt.Errorf("the stored topology: %w", err)
	}
	// Without a log entry, a refused term would stay for good if its checkpoint is too old for a rejoin. An empty data directory takes the file too.
	if !t.store.IsIntact() && t.store.GetLastIndex() == 0 && t.MayBeRefusedTerm(configured) && configured.CheckCertificate() == nil {
		if own, err := configured.SelectGroup(t.scope.Group); err == nil {
			withOrders, _ := own.Admit(own, t.Signed, own.Authority)
			t.storeDocument(cmp.Or(withOrders, own))
		}
	}
	// The operators have installed the file, so its handovers are this cluster's. It may be obsolete.
	merged, _ := t.mergeDocument(configured, configured.Authority, true)
	t.storeDocument(merged)
	t.keepSnapshotTopology(t.Signed)
	return nil
}

// mergeDocument returns the result of topology.Signed.Merge, unless that breaks a rule of this group. trusted is known to be this cluster's.
func (t *topologyStore) mergeDocument(offered *topology.Signed, trusted roster.Authority, needsContinuity bool) (*topology.Signed, error) {
	if offered.ClusterID != t.scope.ClusterID || len(offered.Groups) <= int(t.scope.Group) {
		return t.Signed, fmt.Errorf("the topology is for cluster %q with %d groups, expected cluster %q with group %d",
			offered.ClusterID, len(offered.Groups), t.scope.ClusterID, t.scope.Group)
	}
	offered, err := offered.SelectGroup(t.scope.Group)
	if err != nil {
		return t.Signed, err
	}
	merged, err := t.Merge(offered)
	if err == nil && merged.ApprovedID != t.ApprovedID {
		if err = merged.CheckHandoverBinding(t.Authority, trusted); err != nil {
			t.unboundID = merged.ID
		} else if err = merged.CheckOrdersOf(t.Signed, t.scope.Group); err == nil && needsContinuity {
			err = merged.CheckContinuity(t.Topology)
		}
		if err != nil {
			withOrders, _ := t.Admit(t.Signed, offered, t.Authority)
			merged = cmp.Or(withOrders, t.Signed)
		}
	}
	if errors.Is(err, topology.ErrConflict) {
		return merged, apierror.New(apierror.Conflict, "%v", err)
	} else if err != nil {
		return merged, apierror.New(apierror.PermissionDenied, "%v", err)
	}
	return merged, nil
}

// storeDocument reports whether signed is new.
func (t *topologyStore) storeDocument(signed *topology.Signed) bool {
	previous := t.Signed
	if signed == previous || bytes.Equal(signed.Document, previous.Document) {
		return false
	}
	t.earlierOrderDigests = append(t.earlierOrderDigests[max(0, len(t.earlierOrderDigests)-maxEarlierDigestCount+1):], previous.OrderDigest)
	t.Signed = signed
	t.store.PutRow(grouplog.TableLocal, rowTopology, t.Document)
	t.keepSnapshotTopology(previous)
	return true
}

func (t *topologyStore) getOrders(index seat.Index) *topology.Member {
	return &t.Groups[t.scope.Group].Members[index]
}

// topologyMark is what a message says about its sender's topology.
type topologyMark struct {
	version     uint64
	orderDigest string
}

// hasMergedTopologyOf reports whether this member has seen every order that the sender of message had.
func (m *Member) hasMergedTopologyOf(from seat.Index, message *Message) bool {
	t, digest := m.topology, message.OrderDigest
	return message.TopologyVersion <= t.ApprovedID.Version && (digest == "" || digest == t.OrderDigest || slices.Contains(t.earlierOrderDigests, digest)) ||
		m.peers.rows[from].mergedTopology == topologyMark{message.TopologyVersion, digest}
}

// parsePeerDocument returns nil if the document exceeds that peer's budget.
func (m *Member) parsePeerDocument(from seat.Index, document []byte) (*topology.Signed, error) {
	p, now := &m.peers.rows[from], m.getUptime()
	if p.topologyParseAt > now {
		return nil, nil
	}
	p.topologyParseAt = max(p.topologyParseAt, now-topologyBurstTime) + time.Duration(len(document))*topologyTimePerByte
	return topology.ParseReceived(document, m.config.OperatorKey)
}

// receiveTopology may ignore the document. A later heartbeat makes the peer repeat it.
func (m *Member) receiveTopology(from seat.Index, document []byte) error {
	if bytes.Equal(document, m.topology.Document) {
		return nil
	}
	signed, err := m.parsePeerDocument(from, document)
	if signed == nil {
		return err
	}
	// The log decides between two members that refuse each other's document, so they must still hear each other.
	m.peers.rows[from].mergedTopology = topologyMark{signed.ApprovedID.Version, signed.OrderDigest}
	return m.AdoptSignedTopology(signed)
}

// AdoptTopology parses a document for AdoptSignedTopology.
func (m *Member) AdoptTopology(document []byte) error {
	signed, err := topology.ParseReceived(document, m.config.OperatorKey)
	if err != nil {
		return err
	}
	return m.AdoptSignedTopology(signed)
}

// AdoptSignedTopology merges a verified document into the present one. The result is durable after the next Flush.
func (m *Member) AdoptSignedTopology(signed *topology.Signed) error {
	var trusted roster.Authority
	if m.replica != nil {
		trusted = m.state.Authority
	} else if m.isHeldByProvenQuorum(signed.ID) {
		trusted = signed.Authority
	}
	// A member without a log may still have the topology of its installation, with other home groups.
	merged, err := m.topology.mergeDocument(signed, trusted, m.replica != nil)
	if merged != m.topology.Signed {
		m.replaceTopology(m.applyLogDecisions(merged))
	}
	if m.topology.unboundID == signed.ID {
		m.sendRosterQueries()
	}
	return err
}

// followedInputs are those of applyLogDecisions at the end of the last followLoggedTopology.
type followedInputs struct {
	logged, own *topology.Signed
	isVoting    bool
}

// followLoggedTopology costs nothing unless the log's or the member's document has changed.
func (m *Member) followLoggedTopology() {
	logged := m.state.GetLoggedTopology()
	if t := m.topology; t.followed != (followedInputs{logged, t.Signed, m.log.IsVoting()}) {
		m.replaceTopology(m.applyLogDecisions(t.Signed))
		t.followed = followedInputs{logged, t.Signed, m.log.IsVoting()}
	}
}

// applyLogDecisions keeps a body that conflicts with the logged one until this member votes, because until then its log may be an old one.
func (m *Member) applyLogDecisions(own *topology.Signed) *topology.Signed {
	if m.replica == nil {
		return own
	}
	result, err := m.state.ApplyTopologyDecisions(own, m.log.IsVoting())
	if err != nil {
		m.config.Logger.Error("cannot merge the logged topology", "error", err)
		return own
	}
	return result
}

func (m *Member) replaceTopology(signed *topology.Signed) {
	previousOrder := *m.topology.getRecovery()
	if !m.topology.storeDocument(signed) {
		return
	}
	if m.replica != nil {
		m.log.SetKeyRecoveries(m.topology.getKeyRecoveries())
	}
	if !m.topology.getRecovery().IsSameOrder(previousOrder) {
		m.observeRecoveryOrder()
	}
	m.config.Logger.Info("adopted a topology", "version", m.topology.Version, "order_count", len(m.topology.Orders))
	m.config.OnTopology(m.topology.Signed)
	// Peers act on none of this member's messages until they have the document too. A leader passes it on.
	receivers := m.peers.getReachable()
	if m.replica != nil {
		if leader, isKnown := m.log.GetLeader(); isKnown && receivers.Has(leader) {
			receivers = seat.NewSet(leader)
		}
	}
	m.multicastMessage(receivers, &Message{Topology: m.topology.Document})
}

// needsInstalledTopology reports whether a peer holds a topology that this member has refused, and accepts from its topology file.
func (m *Member) needsInstalledTopology() bool {
	id := m.topology.unboundID
	return id.Version > m.topology.Version && m.peers.getReachable().Filter(func(i seat.Index) bool { return m.peers.rows[i].TopologyID == id }) != 0
}

// mayHoldRefusedTerm reports whether a member without a log holds an uncertified term, and 4 of peers hold another topology.
func (m *Member) mayHoldRefusedTerm(peers seat.Set) bool {
	others := peers.Filter(func(i seat.Index) bool { return m.peers.rows[i].TopologyID != m.topology.ID })
	return m.replica == nil && m.topology.IsUncertifiedTerm() && others.GetSize() >= seat.Threshold
}

// ProposeGroupStart sends the leader the record of a group's start once, unless the log would refuse it.
func (m *Member) ProposeGroupStart(group uint16) {
	if command := (&groupstate.Command{GroupStart: &group}); m.replica != nil && m.state.CheckCommand(command) == nil {
		m.sendCommand(command)
	}
}

// SyncTopology makes the member's topology durable and describes it.
func (m *Member) SyncTopology() (topology.Receipt, error) {
	t := m.topology
	receipt := topology.Receipt{ID: t.ID, OrderStatus: topology.OrderStatus{ApprovedID: t.ApprovedID, Term: t.Root.Term, Revocations: t.ListRevocations(), OrderIDs: topology.ListOrderIDs(t.Orders)}}
	if m.replica != nil {
		groupKey, _ := m.state.FindGroupKey()
		receipt.GroupKey = groupKey.PublicKey
		if logged := m.state.GetLoggedTopology(); logged != nil {
			receipt.LostSeats = seat.Full.Filter(func(i seat.Index) bool { return logged.Groups[m.config.Group].Members[i].Lost })
		}
	}
	if m.isConfirmed() && m.getRefusal() == "" {
		receipt.IsProven, receipt.IsCurrent, receipt.GroupStarts = true, m.getOwnStatus().State == StateCurrent && !m.shareStore.HasMissing(), m.state.GetGroupStarts()
		receipt.LacksGroupKeyShare = receipt.GroupKey != [32]byte{} && m.useGroupKeyShare(func([]byte) error { return nil }) != nil
		if logged := m.state.GetLoggedTopology(); logged != nil {
			admitted := m.getLoggable().admitted
			receipt.IsLogged = logged.ID == t.ID || admitted != nil && logged.ID == admitted.ID
			receipt.LoggedID, receipt.LoggedOrderIDs = logged.ApprovedID, topology.ListOrderIDs(logged.Orders)
			for i, member := range logged.Groups[m.config.Group].Members {
				receipt.DecidedSerials[i] = member.Replacement.Serial
			}
		}
		for i := range m.state.Seats {
			receipt.ReplacedKeys[i] = m.state.Seats[i].ReplacedKeys
		}
		if candidate := m.state.GetCandidate(); candidate != nil {
			receipt.CandidateID = candidate.ApprovedID
		}
		group := &m.topology.Groups[m.config.Group]
		hasKeys := slices.ContainsFunc(m.state.Shards, func(shard *groupstate.Shard) bool { return shard.Slots.Len() > 0 })
		receipt.LacksCheckpoint = group.RecordsStart && !hasKeys && !m.log.HasHadRoster(group.Checkpoint)
		receipt.SignedRosterVersion = new(m.snapshots.keeper.GetSignedSummary().RosterVersion)
	}
	return receipt, m.store.Sync()
}

// loggableCache holds what the log takes of one document of the member.
type loggableCache struct {
	own, logged *topology.Signed
	// admitted is the result of groupstate.State.AdmitTopology.
	admitted *topology.Signed
	// These differ in the replace orders that the log lacks. Each is nil if the log refuses it, or already has it.
	withReplacements, withoutReplacements *topology.Signed
}

func (m *Member) getLoggable() *loggableCache {
	cache, logged := &m.topology.loggable, m.state.GetLoggedTopology()
	if cache.own == m.topology.Signed && cache.logged == logged {
		return cache
	}
	*cache = loggableCache{own: m.topology.Signed, logged: logged}
	admitted, err := m.state.AdmitTopology(m.topology.Signed)
	if cache.admitted = admitted; err != nil || m.state.CheckTopology(admitted) != nil {
		return cache
	}
	cache.withReplacements = admitted
	others, err := admitted.FilterOrders(func(order *topology.SignedOrder) bool {
		return order.Kind != topology.OrderReplacement || order.Replacement.IsWithdrawn || logged != nil && logged.HasOrder(order.ID)
	})
	if err == nil && m.state.CheckTopology(others) == nil {
		cache.withoutReplacements = others
	}
	return cache
}

// selectLoggableTopology returns the document that the leader should propose, or nil. A replacement that must wait delays no other order.
func (m *Member) selectLoggableTopology() *topology.Signed {
	cache := m.getLoggable()
	if cache.withReplacements == nil {
		return nil
	}
	if m.canSpareReplacedSeats() && m.findForeignReplacements(m.topology.Topology) == 0 && !m.authority.isBeingReplaced(m.config.Seat) && (!m.needsShareCheck() || m.advanceScrubRound()) {
		return cache.withReplacements
	}
	// The body has a replacement that this log lacks only after the loss of its entry.
	others := cache.withoutReplacements
	if others == nil || seat.Full.Filter(func(i seat.Index) bool {
		return others.Groups[m.config.Group].Members[i].Replacement.IsPending(m.state.Roster.GetDecidedSerial(i))
	}) != 0 {
		return nil
	}
	return others
}
