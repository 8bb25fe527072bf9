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

// recordConflict stores that a peer has claimed another branch, until the log holds every erasure.
// A conflict can halt the log before a tick reports it, and the remedy removes that peer.
func (m *Member) recordConflict() {
	isPending := !m.state.IsEveryShardHeld() && (m.hasUnloggedConflict() || m.getForkedPeers() != 0)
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
