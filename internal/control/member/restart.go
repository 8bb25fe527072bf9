package member

import (
	"github.com/dilmun-keyvault/dilmun/internal/control/grouplog"
	"github.com/dilmun-keyvault/dilmun/internal/control/startup"
	"github.com/dilmun-keyvault/dilmun/internal/model/recovery"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// IsProven reports whether this member is known to hold everything that it has
// acknowledged. Otherwise it confirms no record or order.
func (m *Member) IsProven() bool { return m.replica != nil && m.restartCheck.IsProven() }

// isConfirmed reports whether this member is proven, and no copy of it can have acknowledged more.
func (m *Member) isConfirmed() bool { return m.replica != nil && m.restartCheck.IsConfirmed() }

// maySign reports whether this member signs and attests. The order permits nothing that writes to the log, so it cannot fork it.
func (m *Member) maySign() bool {
	return m.isConfirmed() || m.replica != nil && m.fetcher.HasCaughtUp() && m.isDeclaredIntact()
}

// isAwaitingConfirmation reports whether a member that its witness proves has just started, and lacks the answers to vote.
func (m *Member) isAwaitingConfirmation() bool {
	return m.IsProven() && !m.log.IsVoting() && m.getUptime()-m.openedAt < reachableTimeout
}

func (m *Member) newRestartCheck() *startup.Check {
	check := startup.NewCheck(startup.Config{
		Scope: m.scope, Seat: m.config.Seat, BootID: m.bootID, Store: m.store, Witness: m.config.Witness,
		Keys: m.keys, GetRoster: m.authority.getRoster, GetReachable: m.peers.getReachable,
		StartVoting: func(proof startup.Proof, tails []grouplog.Tail) {
			m.log.StartVoting(tails)
			if m.restartCheck.WasRolledBack() {
				m.recordRollback()
			}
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
	answer := &startup.Answer{IsDeclaredIntact: m.replica != nil && m.isDeclaredIntact()}
	switch {
	case m.replica != nil:
		answer.IsComplete, answer.Tail = m.restartCheck.IsComplete(), m.log.GetTail()
	case m.store.IsIntact():
		// The rejoin may time out, and this log then votes again.
		answer.Tail = m.store.ReadTail()
	default:
		answer.Evidence.CertifiedIndex = m.store.GetCertifiedIndex()
	}
	if m.replica == nil || m.hasUnloggedRecovery() {
		answer.Evidence.Epochs = m.getShardEpochs()
	}
	return answer
}

func (m *Member) answerRestartQuery(from seat.Index, query *startup.Query) {
	// A rejoining member has no roster. Its own restart check will bring it the peers' starts.
	if m.replica != nil {
		m.restartCheck.ReceiveQuery(from, query)
	}
	answer := m.buildRestartAnswer()
	answer.BootID, answer.StartNumber, answer.Starts = query.BootID, query.Start.Number, startup.LoadStarts(m.store)
	m.peers.rows[from].bootID = query.BootID
	m.sendMessage(from, &Message{RestartAnswer: answer})
}

// findLaterStates ignores the peers on another branch, whose disks show no progress of this log.
func (m *Member) findLaterStates() (withLaterLog, withLaterShard seat.Set) {
	answers := m.restartCheck.GetAnswers()
	for i := range m.peers.seats.Filter(m.claimsOtherBranch).All() {
		answers[i] = nil
	}
	answers[m.config.Seat] = m.buildRestartAnswer()
	return startup.FindLaterStates(m.state, answers)
}

// weighOrders returns the arguments of startup.Check.Advance. A later stored log can be adopted,
// so it postpones every order. A later shard file shows only that an abandoned machine has a later log.
func (m *Member) weighOrders() (abandoned, postponed seat.Set) {
	if abandoned = m.getAbandonedSeats(); m.restartCheck.IsComplete() || abandoned == 0 && !m.hasUnloggedRecovery() {
		return 0, 0
	}
	withLaterLog, withLaterShard := m.findLaterStates()
	if withLaterShard != 0 || abandoned != 0 && !m.hasOrderedHolders(m.findOwnRecovery()) {
		abandoned = 0
	}
	return abandoned, withLaterLog | m.getStartingAdopters()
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
	wasProven := m.IsProven()
	queried := m.restartCheck.Advance(m.getUptime(), abandoned, postponed)
	m.multicastMessage(queried, &Message{RestartQuery: m.restartCheck.GetQuery()})
	isOutdated := wasProven && !m.IsProven()
	if isOutdated {
		m.config.Logger.Warn("a copy of this node has started since it last ran, so its witness proves nothing")
		m.settledIndex = 0
	}
	if isOutdated || m.IsProven() && m.log.IsVoting() {
		m.config.Ring.SetUnproven(isOutdated)
		m.publishAuthority()
		m.sendHeartbeats()
	}
}

// classifyRestartCheck says what a member without a proof waits for.
func (m *Member) classifyRestartCheck(claim *recovery.Status) (recovery.RemedyKind, seat.Set) {
	withLaterLog, withLaterShard := m.findLaterStates()
	sources := m.findSnapshotSources()
	silent := m.restartCheck.GetSilentPeers(m.getUptime()) &^ sources
	switch {
	case silent == 0 && withLaterLog != 0:
		return recovery.RemedyLaterLogs, withLaterLog
	// Until then a peer may be silent only because this member has just started.
	case silent == 0 || m.getUptime()-m.openedAt < reachableTimeout:
		return recovery.RemedyRestartCheck, 0
	}
	claim.Silent, claim.LaterShards = silent, withLaterShard&^sources
	// A quorum may admit this member all the same, but without a proof it makes no report that would convince those peers.
	claim.Refusing = (silent & m.peers.getReachable()).Filter(func(i seat.Index) bool { return m.peers.rows[i].ReceiverState == StateExpired })
	return recovery.RemedySilentPeers, silent
}
