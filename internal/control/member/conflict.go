package member

import (
	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/grouplog"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// GetDismissedSeats includes replaced and lost machines, which would never withdraw a conflict. While this
// log awaits abandoned seats, an order has chosen it over every other branch, whichever members follow those.
func (h host) GetDismissedSeats() seat.Set {
	m := h.m
	return m.getUnreturnedSeats() | m.peers.seats.Filter(func(i seat.Index) bool {
		return m.topology.getOrders(i).Lost || m.authority.isBeingReplaced(i) || m.state.Abandonment.Awaited != 0 && m.claimsOtherBranch(i)
	})
}

// conflictClaims is what recordConflict remembers between its calls.
type conflictClaims struct {
	peers seat.Set
	// tickIndex is the last tick before the newest claim. It is not stored, so it starts as the last tick before the member's start.
	tickIndex uint64
}

// recordConflict stores that a peer has begun to claim another branch, until a later tick reports a conflict.
// A conflict can halt the log before a tick reports it, and the remedy removes that peer.
func (m *Member) recordConflict() {
	claims, peers := &m.conflictClaims, m.getForkedPeers()
	isNew := peers&^claims.peers != 0 || peers != 0 && !m.state.IsEveryShardHeld()
	if claims.peers = peers; isNew {
		claims.tickIndex = m.state.TickIndex
	}
	isPending := isNew || m.hasUnloggedConflict() && m.state.Conflict.ReportIndex <= claims.tickIndex
	switch {
	case isPending == m.hasUnloggedConflict():
	case isPending:
		m.store.PutRow(grouplog.TableLocal, rowConflict, codec.Marshal(true))
	default:
		m.store.PutRow(grouplog.TableLocal, rowConflict, nil)
	}
}

func (m *Member) hasUnloggedConflict() bool {
	return m.store.GetRow(grouplog.TableLocal, rowConflict) != nil
}
