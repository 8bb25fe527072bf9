package member

import (
	"fmt"

	"github.com/dilmun-keyvault/dilmun/internal/control/grouplog"
	"github.com/dilmun-keyvault/dilmun/internal/control/startup"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// IsProven reports whether this member is known to hold everything that it has
// acknowledged. Otherwise it neither signs nor attests, and confirms no record or order.
func (m *Member) IsProven() bool { return m.replica != nil && m.restartCheck.IsProven() }

func (m *Member) newRestartCheck() *startup.Check {
	check := startup.NewCheck(startup.Config{
		Seat: m.config.Seat, BootID: m.bootID, Store: m.store, Witness: m.config.Witness,
		StartVoting: func(proof startup.Proof, tails []grouplog.Tail) {
			m.log.StartVoting(tails)
			m.config.Logger.Info("passed the restart check", "proof", proof, "certified_index", m.store.GetCertifiedIndex())
			m.sendHeartbeats()
		},
	})
	if check.IsRolledBack() {
		m.config.Logger.Warn("the data directory is not the one that this node last used on this machine")
	}
	return check
}

func (m *Member) isDeclaredIntact() bool {
	return m.topology.getOrders(m.config.Seat).IntactBootID == topology.BootID(m.bootID)
}

func (m *Member) answerRestartQuery(from seat.Index, bootID uint64) {
	answer := &startup.Answer{BootID: bootID}
	m.peers.rows[from].bootID = bootID
	if m.replica != nil {
		answer.IsComplete, answer.Tail = m.restartCheck.IsComplete(), m.log.GetTail()
	} else if m.store.IsIntact() {
		// The rejoin may be abandoned, and this log then votes again.
		answer.Tail = m.store.ReadTail()
	}
	m.sendMessage(from, &Message{RestartAnswer: answer})
}

// receiveRestartAnswer also accepts a new machine whose replace order the log
// lacks, because no member may be voting that could append the order.
func (m *Member) receiveRestartAnswer(from seat.Index, provenKeys []roster.Key, answer *startup.Answer) {
	if m.authority.isBeingReplaced(from) && m.topology.getOrders(from).Replacement.MemberKey.IsProvenBy(provenKeys) || m.authority.isAuthorized(from, provenKeys) {
		m.restartCheck.ReceiveAnswer(from, answer, m.getUptime())
	}
}

func (m *Member) advanceRestartCheck() {
	if m.restartCheck.IsProven() && m.log.IsVoting() || m.getRefusal() != "" {
		return
	}
	queried := m.restartCheck.Advance(m.getUptime(), m.isDeclaredIntact() && m.fetcher.HasCaughtUp())
	m.multicastMessage(queried&m.peers.getReachable(), &Message{RestartQuery: &m.bootID})
	if m.restartCheck.IsProven() {
		m.publishAuthority()
		m.sendHeartbeats()
	}
}

func (m *Member) formatIntactOrder() string {
	return fmt.Sprintf("`dilmun node declare-intact %d:%s`", topology.GetNodeNumber(m.config.Group, m.config.Seat), topology.BootID(m.bootID))
}

// explainRestartCheck says what a member without a proof waits for.
func (m *Member) explainRestartCheck() (waitingFor, remedy string) {
	silent := m.listNodes(m.restartCheck.GetSilentPeers(m.getUptime()))
	if len(silent) == 0 {
		return "the end of its restart check", ""
	}
	waitingFor, remedy = fmt.Sprintf("answers to the restart check from nodes %v", silent), fmt.Sprintf("start, reconnect or readmit nodes %v", silent)
	if m.restartCheck.IsRolledBack() {
		return waitingFor + ", because its data directory was restored", remedy + ", or put this node's latest data directory and keystore back; " +
			"to accept the loss of later changes, run " + m.formatIntactOrder()
	}
	return waitingFor, remedy + "; if they cannot return and this node's disk was not restored, run " + m.formatIntactOrder()
}

func (m *Member) maySign() bool { return m.IsProven() }
