package member

import (
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/grouplog"
	"github.com/dilmun-keyvault/dilmun/internal/control/startup"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// getForkedPeers returns the peers that report a certified log that conflicts with this one.
// It requires no member key, because each branch rotates the keys that the other one knows.
func (m *Member) getForkedPeers() seat.Set {
	return m.log.GetConflicts() | m.peers.getWithLog().Filter(func(i seat.Index) bool {
		return m.claimsOtherBranch(i) && !m.topology.getOrders(i).Lost && !m.authority.isBeingReplaced(i)
	})
}

// findContradictedAnchor returns the certified anchor in a peer's last heartbeat if this member's certified log contradicts it, or nil.
func (m *Member) findContradictedAnchor(index seat.Index) *grouplog.Anchor {
	if p := &m.peers.rows[index]; p.IsIntact && m.log.ContradictsHash(p.Certified.Index, p.Certified.Hash) {
		return new(p.Certified)
	}
	return nil
}

// claimsOtherBranch also covers a peer with a longer log, which alone can compare the hashes.
func (m *Member) claimsOtherBranch(index seat.Index) bool {
	own := m.peers.rows[index].ContradictedAnchor
	return own != nil && m.store.ContainsAnchor(*own) || m.findContradictedAnchor(index) != nil
}

// hasQuorumOnOtherBranch reports whether 4 authorized peers claim another branch. One of them is honest, so this log may lack acknowledged changes.
func (m *Member) hasQuorumOnOtherBranch() bool {
	return m.peers.seats.Filter(m.claimsOtherBranch).Filter(m.authority.isPeerAuthorized).GetSize() >= seat.Threshold
}

// isOnMinorityBranch reports whether this member sees a fork, and fewer than 4 members on its own branch.
// A false claim of a fork thus has no effect on a quorum of honest members.
func (m *Member) isOnMinorityBranch() bool {
	forked := m.peers.seats.Filter(m.claimsOtherBranch)
	return m.getForkedPeers() != 0 && (m.authority.getIntactPeers()&^forked).With(m.config.Seat).GetSize() < seat.Threshold
}

// isOnOtherBranch reports whether the last heartbeat of an authorized peer contradicts this member's certified log.
func (m *Member) isOnOtherBranch(index seat.Index) bool {
	return m.findContradictedAnchor(index) != nil && m.authority.isPeerAuthorized(index)
}

// recordMassRestart stores a value of startup.Answer.MassRestartIndex, which may be zero.
func (m *Member) recordMassRestart(index startup.MassRestartIndex) {
	if index.Last != 0 {
		m.store.PutRow(grouplog.TableLocal, rowMassRestart, codec.Marshal(index.MergeRestart(m.getMassRestartIndex())))
	}
}

// getMassRestartIndex returns the stored index, or zero once a later tick has started its erasure hold.
func (m *Member) getMassRestartIndex() (index startup.MassRestartIndex) {
	if m.store.LoadRow(grouplog.TableLocal, rowMassRestart, &index); m.state.HasForkReportAfter(index.Last, index.Shared) {
		return startup.MassRestartIndex{}
	}
	return index
}

// deleteReportedMassRestart follows each tick, because the state keeps only the last report of a fork.
func (m *Member) deleteReportedMassRestart() {
	if m.store.GetRow(grouplog.TableLocal, rowMassRestart) != nil && m.getMassRestartIndex().Last == 0 {
		m.store.PutRow(grouplog.TableLocal, rowMassRestart, nil)
	}
}

// describePossibleFork returns those fields of a groupstate.Report.
func (m *Member) describePossibleFork() (suspectsFork bool, sharedIndex uint64) {
	if m.getForkedPeers() != 0 {
		return true, 0
	}
	index := m.getMassRestartIndex()
	return index.Last != 0, index.Shared
}

// earlyTickInterval bounds the ticks and the delays of creations that a false Heartbeat.HasUnreportedRestart causes.
const earlyTickInterval = 10 * time.Second

// expectsErasureHold reports whether this leader should log a tick before any creation. Only a peer with the last tick can report.
func (m *Member) expectsErasureHold() bool {
	reporters := m.peers.seats.Filter(func(i seat.Index) bool {
		p := &m.peers.rows[i]
		return p.HasUnreportedRestart && p.Certified.Index >= m.state.TickIndex && m.authority.isPeerAuthorized(i)
	})
	return m.getUptime() >= m.leadership.earlyTickAt && (reporters != 0 || m.getMassRestartIndex().Last != 0)
}
