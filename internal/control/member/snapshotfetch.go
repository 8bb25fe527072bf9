package member

import (
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// snapshotFetchDelay exceeds the time for which a start or a short outage hides the peers of a member that signs by order.
const snapshotFetchDelay = 5 * time.Second

// snapshotFetch is the catch-up of a restored member whose next entry is compacted, if too few peers remain to
// certify a rejoin. It transfers a signed state like an adoption, but discards no entry, and so needs no recovery order.
type snapshotFetch struct {
	// roster and lastIndex are those of the member's own log.
	roster    roster.Roster
	lastIndex uint64
	sources   seat.Set
}

// findSnapshotSources returns the peers whose answers to the restart check count only after a snapshotFetch.
func (m *Member) findSnapshotSources() seat.Set {
	// This member's roster may lack their present keys, so it can verify only their snapshot.
	return m.fetcher.GetCompactedPeers(m.describeLogs()).Filter(func(i seat.Index) bool { return !m.topology.getOrders(i).Lost && !m.getAbandonedSeats().Has(i) })
}

// isAwaitedSnapshotSource reports whether a peer gets a restart answer without an authorized member key, as from a rejoining member.
// If that peer has rebooted too, neither could otherwise complete its check.
func (m *Member) isAwaitedSnapshotSource(index seat.Index) bool {
	return !m.restartCheck.IsComplete() && m.findSnapshotSources().Has(index) && !m.authority.isBeingReplaced(index)
}

// recoverFromCompaction starts a rejoin, or a snapshotFetch if the restart check waits for nothing else, or signing by order needs a source.
func (m *Member) recoverFromCompaction() {
	const reason = "the peers have compacted entries that this disk lacks"
	sources := m.findSnapshotSources()
	if sources == 0 || (m.authority.getIntactPeers()&^sources).GetSize() >= seat.Threshold-1 {
		m.sourcesNeededAt = 0
	} else if m.sourcesNeededAt == 0 {
		m.sourcesNeededAt = m.getUptime()
	}
	if m.fetcher.GetCompactedPeers(m.describeLogs()) == 0 || m.getRefusal() != "" && !m.needsRejoinAfterReversal() {
		return
	}
	isFetchDue := m.restartCheck.GetSilentPeers(m.getUptime())&^sources&^m.getAbandonedSeats() == 0
	if m.isDeclaredIntact() {
		// An unverified heartbeat must not interrupt the signing that an order permits, unless that needs the heartbeat's sender.
		isFetchDue = isFetchDue && m.getAbandonedSeats() != 0 || m.sourcesNeededAt != 0 && m.getUptime()-m.sourcesNeededAt >= snapshotFetchDelay
	}
	if m.fetcher.NeedsRejoin(m.describeLogs()) {
		m.startRejoin(reason)
	} else if sources != 0 && !m.restartCheck.IsComplete() && isFetchDue {
		m.snapshotFetch = &snapshotFetch{roster: m.state.Roster, lastIndex: m.store.GetLastIndex(), sources: sources}
		m.startRejoin(reason)
	}
}

// needsRejoinAfterReversal reports whether an order returns the seat to this machine, whose own log refuses it and can no longer reach that order.
func (m *Member) needsRejoinAfterReversal() bool {
	orders := m.topology.getOrders(m.config.Seat)
	return m.authority.isBeingReplaced(m.config.Seat) && !orders.Lost && m.keys.HasKey(orders.Replacement.MemberKey) && m.fetcher.NeedsRejoin(m.describeLogs())
}

// getTrustedRoster returns the roster from which a downloaded state is verified.
func (m *Member) getTrustedRoster() roster.Roster {
	checkpoint := m.topology.Groups[m.config.Group].Checkpoint
	if fetch := m.snapshotFetch; fetch != nil && fetch.roster.Version > checkpoint.Version {
		return fetch.roster
	}
	return checkpoint
}

// selectSnapshot reports whether a download has started. It draws the source, so that one with an invalid state does not block the others.
func (m *Member) selectSnapshot(now time.Duration) bool {
	fetch := m.snapshotFetch
	if fetch == nil {
		return false
	}
	for _, index := range m.jitter.Perm(seat.Count) {
		id, holders := m.rejoin.FindSurvivingState(fetch.sources & seat.NewSet(seat.Index(index)))
		if holders != 0 && id.Index >= fetch.lastIndex && m.rejoin.AdoptSurvivingState(&topology.Recovery{State: id}, now) {
			return true
		}
	}
	return false
}
