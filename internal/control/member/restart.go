package member

import (
	"fmt"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/control/grouplog"
	"github.com/dilmun-keyvault/dilmun/internal/control/startup"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// IsProven reports whether this member is known to hold everything that it has
// acknowledged. Otherwise it confirms no record or order.
func (m *Member) IsProven() bool { return m.replica != nil && m.restartCheck.IsProven() }

// maySign reports whether this member signs and attests. The order permits nothing that writes to the log, so it cannot fork it.
func (m *Member) maySign() bool {
	return m.IsProven() || m.replica != nil && m.fetcher.HasCaughtUp() && m.isDeclaredIntact()
}

func (m *Member) newRestartCheck() *startup.Check {
	check := startup.NewCheck(startup.Config{
		Seat: m.config.Seat, BootID: m.bootID, Store: m.store, Witness: m.config.Witness,
		StartVoting: func(proof startup.Proof, tails []grouplog.Tail) {
			m.log.StartVoting(tails)
			m.recordMassRestart(m.restartCheck.FindMassRestartIndex())
			m.config.Logger.Info("passed the restart check", "proof", proof, "certified_index", m.store.GetCertifiedIndex())
			m.sendHeartbeats()
		},
	})
	m.config.Ring.SetUnproven(!check.IsProven())
	if check.IsRolledBack() {
		m.config.Logger.Warn("the data directory is not the one that this node last used on this machine")
	}
	return check
}

func (m *Member) isDeclaredIntact() bool {
	return m.topology.getOrders(m.config.Seat).IntactBootID == topology.BootID(m.bootID)
}

func (m *Member) buildRestartAnswer() *startup.Answer {
	answer := &startup.Answer{}
	switch {
	case m.replica != nil:
		answer.IsComplete, answer.Tail = m.restartCheck.IsComplete(), m.log.GetTail()
		answer.MassRestartIndex = m.getMassRestartIndex()
	case m.store.IsIntact():
		// The rejoin may time out, and this log then votes again.
		answer.Tail = m.store.ReadTail()
	default:
		answer.Evidence.CertifiedIndex = m.store.GetCertifiedIndex()
	}
	if m.replica == nil || m.hasUnloggedAdoption() {
		answer.Evidence.Epochs = m.getShardEpochs()
	}
	return answer
}

func (m *Member) answerRestartQuery(from seat.Index, bootID uint64) {
	answer := m.buildRestartAnswer()
	answer.BootID, m.peers.rows[from].bootID = bootID, bootID
	m.sendMessage(from, &Message{RestartAnswer: answer})
}

func (m *Member) findLaterStates() (withLaterLog, withLaterShard seat.Set) {
	answers := m.restartCheck.GetAnswers()
	answers[m.config.Seat] = m.buildRestartAnswer()
	return startup.FindLaterStates(m.state, answers)
}

func (m *Member) getAbandonedSeats() seat.Set {
	return m.peers.seats.Filter(func(i seat.Index) bool {
		return m.authority.isBeingReplaced(i) && m.topology.getOrders(i).IsLogAbandoned()
	})
}

// weighOrders returns the arguments of startup.Check.Advance. A later stored log can be adopted,
// so it postpones every order. A later shard file shows only that an abandoned machine has a later log.
func (m *Member) weighOrders() (abandoned, postponed seat.Set) {
	if abandoned = m.getAbandonedSeats(); m.restartCheck.IsComplete() || abandoned == 0 && !m.hasUnloggedAdoption() {
		return 0, 0
	}
	withLaterLog, withLaterShard := m.findLaterStates()
	if withLaterShard != 0 {
		abandoned = 0
	}
	return abandoned, withLaterLog
}

// discardFormerAnswers discards the answer of each machine that the topology or the log has replaced since.
func (m *Member) discardFormerAnswers() {
	for i := range m.peers.seats.All() {
		m.restartCheck.ObserveSerial(i, m.topology.getOrders(i).Replacement.Serial+m.state.Roster.Serials[i])
	}
}

func (m *Member) advanceRestartCheck() {
	if m.restartCheck.IsProven() && m.log.IsVoting() || m.getRefusal() != "" {
		return
	}
	m.discardFormerAnswers()
	abandoned, postponed := m.weighOrders()
	queried := m.restartCheck.Advance(m.getUptime(), abandoned, postponed)
	m.multicastMessage(queried&m.peers.getReachable(), &Message{RestartQuery: &m.bootID})
	if m.restartCheck.IsProven() {
		m.config.Ring.SetUnproven(false)
		m.publishAuthority()
		m.sendHeartbeats()
	}
}

// formatStart returns the NODE:BOOT_ID that an order for this start of the member names.
func (m *Member) formatStart() string {
	return fmt.Sprintf("%d:%s", topology.GetNodeNumber(m.config.Group, m.config.Seat), topology.BootID(m.bootID))
}

// explainRestartCheck says what a member without a proof waits for. The remedies ascend by what they can lose.
func (m *Member) explainRestartCheck() (waitingFor, remedy string) {
	silent := m.restartCheck.GetSilentPeers(m.getUptime())
	withLaterLog, withLaterShard := m.findLaterStates()
	if sources := m.findSnapshotSources(); sources != 0 {
		silent, withLaterShard = silent&^sources, withLaterShard&^sources
	}
	switch {
	case silent == 0 && withLaterLog != 0:
		return fmt.Sprintf("the later logs of nodes %v", m.listNodes(withLaterLog)), "follow the remedies of those nodes"
	case silent == 0:
		return "the end of its restart check", ""
	}
	waitingFor = fmt.Sprintf("answers to the restart check from nodes %v", m.listNodes(silent))
	remedy = fmt.Sprintf("start, reconnect or readmit nodes %v", m.listNodes(silent))
	// A quorum may admit this member all the same, but without a proof it makes no report that would convince those peers.
	if refusing := (silent & m.peers.getReachable()).Filter(func(i seat.Index) bool { return m.peers.rows[i].ReceiverState == StateExpired }); refusing != 0 {
		remedy += fmt.Sprintf("; nodes %v count this node as expired, so run %s if it stayed in safe custody", m.listNodes(refusing), m.formatOrders(seat.NewSet(m.config.Seat), "readmit %d", ""))
	}
	switch {
	case m.restartCheck.IsRolledBack():
		waitingFor, remedy = waitingFor+", because its data directory was restored", remedy+", or put this node's latest data directory and keystore back"
	case m.isDeclaredIntact():
		waitingFor += "; it signs by order, but does not vote"
	default:
		remedy += "; to sign until then, if this node's disk was not restored, run `dilmun node declare-intact " + m.formatStart() + "`"
	}
	orders := m.formatOrders(silent&^m.getAbandonedSeats(), "replace %d --abandon-log", " and ")
	switch later := withLaterLog | withLaterShard; {
	case later != 0:
		remedy += fmt.Sprintf("; no replacement ends the wait, because the disks of nodes %v show a later state than any answering log", m.listNodes(later))
	case orders != "" && silent.GetSize() < seat.Threshold && silent.Filter(m.authority.isPeerAuthorized) == 0:
		remedy += "; if those machines cannot return, give up what only they hold with " + orders
		if slices.ContainsFunc(m.vault.ListMissing(), m.vault.HasLaterFile) {
			remedy += "; this node's shard files show that they may have acknowledged changes, so keep their log.db for import-keys"
		} else {
			remedy += m.explainForcedReplacement(silent)
		}
	}
	return waitingFor, remedy
}
