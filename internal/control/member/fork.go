package member

import (
	"github.com/dilmun-keyvault/dilmun/internal/control/grouplog"
	"github.com/dilmun-keyvault/dilmun/internal/model/recovery"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// getForkedPeers returns the peers that report a certified log that conflicts with this one.
// It requires no member key, because each branch rotates the keys that the other one knows.
func (m *Member) getForkedPeers() seat.Set {
	return m.log.GetConflicts() | m.peers.getWithLog().Filter(func(i seat.Index) bool {
		return m.claimsOtherBranch(i) && !m.topology.getOrders(i).Lost && !m.authority.isBeingReplaced(i)
	})
}

// countOtherBranchClaims includes the machines whose replacement only the other branch has logged.
func (m *Member) countOtherBranchClaims() int {
	return (m.log.GetConflicts() | m.peers.getWithLog().Filter(m.claimsOtherBranch)).GetSize()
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

// needsPeersWithoutLog reports whether this member's branch has a quorum only with the peers that lack a log.
func (m *Member) needsPeersWithoutLog() bool {
	members := (m.peers.getReachable() &^ m.peers.getWithLog().Filter(m.claimsOtherBranch)).With(m.config.Seat)
	return m.isOnMinorityBranch() && m.peers.getReachable() != m.peers.getWithLog() && members.GetSize() >= seat.Threshold
}

// classifyMinorityBranch names the members to stop, so that a recovery order can give a member without a log to this branch.
func (m *Member) classifyMinorityBranch() (recovery.RemedyKind, seat.Set) {
	if m.hasUnloggedRecovery() && m.topology.getRecovery().Abandoned.Has(m.config.Seat) {
		return recovery.RemedyAbandonedBranch, m.getForkedPeers()
	}
	return recovery.RemedyMinorityBranch, m.getForkedPeers()
}
