package member

import (
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/control/deadline"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// supersession tracks the use of this member's seat by another holder of its member key.
type supersession struct {
	// hasOtherIncarnation is set when another process has rejoined with this member's key.
	hasOtherIncarnation bool
	reportAt            time.Duration
}

// reportSupersession fences this seat if another holder of the member key has
// rotated it or has rejoined. The proof names the superseding key, so a peer
// that forges one obtains nothing that the log accepts.
func (m *Member) reportSupersession() {
	if !m.isDue(&m.supersession.reportAt, 4*deadline.ResendInterval) || m.state.Seats[m.config.Seat].IsFenced {
		return
	}
	ownKey := m.state.Roster.Keys[m.config.Seat]
	if m.supersession.hasOtherIncarnation && m.keys.HasKey(ownKey) {
		m.sendFence(m.peers.getReachable(), ownKey, ownKey)
	}
	ownCurrentKey := m.keys.GetCurrentKey()
	for i := range m.peers.getReachable().All() {
		if p := &m.peers.rows[i]; p.IsIntact && p.Certified.Index >= m.store.GetCertifiedIndex() && !m.keys.HasKey(p.ReceiverKey) && !m.isNamedByKeyRecovery(p.ReceiverKey) {
			m.sendFence(seat.NewSet(i), ownCurrentKey, p.ReceiverKey)
		}
	}
}

func (m *Member) sendFence(to seat.Set, key, supersedingKey roster.Key) {
	fence := &groupstate.Fence{Seat: m.config.Seat, Key: key, SupersedingKey: supersedingKey}
	fence.Signature = m.keys.SignDigest(key, fence.ComputeDigest(m.scope))
	m.multicastMessage(to, &Message{Fence: fence})
}
