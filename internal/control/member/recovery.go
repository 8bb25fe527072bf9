package member

import (
	"fmt"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/grouplog"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/snapshot"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/recovery"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// This file has a member's part of a topology.Recovery, and its recovery.Status. The log's part is in groupstate/abandonment.go.

// haltAlertDelay is the time without a certificate after which a log with a quorum counts as halted.
const haltAlertDelay = 30 * time.Second

// adoptionStartTime is the time in which the named members get an order, and start to download its state.
const adoptionStartTime = time.Second

// haltMonitor notices a log whose members have committed different entries, so that no 4 sign the same one.
type haltMonitor struct {
	// certifiedIndex has had uncertified successors, and a quorum, since the uptime waitingSince.
	certifiedIndex uint64
	waitingSince   time.Duration
	// minRecoverySerial is that of the order for which the member has discarded entries. A peer with an earlier one has yet to discard its own.
	minRecoverySerial uint64
}

func (m *Member) observeCertification() {
	index := m.store.GetCertifiedIndex()
	if index != m.halt.certifiedIndex || index == m.store.GetLastIndex() || m.log.HasCandidate() || !m.log.IsVoting() || !m.hasQuorum() {
		m.halt.certifiedIndex, m.halt.waitingSince = index, m.getUptime()
	}
}

func (m *Member) isLogHalted() bool {
	return m.halt.waitingSince != 0 && m.halt.certifiedIndex == m.store.GetCertifiedIndex() && m.getUptime()-m.halt.waitingSince > haltAlertDelay
}

func (t *topologyStore) getRecovery() *topology.Recovery { return &t.Groups[t.scope.Group].Recovery }

// findOwnRecovery returns the group's last recovery order if it names this start of the member, or nil.
func (m *Member) findOwnRecovery() *topology.Recovery {
	if order := m.topology.getRecovery(); order.BootIDs[m.config.Seat] == topology.BootID(m.bootID) {
		return order
	}
	return nil
}

// hasUnloggedRecovery reports whether the topology has an order that may abandon entries, and the log lacks it.
func (m *Member) hasUnloggedRecovery() bool { return m.state.HasUnloggedRecovery(m.topology.Topology) }

// observeRecoveryOrder runs once, when the member adopts a new order. Later, its uncertified entries might be ones that it has signed since.
func (m *Member) observeRecoveryOrder() {
	m.recoveryAdoptedAt = m.getUptime()
	if order := m.findOwnRecovery(); order != nil && m.replica != nil && order.DiscardsUncertified && order.SharedIndex == m.store.GetCertifiedIndex() && !m.log.HasCandidate() {
		m.config.Logger.Warn("discarding the uncertified entries by the operator's order", "certified_index", order.SharedIndex)
		m.log.DiscardUncertified()
		m.halt = haltMonitor{minRecoverySerial: order.Serial}
	}
}

// getUnreturnedSeats returns the peers that an order has abandoned, and that have not returned to this log.
func (m *Member) getUnreturnedSeats() seat.Set {
	awaited := m.state.Abandonment.Awaited
	if m.hasUnloggedRecovery() {
		awaited |= m.topology.getRecovery().Abandoned
	}
	return awaited & m.peers.seats
}

// getAbandonedSeats returns the peers for which the restart check of this start does not wait.
func (m *Member) getAbandonedSeats() seat.Set {
	order := m.findOwnRecovery()
	if order == nil || m.restartCheck.IsRolledBack() && !order.LostLogs.Has(m.config.Seat) {
		return 0
	}
	return order.Abandoned & m.getUnreturnedSeats()
}

// getStartingAdopters returns the peers that may be about to adopt the ordered state. Once 4 members vote, that state moves
// on, and a peer needs a rejoin instead, which it cannot verify if the state lacks the topology's checkpoint.
func (m *Member) getStartingAdopters() seat.Set {
	if order := m.findOwnRecovery(); order != nil && order.State != (topology.StateID{}) && m.getUptime()-m.recoveryAdoptedAt < adoptionStartTime {
		return order.LostLogs & m.peers.getReachable() &^ m.peers.getWithLog()
	}
	return 0
}

// acceptsLogMessage is false for a peer that may be on another branch. Its longer log could win an election, and halt this one.
func (m *Member) acceptsLogMessage(from seat.Index, message *Message) bool {
	if message.RecoverySerial < m.halt.minRecoverySerial && from != m.config.Seat {
		return false
	}
	if certified := m.peers.rows[from].Certified; m.getUnreturnedSeats().Has(from) {
		return m.store.ContainsAnchor(certified) && (m.hasUnloggedRecovery() || certified.Index >= m.state.Abandonment.Index)
	}
	// Raft would repeat its appends to a member of another branch without a pause.
	return message.Log.Raft == nil || !m.isOnOtherBranch(from)
}

// recordRollback notes that the log has been ahead of its present state. It follows a catch-up, so the index is no earlier than the seat's last report.
func (m *Member) recordRollback() {
	m.store.PutRow(grouplog.TableLocal, rowRollback, codec.Marshal(m.store.GetCertifiedIndex()))
}

// wasRolledBack reports whether an order awaits this member's log, and that was rolled back after its last report.
func (m *Member) wasRolledBack() bool {
	var index uint64
	return m.state.Abandonment.Awaited.Has(m.config.Seat) && m.store.LoadRow(grouplog.TableLocal, rowRollback, &index) && index >= m.state.Seats[m.config.Seat].SettledIndex
}

// getStoredState names the log in the store for an order.
func (m *Member) getStoredState() topology.StateID {
	return snapshot.Summary{Anchor: m.store.GetAnchor(m.store.GetCertifiedIndex())}.GetStateID(m.scope)
}

// needsAdoption reports whether too few peers have a log to certify a rejoin, or fewer than 4 vote and all are behind its stored log.
func (m *Member) needsAdoption() bool {
	withLog := m.peers.getWithLog()
	return withLog.GetSize() < seat.Threshold || m.replica == nil &&
		withLog.Filter(func(i seat.Index) bool { return m.peers.rows[i].IsVoting }).GetSize() < seat.Threshold &&
		withLog.Filter(func(i seat.Index) bool { return m.peers.rows[i].Certified.Index >= m.store.GetCertifiedIndex() }) == 0
}

// buildRecoveryStatus leaves the reason to classifyWait.
func (m *Member) buildRecoveryStatus() recovery.Status {
	status := recovery.Status{
		BootID: topology.BootID(m.bootID), HasLog: m.replica != nil, CertifiedIndex: m.store.GetCertifiedIndex(),
		IsRefused: m.getRefusal() != "", IsDeclaredIntact: m.isDeclaredIntact(), State: m.getStoredState(),
		Unreachable: m.peers.seats &^ m.peers.getReachable(), WithoutLog: m.peers.getReachable() &^ m.peers.getWithLog(),
	}
	if id, isFound := m.findRosterWithoutOwnKey(); isFound {
		status.RosterWithoutKey = &id
	}
	if m.replica == nil {
		status.HasShares, status.WithoutLog = m.hasShardFiles(), status.WithoutLog.With(m.config.Seat)
		status.Snapshot, status.SnapshotFault, status.SnapshotRosterWithoutKey = m.getStoredSnapshot(), m.pointerFault, m.pointerRoster
		status.UnlinkedRoster = m.unlinkedRoster
		if m.pointer != nil && m.pointer.Summary.RosterVersion < m.topology.Groups[m.config.Group].Checkpoint.Version {
			status.SnapshotTopology = m.pointerTopology
		}
		if id, holders := m.rejoin.FindSurvivingState(m.peers.getWithLog()); holders != 0 && id.Index >= status.State.Index {
			status.State, status.IsUnsigned = id, m.rejoin.FilterSigned(holders) == 0
			status.Dissenters = (m.peers.getWithLog() &^ holders).Filter(func(i seat.Index) bool {
				_, described := m.rejoin.FindSurvivingState(seat.NewSet(i))
				return described != 0
			})
		}
		return status
	}
	status.HasShares, status.IsVoting, status.IsRolledBack = true, m.log.IsVoting(), m.restartCheck.IsRolledBack()
	status.IsUnsigned, status.Shares = !m.hasVerifiableSnapshot(), m.getShareSurvey()
	if !m.hasQuorum() && !m.isSnapshotVerifiedBy(m.topology.Groups[m.config.Group].Checkpoint) && m.isSnapshotVerifiedBy(m.topology.earlierCheckpoint) {
		status.SnapshotTopology = m.topology.snapshotTopology
	}
	if status.IsUnsigned && status.WithoutLog != 0 && !m.hasQuorum() {
		status.State = m.snapshots.server.GetStateID(m.getUptime())
	}
	status.Unmerged, status.IsErasureHeld = m.getUnreturnedSeats()|m.getForkedPeers(), m.state.IsErasureHeld()
	return status
}

func (m *Member) listRecoveryAlerts() (alerts []Alert) {
	raise := func(holds bool, name AlertName, format string, arguments ...any) {
		if holds {
			alerts = append(alerts, Alert{Name: name, Message: fmt.Sprintf(format, arguments...)})
		}
	}
	a := &m.state.Abandonment
	readmitted := seat.Full.Filter(func(i seat.Index) bool { return m.state.Seats[i].UnorderedReturnMS != 0 })
	raise(readmitted != 0, AlertMemberReadmitted, "nodes %v were missing from the log for longer than the limit, and have returned on a peer's word instead of an order", m.listNodes(readmitted))
	raise(m.isLogHalted(), AlertLogHalted, "a quorum votes, but has certified no entry after index %d", m.halt.certifiedIndex)
	raise(m.state.PostponedErasureCount > 0, AlertErasurePostponed,
		"the shares of %d deleted keys stay, because fewer than 5 members report, or a lost branch of the log may use their slots", m.state.PostponedErasureCount)
	raise(m.topology.Groups[m.config.Group].IsSigningHeld, AlertSigningHeld, "the group was recovered from its snapshots, and signs nothing until an order resumes signing")
	raise(len(a.Suspended) > 0, AlertDelaysSuspended, "%d deletions and owner recoveries are suspended until nodes %v return", len(a.Suspended), m.listNodes(a.Awaited))
	conflict := &m.state.Conflict
	raise(len(a.Suspended) == 0 && len(conflict.Suspended) > 0, AlertDelaysSuspended,
		"%d deletions and owner recoveries are suspended after a reported conflict, because nodes %v may have had another branch of the log; `dilmun fleet resume-erasure` cancels them",
		len(conflict.Suspended), m.listNodes(seat.Full&^conflict.Followers|conflict.Renewed))
	var ids []string
	for _, key := range m.state.ListCancelledKeys(maxListedShardCount) {
		ids = append(ids, key.ID.String())
	}
	raise(len(ids) > 0, AlertDelaysCancelled, "the loss of a log has ended the deletions and owner recoveries of up to %d keys, among them %v", len(a.Cancelled), ids)
	return alerts
}

// CompareBranch is groupstate.State.CompareBranch, on a member that is known to have every acknowledged change.
func (m *Member) CompareBranch(part *groupstate.RestorePart) (groupstate.RestoreComparison, error) {
	if !m.isConfirmed() || m.getRefusal() != "" || !m.state.HasCurrentFormat() || m.state.GetTopologyVersion() == 0 {
		return groupstate.RestoreComparison{}, apierror.New(apierror.Unavailable, "this member is not current")
	}
	return m.state.CompareBranch(part), nil
}
