package member

import (
	"fmt"
	"strings"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/control/memberkey"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// restartAlertDelay is the time after which a waiting restart check raises an alert.
const restartAlertDelay = 5 * time.Second

// GetStatus returns a snapshot. It needs no quorum. After a storage error it reports only StateStorageFailed,
// because a failed read returns a zero value, from which a peer's absence would be computed wrongly.
func (m *Member) GetStatus() Status {
	status := m.buildStatus()
	// The check follows buildStatus, whose own reads may fail.
	if m.store.HasFailed() {
		status = Status{Leader: -1, TopologyVersion: status.TopologyVersion, BootID: status.BootID, Counters: status.Counters}
		for i := range status.Seats {
			status.Seats[i].State = StateUnreachable
		}
		status.Seats[m.config.Seat].State = StateStorageFailed
	}
	return status
}

func (m *Member) buildStatus() Status {
	status := Status{Leader: -1, TopologyVersion: m.topology.Version, BootID: topology.BootID(m.bootID), Counters: m.counters}
	for i := range m.peers.seats.All() {
		status.Seats[i] = m.getPeerStatus(i)
	}
	status.Seats[m.config.Seat] = m.getOwnStatus()
	status.WaitingFor, status.Remedy = m.explainState(status.Seats[m.config.Seat].State)
	status.Alerts = m.listAlerts(&status.Seats)
	if m.replica == nil {
		return status
	}
	if leader, ok := m.log.GetLeader(); ok {
		status.Leader = int(leader)
	}
	status.Term, status.CertifiedIndex, status.Roster = m.store.GetTerm(), m.store.GetCertifiedIndex(), m.state.Roster
	status.ShardCount, status.OldestShareAge, status.RetainedBytes = len(m.state.Shards), m.getOldestShareAge(), m.store.GetRetainedBytes()
	for _, shard := range m.state.Shards {
		status.KeyCount += len(shard.Slots)
	}
	status.SpareEd25519Keys, status.SpareSecp256k1Keys = m.state.CountFreeSlots(curve.Ed25519), m.state.CountFreeSlots(curve.Secp256k1)
	status.Counters.AppliedEpochs += m.vault.AppliedEpochs
	return status
}

func (m *Member) getOwnStatus() SeatStatus {
	status := SeatStatus{State: StateRejoining}
	if m.replica != nil {
		epochCount, repairCount := m.vault.CountPendingEpochs(), len(m.vault.ListMissing())+len(m.vault.ListUnregistered())
		status.PendingUpdates = epochCount + repairCount
		lag := m.fetcher.GetLag(m.describeLogs())
		switch {
		case m.fetcher.IsBehind(lag, m.getUptime()):
			status.State, status.PendingUpdates = StateCatchingUp, status.PendingUpdates+int(min(lag, 1<<30))
		case !m.fetcher.HasCaughtUp() || epochCount > 0:
			status.State = StateCatchingUp
		case !m.IsProven():
			status.State = StateUnproven
		case repairCount > 0:
			status.State = StateRepairing
		default:
			status.State = StateCurrent
		}
	}
	if refusal := m.getRefusal(); refusal != "" {
		status.State = refusal
	}
	return status
}

func (m *Member) getPeerStatus(index seat.Index) SeatStatus {
	status := SeatStatus{State: StateUnreachable}
	if m.replica != nil {
		heldIndex := m.authority.getReportedHeldIndex(index)
		// The entries that this member missed may have ended the peer's absence. Until it has them, it refuses the peer without flagging it.
		isUpToDate := m.fetcher.IsUpToDate(m.getUptime())
		if status.PendingUpdates = m.state.Seats[index].MissedEpochs; isUpToDate {
			status.Absence = m.authority.getAbsence(index, heldIndex)
		}
		if exclusion := m.authority.computeExclusion(index, heldIndex); exclusion != "" {
			// A peer whose refusal of this member prevails was silent because this member was cut off.
			// A member that a quorum accepts flags it all the same, or neither side would ask for an order.
			isOverruled := m.peers.isReachable(index) && m.authority.isExpiredBy(index) && m.getRefusal() != ""
			if exclusion != StateExpired || isUpToDate && !isOverruled {
				status.State = exclusion
			}
			return status
		}
	}
	switch p := &m.peers.rows[index]; p.State {
	case StateCurrent, StateCatchingUp, StateUnproven, StateRejoining, StateRepairing, StateExpired, StateFrozen:
		if m.peers.isReachable(index) {
			status.State, status.PendingUpdates = p.State, p.PendingUpdates
		}
	}
	return status
}

func (m *Member) getOldestShareAge() time.Duration {
	var age time.Duration
	for _, shard := range m.state.Shards {
		age = max(age, time.Duration(m.getClockMS()-shard.RefreshedAtMS)*time.Millisecond)
	}
	return age
}

func (m *Member) isRefreshOverdue() bool {
	return m.getOldestShareAge() > memberkey.GetMaxShareAge(m.topology.Settings)
}

func (m *Member) listNodes(seats seat.Set) []int {
	nodes := []int{}
	for i := range seats.All() {
		nodes = append(nodes, topology.GetNodeNumber(m.config.Group, i))
	}
	return nodes
}

// formatOrders returns one command for each seat. format takes the node number.
func (m *Member) formatOrders(seats seat.Set, format, separator string) string {
	var orders []string
	for _, node := range m.listNodes(seats) {
		orders = append(orders, "`dilmun node "+fmt.Sprintf(format, node)+"`")
	}
	return strings.Join(orders, separator)
}

func formatExpiryRemedy(node int) string {
	return fmt.Sprintf("run `dilmun node readmit %d` if the machine stayed in safe custody, otherwise run `dilmun node replace %[1]d`", node)
}

// explainState says what this member waits for, and what the operator can do.
func (m *Member) explainState(state State) (waitingFor, remedy string) {
	node, unreachable := topology.GetNodeNumber(m.config.Group, m.config.Seat), m.listNodes(m.peers.seats&^m.peers.getReachable())
	replace, startPeers := fmt.Sprintf("run `dilmun node replace %d`", node), fmt.Sprintf("start or reconnect nodes %v", unreachable)
	if len(unreachable) == 0 {
		startPeers = "follow the remedies of the members that do not vote"
	}
	reachableIntact := m.peers.getWithLog()
	expired := m.peers.getReachable().Filter(func(i seat.Index) bool { return m.getPeerStatus(i).State == StateExpired })
	switch {
	case m.topology.getOrders(m.config.Seat).Lost:
		return "an operator order: the node was declared lost", replace + fmt.Sprintf(", or `dilmun node readmit %d` if the machine stayed in safe custody", node)
	case state == StateExpired:
		return "an operator order: the node was absent for longer than the limit", formatExpiryRemedy(node)
	case m.isAway():
		return "peers that confirm or overrule its clock, by which it was stopped for longer than the limit", startPeers + ", or " + formatExpiryRemedy(node)
	case state == StateFrozen:
		return "an operator order: the group no longer accepts this node's member key", replace
	case state == StateRejoining && reachableIntact.GetSize() >= seat.Threshold && reachableIntact.Filter(func(i seat.Index) bool { return m.keys.HasKey(m.peers.rows[i].ReceiverKey) }) == 0:
		return "the group to enroll this node's member key", replace + ", unless that order has been given"
	case m.isLeaderWithBlockedReplacement():
		return m.explainBlockedReplacement()
	case (state == StateRejoining || state == StateRepairing) && m.needsAdoption():
		return fmt.Sprintf("%d intact members; %d are reachable", seat.Threshold, reachableIntact.GetSize()), m.explainMissingLogs()
	case state == StateRejoining:
		return "the other members to certify its rejoin", "stop any other process that runs in this seat"
	case m.log.GetConflicts() != 0:
		return fmt.Sprintf("a fifth signature: nodes %v report a conflicting log", m.listNodes(m.log.GetConflicts())),
			"start every member of the group, and replace the one that signed both logs"
	// An expired member that 3 peers accept does not ask for the order itself.
	case expired != 0 && (!m.log.IsVoting() || !m.hasQuorum()):
		nodes := m.listNodes(expired)
		return fmt.Sprintf("an operator order for nodes %v, which it needs and refuses for their absence", nodes),
			fmt.Sprintf("run `dilmun node readmit %s`, without any machine that left safe custody", strings.Trim(fmt.Sprint(nodes), "[]"))
	case !m.log.IsVoting():
		return m.explainRestartCheck()
	case !m.hasQuorum():
		return fmt.Sprintf("a quorum: %d members are voting, and %d are needed", m.getLiveSeats().GetSize(), seat.Threshold), startPeers
	case !m.IsProven():
		return "the certification of the log's last entries", ""
	}
	return "", ""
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
	raise(AlertMemberSuperseded, findSeats(StateFrozen), "the member keys of nodes %v were superseded or used by a second machine")
	if m.replica == nil {
		return alerts
	}
	raise(AlertMemberOmitted, m.supervisor.GetOmittedSeats(m.getUptime()), "nodes %v are live, but their key rotation is stalled or the leader leaves them out")
	forked := m.authority.getIntactPeers().Filter(func(i seat.Index) bool {
		return m.log.ContradictsHash(m.peers.rows[i].Certified.Index, m.peers.rows[i].Certified.Hash)
	})
	raise(AlertLogConflict, forked|m.log.GetConflicts(), "nodes %v report a certified log that conflicts with this node's")
	if !m.restartCheck.IsComplete() && m.getRefusal() == "" && m.getUptime()-m.openedAt > restartAlertDelay {
		raise(AlertRestartCheck, m.restartCheck.GetSilentPeers(m.getUptime()),
			"this node does not vote until nodes %v answer its restart check")
	}
	if m.isRefreshOverdue() {
		alerts = append(alerts, Alert{Name: AlertRefreshOverdue, Message: fmt.Sprintf("the oldest share was refreshed %s ago", m.getOldestShareAge().Round(time.Second))})
	}
	return alerts
}
