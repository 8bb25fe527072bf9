package member

import (
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// getRefusal returns the reason for which the group refuses this member, or "".
// A peer's report counts only while no quorum accepts this member, so that one
// corrupt peer cannot silence it.
func (m *Member) getRefusal() State {
	self := m.config.Seat
	var certifiedIndex uint64
	if m.replica != nil {
		certifiedIndex = m.store.GetCertifiedIndex()
		if exclusion := m.authority.getExclusion(self); exclusion == StateUnproven && m.peers.getReachable().Filter(m.authority.isExpiredBy) != 0 {
			return StateExpired
		} else if exclusion != "" {
			return exclusion
		}
		if m.supersession.hasOtherIncarnation || !m.keys.HasKey(m.authority.getAuthorizedKey(self)) {
			return StateFenced
		}
	}
	var refusal State
	acceptingCount := 0
	for i := range m.peers.getReachable().All() {
		switch p := &m.peers.rows[i]; {
		case !p.IsIntact:
		// An abandoned branch lacks the member keys of this one.
		case m.replica != nil && m.state.Abandonment.Awaited.Has(i) && m.claimsOtherBranch(i):
		case m.authority.isExpiredBy(i), p.Certified.Index > certifiedIndex && p.ReceiverState == StateFenced:
			refusal = p.ReceiverState
		case p.Certified.Index > certifiedIndex && m.replica != nil && !m.keys.HasKey(p.ReceiverKey):
			refusal = StateFenced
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
		keys[i] = m.authority.getAuthorizedKey(i)
	}
	m.config.Ring.SetPeerKeys(keys)
	m.config.Ring.SetSessionsHeld(m.hasUnloggedRecovery())
	if m.hasQuorumOnOtherBranch() {
		m.config.Ring.SetServing(false)
		return
	}
	m.config.Ring.SetServing(m.fetcher.MayServe() && m.maySign() && m.getRefusal() == "")
}
