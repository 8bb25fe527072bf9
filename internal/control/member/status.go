package member

import (
	"fmt"
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/control/memberkey"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/model/recovery"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// restartAlertDelay is the time after which a waiting restart check raises an alert.
const restartAlertDelay = 5 * time.Second

// maxListedShardCount bounds the shard numbers in one message of the status.
const maxListedShardCount = 16

// GetStatus returns a snapshot. It needs no quorum. After a storage error it reports only StateStorageFailed,
// because a failed read returns a zero value, from which a peer's absence would be computed wrongly.
func (m *Member) GetStatus() Status {
	status := m.buildStatus()
	// The check follows buildStatus, whose own reads may fail.
	if m.store.HasFailed() {
		status = Status{Leader: -1, TopologyVersion: status.TopologyVersion, OrderDigest: status.OrderDigest, BootID: status.BootID, Counters: status.Counters}
		for i := range status.Seats {
			status.Seats[i].State = StateUnreachable
		}
		status.Seats[m.config.Seat].State = StateStorageFailed
	}
	return status
}

func (m *Member) buildStatus() Status {
	status := Status{Leader: -1, TopologyVersion: m.topology.Version, OrderDigest: m.topology.OrderDigest, BootID: topology.BootID(m.bootID), Counters: m.counters}
	for i := range m.peers.seats.All() {
		status.Seats[i] = m.getPeerStatus(i)
	}
	status.Seats[m.config.Seat] = m.getOwnStatus()
	status.Recovery = m.buildRecoveryStatus()
	remedy := &status.Recovery.Remedy
	if remedy.Kind, remedy.Seats = m.classifyWait(status.Seats[m.config.Seat].State, &status.Recovery); remedy.Kind != recovery.RemedyNone {
		remedy.FormerMachines = m.findNeededFormerMachines()
		remedy.MayLackCheckpoint = status.Recovery.RosterWithoutKey == nil && m.mayLackCheckpoint()
	}
	status.Alerts = m.listAlerts(&status.Seats)
	if m.replica == nil {
		return status
	}
	if leader, ok := m.log.GetLeader(); ok {
		status.Leader = int(leader)
	}
	status.Term, status.CertifiedIndex, status.Roster = m.store.GetTerm(), m.store.GetCertifiedIndex(), m.state.Roster
	status.ShardCount, status.OldestShareAge, status.RetainedBytes = len(m.state.Shards), m.getOldestShareAge(), m.store.GetRetainedBytes()
	status.KeyCount, status.IsFull, status.NameLimitRatio = m.state.GetShardOverview().KeyCount, m.state.IsFull(), m.state.GetNameLimitRatio()
	status.SpareEd25519Keys, status.SpareSecp256k1Keys = m.state.CountFreeSlots(curve.Ed25519), m.state.CountFreeSlots(curve.Secp256k1)
	status.Recovery.LostShardCount = m.state.GetShardOverview().LostCount
	if remedy.FormerMachines |= m.findFormerHolders(m.listLostShards()); remedy.FormerMachines != 0 {
		remedy.RefreshedShards = m.listRefreshedShards(remedy.FormerMachines)
	}
	for i := range seat.Full.All() {
		status.Seats[i].IsReadmitted = i != m.config.Seat && m.authority.returnedSerials[i] != m.topology.getOrders(i).ReadmitSerial
	}
	status.Unconfirmed = seat.Full.Filter(func(i seat.Index) bool { return status.Seats[i].State == StateCurrent && !m.isSigning(i) })
	remedy.IsUnconfirmed = status.Unconfirmed.Has(m.config.Seat)
	status.StalledPeers, status.Running = m.getStalledPeers(), m.getRunningSeats()
	status.Counters.AppliedEpochs += m.shareStore.AppliedEpochs
	return status
}

// isSigning reports whether the restart check of a seat, or an order, lets it sign.
func (m *Member) isSigning(index seat.Index) bool {
	if index == m.config.Seat {
		return m.maySign()
	}
	p := &m.peers.rows[index]
	return p.IsVoting || m.topology.getOrders(index).IntactBootID == topology.BootID(p.BootID)
}

func (m *Member) getOwnStatus() SeatStatus {
	status := SeatStatus{State: StateRejoining}
	if m.replica != nil {
		epochCount, repairCount := m.shareStore.CountPendingEpochs(), len(m.listNeededShards())+len(m.shareStore.ListUnregistered())
		status.PendingUpdates = epochCount + m.shareStore.CountHeldShards() + repairCount
		lag, unrefutedLag := m.fetcher.GetLag(m.describeLogs()), m.getUnrefutedLag()
		switch {
		case m.fetcher.IsBehind(lag, m.getUptime()) || unrefutedLag > 0 && m.IsProven():
			status.State, status.PendingUpdates = StateCatchingUp, status.PendingUpdates+int(min(max(lag, unrefutedLag), 1<<30))
		case !m.fetcher.HasCaughtUp() || m.isAwaitingConfirmation() || epochCount > 0 || m.isBackfillPending() && m.IsProven():
			status.State = StateCatchingUp
		case !m.IsProven():
			status.State = StateUnproven
		case repairCount > 0:
			status.State = StateRepairing
		// Without a peer it cannot know what it has missed.
		case m.peers.getReachable() == 0, m.isOnMinorityBranch():
			status.State = StateCatchingUp
		default:
			status.State = StateCurrent
		}
	}
	if refusal := m.getRefusal(); refusal != "" {
		status.State = refusal
	}
	return status
}

func (m *Member) getUnrefutedLag() uint64 {
	return m.fetcher.GetUnrefutedLag(m.describeLogs(), m.peers.seats.Filter(func(i seat.Index) bool { return m.authority.getExclusion(i) == "" }))
}

func (m *Member) getPeerStatus(index seat.Index) SeatStatus {
	status := SeatStatus{State: StateUnreachable}
	if m.replica != nil {
		// The entries that this member missed may have ended the peer's absence. Until it has them, it refuses the peer without flagging it.
		isUpToDate := m.fetcher.IsUpToDate(m.getUptime()) && m.authority.absences.IsSettled()
		if status.PendingUpdates = m.state.Seats[index].MissedEpochs; isUpToDate {
			status.Absence = m.authority.absences.GetAge(index)
		}
		if exclusion := m.authority.getExclusion(index); exclusion != "" {
			if exclusion == StateFenced || exclusion == StateExpired && isUpToDate {
				status.State = exclusion
			}
			return status
		}
	}
	switch p := &m.peers.rows[index]; p.State {
	case StateCurrent, StateCatchingUp, StateUnproven, StateRejoining, StateRepairing, StateExpired, StateFenced:
		if m.peers.isReachable(index) {
			status.State, status.PendingUpdates = p.State, p.PendingUpdates
		}
	}
	return status
}

func (m *Member) getOldestShareAge() time.Duration {
	clockMS := m.getClockMS()
	return time.Duration(clockMS-min(clockMS, m.state.GetShardOverview().OldestRefreshMS)) * time.Millisecond
}

func (m *Member) isRefreshOverdue() bool {
	return m.getOldestShareAge() > memberkey.GetMaxShareAge(m.topology.Settings)
}

func (m *Member) listNodes(seats seat.Set) []int { return topology.ListNodes(m.config.Group, seats) }

// classifyWait returns the Kind and the Seats of a recovery.Remedy. It adds the details of some kinds to claim.
func (m *Member) classifyWait(state State, claim *recovery.Status) (recovery.RemedyKind, seat.Set) {
	reachableIntact := m.peers.getWithLog()
	fenced := reachableIntact.Filter(func(i seat.Index) bool { return m.peers.rows[i].State == StateFenced })
	expired := m.peers.getReachable().Filter(func(i seat.Index) bool { return m.getPeerStatus(i).State == StateExpired })
	withheld := m.peers.getReachable().Filter(func(i seat.Index) bool {
		return m.replica != nil && m.authority.absences.IsSettled() && m.authority.getExclusion(i) == StateUnproven
	})
	switch {
	case m.topology.getOrders(m.config.Seat).Lost:
		return recovery.RemedyDeclaredLost, 0
	case state == StateExpired:
		return recovery.RemedyExpired, 0
	case m.replica != nil && m.authority.getExclusion(m.config.Seat) == StateUnproven:
		return recovery.RemedyUnconfirmedExpiry, 0
	case m.replica != nil && m.getForkedPeers() != 0 && (state == StateFenced || m.countOtherBranchClaims() >= seat.Threshold):
		return recovery.RemedyOtherBranch, m.getForkedPeers()
	case state == StateFenced:
		return recovery.RemedyRefusedKey, 0
	case state == StateRejoining && m.needsInstalledTopology():
		return recovery.RemedyUnboundHandover, 0
	case state == StateRejoining && reachableIntact.GetSize() >= seat.Threshold && reachableIntact.Filter(func(i seat.Index) bool { return m.keys.HasKey(m.peers.rows[i].ReceiverKey) }) == 0:
		return recovery.RemedyUnenrolledKey, 0
	case m.replica != nil && m.peers.getReachable() != m.peers.seats && m.log.FindWithdrawnEntry() != 0:
		return recovery.RemedyWithdrawnEntry, 0
	case m.isLeaderWithBlockedReplacement():
		return m.classifyBlockedReplacement(&claim.Remedy)
	case (state == StateRejoining || state == StateRepairing) && m.needsAdoption():
		return recovery.RemedyMissingLogs, reachableIntact
	case state == StateRejoining && (reachableIntact&^fenced).GetSize() < seat.Threshold:
		return recovery.RemedyRejoinWithoutQuorum, fenced
	case state == StateRejoining && m.mayHoldRefusedTerm(reachableIntact):
		return recovery.RemedyUnboundHandover, 0
	case state == StateRejoining:
		return recovery.RemedyUncertifiedRejoin, 0
	case m.needsPeersWithoutLog():
		return m.classifyMinorityBranch()
	case m.log.GetConflicts() != 0:
		return recovery.RemedyConflictingLog, m.log.GetConflicts()
	case m.findUnloggedLosses() != 0:
		return recovery.RemedyUnloggedLoss, m.findUnloggedLosses()
	// An expired member that 3 peers accept does not ask for the order itself.
	case expired != 0 && (!m.log.IsVoting() || !m.hasQuorum()):
		return recovery.RemedyExpiredPeers, expired
	case withheld != 0 && (state == StateCurrent || state == StateUnproven):
		return recovery.RemedyUnconfirmedPeerExpiry, withheld
	case !m.restartCheck.IsComplete():
		return m.classifyRestartCheck(claim)
	case !m.hasQuorum():
		return recovery.RemedyNoQuorum, m.getLiveSeats()
	case m.isLogHalted():
		return recovery.RemedyHaltedLog, 0
	case !m.IsProven():
		return recovery.RemedyUncertifiedEntries, 0
	case m.listUnrepairableShards() != nil:
		if claim.Remedy.Shards = m.listUnrepairableShards(); state == StateRepairing {
			claim.MissingShards = slices.DeleteFunc(m.listNeededShards(), m.shareStore.HasLaterFile)
		}
		return recovery.RemedyMissingShards, 0
	case m.isBackfillPending():
		return recovery.RemedyBackfill, m.getBackfillSources()
	}
	return recovery.RemedyNone, 0
}

// findUnloggedLosses returns the seats whose declaration as lost this member keeps, although a handover has preceded it in the log.
func (m *Member) findUnloggedLosses() (lost seat.Set) {
	logged := m.state.GetLoggedTopology()
	for _, order := range m.topology.Orders {
		if order.Kind == topology.OrderAdmission && order.Lost && m.topology.getOrders(order.Seat).Lost &&
			logged != nil && logged.Authority == m.topology.Authority && !logged.HasPresentOperators(&order) && !logged.Groups[order.Group].Members[order.Seat].Lost {
			lost = lost.With(order.Seat)
		}
	}
	return lost
}

func (m *Member) listAlerts(seats *[seat.Count]SeatStatus) []Alert {
	var alerts []Alert
	raise := func(name AlertName, affected seat.Set, format string) {
		if affected != 0 {
			alerts = append(alerts, Alert{Name: name, Message: fmt.Sprintf(format, m.listNodes(affected))})
		}
	}
	findSeats := func(state State) seat.Set {
		return seat.Full.Filter(func(i seat.Index) bool { return seats[i].State == state })
	}
	raise(AlertMemberExpired, findSeats(StateExpired), "nodes %v were absent for longer than the limit and are refused")
	// A member that is declared lost reports itself as fenced too.
	superseded := findSeats(StateFenced).Filter(func(i seat.Index) bool {
		return !m.topology.getOrders(i).Lost || m.replica != nil && m.state.Seats[i].IsFenced
	})
	raise(AlertMemberSuperseded, superseded, "the member keys of nodes %v were superseded or used by a second machine")
	if m.replica == nil {
		return alerts
	}
	neglected := (m.supervisor.GetNeglectedSeats(m.getUptime()) & m.peers.seats & m.getSeatsRunningAt(m.getClockMS())).Filter(m.hasAllShards)
	raise(AlertMemberOmitted, m.supervisor.GetOmittedSeats(m.getUptime())|neglected, "nodes %v are live, but their key rotation is stalled or the leader leaves them out")
	raise(AlertLogConflict, m.getForkedPeers(), "nodes %v report a certified log that conflicts with this node's")
	alerts = append(alerts, m.listRecoveryAlerts()...)
	if !m.restartCheck.IsComplete() && m.getRefusal() == "" && m.getUptime()-m.openedAt > restartAlertDelay {
		raise(AlertRestartCheck, m.restartCheck.GetSilentPeers(m.getUptime()),
			"this node does not vote until nodes %v answer its restart check")
	}
	if shards := m.listUnrepairableShards(); shards != nil && m.hasQuorum() {
		alerts = append(alerts, Alert{Name: AlertSharesUnavailable, Message: fmt.Sprintf("this node lacks shards %v, and fewer than %d reachable members hold them", shards, seat.Threshold)})
	}
	if m.backfill.IsStalled(m.getUptime()) {
		raise(AlertRetainedLogIncomplete, m.getBackfillSources(), "nodes %v claim retained log entries that this node lacks, and do not send them")
	}
	raise(AlertRepairStalled, m.retention.stalledSeats, "nodes %v have lacked shares for over "+repairAlertDelay.String()+", and the log is not compacted meanwhile")
	if m.isWithinReserve {
		alerts = append(alerts, Alert{Name: AlertDiskReserve, Message: fmt.Sprintf(
			"the data directory is nearly full beside a retained log of %d bytes, so this node refuses changes and refreshes from the leader", m.store.GetRetainedBytes())})
	}
	if err := m.shareStore.GetUnknownShardError(); err != nil {
		alerts = append(alerts, Alert{Name: AlertKeyGenerationBlocked, Message: fmt.Sprintf(
			"the group generates no keys, because this node cannot read a file that may have the shares of a lost log; repair the disk, or remove the shard file: %v", err)})
	}
	if m.isRefreshOverdue() {
		message := fmt.Sprintf("the oldest share was refreshed %s ago", m.getOldestShareAge().Round(time.Second))
		if leader, ok := m.log.GetLeader(); ok {
			message += fmt.Sprintf(", and the leader is node %d", topology.GetNodeNumber(m.config.Group, leader))
		}
		alerts = append(alerts, Alert{Name: AlertRefreshOverdue, Message: message})
	}
	return alerts
}
