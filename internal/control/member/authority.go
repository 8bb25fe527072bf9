package member

import (
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

func (m *Member) getOrders(index seat.Index) *topology.Member {
	return &m.topology.Groups[m.config.Group].Members[index]
}

// getAuthorizedKey returns the key that is authorized for a seat, or zero if none is.
func (m *Member) getAuthorizedKey(index seat.Index) roster.Key {
	if m.replica == nil || m.getOrders(index).Lost || m.isBeingReplaced(index) || m.getExclusion(index) != "" {
		return roster.Key{}
	}
	return m.state.Roster.Keys[index]
}

func (m *Member) isAuthorized(index seat.Index, provenKeys []roster.Key) bool {
	return m.getAuthorizedKey(index).IsProvenBy(provenKeys)
}

// isBeingReplaced reports whether the topology has a replace order that the log lacks.
func (m *Member) isBeingReplaced(index seat.Index) bool {
	return m.getOrders(index).Replacement.IsPending(m.state.Roster.Serials[index])
}

// getExclusion returns StateFrozen or StateExpired for a seat that is refused, and otherwise "".
func (m *Member) getExclusion(index seat.Index) State {
	return m.computeExclusion(index, m.peers[index].heldIndex)
}

func (m *Member) computeExclusion(index seat.Index, heldIndex uint64) State {
	member := &m.state.Seats[index]
	switch {
	case m.isBeingReplaced(index):
		return ""
	case member.IsFrozen:
		return StateFrozen
	case m.getOrders(index).ReadmitSerial > member.ReadmitSerial:
		return ""
	case m.isExpired(index, heldIndex):
		return StateExpired
	}
	return ""
}

// getRefusal returns the reason for which the group refuses this member, or "".
// A peer's report counts only while no quorum accepts this member, so that one
// corrupt peer cannot silence it.
func (m *Member) getRefusal() State {
	self := m.config.Seat
	var certifiedIndex uint64
	if m.replica != nil {
		certifiedIndex = m.store.GetCertifiedIndex()
		if exclusion := m.getExclusion(self); exclusion != "" {
			return exclusion
		}
		if m.supersession.hasOtherIncarnation || !m.keys.hasKey(m.getAuthorizedKey(self)) {
			return StateFrozen
		}
	}
	var refusal State
	acceptingCount := 0
	for i := range m.getReachablePeers().All() {
		switch p := &m.peers[i]; {
		case !p.IsIntact:
		case p.Certified.Index > certifiedIndex && (p.ReceiverState == StateExpired || p.ReceiverState == StateFrozen):
			refusal = p.ReceiverState
		case p.Certified.Index > certifiedIndex && m.replica != nil && !m.keys.hasKey(p.ReceiverKey):
			refusal = StateFrozen
		default:
			acceptingCount++
		}
	}
	if acceptingCount >= seat.Threshold-1 {
		return ""
	}
	return refusal
}

// publishAuthority tells the signing path whether it may sign, and with whom.
func (m *Member) publishAuthority() {
	var keys [seat.Count]roster.Key
	for i := range seat.Full.All() {
		m.verifyHeldIndex(i)
		keys[i] = m.getAuthorizedKey(i)
	}
	m.config.Ring.SetPeerKeys(keys)
	m.config.Ring.SetServing(m.fetcher.HasCaughtUp() && m.IsProven() && m.getRefusal() == "")
}
