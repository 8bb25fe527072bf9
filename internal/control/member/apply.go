package member

import (
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
)

// applyToState applies the next certified entry to the public state.
func (m *Member) applyToState(isReplay bool) groupstate.Effects {
	data := m.store.GetEntry(m.state.Index + 1).Data
	effects := m.applier.ApplyEntry(data, m.store.GetAnchor(m.state.Index+1).Hash)
	m.snapshots.schedule.ObserveEntry(&effects, len(data))
	if report := m.config.OnKeyChanges; report != nil && len(effects.KeyChanges) > 0 {
		report(m.state.Index, effects.KeyChanges, isReplay)
	}
	return effects
}

// applyEntries applies the certified entries, whose certificates are durable.
func (m *Member) applyEntries() {
	for m.state.Index < m.store.GetCertifiedIndex() {
		startedAt := m.getUptime()
		effects := m.applyToState(false)
		if m.store.HasFailed() {
			return
		}
		if m.handleEffects(effects, startedAt); m.replica == nil {
			return
		}
	}
	if next := m.state.Index + 1; next <= m.store.GetLastIndex() && m.leadership == nil {
		m.state.PrefetchEntry(func() []byte { return m.store.GetEntry(next).Data })
	}
	m.followLoggedTopology()
}

// handleEffects follows an entry whose application began at startedAt.
func (m *Member) handleEffects(effects groupstate.Effects, startedAt time.Duration) {
	for _, err := range effects.Errors {
		m.config.Logger.Debug("a part of a log entry had no effect", "index", m.state.Index, "error", err)
	}
	for _, number := range effects.ChangedShards {
		m.config.Ring.SetKeys(m.state.GetShardKeys(number))
	}
	if record := effects.Record; record != nil {
		subject := record.Plan.Subject
		isApplyImminent := m.config.Ring.IsServing() && !m.fetcher.IsFetchingBacklog(m.getUptime())
		m.shareStore.ObserveRecord(subject.Shard, isApplyImminent)
		if subject.IsKeygen() {
			m.counters.GeneratedKeys += uint64(subject.SlotCount)
			m.participant.ObserveGeneration(record)
		} else {
			m.supervisor.ObserveRefresh(m.state, &record.Plan, m.getSeatsRunningAt(m.state.Shards[subject.Shard].RefreshedAtMS), m.getCurrentSeats(), m.getUptime())
			m.hasNewHold = isApplyImminent && m.shareStore.HoldShard(subject.Shard, m.getUptime()+maxSwitchDelay) || m.hasNewHold
			m.counters.RefreshedKeys += uint64(subject.SlotCount)
		}
	}
	for _, number := range effects.ClaimedShards {
		m.config.Logger.Warn("continuing with the later shares of 4 members", "shard", number, "epoch", m.state.Shards[number].Epoch)
		m.shareStore.ObserveRecord(number, false)
	}
	if effects.HasTick {
		m.config.Ring.SetSessionBeacons(m.state.SessionBeacons)
		// Otherwise a slow tick would make the next one count as an outage, which is slow too.
		m.groupClock.ObserveTick(startedAt)
		m.hasAppliedTick = true
		m.addTick(m.authority.absences)
		// A member whose clock is ahead skips the early ticks, which is no fault of the leader.
		if !m.state.HasDeferredWork() {
			m.supervisor.ObserveTick(m.state, m.getCurrentSeats())
		}
	}
	m.captureSnapshotIfDue(&effects)
	if !effects.Rejoined.Has(m.config.Seat) {
		return
	}
	// This member's own rejoin precedes its snapshot, so another process made this one.
	// Without a witness or a proof, that may have been an earlier start of this machine.
	if (m.IsProven() || m.restartCheck.HadWitness()) && !m.isReturningFormerMachine() {
		m.supersession.hasOtherIncarnation = true
	} else {
		m.store.SetIntact(false)
		m.startRejoin("the log has a later incarnation of this seat")
	}
}

// isReturningFormerMachine reports whether the log gives the seat to another machine, and a pending order gives it back to this one.
func (m *Member) isReturningFormerMachine() bool {
	own := m.config.Seat
	return !m.keys.HasKey(m.state.Roster.Keys[own]) && m.topology.getOrders(own).Replacement.IsPending(m.state.Roster.GetDecidedSerial(own)) &&
		m.keys.HasKey(m.topology.getOrders(own).Replacement.MemberKey)
}
