package member

import (
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/control/catchup"
	"github.com/dilmun-keyvault/dilmun/internal/control/deadline"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/repair"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

const (
	// maxRegistrationCount bounds the repaired shards that are announced at once.
	maxRegistrationCount = 64
	// repairPause follows each repaired shard while 5 others hold it. Back-to-back
	// repairs tripled the signing p99 of the group; see journal/control-plane-cost.md.
	repairPause = 100 * time.Millisecond
)

// repairs rebuilds this member's missing shards, one at a time, and helps others.
type repairs struct {
	helper              repair.Helper
	recipient           *repair.Recipient
	timer               repair.RoundTimer
	claims              shareClaims
	retryAt, registerAt time.Duration
}

func (r *repairs) erase() {
	r.helper.Erase()
	r.endAttempt()
}

func (r *repairs) endAttempt() {
	if r.recipient != nil {
		r.recipient.Erase()
		r.recipient = nil
	}
}

func (m *Member) advanceRepair() {
	r := &m.repairs
	if r.recipient != nil {
		m.finishRepair()
	}
	if r.recipient == nil && m.getUptime() >= r.retryAt && m.fetcher.HasCaughtUp() && m.fetcher.GetLag(m.describeLogs()) <= catchup.UsualLag {
		m.startRepair()
	}
	m.sendShareClaims()
	if m.isDue(&r.registerAt, deadline.ResendInterval) {
		unregistered := m.vault.ListUnregistered()
		for _, number := range unregistered[:min(len(unregistered), maxRegistrationCount)] {
			m.registerRepair(number)
		}
	}
}

// startRepair picks shard and helpers at random, so that neither one bad shard
// nor one bad helper blocks the others.
func (m *Member) startRepair() {
	missing := m.vault.ListMissing()
	if len(missing) == 0 {
		return
	}
	intact, first := m.authority.getIntactPeers(), m.jitter.IntN(len(missing))
	for offset := range missing {
		number := missing[(first+offset)%len(missing)]
		holders := m.filterHolders(intact, number)
		// Peers that still apply their own backlog may lack this epoch.
		helpers := holders.Filter(func(i seat.Index) bool { return m.peers.rows[i].SettledIndex >= m.state.Shards[number].RecordIndex })
		if helpers.GetSize() < seat.Threshold || m.isClaimed(number) {
			continue
		}
		for helpers.GetSize() > seat.Threshold {
			helpers = helpers.Without(seat.Index(m.jitter.IntN(seat.Count)))
		}
		m.repairs.recipient = repair.StartRecipient(host{m}, m.config.Seat, number, helpers, holders)
		m.repairs.recipient.Timeout = m.repairs.timer.GetTimeout()
		return
	}
	m.repairs.retryAt = m.getUptime() + TickInterval
}

func (m *Member) finishRepair() {
	number := m.repairs.recipient.Session.Shard
	secrets, err := m.repairs.recipient.Advance()
	switch {
	case err != nil:
		m.config.Logger.Info("a repair attempt failed", "shard", number, "error", err)
		m.repairs.retryAt = m.getUptime() + TickInterval
	case secrets != nil:
		m.vault.ReplaceShard(number, secrets)
		secrets.Erase()
		m.counters.RepairedShards++
		m.registerRepair(number)
		if m.filterHolders(m.authority.getIntactPeers(), number).GetSize() > seat.Threshold {
			m.repairs.retryAt = m.getUptime() + repairPause
		}
	default:
		return
	}
	m.repairs.timer.RecordAttempt(m.repairs.recipient)
	m.repairs.endAttempt()
}

func (m *Member) registerRepair(number uint32) {
	shard := m.state.Shards[number]
	repaired := &groupstate.Repaired{
		Seat: m.config.Seat, Shard: number, Epoch: shard.Epoch, Revision: shard.Revision, UpdateKey: m.vault.GetUpdateKey(number),
	}
	repaired.Signature = m.signAsMember(repaired.ComputeDigest(m.scope))
	m.sendCommand(&groupstate.Command{Repaired: repaired})
}

func (h host) IsProven() bool { return h.m.IsProven() }

// RecordServedRepair leaves a trace, because a stolen member key can ask for repair as well.
func (h host) RecordServedRepair(session repair.Session) {
	h.m.counters.ServedRepairs++
	h.m.config.Logger.Info("served a repair", "recipient_seat", session.Recipient, "helper_seats", session.Helpers, "shard", session.Shard, "epoch", session.Epoch)
}
